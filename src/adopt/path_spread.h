// Measures how much the delays of the underlay's paths to one peer differ.
#pragma once

#include <chrono>
#include <cstdint>
#include <set>

namespace overlay::adopt {

struct PathDelaySpread {
  /// Between the paths that were measured or are assumed.
  std::chrono::microseconds estimate{};
  /// A path was not measured, and can be slower by up to a packet's lifetime.
  bool has_unmeasured_path = false;
};

/// Returns the largest difference between two round trips to one of `peers`, or `minimum` if that
/// is larger. The underlay selects a path by a packet's ports, and an unmanaged host answers no
/// tunnel packet, so the probes are TCP segments from many ports, to which a closed port replies
/// with a reset. If a peer is alive but a port gets no reply within 512 ms, the result is at least
/// 128 ms.
PathDelaySpread measure_path_delay_spread(uint32_t host_address, const std::set<uint32_t>& peers,
                                          std::chrono::microseconds minimum);

}  // namespace overlay::adopt
