#include "bridge/tunnel_settings.h"

#include <linux/if_bridge.h>
#include <linux/if_link.h>

#include <algorithm>

namespace overlay::bridge {

uint32_t get_max_tunnel_mtu(const Link& tunnel, std::span<const Link> links) {
  // IFLA_MAX_MTU does not reflect the lower device.
  constexpr uint32_t kVxlanOverhead = 50;
  const Link* lower =
      find_link(links, static_cast<int>(tunnel.settings.get_integer(IFLA_VXLAN_LINK)));
  return lower != nullptr ? std::min(tunnel.max_mtu, lower->mtu - kVxlanOverhead) : tunnel.max_mtu;
}

uint32_t fix_bridge_mtu(Netlink& netlink, const VxlanNetwork& network, uint32_t original_mtu) {
  uint32_t tunnel_mtu = network.vxlan_device.mtu;
  uint32_t bridge_mtu = netlink.get_link(network.bridge.name).mtu;
  if (original_mtu != 0 && bridge_mtu > original_mtu && bridge_mtu == tunnel_mtu) {
    tunnel_mtu = original_mtu;
    netlink.set_mtu(network.vxlan_device.ifindex, tunnel_mtu);
    bridge_mtu = netlink.get_link(network.bridge.name).mtu;
  }
  netlink.set_mtu(network.bridge.ifindex,
                  bridge_mtu < network.bridge.max_mtu ? bridge_mtu + 1 : bridge_mtu - 1);
  netlink.set_mtu(network.bridge.ifindex, bridge_mtu);
  return tunnel_mtu;
}

void follow_tunnel_mtu(Netlink& netlink, const VxlanNetwork& network, uint32_t old_mtu,
                       uint32_t new_mtu) {
  if (old_mtu == 0 || old_mtu == new_mtu || netlink.get_link(network.bridge.name).mtu != old_mtu) {
    return;
  }
  uint32_t bridge_mtu = new_mtu;
  for (const Link& port : network.guest_ports) {
    bridge_mtu = std::min(bridge_mtu, port.mtu);
  }
  netlink.set_mtu(network.bridge.ifindex, bridge_mtu);
}

void flood_multicast_to_port(Netlink& netlink, const Link& bridge, const Link& port) {
  if (bridge.settings.get_integer(IFLA_BR_MCAST_SNOOPING) != 0 &&
      port.port_settings.get_integer(IFLA_BRPORT_MULTICAST_ROUTER) != MDB_RTR_TYPE_PERM) {
    netlink.set_multicast_router(port.ifindex);
  }
}

void flood_multicast_to_tunnel(Netlink& netlink, const VxlanNetwork& network) {
  flood_multicast_to_port(netlink, network.bridge, network.vxlan_device);
}

void make_tunnel_entries_movable(Netlink& netlink, std::span<const Link> links) {
  for (const VxlanNetwork& network : find_vxlan_networks(links, netlink.list_fdb_entries())) {
    for (FdbEntry entry : network.fdb_entries) {
      if (entry.ifindex == network.vxlan_device.ifindex && !entry.remote_address &&
          !entry.is_movable) {
        entry.is_movable = true;
        netlink.add_fdb_entry(entry);
      }
    }
  }
}

bool has_root_qdisc(const Link& tunnel) {
  return tunnel.root_qdisc != "noqueue" && tunnel.root_qdisc != "noop";
}

void restore_tunnel_mtus(Netlink& netlink, const Steering& steering) {
  const std::map<int, SteeringDevice> devices = steering.list_devices();
  const std::vector<Link> links = netlink.list_links();
  for (const Link& link : links) {
    const auto device = devices.find(link.ifindex);
    if (device != devices.end() && device->second.original_mtu != 0) {
      netlink.set_mtu(link.ifindex,
                      std::min(device->second.original_mtu, get_max_tunnel_mtu(link, links)));
    }
  }
}

}  // namespace overlay::bridge
