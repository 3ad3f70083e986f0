#include "controller/restore/recovery_evidence.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "inventory/edit.h"
#include "inventory/request_error.h"
#include "inventory/validation.h"
#include "protocol/migration/move_steps.h"

namespace overlay::controller {
namespace {

using inventory::RequestError;
using ReportsByAddress = std::map<uint32_t, const schema::HostProcess*>;

ReportsByAddress collect_reports(const FleetState& state, const Presence& presence) {
  ReportsByAddress reports;
  // These need no presence, because no tables change during a recovery.
  for (const auto& [address, process] : state.unlisted_processes) {
    if (process.has_armed_moves()) {
      reports[address] = &process;
    }
  }
  for (const auto& [name, process] : state.processes) {
    if (process.has_armed_moves() && presence.contains(name)) {
      reports[state.inventory.find_host(name)->host.address()] = &process;
    }
  }
  return reports;
}

/// The host has held the tables of at least this revision.
uint64_t find_table_revision(const FleetState& state, const Presence& presence,
                             const std::string& name) {
  const auto process = state.processes.find(name);
  const auto progress = presence.find(name);
  return std::max(process != state.processes.end() ? process->second.table_revision() : 0,
                  progress != presence.end() ? progress->second.saved_revision : 0);
}

/// By host address, the revision below which the host's tables have another network with the VNI.
std::map<uint32_t, uint64_t> find_required_revisions(const inventory::Inventory& inventory,
                                                     const schema::Network& network) {
  std::map<uint32_t, uint64_t> revisions;
  const auto quarantine = inventory.get_quarantines().find(network.vni());
  if (quarantine != inventory.get_quarantines().end()) {
    for (const uint32_t address : quarantine->second.host_addresses()) {
      if (const inventory::HostEntry* host = inventory.find_host(address)) {
        revisions[address] =
            std::min(host->required_revision, quarantine->second.removal_revision());
      }
    }
  }
  const inventory::NetworkEntry* current = inventory.find_network(network.vni());
  if (current != nullptr && current->network.name() != network.name()) {
    for (const uint32_t address : current->all_time_members) {
      if (const inventory::HostEntry* host = inventory.find_host(address)) {
        // The removal, which the backup lacks, changed the tables of each host with a port.
        revisions[address] =
            host->required_revision + (current->port_counts.contains(address) ? 1 : 0);
      }
    }
  }
  return revisions;
}

bool has_move(const schema::ArmedMoves& moves, const schema::Vm& vm) {
  return std::ranges::any_of(moves.vms(), [&](const schema::Vm& other) {
    return other.vni() == vm.vni() && other.mac() == vm.mac() &&
           other.next_version() == vm.next_version();
  });
}

std::vector<schema::Vm> select_armed_vms(const ReportsByAddress& reports) {
  const auto is_contradicted = [&](const schema::Vm& vm, uint32_t address) {
    const auto report = reports.find(address);
    return report != reports.end() && !has_move(report->second->armed_moves(), vm);
  };
  const auto is_contradicted_by_member = [&](const schema::Vm& vm) {
    return std::ranges::any_of(reports, [&](const auto& entry) {
      return std::ranges::count(entry.second->networks(), vm.vni(), &schema::Network::vni) != 0 &&
             is_contradicted(vm, entry.first);
    });
  };
  std::set<std::pair<uint32_t, uint64_t>> judged_keys;
  std::vector<schema::Vm> vms;
  for (const auto& [address, report] : reports) {
    for (const schema::Vm& vm : report->armed_moves().vms()) {
      if (vm.host_address() == address || vm.next_host_address() == address) {
        if (!is_contradicted(vm, vm.host_address()) &&
            !is_contradicted(vm, vm.next_host_address())) {
          vms.push_back(vm);
        }
      } else if (!reports.contains(vm.host_address()) &&
                 !reports.contains(vm.next_host_address()) &&
                 judged_keys.emplace(vm.vni(), vm.mac()).second && !is_contradicted_by_member(vm)) {
        vms.push_back(vm);
      }
    }
  }
  return vms;
}

bool is_move_recoverable(const FleetState& state, const schema::Vm& armed) {
  const auto entry = state.unreported_networks.find(armed.vni());
  const schema::Vm* listed = state.inventory.find_vm(armed.vni(), armed.mac());
  if (entry == state.unreported_networks.end() || listed == nullptr) {
    return false;
  }
  const schema::UnreportedNetwork& network = entry->second;
  return listed->version() == network.recovery_revision() && listed->next_host_address() == 0 &&
         !state.rejoined_addresses.contains(listed->host_address()) &&
         (network.reported_revision() == 0 || network.reported_revision() < armed.next_version());
}

void record_rejoin(const schema::Hello& hello, Decision& decision) {
  const FleetState& state = decision.state;
  if (!state.rejoined_addresses.contains(hello.address())) {
    decision.change.add_rejoined_addresses(hello.address());
  }
  for (const schema::Network& held : hello.networks()) {
    const uint32_t vni = held.vni();
    const auto entry = state.unreported_networks.find(vni);
    if (entry != state.unreported_networks.end() &&
        hello.table_revision() > entry->second.reported_revision() &&
        hello.table_revision() < entry->second.recovery_revision()) {
      schema::UnreportedNetwork& network = (*decision.change.mutable_unreported_networks())[vni];
      network.set_recovery_revision(entry->second.recovery_revision());
      network.set_reported_revision(std::max(network.reported_revision(), hello.table_revision()));
    }
  }
}

/// Empty unless `hello` has a move of the VM of `armed` to the same new host.
schema::InventoryChange plan_later_move(const schema::Hello& hello, const schema::Vm& armed,
                                        const Decision& decision) {
  for (const schema::Vm& vm : hello.armed_moves().vms()) {
    if (vm.vni() == armed.vni() && vm.mac() == armed.mac()) {
      try {
        return inventory::plan_armed_moves(decision.state.inventory, decision.get_next_revision(),
                                           std::span(&vm, 1));
      } catch (const RequestError& error) {
        spdlog::warn("cannot recover a move that a host reports: {}", error.what());
      }
    }
  }
  return {};
}

}  // namespace

std::vector<schema::Vm> find_armed_vms(const FleetState& state, const Presence& presence) {
  return select_armed_vms(collect_reports(state, presence));
}

std::set<uint32_t> find_unreported_vnis(const FleetState& state, const Presence& presence,
                                        const schema::InventoryChange& change) {
  inventory::AddressSet connected_addresses;
  for (const schema::Host& host : change.hosts()) {
    if (presence.contains(host.name())) {
      connected_addresses.insert(host.address());
    }
  }
  std::set<uint32_t> vnis;
  for (const schema::Vm& vm : change.vms()) {
    vnis.insert(vm.vni());
  }
  for (const schema::Vm& vm : change.vms()) {
    if (connected_addresses.contains(vm.host_address())) {
      vnis.erase(vm.vni());
    }
  }
  for (const auto& [address, report] : collect_reports(state, presence)) {
    for (const schema::Network& network : report->networks()) {
      vnis.erase(network.vni());
    }
  }
  return vnis;
}

void recover_unreported_moves(const std::vector<const schema::Hello*>& hellos, Decision& decision) {
  const FleetState& state = decision.state;
  if (state.unreported_networks.empty() || decision.lost_revision != 0) {
    return;
  }
  std::map<uint32_t, schema::HostProcess> processes;
  ReportsByAddress reports;
  for (const schema::Hello* hello : hellos) {
    record_rejoin(*hello, decision);
    if (hello->table_revision() != 0) {
      schema::HostProcess& process = processes[hello->address()];
      *process.mutable_armed_moves() = hello->armed_moves();
      *process.mutable_networks() = hello->networks();
      reports[hello->address()] = &process;
    }
  }
  std::vector<schema::Vm> vms = select_armed_vms(reports);
  std::erase_if(vms, [&](const schema::Vm& vm) { return !is_move_recoverable(state, vm); });
  if (vms.empty()) {
    return;
  }
  try {
    schema::InventoryChange change =
        inventory::plan_armed_moves(state.inventory, decision.get_next_revision(), vms);
    if (change.revision() == 0) {
      return;
    }
    std::vector<std::string> names;
    for (const schema::Vm& vm : change.vms()) {
      names.push_back(vm.name());
    }
    decision.record_event("move-vm",
                          "recovered the move of " + inventory::describe_names("VM", names));
    *decision.change.mutable_inventory() = std::move(change);
  } catch (const RequestError& error) {
    spdlog::warn("cannot recover a move that a host reports: {}", error.what());
  }
}

void end_contradicted_moves(const std::vector<const schema::Hello*>& hellos, Decision& decision) {
  if (decision.lost_revision != 0) {
    return;
  }
  const inventory::Inventory& inventory = decision.state.inventory;
  for (const auto& [name, move] : inventory.get_moves()) {
    const schema::Vm& armed = *inventory.find_vm(name);
    // A recovered move keeps its epoch, which is a revision of the lost history.
    const uint64_t recovery_revision = protocol::skip_recovery_gap(armed.next_version());
    const auto has_later_tables = [&](const schema::Hello* hello) {
      return hello->table_revision() > armed.next_version() &&
             hello->table_revision() < recovery_revision &&
             std::ranges::count(hello->networks(), armed.vni(), &schema::Network::vni) != 0 &&
             !has_move(hello->armed_moves(), armed);
    };
    if (armed.next_version() == 0 || move.revision() < recovery_revision ||
        std::ranges::none_of(hellos, has_later_tables)) {
      continue;
    }
    const schema::Hello* latest = std::ranges::max(hellos, {}, [&](const schema::Hello* hello) {
      return has_later_tables(hello) ? hello->table_revision() : 0;
    });
    schema::InventoryChange& change = *decision.change.mutable_inventory();
    if (const schema::InventoryChange later = plan_later_move(*latest, armed, decision);
        later.revision() != 0) {
      change.MergeFrom(later);
      decision.record_event("move-vm", fmt::format("recovered a later move of VM {}", name));
      continue;
    }
    change.set_revision(decision.get_next_revision());
    schema::Vm& vm = *change.add_vms() = armed;
    protocol::relocate_vm(vm, armed.next_host_address(), change.revision());
    vm.clear_old_interface();
    vm.clear_old_port_type();
    decision.record_event("move-vm", fmt::format("ended the outdated move of VM {}", name));
  }
}

namespace {

/// Throws RequestError if `change` gives a VNI to another network while a host may have the old
/// one.
void check_recovered_vnis(const FleetState& state, const Presence& presence,
                          const schema::InventoryChange& change) {
  inventory::AddressSet managed_addresses;
  for (const schema::Host& host : change.hosts()) {
    if (!host.unmanaged()) {
      managed_addresses.insert(host.address());
    }
  }
  for (const schema::Network& network : change.networks()) {
    for (const auto& [address, revision] : find_required_revisions(state.inventory, network)) {
      const schema::Host& host = state.inventory.find_host(address)->host;
      if (managed_addresses.contains(address) && !host.unmanaged() &&
          find_table_revision(state, presence, host.name()) < revision) {
        inventory::reject_entry(
            "network", network.name(),
            fmt::format("VNI {} is quarantined, because host '{}' may still have its previous "
                        "network; let that host rejoin, or first apply the file without this "
                        "network or, if it is dead, without that host",
                        network.vni(), host.name()),
            RequestError::kRetryLater);
      }
    }
  }
}

/// The same for a network that is newer than the lost history, whose quarantines are unknown.
void check_unknown_networks(const FleetState& state, const Presence& presence,
                            const schema::InventoryChange& change) {
  const ReportsByAddress reports = collect_reports(state, presence);
  std::set<std::pair<uint32_t, std::string>> held_networks;
  for (const auto& [address, report] : reports) {
    for (const schema::Network& network : report->networks()) {
      held_networks.emplace(network.vni(), network.name());
    }
  }
  std::map<uint32_t, std::string> absent_names;
  for (const schema::Host& host : change.hosts()) {
    if (!host.unmanaged() && !presence.contains(host.name()) &&
        !state.unlisted_processes.contains(host.address())) {
      absent_names[host.address()] = host.name();
    }
  }
  std::set<uint32_t> reported_vnis;
  std::map<uint32_t, std::string> absent_members;
  for (const schema::Vm& vm : change.vms()) {
    if (reports.contains(vm.host_address())) {
      reported_vnis.insert(vm.vni());
    } else if (absent_names.contains(vm.host_address())) {
      absent_members[vm.vni()] = absent_names.at(vm.host_address());
    }
  }
  for (const schema::Network& network : change.networks()) {
    const inventory::NetworkEntry* backup = state.inventory.find_network(network.vni());
    if (absent_members.contains(network.vni()) && reported_vnis.contains(network.vni()) &&
        (backup == nullptr || backup->network.name() != network.name()) &&
        !held_networks.contains({network.vni(), network.name()})) {
      inventory::reject_entry(
          "network", network.name(),
          fmt::format("neither the backup nor its connected hosts have it, and the absent host "
                      "'{}' may have another network with VNI {}; let that host rejoin, or first "
                      "apply the file without this network or, if it is dead, without that host",
                      absent_members.at(network.vni()), network.vni()),
          RequestError::kRetryLater);
    }
  }
}

/// Throws RequestError if `change` finishes a move of the backup that no host can report on.
void check_recovered_moves(const FleetState& state, const Presence& presence,
                           const schema::InventoryChange& change) {
  const ReportsByAddress reports = collect_reports(state, presence);
  for (const schema::Vm& vm : change.vms()) {
    const schema::Vm* backup = state.inventory.find_vm(vm.vni(), vm.mac());
    if (backup != nullptr && backup->next_host_address() == vm.host_address() &&
        !reports.contains(backup->host_address()) && !reports.contains(vm.host_address())) {
      inventory::reject_entry(
          "vm", vm.name(),
          fmt::format("at the backup it was moving from host '{}', and neither host has reported "
                      "whether it still is; list the host where its guest runs, and pass --force",
                      state.inventory.find_host(backup->host_address())->host.name()),
          RequestError::kRetryLater);
    }
  }
}

}  // namespace

void check_recovery(const FleetState& state, const Presence& presence,
                    const schema::InventoryEdit& edit, const schema::InventoryChange& change) {
  check_recovered_vnis(state, presence, change);
  check_unknown_networks(state, presence, change);
  if (!edit.forces_moves()) {
    check_recovered_moves(state, presence, change);
  }
}

bool have_all_hosts_reported(const FleetState& state, const schema::InventorySpec& spec) {
  return std::ranges::all_of(spec.hosts(), [&](const schema::Host& host) {
    const auto process = state.processes.find(host.name());
    return host.unmanaged() || state.unlisted_processes.contains(host.address()) ||
           (process != state.processes.end() &&
            (process->second.table_revision() != 0 || process->second.has_armed_moves()));
  });
}

}  // namespace overlay::controller
