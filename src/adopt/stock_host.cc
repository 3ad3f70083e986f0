#include "adopt/stock_host.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "adopt/refusal_error.h"
#include "adopt/steering_maps.h"
#include "common/address.h"

namespace overlay::adopt {
namespace {

StockNetwork read_network(const Link& vxlan_device, const VxlanSettings& settings,
                          std::span<const Link> links, std::span<const FdbEntry> fdb_entries) {
  if (settings.has_extensions) {
    throw RefusalError(fmt::format(
        "VXLAN device {} uses external, gbp or gpe mode; expected one fixed VNI per device",
        vxlan_device.name));
  }
  const auto bridge = std::ranges::find(links, vxlan_device.master_ifindex, &Link::ifindex);
  if (bridge == links.end() || bridge->kind != "bridge") {
    throw RefusalError(
        fmt::format("VXLAN device {} is not a port of a Linux bridge", vxlan_device.name));
  }
  StockNetwork network{.vni = settings.vni,
                       .local_address = settings.local_address,
                       .bridge = *bridge,
                       .vxlan_device = vxlan_device};
  std::set<int> port_ifindexes{vxlan_device.ifindex};
  for (const Link& link : links) {
    if (link.master_ifindex != bridge->ifindex || link.ifindex == vxlan_device.ifindex) {
      continue;
    }
    if (link.vxlan) {
      throw RefusalError(fmt::format("bridge {} has two VXLAN devices, {} and {}", bridge->name,
                                     vxlan_device.name, link.name));
    }
    network.guest_ports.push_back(link);
    port_ifindexes.insert(link.ifindex);
  }
  std::ranges::copy_if(fdb_entries, std::back_inserter(network.fdb_entries),
                       [&](const FdbEntry& entry) {
                         return entry.kind != FdbEntry::Kind::kBridgeAddress &&
                                port_ifindexes.contains(entry.ifindex);
                       });
  return network;
}

}  // namespace

std::vector<StockNetwork> find_stock_networks(std::span<const Link> links,
                                              std::span<const FdbEntry> fdb_entries) {
  std::vector<StockNetwork> networks;
  for (const Link& link : links) {
    if (link.vxlan && link.vxlan->udp_port == kVxlanUdpPort) {
      networks.push_back(read_network(link, *link.vxlan, links, fdb_entries));
    }
  }
  std::ranges::sort(networks, {}, &StockNetwork::vni);
  return networks;
}

const Link& get_address_holder(std::span<const Link> links, uint32_t address) {
  const auto holder = std::ranges::find_if(
      links, [&](const Link& link) { return std::ranges::count(link.addresses, address) > 0; });
  if (holder == links.end()) {
    throw RefusalError("no device of this machine has the host's address " +
                       common::format_ipv4(address));
  }
  return *holder;
}

}  // namespace overlay::adopt
