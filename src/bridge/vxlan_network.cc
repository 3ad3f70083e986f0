#include "bridge/vxlan_network.h"

#include <fmt/format.h>
#include <linux/if_ether.h>
#include <linux/if_link.h>
#include <netinet/in.h>

#include <algorithm>
#include <set>

#include "bridge/port_vlans.h"
#include "wire/udp_port.h"

namespace overlay::bridge {
namespace {

bool is_tunnel(const Link& link) {
  return link.vxlan && link.vxlan->udp_port == wire::get_vxlan_port();
}

template <typename Predicate>
const Link* find_link_if(std::span<const Link> links, Predicate predicate) {
  const auto link = std::ranges::find_if(links, predicate);
  return link == links.end() ? nullptr : &*link;
}

const Link* find_bridge(std::span<const Link> links, const Link& port) {
  const Link* master = find_link(links, port.master_ifindex);
  return master != nullptr && master->kind == "bridge" ? master : nullptr;
}

bool maps_vlans(const Link& tunnel, const Link& bridge) {
  return tunnel.port_settings.get_integer(IFLA_BRPORT_VLAN_TUNNEL) != 0 &&
         bridge.settings.get_integer(IFLA_BR_VLAN_FILTERING) != 0 &&
         bridge.settings.get_integer(IFLA_BR_VLAN_PROTOCOL) == htons(ETH_P_8021Q);
}

VxlanNetwork read_network(const Link& bridge, const Link& vxlan_device,
                          const VxlanSettings& settings, std::span<const Link> links,
                          std::span<const FdbEntry> fdb_entries, uint16_t vlan = 0) {
  VxlanNetwork network{.vni = settings.vni,
                       .local_address = settings.local_address,
                       .bridge = bridge,
                       .vxlan_device = vxlan_device,
                       .vlan = vlan};
  std::set<int> port_ifindexes;
  for (const Link& link : links) {
    // A dummy device has no guest. Incus sets a bridge's MTU with one.
    if (link.master_ifindex == bridge.ifindex && link.ifindex != vxlan_device.ifindex &&
        link.kind != "dummy" && (vlan == 0 || link.vlans.access_vlan == vlan)) {
      network.guest_ports.push_back(link);
      port_ifindexes.insert(link.ifindex);
    }
  }
  std::ranges::copy_if(
      fdb_entries, std::back_inserter(network.fdb_entries), [&](const FdbEntry& entry) {
        return entry.kind != FdbEntry::Kind::kBridgeAddress &&
               (vlan != 0 || entry.vlan == 0 || entry.vlan == get_default_vlan(bridge)) &&
               (port_ifindexes.contains(entry.ifindex) || network.includes_tunnel_entry(entry));
      });
  return network;
}

}  // namespace

bool VxlanNetwork::includes_tunnel_entry(const FdbEntry& entry) const {
  return entry.ifindex == vxlan_device.ifindex &&
         (vlan == 0 || (entry.remote_address ? entry.source_vni == vni : entry.vlan == vlan));
}

FdbEntry VxlanNetwork::restrict_entry(FdbEntry entry) const {
  if (vlan != 0 && entry.remote_address) {
    entry.source_vni = vni;
  } else if (vlan != 0) {
    entry.vlan = vlan;
  }
  return entry;
}

std::vector<VxlanNetwork> find_vxlan_networks(std::span<const Link> links,
                                              std::span<const FdbEntry> fdb_entries) {
  std::vector<VxlanNetwork> networks;
  std::set<const Link*> bridges;
  for (const Link& link : links) {
    const Link* bridge = is_tunnel(link) ? find_bridge(links, link) : nullptr;
    if (!link.vxlan || bridge == nullptr || !bridges.insert(bridge).second) {
      continue;
    }
    if (!is_shared_tunnel(link) || !maps_vlans(link, *bridge)) {
      networks.push_back(read_network(*bridge, link, *link.vxlan, links, fdb_entries));
      continue;
    }
    Link tunnel = link;
    VxlanSettings settings = *link.vxlan;
    for (const auto& [vlan, vni] : std::exchange(tunnel.vlans.vnis_by_vlan, {})) {
      settings.vni = vni;
      networks.push_back(read_network(*bridge, tunnel, settings, links, fdb_entries, vlan));
    }
  }
  std::ranges::sort(networks, {}, &VxlanNetwork::vni);
  return networks;
}

VxlanNetwork read_bridge(const Link& bridge, uint32_t vni, std::span<const Link> links) {
  return read_network(bridge, {}, {.vni = vni}, links, {});
}

std::vector<std::string> list_layout_problems(std::span<const Link> links) {
  std::vector<std::string> problems;
  for (const Link& link : links) {
    if (!is_tunnel(link)) {
      continue;
    }
    const Link* other = find_link_if(links, [&](const Link& port) {
      return port.vxlan && port.master_ifindex == link.master_ifindex && &port != &link;
    });
    if (const Link* master = find_link(links, link.master_ifindex);
        master != nullptr && master->kind == "openvswitch") {
      problems.push_back(
          fmt::format("VXLAN device {} belongs to Open vSwitch, which is not supported; expected a "
                      "Linux bridge",
                      link.name));
    } else if (is_shared_tunnel(link) && (master == nullptr || !maps_vlans(link, *master))) {
      problems.push_back(fmt::format(
          "VXLAN device {} uses external mode, but maps no VLANs; expected vlan_tunnel on a port "
          "of an 802.1Q bridge with vlan_filtering",
          link.name));
    } else if (find_bridge(links, link) == nullptr) {
      problems.push_back(fmt::format("VXLAN device {} is not a port of a Linux bridge", link.name));
    } else if (other != nullptr) {
      problems.push_back(
          fmt::format("VXLAN devices {} and {} are ports of one bridge", link.name, other->name));
    }
  }
  return problems;
}

std::vector<std::string> list_unmapped_port_problems(std::span<const Link> links) {
  std::vector<std::string> problems;
  for (const Link& tunnel : links) {
    if (!is_tunnel(tunnel) || tunnel.vlans.vnis_by_vlan.empty()) {
      continue;
    }
    for (const Link& port : links) {
      // A new port has no VLAN yet.
      if (port.master_ifindex == tunnel.master_ifindex && !port.vxlan && port.has_carrier &&
          port.vlans != PortVlans() &&
          (port.vlans.has_other_vlans ||
           !tunnel.vlans.vnis_by_vlan.contains(port.vlans.access_vlan))) {
        problems.push_back(fmt::format(
            "port {} has a VLAN that an adopted host blocks; expected only an untagged PVID that "
            "{} maps to a VNI",
            port.name, tunnel.name));
      }
    }
  }
  return problems;
}

bool is_ethernet_tunnel(const Link& link) {
  return link.vxlan || link.kind == "geneve" || link.kind.ends_with("gretap");
}

std::vector<std::string> list_upper_guest_problems(const Link& bridge,
                                                   std::span<const Link> links) {
  std::vector<std::string> problems;
  for (const Link& link : links) {
    if (link.parent_ifindex == bridge.ifindex &&
        (link.kind.starts_with("macv") || link.kind.starts_with("ipv"))) {
      problems.push_back(fmt::format(
          "{} device {} above bridge {} is not supported: its guest would reach no VM; use "
          "a port of the bridge",
          link.kind, link.name, bridge.name));
    }
  }
  return problems;
}

bool needs_static_entries(const Link& port) {
  return port.port_settings.get_integer(IFLA_BRPORT_LEARNING) == 0 ||
         port.port_settings.get_integer(IFLA_BRPORT_UNICAST_FLOOD) == 0 ||
         port.port_settings.get_integer(IFLA_BRPORT_LOCKED) != 0;
}

std::vector<const Link*> list_guest_taps(std::span<const Link> links, const Link& port) {
  if (port.kind == "tun") {
    return {&port};
  }
  std::vector<const Link*> taps;
  const Link* peer = port.kind == "veth" && port.parent_ifindex != 0
                         ? find_link(links, port.parent_ifindex)
                         : nullptr;
  if (peer == nullptr || peer->master_ifindex == 0) {
    return taps;
  }
  for (const Link& link : links) {
    if (link.kind == "tun" && link.master_ifindex == peer->master_ifindex) {
      taps.push_back(&link);
    }
  }
  return taps;
}

const Link* find_link(std::span<const Link> links, int ifindex) {
  return find_link_if(links, [&](const Link& link) { return link.ifindex == ifindex; });
}

const Link* find_link(std::span<const Link> links, std::string_view name) {
  return find_link_if(links, [&](const Link& link) {
    return link.name == name || std::ranges::count(link.alternative_names, name) != 0;
  });
}

const Link* find_address_holder(std::span<const Link> links, uint32_t address) {
  return find_link_if(
      links, [&](const Link& link) { return std::ranges::count(link.addresses, address) > 0; });
}

}  // namespace overlay::bridge
