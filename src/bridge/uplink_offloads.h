// The offloads of an uplink that the segmenter cannot undo. Every function throws
// std::runtime_error.
#pragma once

#include <span>

#include "bridge/netlink.h"

namespace overlay::bridge {

/// Returns `device` and the devices that its packets can have passed: the ports of a bond, bridge
/// or VRF, and the parent of a VLAN or macvlan.
std::vector<const Link*> list_receiving_devices(std::span<const Link> links, const Link& device);

/// Linux cannot segment a tunnel packet whose inner packets `rx-gro-list` has merged. This turns
/// that feature off on the receiving devices of `uplink`.
void turn_off_gro_lists(std::span<const Link> links, const Link& uplink);

/// For a device whose tunnel packets cannot cross the segmenter, without which overlayd cannot
/// split those that GRO has merged.
void turn_off_gro(const Link& device);

}  // namespace overlay::bridge
