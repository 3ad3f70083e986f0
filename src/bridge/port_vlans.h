// The VLANs of bridges that have `vlan_filtering`.
#pragma once

#include <map>

#include "bridge/netlink.h"

namespace overlay::bridge {

/// Returns the VLAN of the untagged frames of a new port of `bridge`, or 0 without
/// `vlan_filtering`.
uint16_t get_default_vlan(const Link& bridge);

/// Returns, by ifindex, the VLAN of each bridge port that has exactly one and carries it untagged
/// in both directions. Throws std::runtime_error.
std::map<int, uint16_t> list_access_ports();

}  // namespace overlay::bridge
