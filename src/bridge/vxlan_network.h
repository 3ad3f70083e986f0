// A host's kernel VXLAN configuration: one bridge and one VXLAN device for each network, or one
// VLAN of a bridge whose `external` VXLAN device maps VLANs to VNIs.
#pragma once

#include <span>
#include <vector>

#include "bridge/netlink.h"

namespace overlay::bridge {

struct VxlanNetwork {
  uint32_t vni = 0;
  /// 0 if the route selects the source address.
  uint32_t local_address = 0;
  Link bridge;
  /// Its ifindex is 0 in the result of read_bridge().
  Link vxlan_device;
  /// The other ports of the bridge.
  std::vector<Link> guest_ports;
  /// Of the bridge and of the VXLAN device, without the bridge's own addresses.
  std::vector<FdbEntry> fdb_entries;
  /// 0 unless other networks share the bridge and the VXLAN device. `guest_ports` and `fdb_entries`
  /// are then those of this VLAN.
  uint16_t vlan = 0;

  /// False for an entry of the VXLAN device that belongs to another network.
  bool includes_tunnel_entry(const FdbEntry& entry) const;
  /// Returns `entry` such that writing it affects no other network.
  FdbEntry restrict_entry(FdbEntry entry) const;
};

/// Returns the bridges that have a VXLAN device on the fleet's UDP port, in VNI order.
std::vector<VxlanNetwork> find_vxlan_networks(std::span<const Link> links,
                                              std::span<const FdbEntry> fdb_entries);

/// Returns the network of a bridge that has no VXLAN device.
VxlanNetwork read_bridge(const Link& bridge, uint32_t vni, std::span<const Link> links);

/// Returns one sentence for each VXLAN device on the fleet's UDP port that has neither of those
/// layouts.
std::vector<std::string> list_layout_problems(std::span<const Link> links);

/// Returns one sentence for each port beside a shared VXLAN device that is in no network.
std::vector<std::string> list_unmapped_port_problems(std::span<const Link> links);

/// True for a device that encapsulates Ethernet frames.
bool is_ethernet_tunnel(const Link& link);

/// Returns one sentence for each device above `bridge` that can have a guest, such as a macvtap
/// device. Its frames enter the bridge through no port.
std::vector<std::string> list_upper_guest_problems(const Link& bridge, std::span<const Link> links);

/// True if the bridge does not learn the addresses of `port`, or does not flood to it.
bool needs_static_entries(const Link& port);

/// Returns `port` if it is a TAP device, and the TAP devices on its peer's bridge if it is a veth
/// pair to a firewall bridge.
std::vector<const Link*> list_guest_taps(std::span<const Link> links, const Link& port);

/// Each returns null if there is no such device.
const Link* find_link(std::span<const Link> links, int ifindex);
const Link* find_link(std::span<const Link> links, std::string_view name);
const Link* find_address_holder(std::span<const Link> links, uint32_t address);

}  // namespace overlay::bridge
