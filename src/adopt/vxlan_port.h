// Finds the UDP port of this host's VXLAN devices.
#pragma once

#include <span>

#include "adopt/host_view.h"

namespace overlay::adopt {

/// Returns the fleet's port if `view` has one. Otherwise returns the port that most VXLAN devices
/// on bridges have, among those of the host's VMs if there are any.
uint16_t select_vxlan_port(const HostView& view, std::span<const Link> links);

}  // namespace overlay::adopt
