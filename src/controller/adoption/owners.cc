#include "controller/adoption/owners.h"

#include <fmt/format.h>

#include "controller/membership/host_stream.h"
#include "inventory/edit.h"
#include "inventory/validation.h"

namespace overlay::controller {
namespace {

std::optional<bool> find_report(const FleetState& state, const std::string& name) {
  const auto report = state.adoption_reports.find(name);
  return report != state.adoption_reports.end() ? std::optional(report->second) : std::nullopt;
}

bool has_adopted_vm(const inventory::Inventory& inventory, const inventory::HostEntry& host) {
  return std::ranges::any_of(host.vnis, [&](uint32_t vni) {
    return std::ranges::any_of(inventory.find_network(vni)->vms_by_mac, [&](const auto& entry) {
      return entry.second->port_type() == schema::PORT_TYPE_ADOPTED &&
             inventory::get_final_location(*entry.second) == host.host.address();
    });
  });
}

[[noreturn]] void refuse_take_over(const std::string& name) {
  inventory::reject_entry("host", name,
                          "its VMs are on the kernel's bridges; adopt it with a rollout or with "
                          "'overlay-adopt take-over'",
                          inventory::RequestError::kRefused);
}

void check_not_adopted(const FleetState& state, const schema::Host& host) {
  if (!host.unmanaged() && is_adopted(state, host)) {
    inventory::reject_entry("host", host.name(),
                            "it is adopted, and stays managed until 'overlay-adopt hand-back' has "
                            "given its traffic to the kernel",
                            inventory::RequestError::kRefused);
  }
}

}  // namespace

bool is_adopted(const FleetState& state, const schema::Host& host) {
  return host.has_adoption() || find_report(state, host.name()).value_or(false);
}

bool needs_hand_back(const FleetState& state, const schema::Host& host) {
  return host.has_adoption() || find_report(state, host.name()).value_or(!host.unmanaged());
}

void check_owner_kept(const FleetState& state, const schema::InventoryEdit::SetFlag& edit) {
  const inventory::HostEntry& entry = inventory::get_host(state.inventory, edit.name());
  if (!edit.value()) {
    check_not_adopted(state, entry.host);
  } else if (entry.host.unmanaged() &&
             (entry.host.reports_ports() || has_adopted_vm(state.inventory, entry))) {
    refuse_take_over(edit.name());
  }
}

void check_live_hosts_kept(const FleetState& state, const Presence& presence,
                           const schema::InventoryChange& change) {
  for (const std::string& name : change.removed_hosts()) {
    const inventory::HostEntry& entry = inventory::get_host(state.inventory, name);
    if (entry.host.reports_ports() && has_adopted_vm(state.inventory, entry) &&
        (presence.contains(name) || presence.contains(get_agent_key(name)))) {
      inventory::reject_entry("host", name,
                              "the file lacks it, but it is connected and has VMs; list it, or "
                              "evict it first",
                              inventory::RequestError::kRefused);
    }
  }
}

void keep_owners(const FleetState& state, schema::InventorySpec& spec,
                 api::ChangeResponse& response) {
  // A managed host with such a VM adopts itself, without the checks of `take-over`.
  absl::flat_hash_set<std::string_view> bridged_hosts;
  for (const schema::VmSpec& vm : spec.vms()) {
    if (vm.vm().port_type() == schema::PORT_TYPE_ADOPTED) {
      bridged_hosts.insert(vm.host());
    }
  }
  std::vector<std::string> kept_names;
  for (schema::Host& host : *spec.mutable_hosts()) {
    const inventory::HostEntry* current = state.inventory.find_host(host.name());
    if (current == nullptr) {
      continue;
    }
    if (host.unmanaged()) {
      check_not_adopted(state, current->host);
    } else if (current->host.unmanaged() &&
               (host.reports_ports() || current->host.reports_ports() ||
                bridged_hosts.contains(host.name()))) {
      if (std::ranges::count(spec.explicitly_managed_hosts(), host.name()) == 0) {
        host.set_unmanaged(true);
        kept_names.push_back(host.name());
      } else if (current->host.reports_ports() || state.processes.contains(host.name())) {
        // A host that has never joined is like one that the file adds as managed.
        refuse_take_over(host.name());
      }
    }
  }
  if (!kept_names.empty()) {
    response.add_warnings(
        fmt::format("the file leaves {} unmanaged: only a take-over adopts a host",
                    inventory::describe_names("host", kept_names)));
  }
}

}  // namespace overlay::controller
