#include "adopt/port_reporter.h"

#include <fmt/format.h>

#include <algorithm>

#include "adopt/agent_record.h"
#include "adopt/vxlan_port.h"
#include "bridge/chosen_address.h"
#include "bridge/port_marks.h"
#include "bridge/residency.h"
#include "common/address.h"
#include "inventory/reported_port.h"
#include "inventory/validation.h"
#include "wire/flow_hash.h"
#include "wire/udp_port.h"

namespace overlay::adopt {
namespace {

/// For the first frame of a silent port on an adopted host.
constexpr auto kFramePollInterval = std::chrono::milliseconds(10);
/// A hypervisor names a new port, and most new guests send, within this time.
constexpr auto kPlaceholderDelay = std::chrono::seconds(2);
/// For a port with an address such as libvirt sets, whose domain may be slow to start.
constexpr auto kDomainTimeout = std::chrono::seconds(10);

bool has_adopted_port(const schema::Vm& vm, uint32_t address) {
  return vm.port_type() == schema::PORT_TYPE_ADOPTED &&
         std::ranges::count(inventory::get_locations(vm), address) != 0;
}

/// By VNI.
using LocalVms = std::map<uint32_t, bridge::InterfaceByMac>;

LocalVms list_local_vms(const daemon::TableSet& tables, uint32_t address) {
  LocalVms vms;
  for (const auto& [key, vm] : tables.get_vms()) {
    if (has_adopted_port(vm, address)) {
      vms[key.first][key.second] = vm.interface();
    }
  }
  return vms;
}

uint16_t select_port_of_vms(const schema::Host& host, const LocalVms& vms,
                            std::span<const Link> links) {
  HostView view;
  view.vxlan_port = host.vxlan_port();
  for (const auto& [vni, interfaces] : vms) {
    view.networks_by_vni.try_emplace(vni);
  }
  return select_vxlan_port(view, links);
}

uint64_t load_claimed_mac(bridge::SteeringSlot& slot) {
  return bridge::load_shared(slot.claimed_mac) & bridge::kMacMask;
}

/// Returns 0 for an empty `uuid`.
uint64_t hash_uuid(std::string_view uuid) {
  uint64_t hash = 0;
  for (const char character : uuid) {
    hash = wire::mix_bits(hash + character);
  }
  return hash;
}

schema::GuestLocation find_guest_location(const DiscoveredPort& port) {
  const DomainInterface* domain = port.domain;
  if (port.is_leftover ||
      (domain != nullptr && domain->migration_role == MigrationRole::kDestination)) {
    return port.is_confirmed ? schema::GUEST_LOCATION_UNKNOWN : schema::GUEST_LOCATION_ELSEWHERE;
  }
  return domain != nullptr && domain->shows_arrivals &&
                 domain->migration_role == MigrationRole::kNone
             ? schema::GUEST_LOCATION_HERE
             : schema::GUEST_LOCATION_UNKNOWN;
}

bool is_listed_in(const google::protobuf::RepeatedPtrField<schema::VmKey>& keys, uint32_t vni,
                  uint64_t mac) {
  return std::ranges::any_of(
      keys, [&](const schema::VmKey& key) { return key.vni() == vni && key.mac() == mac; });
}

schema::ReportedPort make_port(uint32_t vni, const DiscoveredPort& discovered) {
  schema::ReportedPort port;
  port.mutable_vm()->set_vni(vni);
  port.mutable_vm()->set_mac(discovered.mac);
  port.set_guest_mtu(discovered.guest_mtu);
  port.set_is_assigned(discovered.is_assigned);
  if (bridge::get_port_address(discovered.mac) != discovered.link->mac &&
      (!discovered.is_assigned ||
       discovered.mac == bridge::make_placeholder_address(*discovered.link)) &&
      bridge::has_derived_address(*discovered.link)) {
    port.set_port_mac(discovered.link->mac);
  }
  port.set_guest_location(find_guest_location(discovered));
  if (bridge::get_port_address(discovered.mac) != discovered.link->mac &&
      inventory::is_valid_name(discovered.link->name)) {
    port.set_interface(discovered.link->name);
  }
  if (const DomainInterface* domain = discovered.domain) {
    port.set_has_domain(true);
    port.set_guest_id(hash_uuid(domain->uuid));
    if (domain->migration_role == MigrationRole::kSource) {
      port.set_state(schema::PORT_STATE_LEAVING);
    }
    if (const std::optional<DomainTags>& tags = domain->tags) {
      port.mutable_tags()->Assign(tags->values.begin(), tags->values.end());
      port.mutable_tag_names()->Assign(tags->names.begin(), tags->names.end());
    } else {
      // No tag has this name, so only a network that ignores the metadata accepts the port.
      port.add_tag_names("(invalid)");
    }
  }
  return port;
}

bool needs_report(const daemon::TableSet& tables, const schema::Vm& vm,
                  const schema::ReportedPort& port) {
  // A moving VM's entry has the state of neither port.
  return inventory::get_locations(vm).size() > 1 || port.awaits_peers() ||
         (vm.is_reported() && port.state() == schema::PORT_STATE_ABSENT) ||
         inventory::apply_reported_port(vm, tables.get_networks().at(vm.vni()), port)
                 .SerializeAsString() != vm.SerializeAsString();
}

}  // namespace

/// The inputs and the result of one make_report().
struct PortReporter::Scan {
  const daemon::TableSet& tables;
  const uint32_t host_address;
  const schema::PortAnswer& answer;
  LocalVms known_vms;
  const std::map<VmKey, std::string> previous_port_names;
  const std::map<int, Clock::time_point> previous_placeholder_times;
  const std::set<VmKey> previous_starting_vms;
  Netlink netlink = {};
  HostEvidence evidence = {.accepts_any_port_address = true};
  /// By ifindex: the VM that overlayd has given each port.
  std::map<int, uint64_t> bound_macs = {};
  Ports ports = {};

  /// Returns null unless the tables have that VM on this host.
  const schema::Vm* find_local_vm(uint32_t vni, uint64_t mac) {
    return known_vms[vni].contains(mac) ? &tables.get_vms().at({vni, mac}) : nullptr;
  }

  bool accepts_domain_tags(uint32_t vni) const {
    const auto network = tables.get_networks().find(vni);
    return network != tables.get_networks().end() && network->second.accepts_libvirt_tags();
  }

  /// Of several ports with one address, the highest is reported. The port that has the VM keeps it,
  /// unless it is one that a migration has left behind.
  auto rank_port(uint32_t vni, const DiscoveredPort& port) {
    const schema::Vm* vm = find_local_vm(vni, port.mac);
    const bool has_domain = port.domain != nullptr;
    const auto previous = previous_port_names.find({vni, port.mac});
    return std::tuple(
        port.is_assigned, has_domain && vm != nullptr && inventory::get_locations(*vm).size() > 1,
        bound_macs[port.link->ifindex] == port.mac,
        has_domain && vm != nullptr && vm->guest_id() != 0 &&
            vm->guest_id() == hash_uuid(port.domain->uuid),
        previous != previous_port_names.end() && previous->second == port.link->name &&
            vm != nullptr && (port.is_assigned || inventory::has_shared_address(*vm)),
        has_domain, port.is_best_match);
  }
};

void PortReporter::read_classifier(Scan& scan) {
  steering_ = bridge::Steering::find_classifier();
  if (!steering_) {
    return;
  }
  HostEvidence& evidence = scan.evidence;
  // overlayd may not have noticed yet that a persistent TAP device has its next guest.
  const auto has_other_guest = [&](int ifindex) {
    const Link* port = bridge::find_link(evidence.links, ifindex);
    if (port == nullptr || read_chosen_address(*port).mac == 0 ||
        bridge::list_guest_taps(evidence.links, *port).empty()) {
      return false;
    }
    const auto device = steering_->find_device(ifindex);
    return device && device->tunnel_ifindex != bridge::get_carrier_id(evidence.links, *port);
  };
  for (bridge::SteeringSlot& slot : steering_->get_slots()) {
    const auto ifindex = static_cast<int>(bridge::load_shared(slot.ifindex));
    if (ifindex == 0 || has_other_guest(ifindex)) {
      continue;
    }
    const uint64_t mac = scan.bound_macs[ifindex] = bridge::load_shared(slot.mac);
    if (mac != 0 && bridge::load_shared(slot.is_confirmed) != 0) {
      evidence.confirmed_macs[ifindex] = mac;
    }
    if (const uint64_t claimed_mac = load_claimed_mac(slot)) {
      evidence.dropped_macs[ifindex] = claimed_mac;
    }
  }
}

PortReporter::Clock::time_point PortReporter::get_poll_time() const {
  Clock::time_point time = senders_.get_poll_time();
  for (const auto& [ifindex, placeholder_time] : placeholder_times_) {
    time = std::min(time, placeholder_time);
  }
  return steering_ ? std::min(time, Clock::now() + kFramePollInterval) : time;
}

bool PortReporter::poll_changes() {
  const auto has_dropped_frame = [&](bridge::SteeringSlot& slot) {
    return load_claimed_mac(slot) != 0 &&
           silent_ifindexes_.contains(static_cast<int>(bridge::load_shared(slot.ifindex)));
  };
  return senders_.has_new_sender() ||
         std::ranges::any_of(placeholder_times_,
                             [](const auto& entry) { return Clock::now() >= entry.second; }) ||
         (steering_ && std::ranges::any_of(steering_->get_slots(), has_dropped_frame));
}

bool PortReporter::add_port(Scan& scan, uint32_t vni, const DiscoveredPort& found) {
  const Link& link = *found.link;
  const VmKey key(vni, found.mac);
  const schema::Vm* vm = scan.find_local_vm(vni, found.mac);
  if (!has_scanned_) {
    initial_vms_.insert(key);
  }
  std::optional port = make_port(vni, found);
  if (vm != nullptr) {
    if (const std::string problem = inventory::find_identity_problem(*vm, scan.host_address, *port);
        !problem.empty()) {
      problems_.push_back(fmt::format("port {}: {}", link.name, problem));
      return false;
    }
  }
  // Proxmox moves a configuration before its guest, and an agent that has started since then finds
  // the old host's port like that of a destination.
  if (vm != nullptr && vm->host_address() == scan.host_address && vm->next_host_address() != 0 &&
      found.domain != nullptr && !found.domain->is_from_libvirt &&
      found.domain->migration_role == MigrationRole::kDestination) {
    port->set_state(schema::PORT_STATE_LEAVING);
  }
  if (!found.is_assigned) {
    port->set_is_sending(senders_.update_port(
        link, vm != nullptr, found.is_confirmed && read_chosen_address(link).guest_stamp == 0));
  }
  if (const DomainInterface* domain = found.domain; domain != nullptr && domain->is_from_libvirt) {
    if (domain->migration_role == MigrationRole::kNone &&
        ((vm == nullptr && !initial_vms_.contains(key)) ||
         (scan.previous_starting_vms.contains(key) &&
          !is_listed_in(scan.answer.armed_vms(), vni, found.mac)))) {
      starting_vms_.insert(key);
      port->set_awaits_peers(true);
    }
    if (port->awaits_peers() || (domain->migration_role == MigrationRole::kDestination &&
                                 (vm == nullptr || vm->host_address() != scan.host_address))) {
      awaited_vms_[make_run_key(scan.evidence.domains, domain->domain_name, scan.evidence.links)]
          .push_back(key);
    }
    if (!domain->tags && scan.accepts_domain_tags(vni)) {
      problems_.push_back(fmt::format(
          "port {}: the tags in the metadata of domain '{}' are not 32-bit integers or names",
          link.name, domain->domain_name));
      port.reset();
    }
  }
  port_names_[key] = link.name;
  scan.ports[key] = std::move(port);
  return vm != nullptr;
}

/// For a port without a VM. It gets its network's broadcasts only with one, and a silent guest or a
/// standby router sends nothing before it has had an ARP request.
bool PortReporter::needs_placeholder(Scan& scan, uint32_t vni, const DiscoveredPort& found) {
  const Link& link = *found.link;
  // A guest that claims another entry may be one whose tags deny those broadcasts.
  const bool is_refused =
      scan.find_local_vm(vni, found.mac) != nullptr ||
      std::ranges::any_of(scan.answer.refusals(), [&](const schema::PortAnswer::Refusal& refusal) {
        return refusal.vm().vni() == vni && refusal.vm().mac() == found.mac;
      });
  if (found.is_assigned || found.is_leftover || is_refused) {
    return false;
  }
  if (bridge::read_port_mark(link, bridge::PortMark::kGuestAddress) ==
      bridge::make_placeholder_address(link)) {
    return true;
  }
  if (found.mac != 0) {
    return is_listed_in(scan.answer.standby_vms(), vni, found.mac);
  }
  if (!found.problem.empty() || bridge::list_guest_taps(scan.evidence.links, link).empty()) {
    return false;
  }
  // The port would queue broadcasts that the tags of its domain deny.
  const bool may_have_domain = bridge::has_derived_address(link);
  if (may_have_domain && scan.accepts_domain_tags(vni)) {
    return false;
  }
  const auto previous = scan.previous_placeholder_times.find(link.ifindex);
  const Clock::time_point time =
      previous != scan.previous_placeholder_times.end()
          ? previous->second
          : Clock::now() + (may_have_domain ? kDomainTimeout : kPlaceholderDelay);
  if (Clock::now() >= time) {
    return true;
  }
  placeholder_times_[link.ifindex] = time;
  return false;
}

void PortReporter::mark_port(Scan& scan, uint32_t vni, const DiscoveredPort& found, bool has_vm) {
  const Link& link = *found.link;
  const std::span<const Link> links = scan.evidence.links;
  uint64_t marked_mac = 0;
  bridge::ChosenAddress chosen =
      found.is_assigned ? bridge::ChosenAddress() : read_chosen_address(link);
  if (!found.is_assigned && (has_vm || is_listed_in(scan.answer.standby_vms(), vni, found.mac))) {
    chosen = {found.mac, found.is_confirmed ? bridge::get_guest_stamp(links, link) : uint16_t{0}};
  }
  if (found.is_assigned) {
    marked_mac = bridge::get_port_address(found.mac) != link.mac ? found.mac : 0;
  } else if (has_vm) {
    // overlayd then needs no frame. An address mark on a TAP device can outlast the guest, so it
    // must not lead to an entry with anything to protect.
    const bool is_shared = inventory::has_shared_address(*scan.find_local_vm(vni, found.mac));
    marked_mac = found.is_peer_address || (is_shared && found.is_confirmed) ? found.mac : 0;
    // A guest must not leave an entry with an operator's tags by changing its address.
    if (is_shared && found.new_peer_mac != 0) {
      chosen.mac = found.new_peer_mac;
      marked_mac = 0;
    }
  } else if (needs_placeholder(scan, vni, found)) {
    marked_mac = bridge::make_placeholder_address(link);
    schema::ReportedPort& port = scan.ports[{vni, marked_mac}].emplace(make_port(
        vni,
        {.link = &link, .mac = marked_mac, .is_assigned = true, .guest_mtu = found.guest_mtu}));
    // The entry of the guest's own address needs the name.
    port.clear_interface();
    port_names_[{vni, marked_mac}] = link.name;
  }
  try {
    // With invalid tags, the VM keeps its entry and the port its mark.
    if (found.domain == nullptr || found.domain->tags) {
      write_port_mark(scan.netlink, link, bridge::PortMark::kTagHash,
                      bridge::make_tag_mark(bridge::hash_domain_tags(make_port(0, found),
                                                                     scan.accepts_domain_tags(vni)),
                                            bridge::get_carrier_id(links, link)));
    }
    // At no time may a chosen address have only the mark of an assigned one.
    if (const uint64_t old_mac = read_chosen_address(link).mac;
        old_mac != 0 && old_mac != chosen.mac && !found.is_assigned &&
        old_mac == bridge::read_port_mark(link, bridge::PortMark::kGuestAddress)) {
      write_port_mark(scan.netlink, link, bridge::PortMark::kGuestAddress, 0);
      return write_chosen_address(scan.netlink, link, chosen);
    }
    write_chosen_address(scan.netlink, link, chosen);
    write_port_mark(scan.netlink, link, bridge::PortMark::kGuestAddress, marked_mac);
  } catch (const std::runtime_error& error) {
    problems_.push_back(fmt::format("port {}: {}", link.name, error.what()));
  }
}

void PortReporter::add_network(Scan& scan, const VxlanNetwork& network) {
  const uint32_t vni = network.vni;
  std::vector<DiscoveredPort> ports = discover_ports(network, scan.known_vms[vni], scan.evidence);
  std::map<uint64_t, const DiscoveredPort*> reported_ports;
  for (const DiscoveredPort& found : ports) {
    const DiscoveredPort*& reported = reported_ports.try_emplace(found.mac, &found).first->second;
    if (reported != &found && scan.rank_port(vni, found) > scan.rank_port(vni, *reported)) {
      reported = &found;
    }
  }
  for (const DiscoveredPort& found : ports) {
    const Link& link = *found.link;
    const Link& reported_link = *reported_ports.at(found.mac)->link;
    if (found.mac != 0 && &link != &reported_link) {
      problems_.push_back(fmt::format("port {}: port {} has its address {}", link.name,
                                      reported_link.name, common::format_mac(found.mac)));
    } else if (!found.problem.empty()) {
      problems_.push_back(found.problem);
    }
    mark_port(scan, vni, found,
              found.mac != 0 && &link == &reported_link && add_port(scan, vni, found));
    const bool awaits_frame =
        found.mac == 0 ? found.problem.empty()
                       : !found.is_confirmed &&
                             (found.is_assigned ? find_guest_location(found) ==
                                                          schema::GUEST_LOCATION_ELSEWHERE &&
                                                      scan.find_local_vm(vni, found.mac) == nullptr
                                                : !found.is_peer_address);
    if (awaits_frame && !scan.evidence.dropped_macs.contains(link.ifindex)) {
      silent_ifindexes_.insert(link.ifindex);
    }
  }
}

schema::PortReport PortReporter::make_report(const daemon::TableSet& tables,
                                             const schema::Host& host,
                                             const schema::PortAnswer& answer) {
  const uint32_t host_address = host.address();
  Scan scan = {tables,      host_address,       answer,       list_local_vms(tables, host_address),
               port_names_, placeholder_times_, starting_vms_};
  HostEvidence& evidence = scan.evidence;
  // libvirt removes a status file after the domain's devices. In the other order, the source of a
  // finished migration could appear to be running again.
  evidence.domains = read_domain_interfaces(directories_.libvirt);
  const IncusMigrations::Snapshot incus_migrations = incus_.get_snapshot();
  std::vector<Link> links = scan.netlink.list_links();
  wire::set_vxlan_port(select_port_of_vms(host, scan.known_vms, links));
  const std::vector<VxlanNetwork> networks = guest_ports_.read_networks(scan.netlink, links);
  evidence.links = links;
  proxmox_.add_interfaces(links, evidence.domains);
  incus_instances_.add_interfaces(evidence.domains);
  incus_migrations.update_interfaces(evidence.domains);
  read_classifier(scan);
  for (const auto& [vni, interfaces] : scan.known_vms) {
    for (const auto& [mac, interface] : interfaces) {
      if (inventory::has_shared_address(tables.get_vms().at({vni, mac}))) {
        evidence.shared_vms.emplace(vni, mac);
      }
    }
  }

  silent_ifindexes_.clear();
  placeholder_times_.clear();
  port_names_.clear();
  problems_.clear();
  starting_vms_.clear();
  awaited_vms_.clear();
  senders_.begin_scan();
  for (const auto& [name, interface] : evidence.domains) {
    if (interface.is_from_libvirt) {
      awaited_vms_.try_emplace(make_run_key(evidence.domains, interface.domain_name, links));
    }
  }
  for (const VxlanNetwork& network : networks) {
    add_network(scan, network);
  }
  has_scanned_ = true;
  std::erase_if(initial_vms_, [&](const VmKey& key) { return !port_names_.contains(key); });
  if (silent_ifindexes_.empty()) {
    steering_.reset();
  }

  Ports& ports = scan.ports;
  for (const auto& [key, vm] : tables.get_vms()) {
    if (has_adopted_port(vm, host_address) && !ports.contains(key)) {
      schema::ReportedPort& port = ports[key].emplace();
      port.mutable_vm()->set_vni(vm.vni());
      port.mutable_vm()->set_mac(vm.mac());
      port.set_state(schema::PORT_STATE_ABSENT);
    }
  }
  schema::PortReport report;
  for (const auto& [key, port] : ports) {
    const auto vm = tables.get_vms().find(key);
    if (port && (vm == tables.get_vms().end() || !has_adopted_port(vm->second, host_address) ||
                 needs_report(tables, vm->second, *port))) {
      *report.add_ports() = *port;
    }
  }
  return report;
}

std::vector<std::string> PortReporter::list_problems(const schema::PortAnswer& answer) const {
  std::vector<std::string> problems = problems_;
  for (const schema::PortAnswer::Refusal& refusal : answer.refusals()) {
    if (const auto name = port_names_.find({refusal.vm().vni(), refusal.vm().mac()});
        name != port_names_.end()) {
      problems.push_back(fmt::format("port {} with address {}: {}", name->second,
                                     common::format_mac(refusal.vm().mac()), refusal.cause()));
    }
  }
  return problems;
}

std::map<std::string, std::string> PortReporter::find_domain_obstacles(
    const schema::PortAnswer& answer) const {
  std::map<std::string, std::string> obstacles;
  for (const auto& [run_key, keys] : awaited_vms_) {
    std::string& obstacle = obstacles[run_key];
    for (const VmKey& key : keys) {
      if (!is_listed_in(answer.armed_vms(), key.first, key.second)) {
        const auto refusal = std::ranges::find_if(answer.refusals(), [&](const auto& entry) {
          return VmKey(entry.vm().vni(), entry.vm().mac()) == key;
        });
        obstacle = refusal != answer.refusals().end()
                       ? refusal->cause()
                       : "no controller has armed the move of " + common::format_mac(key.second);
      }
    }
  }
  return obstacles;
}

}  // namespace overlay::adopt
