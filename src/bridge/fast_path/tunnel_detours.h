#pragma once

#include "bridge/fast_path/path_selection.h"
#include "bridge/link_index.h"
#include "bridge/steering.h"

namespace overlay::bridge {

/// Turns the detour of classifier/tunnel_detour.h on for those ports among `devices` whose VXLAN
/// devices need it, and writes the forwarding entries of the VXLAN devices among them. Throws
/// std::runtime_error.
void update_tunnel_detours(const Steering& steering, Netlink& netlink, const LinkIndex& links,
                           const std::map<int, SteeringDevice>& devices, const HostFilters& filters,
                           FastPathModes& modes);

/// Removes those entries from one VXLAN device, or by default from all. Throws std::runtime_error.
void remove_detour_entries(Netlink& netlink, int tunnel_ifindex = 0);

}  // namespace overlay::bridge
