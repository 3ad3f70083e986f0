// While a kernel VXLAN device is up, GRO merges the TCP segments inside its packets before tc sees
// them. overlayd would get one oversize datagram, so GRO is off while both forwarders can receive.
#pragma once

#include <span>

#include "adopt/netlink.h"
#include "adopt/steering_maps.h"

namespace overlay::adopt {

/// Turns GRO off on `uplinks`, after recording in `state` where it was on.
void suspend_gro(std::span<const Link> uplinks, SteeringState& state);
void restore_gro(SteeringState& state);

}  // namespace overlay::adopt
