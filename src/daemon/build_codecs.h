#pragma once

#include "wire/format.h"

namespace overlay::daemon {

/// The only difference between the three executables. Each links one codecs_*.cc.
extern const wire::CodecTable kBuildCodecs;

}  // namespace overlay::daemon
