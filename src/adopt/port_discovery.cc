#include "adopt/port_discovery.h"

#include <fmt/format.h>

#include <algorithm>

#include "adopt/veth_peer.h"
#include "bridge/chosen_address.h"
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
                                                   const bridge::InterfaceByMac& known_vms,
                                                   const HostEvidence& evidence) {
  std::vector<bridge::PortEvidence> ports =
      bridge::collect_evidence(network.guest_ports, network.fdb_entries);
  for (bridge::PortEvidence& port : ports) {
    const Link& link = *port.link;
    const bridge::ChosenAddress chosen = read_chosen_address(link);
    // A static entry can be one that was written for the port's previous guest.
    if (chosen.mac != 0 && std::ranges::none_of(network.fdb_entries, [&](const FdbEntry& entry) {
          return entry.ifindex == link.ifindex && entry.mac == chosen.mac &&
                 entry.kind == FdbEntry::Kind::kLearned;
        })) {
      port.source_macs.erase(chosen.mac);
    }
    if (const auto dropped = evidence.dropped_macs.find(link.ifindex);
        dropped != evidence.dropped_macs.end()) {
      port.source_macs.insert(dropped->second);
    }
    // The host's own stack sends through a firewall bridge.
    std::erase_if(port.source_macs, [&](uint64_t mac) {
      return std::ranges::count(evidence.links, mac, &Link::mac) != 0;
    });
    if (chosen.guest_stamp == bridge::get_guest_stamp(evidence.links, link)) {
      port.current_mac = chosen.mac;
    } else if (const auto confirmed = evidence.confirmed_macs.find(link.ifindex);
               confirmed != evidence.confirmed_macs.end()) {
      port.current_mac = confirmed->second;
    }
    // A guest keeps the address of its VM. It leaves a shared one only for the address that a
    // hypervisor or an operator has given its port.
    if (known_vms.contains(port.current_mac)) {
      const bool is_shared = evidence.shared_vms.contains({network.vni, port.current_mac});
      std::erase_if(port.source_macs, [&](uint64_t mac) {
        const auto vm = known_vms.find(mac);
        return !is_shared || mac == port.current_mac ||
               (bridge::get_port_address(mac) != link.mac &&
                (vm == known_vms.end() || vm->second != link.name));
      });
    }
    if (port.current_mac != 0 &&
        (port.source_macs.empty() || port.source_macs.contains(port.current_mac))) {
      port.source_macs = {port.current_mac};
    }
  }
  return ports;
}

/// For a port that neither its hypervisor nor the inventory knows.
void select_new_mac(const VxlanNetwork& network, const std::set<uint64_t>& macs, uint64_t peer_mac,
                    bool accepts_any_port_address, DiscoveredPort& port) {
  const Link& link = *port.link;
  if (const auto mac = std::ranges::find(macs, link.mac, bridge::get_port_address);
      mac != macs.end()) {
    port.mac = *mac;
  } else if (peer_mac != 0 && (macs.empty() || macs.contains(peer_mac))) {
    port.mac = peer_mac;
  } else if (macs.size() > 1) {
    port.problem = fmt::format("bridge {} has {} MAC addresses on port {}, expected 1",
                               network.bridge.name, macs.size(), link.name);
  } else if (!macs.empty() && bridge::has_derived_address(link) &&
             (!accepts_any_port_address || bridge::get_port_address(peer_mac) == link.mac)) {
    port.problem = fmt::format(
        "bridge {} has only the MAC address {} on port {}, whose own address {} belongs to another",
        network.bridge.name, common::format_mac(*macs.begin()), link.name,
        common::format_mac(link.mac));
  } else if (!macs.empty()) {
    port.mac = *macs.begin();
  }
}

/// See DiscoveredPort::new_peer_mac.
uint64_t find_new_peer_mac(const VxlanNetwork& network, const HostEvidence& evidence,
                           const DiscoveredPort& port) {
  const int ifindex = port.link->ifindex;
  if (port.link->kind != "veth" || port.is_assigned || !port.is_confirmed) {
    return 0;
  }
  std::set<uint64_t> macs =
      bridge::collect_evidence({port.link, 1}, network.fdb_entries)[0].source_macs;
  if (const auto dropped = evidence.dropped_macs.find(ifindex);
      dropped != evidence.dropped_macs.end()) {
    macs.insert(dropped->second);
  }
  macs.erase(port.mac);
  const uint64_t peer_mac = macs.empty() ? 0 : find_veth_peer_mac(ifindex);
  return macs.contains(peer_mac) ? peer_mac : 0;
}

/// Returns 0 unless the mark of `port` has an address that its hypervisor has named.
uint64_t read_assigned_mac(const Link& port) {
  const uint64_t mac = bridge::read_port_mark(port, bridge::PortMark::kGuestAddress);
  return mac == bridge::make_placeholder_address(port) || mac == read_chosen_address(port).mac
             ? 0
             : mac;
}

/// For a port that no hypervisor names. `port` has the address of the VM that it matches, or 0.
void select_mac(const VxlanNetwork& network, const bridge::InterfaceByMac& known_vms,
                const std::set<uint64_t>& source_macs, bool accepts_any_port_address,
                DiscoveredPort& port) {
  const Link& link = *port.link;
  // A match by the mark is only the agent's earlier conclusion.
  if (bridge::read_port_mark(link, bridge::PortMark::kGuestAddress) == port.mac && port.mac != 0 &&
      !source_macs.contains(port.mac)) {
    const auto vm = std::ranges::find_if(known_vms, [&](const auto& entry) {
      return bridge::get_port_address(entry.first) == link.mac;
    });
    port.mac = vm != known_vms.end() ? vm->first : 0;
  }
  const bool is_certain = source_macs.contains(port.mac) ||
                          (port.mac != 0 && bridge::get_port_address(port.mac) == link.mac);
  const uint64_t peer_mac =
      link.kind == "veth" && !is_certain ? find_veth_peer_mac(link.ifindex) : 0;
  if (port.mac == 0) {
    select_new_mac(network, source_macs, peer_mac, accepts_any_port_address, port);
  }
  port.is_peer_address = port.mac != 0 && port.mac == peer_mac;
  port.is_assigned = port.mac != 0 && bridge::get_port_address(port.mac) == link.mac;
}

}  // namespace

std::vector<DiscoveredPort> discover_ports(const VxlanNetwork& network,
                                           const bridge::InterfaceByMac& known_vms,
                                           const HostEvidence& evidence) {
  const std::vector<bridge::PortEvidence> port_evidence =
      collect_evidence(network, known_vms, evidence);
  std::map<int, uint64_t> known_macs =
      bridge::identify_ports(port_evidence, known_vms, /*has_tag_rules=*/false);
  std::vector<DiscoveredPort> ports;
  for (const auto& [link, source_macs, current_mac] : port_evidence) {
    const DomainInterface* domain = find_domain(evidence, *link);
    const bool is_leftover = domain != nullptr && domain->is_leftover;
    DiscoveredPort& port = ports.emplace_back(DiscoveredPort{
        .link = link,
        .mac = known_macs[link->ifindex],
        .is_assigned = true,
        .is_leftover = is_leftover,
        .guest_mtu =
            std::min({link->mtu, network.bridge.mtu,
                      network.vxlan_device.ifindex != 0 ? network.vxlan_device.mtu : link->mtu,
                      uint32_t{inventory::kMaxMtu}}),
        .domain = is_leftover ? nullptr : domain});
    if (port.domain != nullptr && port.domain->mac != 0) {
      port.mac = port.domain->mac;
    } else if (const uint64_t mac = read_assigned_mac(*link);
               mac != 0 && (source_macs.empty() || source_macs.contains(mac))) {
      port.mac = mac;
    } else {
      select_mac(network, known_vms, source_macs, evidence.accepts_any_port_address, port);
    }
    port.is_confirmed = source_macs.contains(port.mac);
    port.new_peer_mac = find_new_peer_mac(network, evidence, port);
    port.is_best_match = port.mac == known_macs[link->ifindex];
  }
  return ports;
}

}  // namespace overlay::adopt
