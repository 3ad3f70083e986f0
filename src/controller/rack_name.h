#pragma once

#include <absl/strings/match.h>

#include <string>

namespace overlay::controller {

/// Returns "rack r2" for r2, but "rack2" for rack2.
inline std::string describe_rack(const std::string& name) {
  return absl::StartsWithIgnoreCase(name, "rack") ? name : "rack " + name;
}

}  // namespace overlay::controller
