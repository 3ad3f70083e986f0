#include "adopt/guest_ports.h"

#include <algorithm>

#include "adopt/preconditions.h"
#include "bridge/chosen_address.h"

namespace overlay::adopt {
namespace {

/// A firewall bridge keeps its port's carrier when its guest's device has gone.
bool has_guest(std::span<const Link> links, const Link& port) {
  if (!port.has_carrier || bridge::is_ethernet_tunnel(port)) {
    return false;
  }
  const Link* peer = port.kind == "veth" ? bridge::find_link(links, port.parent_ifindex) : nullptr;
  const Link* master = peer != nullptr ? bridge::find_link(links, peer->master_ifindex) : nullptr;
  return master == nullptr || master->kind != "bridge" || !master->address_texts.empty() ||
         std::ranges::any_of(links, [&](const Link& link) {
           return link.master_ifindex == master->ifindex && &link != peer && link.has_carrier;
         });
}

/// Returns true if `port` has had another guest, whose address is then no longer confirmed.
bool forget_former_guest(Netlink& netlink, std::span<const Link> links, const Link& port) {
  const bridge::ChosenAddress chosen = read_chosen_address(port);
  if (chosen.guest_stamp == 0 || chosen.guest_stamp == bridge::get_guest_stamp(links, port)) {
    return false;
  }
  try {
    // Linux does not flush a port whose carrier returns before it has handled the loss.
    for (const FdbEntry& entry : netlink.list_fdb_entries(port.ifindex)) {
      if (entry.mac == chosen.mac && entry.kind == FdbEntry::Kind::kLearned) {
        netlink.remove_fdb_entry(entry);
      }
    }
    write_chosen_address(netlink, port, {chosen.mac});
  } catch (const std::runtime_error&) {
    // The entry or the port has gone, and the next scan finds which.
  }
  return true;
}

}  // namespace

std::vector<VxlanNetwork> GuestPorts::read_networks(Netlink& netlink, std::vector<Link>& links) {
  if (std::ranges::count_if(links, [&](const Link& link) {
        return forget_former_guest(netlink, links, link);
      }) != 0) {
    links = netlink.list_links();
  }
  std::vector<VxlanNetwork> networks = read_usable_networks(netlink, links);
  const std::map<int, uint32_t> previous_vnis = std::exchange(vnis_, {});
  std::set<uint32_t> tunnel_vnis;
  for (const VxlanNetwork& network : networks) {
    tunnel_vnis.insert(network.vni);
    if (network.vlan == 0) {
      vnis_[network.bridge.ifindex] = network.vni;
    }
  }
  for (const auto& [ifindex, vni] : previous_vnis) {
    const Link* link = tunnel_vnis.contains(vni) ? nullptr : bridge::find_link(links, ifindex);
    if (link == nullptr || link->kind != "bridge") {
      continue;
    }
    if (VxlanNetwork network = bridge::read_bridge(*link, vni, links);
        std::ranges::none_of(network.guest_ports, bridge::is_ethernet_tunnel)) {
      vnis_[ifindex] = vni;
      networks.push_back(std::move(network));
    }
  }
  for (VxlanNetwork& network : networks) {
    std::erase_if(network.guest_ports, [&](const Link& port) { return !has_guest(links, port); });
  }
  return networks;
}

}  // namespace overlay::adopt
