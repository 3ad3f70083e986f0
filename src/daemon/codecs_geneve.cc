#include "daemon/build_codecs.h"

namespace overlay::daemon {

const wire::CodecTable kBuildCodecs = {nullptr, &wire::kGeneveCodec};

}  // namespace overlay::daemon
