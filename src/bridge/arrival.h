#pragma once

#include <cstdint>

namespace overlay::bridge {

inline constexpr uint32_t kMaxArrivalCount = 65536;

/// The outer addresses and the VNI of a received VXLAN packet.
struct Arrival {
  uint32_t source;
  uint32_t destination;
  uint32_t vni;
};

}  // namespace overlay::bridge
