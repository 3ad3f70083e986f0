// The settings that the VXLAN devices and bridges of an adopted host need.
#pragma once

#include "bridge/steering.h"
#include "bridge/vxlan_network.h"

namespace overlay::bridge {

/// Returns the largest MTU that Linux accepts for the VXLAN device `tunnel`.
uint32_t get_max_tunnel_mtu(const Link& tunnel, std::span<const Link> links);

/// New guests inherit a bridge's MTU, which follows its ports until it has been changed. This fixes
/// it at the value that it has with the VXLAN device at `original_mtu`, which is 0 if that device's
/// MTU has not been raised. Returns the VXLAN device's MTU afterwards.
uint32_t fix_bridge_mtu(Netlink& netlink, const VxlanNetwork& network, uint32_t original_mtu);

/// Gives the bridge the MTU that it would have without fix_bridge_mtu(), after the operator has
/// changed that of its VXLAN device from `old_mtu` to `new_mtu`. `old_mtu` is 0 if it is unknown.
void follow_tunnel_mtu(Netlink& netlink, const VxlanNetwork& network, uint32_t old_mtu,
                       uint32_t new_mtu);

/// Once it knows of a querier, a snooping bridge gives multicast only to the ports on which it has
/// heard a report or a query. This makes `port` a router port, which gets all multicast.
void flood_multicast_to_port(Netlink& netlink, const Link& bridge, const Link& port);

/// The bridge hears neither the queries of other bridges nor the reports that the tag rules deny.
void flood_multicast_to_tunnel(Netlink& netlink, const VxlanNetwork& network);

/// Lets the bridges learn the addresses of their VXLAN ports' static entries on a guest port.
void make_tunnel_entries_movable(Netlink& netlink, std::span<const Link> links);

/// True if the VXLAN device `tunnel` has a root qdisc other than its default.
bool has_root_qdisc(const Link& tunnel);

/// Undoes the change of the VXLAN devices' MTUs.
void restore_tunnel_mtus(Netlink& netlink, const Steering& steering);

}  // namespace overlay::bridge
