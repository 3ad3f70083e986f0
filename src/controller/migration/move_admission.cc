#include "controller/migration/move_admission.h"

#include <fmt/format.h>

#include "controller/membership/host_stream.h"
#include "inventory/edit.h"
#include "inventory/validation.h"
#include "protocol/migration/move_steps.h"

namespace overlay::controller {
namespace {

/// The host at `address` once `change` has been applied, or null.
const schema::Host* find_host(const inventory::Inventory& inventory,
                              const schema::InventoryChange& change, uint32_t address) {
  const auto written = std::ranges::find(change.hosts(), address, &schema::Host::address);
  if (written != change.hosts().end()) {
    return &*written;
  }
  const inventory::HostEntry* entry = inventory.find_host(address);
  return entry != nullptr ? &entry->host : nullptr;
}

/// The managed hosts among those of `vm` and, if `includes_members`, those of its network.
std::set<std::string> list_managed_hosts(const inventory::Inventory& inventory,
                                         const schema::InventoryChange& change,
                                         const schema::Vm& vm, bool includes_members) {
  std::set<std::string> names;
  const auto add_hosts = [&](const schema::Vm& member) {
    for (const uint32_t address : inventory::get_locations(member)) {
      const schema::Host* host = find_host(inventory, change, address);
      if (host != nullptr && !host->unmanaged()) {
        names.insert(host->name());
      }
    }
  };
  add_hosts(vm);
  if (const auto* network = inventory.find_network(vm.vni());
      includes_members && network != nullptr) {
    for (const auto& [mac, member] : network->vms_by_mac) {
      add_hosts(*member);
    }
  }
  return names;
}

/// Rejects `vm` if `is_blocking` holds for any of `hosts` that `change` keeps.
void reject_blocking_hosts(const schema::InventoryChange& change, const schema::Vm& vm,
                           const std::set<std::string>& hosts, const auto& is_blocking,
                           fmt::format_string<std::string> cause,
                           inventory::RequestError::Kind kind) {
  std::vector<std::string> names;
  std::ranges::copy_if(hosts, std::back_inserter(names), [&](const std::string& name) {
    return is_blocking(name) && std::ranges::count(change.removed_hosts(), name) == 0;
  });
  if (!names.empty()) {
    inventory::reject_entry("vm", vm.name(),
                            fmt::format(cause, inventory::describe_names("host", names)), kind);
  }
}

/// Until the arrival on `destination` is reported, the managed hosts send to the old host.
void check_agent(const schema::Host& destination, const Presence& presence, const schema::Vm& vm) {
  if (destination.unmanaged() && !presence.contains(get_agent_key(destination.name()))) {
    inventory::reject_entry(
        "vm", vm.name(),
        fmt::format(
            "host '{}' is unmanaged and runs no 'overlay-adopt sync --interval', so nothing "
            "would report the guest's arrival; start that, or migrate the guest first and "
            "then move the VM with --cold",
            destination.name()),
        inventory::RequestError::kRefused);
  }
}

/// A host that becomes unmanaged reports no arrival and passes on no frames. An absent old host
/// does neither in any case, and its guest needs the hand-back.
void check_unmanaged_hosts(const inventory::Inventory& inventory, const Presence& presence,
                           const schema::InventoryChange& change) {
  std::map<uint32_t, std::string> names;
  for (const schema::Host& host : change.hosts()) {
    const inventory::HostEntry* current = inventory.find_host(host.name());
    if (host.unmanaged() && current != nullptr && !current->host.unmanaged()) {
      names[host.address()] = host.name();
    }
  }
  if (names.empty()) {
    return;
  }
  std::map<std::string, const schema::Vm*> vms;
  for (const auto& [name, move] : inventory.get_moves()) {
    vms[name] = inventory.find_vm(name);
  }
  for (const schema::Vm& vm : change.vms()) {
    vms[vm.name()] = &vm;
  }
  for (const std::string& name : change.removed_vms()) {
    vms.erase(name);
  }
  for (const auto& [name, vm] : vms) {
    const auto locations = inventory::get_locations(*vm);
    for (const uint32_t address : locations) {
      const auto host = names.find(address);
      if (locations.size() > 1 && host != names.end() &&
          (address == inventory::get_final_location(*vm) || presence.contains(host->second))) {
        inventory::reject_entry(
            "host", host->second,
            fmt::format("it cannot be unmanaged until the move of VM '{}' has finished; wait, or "
                        "move the VM with --cold to the host that runs its guest",
                        name),
            inventory::RequestError::kRefused);
      }
    }
  }
}

}  // namespace

void check_new_moves(const FleetState& state, const Presence& presence,
                     const schema::InventoryChange& change) {
  check_unmanaged_hosts(state.inventory, presence, change);
  std::map<std::string, const schema::Move*> moves;
  for (const schema::Move& move : change.moves()) {
    moves[move.vm_name()] = &move;
  }
  const auto is_absent = [&](const std::string& name) { return !presence.contains(name); };
  for (const schema::Vm& vm : change.vms()) {
    const auto move = moves.find(vm.name());
    if (move == moves.end() || move->second->revision() != change.revision()) {
      continue;
    }
    if (!move->second->is_forced()) {
      check_agent(*find_host(state.inventory, change, inventory::get_final_location(vm)), presence,
                  vm);
      reject_blocking_hosts(
          change, vm, find_required_hosts(state.inventory, presence, vm, false, change), is_absent,
          "its move needs {}, now absent; wait, or pass --force to accept that "
          "frames are lost there",
          inventory::RequestError::kRetryLater);
    }
  }
}

void check_cancellations(const inventory::Inventory& inventory, const Presence& presence,
                         const schema::InventoryChange& change) {
  for (const schema::Vm& vm : change.vms()) {
    const schema::Vm* current = inventory.find_vm(vm.vni(), vm.mac());
    if (current != nullptr && current->previous_host_address() == vm.host_address()) {
      reject_blocking_hosts(
          change, vm, {inventory.find_host(current->host_address())->host.name()},
          [&](const std::string& name) { return presence.contains(name); },
          "its guest has arrived on {}, which is connected; wait for the move to finish, or stop "
          "the VM and move it with --cold",
          inventory::RequestError::kRetryLater);
    }
  }
}

std::set<std::string> find_required_hosts(const inventory::Inventory& inventory,
                                          const Presence& presence, const schema::Vm& vm,
                                          bool is_forced, const schema::InventoryChange& change) {
  std::set<std::string> names =
      list_managed_hosts(inventory, change, vm, protocol::is_unordered_move(vm));
  std::erase_if(names, [&](const std::string& name) {
    return is_forced && !presence.contains(name) &&
           name != find_host(inventory, change, inventory::get_final_location(vm))->name();
  });
  return names;
}

}  // namespace overlay::controller
