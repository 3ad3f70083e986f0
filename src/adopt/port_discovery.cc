#include "adopt/port_discovery.h"

#include <fmt/format.h>

#include <algorithm>

#include "adopt/veth_peer.h"
#include "bridge/port_marks.h"
#include "common/address.h"
#include "inventory/validation.h"

namespace overlay::adopt {
namespace {

const DomainInterface* find_domain(const HostEvidence& evidence, const Link& port) {
  const std::vector<const Link*> taps = bridge::list_guest_taps(evidence.links, port);
  const auto domain = evidence.domains.find(taps.size() == 1 ? taps.front()->name : port.name);
  if (domain == evidence.domains.end()) {
    return nullptr;
  }
  // A status file outlives its domain while libvirtd is down, and the name may be reused.
  const Link& device = taps.size() == 1 ? *taps.front() : port;
  return domain->second.is_from_libvirt && bridge::has_derived_address(device) &&
                 device.mac != bridge::get_port_address(domain->second.mac)
             ? nullptr
             : &domain->second;
}

std::vector<bridge::PortEvidence> collect_evidence(const VxlanNetwork& network,
                                                   const HostEvidence& evidence) {
  std::vector<bridge::PortEvidence> ports =
      bridge::collect_evidence(network.guest_ports, network.fdb_entries);
  for (bridge::PortEvidence& port : ports) {
    if (const auto dropped = evidence.dropped_macs.find(port.link->ifindex);
        dropped != evidence.dropped_macs.end()) {
      port.source_macs.insert(dropped->second);
    }
    // The host's own stack sends through a firewall bridge.
    std::erase_if(port.source_macs, [&](uint64_t mac) {
      return std::ranges::count(evidence.links, mac, &Link::mac) != 0;
    });
    if (const auto confirmed = evidence.confirmed_macs.find(port.link->ifindex);
        confirmed != evidence.confirmed_macs.end()) {
      port.current_mac = confirmed->second;
      port.source_macs = {confirmed->second};
    }
  }
  return ports;
}

/// For a port that neither libvirt nor the inventory knows.
void select_new_mac(const VxlanNetwork& network, std::set<uint64_t> macs, DiscoveredPort& port) {
  const Link& link = *port.link;
  if (const uint64_t peer_mac = link.kind == "veth" ? find_veth_peer_mac(link.ifindex) : 0;
      peer_mac != 0 && (macs.empty() || macs.contains(peer_mac)) &&
      (!bridge::has_derived_address(link) || bridge::get_port_address(peer_mac) == link.mac)) {
    macs = {peer_mac};
  }
  if (const auto mac = std::ranges::find(macs, link.mac, bridge::get_port_address);
      mac != macs.end()) {
    port.mac = *mac;
  } else if (macs.size() > 1) {
    port.problem = fmt::format("bridge {} has {} MAC addresses on port {}, expected 1",
                               network.bridge.name, macs.size(), link.name);
  } else if (!macs.empty() && bridge::has_derived_address(link)) {
    port.problem = fmt::format(
        "bridge {} has only the MAC address {} on port {}, whose own address {} belongs to another",
        network.bridge.name, common::format_mac(*macs.begin()), link.name,
        common::format_mac(link.mac));
  } else if (!macs.empty()) {
    port.mac = *macs.begin();
  }
}

}  // namespace

std::vector<DiscoveredPort> discover_ports(const VxlanNetwork& network,
                                           const bridge::InterfaceByMac& known_vms,
                                           const HostEvidence& evidence) {
  const std::vector<bridge::PortEvidence> port_evidence = collect_evidence(network, evidence);
  std::map<int, uint64_t> known_macs =
      bridge::identify_ports(port_evidence, known_vms, /*has_tag_rules=*/false);
  std::vector<DiscoveredPort> ports;
  for (const auto& [link, source_macs, current_mac] : port_evidence) {
    DiscoveredPort& port = ports.emplace_back(DiscoveredPort{
        .link = link,
        .mac = known_macs[link->ifindex],
        .guest_mtu = std::min({link->mtu, network.bridge.mtu, network.vxlan_device.mtu,
                               uint32_t{inventory::kMaxMtu}}),
        .domain = find_domain(evidence, *link)});
    const uint64_t marked_mac = bridge::read_port_mark(*link, bridge::PortMark::kGuestAddress);
    port.is_assigned = true;
    if (port.domain != nullptr && port.domain->mac != 0) {
      port.mac = port.domain->mac;
    } else if (marked_mac != 0 && (source_macs.empty() || source_macs.contains(marked_mac))) {
      port.mac = marked_mac;
    } else {
      if (port.mac == 0 || marked_mac != 0) {
        port.mac = 0;
        select_new_mac(network, source_macs, port);
      }
      port.is_assigned = port.mac != 0 && bridge::get_port_address(port.mac) == link->mac;
    }
    port.is_confirmed = source_macs.contains(port.mac);
  }
  return ports;
}

}  // namespace overlay::adopt
