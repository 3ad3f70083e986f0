#include "controller/restore/held_ports.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/restore/recovery_evidence.h"
#include "inventory/edit.h"
#include "inventory/reported_port.h"
#include "inventory/request_error.h"

namespace overlay::controller {
namespace {

using VmKey = std::pair<uint32_t, uint64_t>;

struct HeldPort {
  std::string host_name;
  const schema::HeldPorts* tables = nullptr;
  const schema::ReportedPort* port = nullptr;
};

class PortMerger {
 public:
  PortMerger(const FleetState& state, schema::InventorySpec& spec)
      : spec_(spec), tag_names_(spec.tag_names()) {
    for (const schema::Network& network : spec.networks()) {
      networks_[network.vni()] = &network;
      vnis_by_name_[network.name()] = network.vni();
    }
    for (const schema::Host& host : spec.hosts()) {
      const auto held = state.held_ports.find(host.name());
      // Older tables have nothing that the backup lacks.
      if (host.reports_ports() && held != state.held_ports.end() &&
          held->second.table_revision() > state.inventory.get_revision()) {
        add_host(host.name(), held->second);
      }
    }
  }

  void merge_ports() {
    for (schema::VmSpec& listed : std::exchange(*spec_.mutable_vms(), {})) {
      if (follow_port(listed)) {
        *spec_.add_vms() = std::move(listed);
      }
    }
    for (const auto& [key, held] : ports_) {
      if (const schema::Network* network = find_or_add_network(held)) {
        schema::VmSpec& added = *spec_.add_vms();
        *added.mutable_vm() =
            apply_port(inventory::make_reported_vm(*held.port), *network, *held.port);
        added.set_network(network->name());
        added.set_host(held.host_name);
      }
    }
  }

 private:
  /// Unlike an agent's, a held `port` has the values of its tag names, as its last tags. The VM
  /// keeps the names unless the recovery gives them other values. Its agent then reports them
  /// again.
  schema::Vm apply_port(schema::Vm vm, const schema::Network& network,
                        schema::ReportedPort port) const {
    const auto names = std::exchange(*port.mutable_tag_names(), {});
    vm = inventory::apply_reported_port(std::move(vm), network, port);
    if (vm.is_reported() && network.accepts_libvirt_tags() && names.size() <= vm.tags_size() &&
        std::equal(names.begin(), names.end(), vm.tags().end() - names.size(),
                   [&](const std::string& name, uint32_t tag) {
                     return tag_names_.find_value(name) == tag;
                   })) {
      *vm.mutable_reported_tag_names() = names;
    }
    return vm;
  }

  void add_host(const std::string& name, const schema::HeldPorts& tables) {
    host_names_.insert(name);
    for (const schema::ReportedPort& port : tables.ports()) {
      const VmKey key(port.vm().vni(), port.vm().mac());
      held_keys_.emplace(name, key);
      HeldPort& held = ports_[key];
      if (held.tables == nullptr || held.tables->table_revision() < tables.table_revision()) {
        held = {name, &tables, &port};
      }
    }
  }

  /// Returns false if `listed` is a reported VM whose port has gone. As at any other time, only its
  /// listed host can give a VM up.
  bool follow_port(schema::VmSpec& listed) {
    const VmKey key(vnis_by_name_[listed.network()], listed.vm().mac());
    const auto entry = ports_.extract(key);
    if (listed.vm().port_type() != schema::PORT_TYPE_ADOPTED || !networks_.contains(key.first) ||
        !host_names_.contains(listed.host())) {
      return true;
    }
    if (!entry) {
      return !listed.vm().is_reported();
    }
    const HeldPort& held = entry.mapped();
    if (held.host_name == listed.host() || !held_keys_.contains({listed.host(), key})) {
      listed.set_host(held.host_name);
      listed.mutable_vm()->clear_interface();
      *listed.mutable_vm() = apply_port(listed.vm(), *networks_.at(key.first), *held.port);
    }
    return true;
  }

  /// Returns null if the host has another network with the port's VNI.
  const schema::Network* find_or_add_network(const HeldPort& held) {
    const uint32_t vni = held.port->vm().vni();
    const auto listed = networks_.find(vni);
    const schema::Network reported = inventory::make_reported_network(vni);
    const std::string& name = (listed != networks_.end() ? *listed->second : reported).name();
    if (std::ranges::none_of(held.tables->networks(), [&](const schema::Network& network) {
          return network.vni() == vni && network.name() == name;
        })) {
      return nullptr;
    }
    return listed != networks_.end() ? listed->second
                                     : networks_[vni] = &(*spec_.add_networks() = reported);
  }

  schema::InventorySpec& spec_;
  const inventory::TagNames tag_names_;
  std::map<uint32_t, const schema::Network*> networks_;
  std::map<std::string, uint32_t> vnis_by_name_;
  /// The hosts whose tables count.
  std::set<std::string> host_names_;
  std::set<std::pair<std::string, VmKey>> held_keys_;
  /// From the newest tables that have each VM. follow_port() removes those that `spec_` lists.
  std::map<VmKey, HeldPort> ports_;
};

}  // namespace

void record_held_ports(const schema::Hello& hello, Decision& decision) {
  if (decision.lost_revision == 0 || !hello.has_held_ports()) {
    return;
  }
  const auto is_superseded_in = [&](const auto& entries) {
    const auto entry = entries.find(hello.host_name());
    return entry != entries.end() && entry->second.table_revision() >= hello.table_revision();
  };
  if (!is_superseded_in(decision.state.held_ports) &&
      !is_superseded_in(decision.change.held_ports())) {
    schema::HeldPorts& held = (*decision.change.mutable_held_ports())[hello.host_name()];
    held.set_table_revision(hello.table_revision());
    *held.mutable_networks() = hello.networks();
    *held.mutable_ports() = hello.held_ports().ports();
  }
}

schema::InventoryEdit merge_held_ports(const Decision& decision, const Presence& presence,
                                       const schema::InventoryEdit& edit) {
  const FleetState& state = decision.state;
  if (state.held_ports.empty() || !edit.has_replace()) {
    return edit;
  }
  schema::InventoryEdit merged = edit;
  PortMerger(state, *merged.mutable_replace()).merge_ports();
  try {
    check_recovery(
        state, presence, merged,
        inventory::plan_change(state.inventory, merged, decision.get_next_revision(),
                               inventory::ReplaceMode::kRecovery, find_armed_vms(state, presence)));
    return merged;
  } catch (const inventory::RequestError& error) {
    spdlog::warn("cannot recover the VMs in the hosts' tables: {}", error.what());
    return edit;
  }
}

}  // namespace overlay::controller
