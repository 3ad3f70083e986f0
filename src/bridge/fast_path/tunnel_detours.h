#pragma once

#include "bridge/fast_path/path_selection.h"
#include "bridge/steering.h"

namespace overlay::bridge {

/// Turns the detour of classifier/tunnel_detour.h on for the ports whose VXLAN devices need it, and
/// writes the forwarding entries of those devices. Throws std::runtime_error.
void update_tunnel_detours(const Steering& steering, Netlink& netlink, std::span<const Link> links,
                           const HostFilters& filters, FastPathModes& modes);

/// Removes those entries from all VXLAN devices but `kept_tunnels`. Throws std::runtime_error.
void remove_detour_entries(Netlink& netlink, const std::set<int>& kept_tunnels = {});

}  // namespace overlay::bridge
