#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace overlay::common {

/// Returns the name of the relay: the TAP device that overlayd opens for an adopted `interface`.
/// The name is 48 bits of an FNV-1a hash, because `interface` may already fill IFNAMSIZ.
inline std::string get_relay_name(std::string_view interface) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const unsigned char character : interface) {
    hash = (hash ^ character) * 0x100000001b3;
  }
  return fmt::format("ovr{:012x}", hash & 0xffffffffffff);
}

}  // namespace overlay::common
