#include "controller/inventory_driver.h"

#include <fmt/format.h>

#include "controller/migration/move_step.h"
#include "inventory/edit.h"

namespace overlay::controller {
namespace {

/// Whether the host at `address` reports `revision` in `field`, or has no agent that could.
bool has_reached(const inventory::Inventory& inventory, const Presence& presence, uint32_t address,
                 uint64_t HostProgress::*field, uint64_t revision) {
  const inventory::HostEntry* entry = inventory.find_host(address);
  if (entry == nullptr || entry->host.unmanaged()) {
    return true;
  }
  const auto progress = presence.find(entry->host.name());
  return progress != presence.end() && progress->second.*field >= revision;
}

/// `move` is null for a VM whose move is finished.
protocol::MoveEvidence collect_evidence(const FleetState& state, const HostSessions& sessions,
                                        const Presence& presence, const schema::Vm& vm,
                                        const schema::Move* move) {
  const inventory::Inventory& inventory = state.inventory;
  const inventory::HostEntry& host = *inventory.find_host(inventory::get_final_location(vm));
  // A route to a VM that the new host does not know yet would lack its grant.
  const uint64_t revision = move != nullptr ? move->revision() : host.required_revision;
  protocol::MoveEvidence evidence = {sessions.get_move_progress(
      host.host.unmanaged() ? get_agent_key(host.host.name()) : host.host.name(), vm, revision)};
  // During an owner change, the process that sees the arrival is not the one that is listed.
  if (vm.next_host_address() != 0 && protocol::is_unordered_move(vm)) {
    for (const std::string& key : {host.host.name(), get_agent_key(host.host.name())}) {
      evidence.progress =
          std::max(evidence.progress, sessions.get_move_progress(key, vm, revision));
    }
  }
  if (host.host.unmanaged() && vm.next_host_address() == 0) {
    evidence.progress = schema::MOVE_PROGRESS_GRANTED;
  }
  if (evidence.progress != schema::MOVE_PROGRESS_GRANTED && !protocol::is_unordered_move(vm)) {
    return evidence;
  }
  const auto has_saved = [&](uint32_t address) {
    const inventory::HostEntry& member = *inventory.find_host(address);
    if (move == nullptr) {
      return has_reached(inventory, presence, address, &HostProgress::saved_revision,
                         member.required_revision);
    }
    return has_reached(inventory, presence, address, &HostProgress::settled_revision, revision) ||
           (move->is_forced() && !presence.contains(member.host.name()));
  };
  evidence.is_saved_everywhere =
      std::ranges::all_of(inventory.find_network(vm.vni())->vms_by_mac, [&](const auto& entry) {
        return std::ranges::all_of(inventory::get_locations(*entry.second), has_saved);
      });
  return evidence;
}

void decide_moves(Decision& decision, const HostSessions& sessions, const Presence& presence) {
  const inventory::Inventory& inventory = decision.state.inventory;
  std::map<std::string_view, std::vector<std::string>> names_by_step;
  const auto advance_vm = [&](const std::string& name, const schema::Move* move) {
    const schema::Vm& vm = *inventory.find_vm(name);
    schema::InventoryChange change;
    if (const auto step = add_move_step(
            inventory, vm, collect_evidence(decision.state, sessions, presence, vm, move),
            decision.get_next_revision(), change)) {
      names_by_step[*step].push_back(name);
      decision.change.mutable_inventory()->MergeFrom(change);
    }
  };
  for (const auto& [name, move] : inventory.get_moves()) {
    advance_vm(name, &move);
  }
  for (const std::string& name : inventory.get_retired_vms()) {
    advance_vm(name, nullptr);
  }
  for (const auto& [description, names] : names_by_step) {
    decision.record_event(
        "move-vm", fmt::format("{} for {}", description, inventory::describe_names("VM", names)));
  }
}

}  // namespace

void InventoryDriver::decide(Decision& decision, const Observations& observations) {
  StartTimes timers;
  if (decision.lost_revision == 0) {
    const std::shared_ptr<const Presence> presence = observations.directory.get_presence();
    decide_moves(decision, observations.sessions, *presence);
    decide_quarantines(decision, observations, *presence, timers);
    relay_driver_.decide(decision, observations.sessions, *presence, observations.now);
    former_member_driver_.decide(decision, *presence, observations.now);
  }
  timers_ = std::move(timers);
}

Clock::duration InventoryDriver::get_age(const StartTimes::key_type& key, Clock::time_point now,
                                         StartTimes& timers) const {
  const auto timer = timers_.find(key);
  return now - (timers[key] = timer != timers_.end() ? timer->second : now);
}

void InventoryDriver::decide_quarantines(Decision& decision, const Observations& observations,
                                         const Presence& presence, StartTimes& timers) const {
  const inventory::Inventory& inventory = decision.state.inventory;
  std::vector<std::string> released_vnis;
  for (const auto& entry : inventory.get_quarantines()) {
    const schema::VniHistory& history = entry.second;
    // A VM's name cannot start with '#'.
    const StartTimes::key_type key(fmt::format("#{}", history.vni()), history.removal_revision());
    const bool is_saved_everywhere =
        timers_.contains(key) ||
        std::ranges::all_of(history.host_addresses(), [&](uint32_t address) {
          return has_reached(inventory, presence, address, &HostProgress::saved_revision,
                             history.removal_revision());
        });
    if (is_saved_everywhere && get_age(key, observations.now, timers) >=
                                   protocol::add_drift_margin(protocol::kMaxPacketLifetime)) {
      decision.change.mutable_inventory()->add_released_vnis(history.vni());
      released_vnis.push_back(std::to_string(history.vni()));
    }
  }
  if (!released_vnis.empty()) {
    decision.record_event("release-vni", inventory::describe_names("VNI", released_vnis));
  }
}

}  // namespace overlay::controller
