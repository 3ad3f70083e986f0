#include "adopt/port_reporter.h"

#include <fmt/format.h>

#include <algorithm>

#include "adopt/incus_instances.h"
#include "adopt/preconditions.h"
#include "adopt/vxlan_port.h"
#include "bridge/port_marks.h"
#include "bridge/residency.h"
#include "common/address.h"
#include "inventory/reported_port.h"
#include "inventory/validation.h"
#include "wire/flow_hash.h"
#include "wire/udp_port.h"

namespace overlay::adopt {
namespace {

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

schema::ReportedPort make_port(uint32_t vni, const DiscoveredPort& discovered) {
  schema::ReportedPort port;
  port.mutable_vm()->set_vni(vni);
  port.mutable_vm()->set_mac(discovered.mac);
  port.set_guest_mtu(discovered.guest_mtu);
  port.set_is_assigned(discovered.is_assigned);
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
    }
  }
  return port;
}

bool needs_report(const daemon::TableSet& tables, const schema::Vm& vm,
                  const schema::ReportedPort& port) {
  // A moving VM's entry has the state of neither port.
  return inventory::get_locations(vm).size() > 1 ||
         (vm.is_reported() && port.state() == schema::PORT_STATE_ABSENT) ||
         inventory::apply_reported_port(vm, tables.get_networks().at(vm.vni()), port)
                 .SerializeAsString() != vm.SerializeAsString();
}

}  // namespace

void PortReporter::read_classifier(HostEvidence& evidence) {
  steering_ = bridge::Steering::find_classifier();
  if (!steering_) {
    return;
  }
  for (bridge::SteeringSlot& slot : steering_->get_slots()) {
    const auto ifindex = static_cast<int>(bridge::load_shared(slot.ifindex));
    if (ifindex == 0) {
      continue;
    }
    if (const uint64_t mac = bridge::load_shared(slot.mac);
        mac != 0 && bridge::load_shared(slot.is_confirmed) != 0) {
      evidence.confirmed_macs.try_emplace(ifindex, mac);
    } else if (const uint64_t claimed_mac = load_claimed_mac(slot)) {
      evidence.dropped_macs[ifindex] = claimed_mac;
    }
  }
}

bool PortReporter::has_dropped_frame() const {
  return steering_ && std::ranges::any_of(steering_->get_slots(), [&](bridge::SteeringSlot& slot) {
           return silent_ifindexes_.contains(static_cast<int>(bridge::load_shared(slot.ifindex))) &&
                  load_claimed_mac(slot) != 0;
         });
}

void PortReporter::add_port(const VmKey& key, const DiscoveredPort& found, const schema::Vm* vm,
                            uint32_t host_address, Ports& ports) {
  const Link& link = *found.link;
  std::optional port = make_port(key.first, found);
  if (vm != nullptr) {
    if (const std::string problem = inventory::find_identity_problem(*vm, host_address, *port);
        !problem.empty()) {
      problems_.push_back(fmt::format("port {}: {}", link.name, problem));
      return;
    }
    if (found.is_confirmed) {
      confirmed_macs_[link.ifindex] = found.mac;
    }
  }
  if (const DomainInterface* domain = found.domain) {
    if (domain->migration_role == MigrationRole::kDestination &&
        (vm == nullptr || vm->host_address() != host_address)) {
      incoming_vms_[domain->domain_name].push_back(key);
    }
    if (!domain->tags) {
      problems_.push_back(fmt::format(
          "port {}: the tags in the metadata of domain '{}' are not 32-bit integers or names",
          link.name, domain->domain_name));
      port.reset();
    }
  }
  if (!ports.contains(key) || found.is_assigned) {
    port_names_[key] = link.name;
    ports[key] = std::move(port);
  }
}

void PortReporter::mark_port(Netlink& netlink, std::span<const Link> links,
                             const DiscoveredPort& found, bool accepts_tags) {
  const Link& link = *found.link;
  const bool needs_address = found.is_assigned && bridge::get_port_address(found.mac) != link.mac;
  try {
    // With invalid tags, the VM keeps its entry and the port its mark.
    if (found.domain == nullptr || found.domain->tags) {
      write_port_mark(
          netlink, link, bridge::PortMark::kTagHash,
          bridge::make_tag_mark(bridge::hash_domain_tags(make_port(0, found), accepts_tags),
                                bridge::get_carrier_id(links, link)));
    }
    write_port_mark(netlink, link, bridge::PortMark::kGuestAddress, needs_address ? found.mac : 0);
  } catch (const std::runtime_error& error) {
    problems_.push_back(fmt::format("port {}: {}", link.name, error.what()));
  }
}

PortReporter::Ports PortReporter::read_ports(const daemon::TableSet& tables,
                                             const schema::Host& host) {
  const uint32_t host_address = host.address();
  // libvirt removes a status file after the domain's devices. In the other order, the source of a
  // finished migration could appear to be running again.
  HostEvidence evidence = {.domains = read_domain_interfaces(directories_.libvirt),
                           .confirmed_macs = confirmed_macs_};
  const IncusMigrations::Snapshot incus_migrations = incus_.get_snapshot();
  Netlink netlink;
  const std::vector<Link> links = netlink.list_links();
  evidence.links = links;
  proxmox_.add_interfaces(links, evidence.domains);
  add_incus_interfaces(directories_.incus, evidence.domains);
  incus_migrations.update_interfaces(evidence.domains);
  LocalVms known_vms = list_local_vms(tables, host_address);
  wire::set_vxlan_port(select_port_of_vms(host, known_vms, links));
  std::vector<VxlanNetwork> networks = read_usable_networks(netlink, links);
  read_classifier(evidence);

  confirmed_macs_.clear();
  silent_ifindexes_.clear();
  port_names_.clear();
  problems_.clear();
  incoming_vms_.clear();
  for (const auto& [name, interface] : evidence.domains) {
    if (interface.migration_role == MigrationRole::kDestination) {
      incoming_vms_.try_emplace(interface.domain_name);
    }
  }
  Ports ports;
  for (VxlanNetwork& network : networks) {
    std::erase_if(network.guest_ports, [](const Link& link) {
      return !link.has_carrier || bridge::is_ethernet_tunnel(link);
    });
    for (const DiscoveredPort& found : discover_ports(network, known_vms[network.vni], evidence)) {
      const auto entry = tables.get_networks().find(network.vni);
      mark_port(netlink, links, found,
                entry != tables.get_networks().end() && entry->second.accepts_libvirt_tags());
      if (found.mac != 0) {
        const VmKey key(network.vni, found.mac);
        const bool is_known = known_vms[network.vni].contains(found.mac);
        add_port(key, found, is_known ? &tables.get_vms().at(key) : nullptr, host_address, ports);
        if (found.mac == bridge::make_placeholder_address(*found.link) &&
            !evidence.dropped_macs.contains(found.link->ifindex)) {
          silent_ifindexes_.insert(found.link->ifindex);
        }
      } else if (!found.problem.empty()) {
        problems_.push_back(found.problem);
      } else if (!evidence.dropped_macs.contains(found.link->ifindex)) {
        silent_ifindexes_.insert(found.link->ifindex);
      }
    }
  }
  if (silent_ifindexes_.empty()) {
    steering_.reset();
  }
  return ports;
}

schema::PortReport PortReporter::make_report(const daemon::TableSet& tables,
                                             const schema::Host& host) {
  const uint32_t host_address = host.address();
  auto ports = read_ports(tables, host);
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

std::map<std::string, std::string> PortReporter::find_migration_obstacles(
    const schema::PortAnswer& answer) const {
  std::map<std::string, std::string> obstacles;
  for (const auto& [domain_name, keys] : incoming_vms_) {
    std::string& obstacle = obstacles[domain_name];
    for (const VmKey& key : keys) {
      const auto has_key = [&](const schema::VmKey& vm) {
        return VmKey(vm.vni(), vm.mac()) == key;
      };
      if (std::ranges::none_of(answer.armed_vms(), has_key)) {
        const auto refusal =
            std::ranges::find_if(answer.refusals(), has_key, &schema::PortAnswer::Refusal::vm);
        obstacle = refusal != answer.refusals().end()
                       ? refusal->cause()
                       : "no controller has armed the move of " + common::format_mac(key.second);
      }
    }
  }
  return obstacles;
}

}  // namespace overlay::adopt
