// The allow-list of a VXLAN device's settings. overlayd replaces what the device does, so a setting
// is accepted only if overlayd's packets have the same effect.
#pragma once

#include <string>
#include <vector>

#include "adopt/bridge_types.h"

namespace overlay::adopt {

struct UnsupportedSetting {
  /// As in `ip -details link`.
  std::string name;
  /// What would change if overlayd replaced the device.
  std::string_view consequence;
};

/// An attribute that a later kernel adds is accepted only with the value 0.
std::vector<UnsupportedSetting> list_unsupported_settings(const bridge::Attributes& settings);

}  // namespace overlay::adopt
