#include "daemon/build_codecs.h"

namespace overlay::daemon {

const wire::CodecTable kBuildCodecs = {&wire::kVxlanCodec, &wire::kGeneveCodec};

}  // namespace overlay::daemon
