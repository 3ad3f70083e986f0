#include "controller/restore/held_hosts.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "inventory/edit.h"
#include "inventory/reported_entries.h"
#include "inventory/validation.h"

namespace overlay::controller {
namespace {

bool is_evicted(const FleetState& state, const std::string& name) {
  const auto held = state.held_ports.find(name);
  return held != state.held_ports.end() && held->second.is_evicted();
}

/// As any eviction does, gives another reporting host the VMs of evicted ones that must keep the
/// operator's settings wherever the cloud restarts them. It prefers a member of the VM's network.
void keep_declared_vms(const FleetState& state, schema::InventorySpec& spec) {
  std::set<std::string> reporting_names;
  std::string default_name;
  for (const schema::Host& host : spec.hosts()) {
    if (host.reports_ports()) {
      reporting_names.insert(host.name());
      if (!is_evicted(state, host.name()) && (default_name.empty() || !host.unmanaged())) {
        default_name = host.name();
      }
    }
  }
  std::map<std::string, const schema::Network*> networks;
  for (const schema::Network& network : spec.networks()) {
    networks[network.name()] = &network;
  }
  std::map<std::string, std::string> members_by_network;
  for (const schema::VmSpec& listed : spec.vms()) {
    if (reporting_names.contains(listed.host()) && !is_evicted(state, listed.host())) {
      members_by_network.emplace(listed.network(), listed.host());
    }
  }
  for (schema::VmSpec& listed : *spec.mutable_vms()) {
    const auto network = networks.find(listed.network());
    if (!default_name.empty() && is_evicted(state, listed.host()) &&
        reporting_names.contains(listed.host()) && !listed.vm().is_reported() &&
        listed.vm().port_type() == schema::PORT_TYPE_ADOPTED && network != networks.end() &&
        inventory::has_operator_settings(listed.vm(), *network->second)) {
      listed.set_host(members_by_network.emplace(listed.network(), default_name).first->second);
      listed.mutable_vm()->clear_interface();
    }
  }
}

class HostMerger {
 public:
  HostMerger(const FleetState& state, schema::InventorySpec& spec)
      : state_(state),
        spec_(spec),
        file_revision_(spec.version().revision()),
        allows_unmanaged_hosts_(std::ranges::none_of(state.rollout.hosts, [](const auto& entry) {
          return entry.second.is_read_back && entry.second.stage > schema::STAGE_SWITCHED;
        })) {
    for (const schema::VmSpec& vm : spec.vms()) {
      if (vm.vm().port_type() == schema::PORT_TYPE_ADOPTED) {
        bridged_hosts_.insert(vm.host());
      }
    }
  }

  void merge_hosts(api::ChangeResponse& response) {
    for (schema::Host& host : *spec_.mutable_hosts()) {
      listed_names_.insert(host.name());
      listed_addresses_.insert(host.address());
      keep_owner(host);
    }
    for (const auto& [name, held] : state_.held_ports) {
      if (held.has_host() && !listed_names_.contains(name)) {
        add_later_host(held);
      }
    }
    keep_vxlan_port();
    for (const auto& [address, process] : state_.unlisted_processes) {
      if (!listed_names_.contains(process.name()) && !is_evicted(state_, process.name())) {
        omitted_names_.insert(process.name());
      }
    }
    const auto add_warning = [&](const std::set<std::string>& names, std::string_view cause) {
      if (!names.empty()) {
        response.add_warnings(fmt::format(
            "{}: {}", inventory::describe_names("host", {names.begin(), names.end()}), cause));
      }
    };
    add_warning(unmanaged_names_, "handed back since the file was written, and left unmanaged");
    add_warning(managed_names_, "adopted since the file was written, and left managed");
    add_warning(added_names_, "joined since the file was written, and added with the reported VMs");
    add_warning(omitted_names_, "connecting, but not in the file; the VMs there are cut off");
  }

 private:
  void keep_owner(schema::Host& host) {
    const schema::HeldPorts* held = find_current_tables(state_, host.name());
    if (held == nullptr || held->host().address() != host.address()) {
      return;
    }
    const schema::Host& own = held->host();
    const bool is_newer = held->table_revision() > file_revision_;
    if (is_newer && own.unmanaged() && !host.unmanaged() &&
        (allows_unmanaged_hosts_ || own.exempt()) &&
        (host.reports_ports() || bridged_hosts_.contains(host.name()))) {
      host.set_unmanaged(true);
      host.set_exempt(own.exempt());
      unmanaged_names_.insert(host.name());
    } else if (is_newer && own.has_adoption() && host.unmanaged()) {
      host.clear_unmanaged();
      host.clear_exempt();
      managed_names_.insert(host.name());
    }
    if (own.has_adoption()) {
      *host.mutable_adoption() = own.adoption();
    }
  }

  /// A take-over since the file was written may have set the fleet's port.
  void keep_vxlan_port() {
    const schema::HeldPorts* newest = nullptr;
    for (const schema::Host& host : spec_.hosts()) {
      const schema::HeldPorts* held = find_current_tables(state_, host.name());
      if (held != nullptr && held->host().vxlan_port() != 0 &&
          held->table_revision() >
              (newest != nullptr ? newest->table_revision() : file_revision_)) {
        newest = held;
      }
    }
    if (newest != nullptr) {
      for (schema::Host& host : *spec_.mutable_hosts()) {
        host.set_vxlan_port(newest->host().vxlan_port());
      }
    }
  }

  /// A file that lacks a host which it could have listed removes that host on purpose.
  void add_later_host(const schema::HeldPorts& held) {
    const schema::Host& own = held.host();
    const uint64_t backup_revision = state_.inventory.get_revision();
    const bool is_later = state_.inventory.find_host(own.name()) != nullptr
                              ? spec_.has_version() && file_revision_ < backup_revision
                              : held.table_revision() > backup_revision;
    if (!is_later || held.table_revision() <= file_revision_) {
      return;
    }
    // Only a file has the VMs of a host that does not report them.
    if (own.reports_ports() && listed_addresses_.insert(own.address()).second) {
      *spec_.add_hosts() = own;
      listed_names_.insert(own.name());
      added_names_.insert(own.name());
    } else {
      omitted_names_.insert(own.name());
    }
  }

  const FleetState& state_;
  schema::InventorySpec& spec_;
  /// 0 unless the file is an export.
  const uint64_t file_revision_;
  /// Otherwise a host that calls itself unmanaged has an outdated disk.
  const bool allows_unmanaged_hosts_;
  std::set<std::string> bridged_hosts_;
  std::set<std::string> listed_names_;
  inventory::AddressSet listed_addresses_;
  std::set<std::string> unmanaged_names_;
  std::set<std::string> managed_names_;
  std::set<std::string> added_names_;
  std::set<std::string> omitted_names_;
};

}  // namespace

const schema::HeldPorts* find_current_tables(const FleetState& state, const std::string& name) {
  const auto held = state.held_ports.find(name);
  const inventory::HostEntry* backup = state.inventory.find_host(name);
  return held != state.held_ports.end() && !held->second.is_evicted() &&
                 (backup == nullptr || held->second.table_revision() >= backup->required_revision)
             ? &held->second
             : nullptr;
}

void merge_held_hosts(const FleetState& state, schema::InventorySpec& spec,
                      api::ChangeResponse& response) {
  HostMerger(state, spec).merge_hosts(response);
}

void keep_late_hand_back(const schema::Hello& hello, Decision& decision) {
  const FleetState& state = decision.state;
  const std::string& name = hello.host_name();
  const schema::Host& listed = inventory::get_host(state.inventory, name).host;
  if (decision.lost_revision != 0 || !hello.held_host().unmanaged() ||
      !state.rollout.hosts.at(name).needs_readback ||
      !decision.rollout->hosts.at(name).is_managed ||
      (!listed.reports_ports() && !listed.has_adoption())) {
    return;
  }
  // Otherwise its tables are those of an outdated disk.
  const bool is_newer_than_backup = state.histories.find_revision_id(hello.table_revision()) !=
                                    hello.saved_assignment().revision_history_id();
  if (!is_newer_than_backup || std::ranges::any_of(decision.rollout->hosts, [](const auto& entry) {
        return !entry.second.needs_readback && entry.second.stage > schema::STAGE_SWITCHED;
      })) {
    return;
  }
  schema::InventoryEdit edit;
  edit.mutable_set_managed()->set_name(name);
  try {
    decision.change.mutable_inventory()->MergeFrom(
        inventory::plan_change(state.inventory, edit, decision.get_next_revision()));
  } catch (const inventory::RequestError& error) {
    spdlog::warn("cannot keep a hand-back that the restore has lost: {}", error.what());
    return;
  }
  decision.rollout.edit().recover_host(name, /*is_managed=*/false, /*is_exempt=*/false);
  decision.record_event(
      "change-inventory",
      fmt::format("host '{}' was handed back since the backup, and stays unmanaged", name));
}

void record_evictions(const google::protobuf::RepeatedPtrField<std::string>& names,
                      Decision& decision) {
  const FleetState& state = decision.state;
  for (const std::string& name : names) {
    if (state.inventory.find_host(name) == nullptr && !state.held_ports.contains(name) &&
        !state.inventory.is_former_host(name)) {
      inventory::reject_entry("host", name,
                              "not in the restored inventory; remove it from the file instead");
    }
    if (!is_evicted(state, name)) {
      (*decision.change.mutable_held_ports())[name].set_is_evicted(true);
    }
  }
  decision.record_event(
      "evict", fmt::format("the apply that completes the restore will leave out {}",
                           inventory::describe_names("host", {names.begin(), names.end()})));
}

void remove_evicted_hosts(const FleetState& state, schema::InventorySpec& spec) {
  if (std::ranges::none_of(state.held_ports,
                           [](const auto& entry) { return entry.second.is_evicted(); })) {
    return;
  }
  keep_declared_vms(state, spec);
  const auto erase_entries = [&](auto& entries, const auto& get_host_name) {
    const auto is_erased = [&](const auto& entry) {
      return is_evicted(state, std::invoke(get_host_name, entry));
    };
    entries.erase(std::remove_if(entries.begin(), entries.end(), is_erased), entries.end());
  };
  erase_entries(*spec.mutable_hosts(), &schema::Host::name);
  erase_entries(*spec.mutable_vms(), &schema::VmSpec::host);
}

}  // namespace overlay::controller
