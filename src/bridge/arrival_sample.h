#pragma once

#include <chrono>
#include <cstdint>
#include <vector>

namespace overlay::bridge {

/// The outer addresses and the VNI of a received VXLAN packet.
struct Arrival {
  uint32_t source;
  uint32_t destination;
  uint32_t vni;
};

/// Returns the distinct VXLAN arrivals that the firewall passes within `duration`, for any address
/// of the host. Throws std::runtime_error.
///
/// An nftables rule records them. A raw socket would reorder the guests' flows: see
/// SocketRedirect::open_raw_socket().
std::vector<Arrival> sample_arrivals(std::chrono::milliseconds duration);

}  // namespace overlay::bridge
