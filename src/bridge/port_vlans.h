// The VLANs of bridges that have `vlan_filtering`. Every function throws std::runtime_error.
#pragma once

#include <map>
#include <span>

#include "bridge/netlink.h"

namespace overlay::bridge {

/// Returns the VLAN of the untagged frames of a new port of `bridge`, or 0 without
/// `vlan_filtering`.
uint16_t get_default_vlan(const Link& bridge);

/// By the ifindex of each bridge port.
std::map<int, PortVlans> list_port_vlans();

/// True for an `external` VXLAN device, which carries one VNI for each VLAN of its bridge.
bool is_shared_tunnel(const Link& link);

/// Sets Link::vlans of the ports of each bridge that has such a device.
void add_port_vlans(std::span<Link> links);

/// Empty unless `link` is a VXLAN device.
std::vector<uint32_t> list_tunnel_vnis(const Link& link);

}  // namespace overlay::bridge
