#include "controller/restore/held_ports.h"

#include <fmt/format.h>

#include <algorithm>

#include "controller/restore/held_hosts.h"
#include "controller/restore/recovery_evidence.h"
#include "inventory/edit.h"
#include "inventory/reported_port.h"
#include "inventory/request_error.h"
#include "protocol/membership/held_port.h"

namespace overlay::controller {
namespace {

using VmKey = std::pair<uint32_t, uint64_t>;

/// Each costs one more plan of the whole inventory.
constexpr size_t kMaxConflictCount = 32;

struct HeldPort {
  std::string host_name;
  const schema::HeldPorts* tables = nullptr;
  const schema::ReportedPort* port = nullptr;
};

/// The reported VMs that the backup has on `host`, as that host would have named them.
schema::HeldPorts list_backup_ports(const inventory::Inventory& inventory,
                                    const inventory::HostEntry& host) {
  schema::HeldPorts held;
  for (const uint32_t vni : host.vnis) {
    const inventory::NetworkEntry& entry = *inventory.find_network(vni);
    schema::Network& network = *held.add_networks();
    network.set_vni(vni);
    network.set_name(entry.network.name());
    for (const auto& [mac, vm] : entry.vms_by_mac) {
      if (vm->is_reported() && inventory::get_final_location(*vm) == host.host.address()) {
        *held.add_ports() = protocol::make_held_port(*vm);
      }
    }
  }
  return held;
}

class PortMerger {
 public:
  /// Leaves `excluded_entries`, which are named as by RequestError::get_entry(), as `spec` has
  /// them.
  PortMerger(const FleetState& state, schema::InventorySpec& spec,
             const std::set<std::string>& excluded_entries)
      : spec_(spec),
        tag_names_(spec.tag_names()),
        excluded_entries_(excluded_entries),
        backup_revision_(state.inventory.get_revision()),
        known_revision_(std::max(backup_revision_, spec.version().revision())) {
    for (const schema::Network& network : spec.networks()) {
      networks_[network.vni()] = &network;
      vnis_by_name_[network.name()] = network.vni();
    }
    for (const schema::Host& host : spec.hosts()) {
      if (!host.reports_ports()) {
        continue;
      }
      const schema::HeldPorts* held = find_current_tables(state, host.name());
      const inventory::HostEntry* backup = state.inventory.find_host(host.name());
      if (held != nullptr && (!held->has_host() || (held->host().reports_ports() &&
                                                    held->host().address() == host.address()))) {
        table_revisions_[host.name()] = held->table_revision();
        add_host(host.name(), *held);
      } else if (backup != nullptr && backup->host.address() == host.address() &&
                 spec.version().revision() < backup_revision_) {
        add_host(host.name(),
                 backup_tables_.emplace_back(list_backup_ports(state.inventory, *backup)));
      }
    }
  }

  /// Returns the entries that it has added or changed.
  std::set<std::string> merge_ports() {
    for (schema::VmSpec& listed : std::exchange(*spec_.mutable_vms(), {})) {
      if (follow_port(listed)) {
        *spec_.add_vms() = std::move(listed);
      }
    }
    for (const auto& [key, held] : ports_) {
      schema::Vm vm = inventory::make_reported_vm(*held.port);
      const schema::Network* network = find_or_add_network(held);
      if (network == nullptr) {
        unlisted_vnis_.insert(key.first);
      } else if (start_edit("vm", vm.name())) {
        schema::VmSpec& added = *spec_.add_vms();
        *added.mutable_vm() = apply_port(std::move(vm), *network, *held.port);
        added.set_network(network->name());
        added.set_host(held.host_name);
      }
    }
    return edited_entries_;
  }

  /// The networks whose held ports merge_ports() has left out, because the file lacks the network.
  const std::set<uint32_t>& get_unlisted_vnis() const { return unlisted_vnis_; }

 private:
  bool start_edit(std::string_view entry_type, const std::string& name) {
    std::string entry = fmt::format("{} {}", entry_type, name);
    if (excluded_entries_.contains(entry)) {
      return false;
    }
    edited_entries_.insert(std::move(entry));
    return true;
  }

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
    for (const schema::ReportedPort& port : tables.ports()) {
      const VmKey key(port.vm().vni(), port.vm().mac());
      if (table_revisions_.contains(name)) {
        held_keys_.emplace(name, key);
        held_interfaces_.emplace(name, port.interface());
      }
      HeldPort& held = ports_[key];
      if (held.tables == nullptr || held.tables->table_revision() < tables.table_revision()) {
        held = {name, &tables, &port};
      }
    }
  }

  /// Returns false if `listed` is a reported VM whose port has gone. As at any other time, its
  /// listed host must give a VM up, or be absent.
  bool follow_port(schema::VmSpec& listed) {
    const VmKey key(vnis_by_name_[listed.network()], listed.vm().mac());
    const auto entry = ports_.extract(key);
    if (listed.vm().port_type() != schema::PORT_TYPE_ADOPTED || !networks_.contains(key.first)) {
      return true;
    }
    const bool is_held = held_keys_.contains({listed.host(), key});
    // Tables that are no newer than the file and the backup correct neither.
    const auto own_revision = table_revisions_.find(listed.host());
    const bool is_given_up = !is_held && own_revision != table_revisions_.end() &&
                             own_revision->second > known_revision_;
    if (!entry && is_given_up && listed.vm().is_reported()) {
      return false;
    }
    if (entry) {
      const HeldPort& held = entry.mapped();
      const uint64_t revision = held.tables->table_revision();
      const bool is_followed = held.host_name == listed.host()
                                   ? revision > backup_revision_
                                   : !is_held && revision > known_revision_;
      if (is_followed && start_edit("vm", listed.vm().name())) {
        listed.set_host(held.host_name);
        listed.mutable_vm()->clear_interface();
        *listed.mutable_vm() = apply_port(listed.vm(), *networks_.at(key.first), *held.port);
        return true;
      }
    }
    // The host has given the name of that VM's port to another VM.
    if (is_given_up && held_interfaces_.contains({listed.host(), listed.vm().interface()})) {
      listed.mutable_vm()->clear_interface();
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
    if (listed != networks_.end()) {
      return listed->second;
    }
    return start_edit("network", name) ? networks_[vni] = &(*spec_.add_networks() = reported)
                                       : nullptr;
  }

  schema::InventorySpec& spec_;
  const inventory::TagNames tag_names_;
  const std::set<std::string>& excluded_entries_;
  const uint64_t backup_revision_;
  /// The later of the backup's revision and the file's.
  const uint64_t known_revision_;
  std::set<std::string> edited_entries_;
  std::set<uint32_t> unlisted_vnis_;
  std::map<uint32_t, const schema::Network*> networks_;
  std::map<std::string, uint32_t> vnis_by_name_;
  /// Of the hosts whose tables count.
  std::map<std::string, uint64_t> table_revisions_;
  /// They stand in for the other hosts' tables, and have the revision 0.
  std::deque<schema::HeldPorts> backup_tables_;
  /// By host name.
  std::set<std::pair<std::string, std::string>> held_interfaces_;
  std::set<std::pair<std::string, VmKey>> held_keys_;
  /// From the newest tables that have each VM. follow_port() removes those that `spec_` lists.
  std::map<VmKey, HeldPort> ports_;
};

}  // namespace

void record_held_ports(const schema::Hello& hello, Decision& decision) {
  if (decision.lost_revision == 0 || (!hello.has_held_ports() && !hello.has_held_host())) {
    return;
  }
  const auto is_superseded_in = [&](const auto& entries) {
    const auto entry = entries.find(hello.host_name());
    return entry != entries.end() &&
           (entry->second.is_evicted() || entry->second.table_revision() >= hello.table_revision());
  };
  if (!is_superseded_in(decision.state.held_ports) &&
      !is_superseded_in(decision.change.held_ports())) {
    schema::HeldPorts& held = (*decision.change.mutable_held_ports())[hello.host_name()];
    held.set_table_revision(hello.table_revision());
    *held.mutable_networks() = hello.networks();
    *held.mutable_ports() = hello.held_ports().ports();
    if (hello.held_host().name() == hello.host_name()) {
      *held.mutable_host() = hello.held_host();
    }
  }
}

schema::InventoryEdit merge_held_ports(const Decision& decision, const Presence& presence,
                                       schema::InventoryEdit edit, api::ChangeResponse& response) {
  const FleetState& state = decision.state;
  merge_held_hosts(state, *edit.mutable_replace(), response);
  for (std::set<std::string> excluded_entries;;) {
    schema::InventoryEdit merged = edit;
    PortMerger merger(state, *merged.mutable_replace(), excluded_entries);
    const std::set<std::string> edited_entries = merger.merge_ports();
    remove_evicted_hosts(state, *merged.mutable_replace());
    try {
      if (!edited_entries.empty()) {
        check_recovery(state, presence, merged,
                       inventory::plan_change(state.inventory, merged, decision.get_next_revision(),
                                              inventory::ReplaceMode::kRecovery,
                                              find_armed_vms(state, presence)));
      }
    } catch (const inventory::RequestError& error) {
      if (edited_entries.contains(error.get_entry()) &&
          excluded_entries.size() < kMaxConflictCount) {
        response.add_warnings(fmt::format("not taken from the hosts' tables: {}", error.what()));
        excluded_entries.insert(error.get_entry());
        continue;
      }
      response.add_warnings(
          fmt::format("no VM is taken from the hosts' tables, which conflict: {}", error.what()));
      remove_evicted_hosts(state, *edit.mutable_replace());
      return edit;
    }
    if (const std::set<uint32_t>& vnis = merger.get_unlisted_vnis(); !vnis.empty()) {
      std::vector<std::string> names;
      std::ranges::transform(vnis, std::back_inserter(names),
                             [](uint32_t vni) { return std::to_string(vni); });
      response.add_warnings(fmt::format(
          "the file lacks the networks that the hosts have for {}, whose VMs are left out",
          inventory::describe_names("VNI", names)));
    }
    return merged;
  }
}

}  // namespace overlay::controller
