// The allow-list of a VXLAN device's settings. overlayd replaces what the device does, so a setting
// is accepted only if overlayd's packets have the same effect.
#pragma once

#include <string>
#include <vector>

#include "adopt/bridge_types.h"

namespace overlay::adopt {

/// Returns the settings that overlayd does not preserve, by their names in `ip -details link`. An
/// attribute that a later kernel adds is accepted only with the value 0.
std::vector<std::string> list_unsupported_settings(const bridge::Attributes& settings);

}  // namespace overlay::adopt
