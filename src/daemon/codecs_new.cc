#include "daemon/build_codecs.h"

namespace overlay::daemon {

const wire::CodecTable kBuildCodecs =
    wire::make_codec_table(nullptr, &wire::get_codec<wire::kGeneration + 1>());

}  // namespace overlay::daemon
