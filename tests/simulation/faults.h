// Faults and operator commands. Each fault ends by itself.
#pragma once

#include <span>
#include <string_view>

#include "tests/simulation/world.h"

namespace overlay::simulation {

/// No fault lasts longer.
inline constexpr Duration kMaxFaultDuration = 12s;

struct Fault {
  std::string_view name;
  void (*inject)(World& world);
  /// If false, only --faults selects it, so it does not change the schedules of other seeds.
  bool is_default = true;
};

std::span<const Fault> get_faults();

/// Does nothing if the new build may not take over.
void hand_over_host(World& world, int host, wire::FormatSet build_formats, bool fails);

/// Stops kernel VXLAN on an unmanaged host and starts overlayd there.
void adopt_host(World& world, int host);

}  // namespace overlay::simulation
