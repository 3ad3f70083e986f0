#include "controller/inventory_driver.h"

#include <fmt/format.h>

#include "inventory/edit.h"

namespace overlay::controller {
namespace {

using namespace std::chrono_literals;

/// How long a step of a move waits for an absent old host, or for any absent host if it is forced.
constexpr auto kAbsentHostTimeout = 5s;
// A host holds frames for at most 5 s while it drains, so a stalled drain must be abandoned sooner.
// That loses what the old host still holds, so a running one gets as long as possible.
constexpr auto kSilentOldHostDrainTimeout = 3500ms;
constexpr auto kRunningOldHostDrainTimeout = 4200ms;
/// The time that an old host gets to send the frames that it held for an earlier move, and to
/// relay those of the last sender that learned of this one.
constexpr auto kHeldFrameReleaseTime = 300ms;

/// Whether the old host of `move` may be holding the guest's frames for another VM's move.
bool follows_another_move(const inventory::Inventory& inventory, const schema::Move& move) {
  const schema::Vm& vm = *inventory.find_vm(move.vm_name());
  return std::ranges::any_of(inventory.get_moves(), [&](const auto& entry) {
    const schema::Vm& other = *inventory.find_vm(entry.first);
    return other.vni() == vm.vni() && other.previous_host_address() != 0 &&
           other.previous_host_address() != vm.previous_host_address() &&
           (entry.second.is_withdrawn_at_destination() ||
            entry.second.revision() < move.revision());
  });
}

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

}  // namespace

void InventoryDriver::decide(Decision& decision, const Observations& observations) {
  StartTimes timers;
  const inventory::Inventory& inventory = decision.state.inventory;
  if (decision.lost_revision == 0 &&
      !(inventory.get_moves().empty() && inventory.get_quarantines().empty())) {
    const std::shared_ptr<const Presence> presence = observations.directory.get_presence();
    decide_moves(decision, observations, *presence, timers);
    decide_quarantines(decision, observations, *presence, timers);
  }
  timers_ = std::move(timers);
}

Clock::duration InventoryDriver::get_age(const StartTimes::key_type& key, Clock::time_point now,
                                         StartTimes& timers) const {
  const auto timer = timers_.find(key);
  return now - (timers[key] = timer != timers_.end() ? timer->second : now);
}

// A drain through a dead or partitioned old host never ends.
bool InventoryDriver::should_abandon_drains(const inventory::Inventory& inventory,
                                            const schema::Move& move, const Presence& presence,
                                            const IsDone& is_done, Clock::time_point now,
                                            StartTimes& timers) const {
  const schema::Vm& vm = *inventory.find_vm(move.vm_name());
  // Even an absent old host may be relaying for a sender that has not learned of the move, or has
  // only just. The senders that stalled earlier end their drains by themselves.
  std::optional<Clock::duration> shortest_drain;
  bool is_saved_by_all_senders = true;
  for (const auto& [address, port_count] : inventory.find_network(vm.vni())->port_counts) {
    if (address == vm.previous_host_address() ||
        is_done(address, &HostProgress::settled_revision)) {
      continue;
    }
    is_saved_by_all_senders &= is_done(address, &HostProgress::saved_revision);
    const Clock::duration drain =
        is_done(address, &HostProgress::applied_revision)
            ? get_age({fmt::format("{}/{}", vm.name(), address), move.revision()}, now, timers)
            : Clock::duration::zero();
    shortest_drain = std::min(shortest_drain.value_or(drain), drain);
  }
  const auto old_host = presence.find(inventory.find_host(vm.previous_host_address())->host.name());
  if (old_host == presence.end() || old_host->second.is_unresponsive) {
    return shortest_drain >= kSilentOldHostDrainTimeout;
  }
  return shortest_drain >= kRunningOldHostDrainTimeout - kHeldFrameReleaseTime &&
         !follows_another_move(inventory, move) && is_saved_by_all_senders &&
         get_age({vm.name() + "/release", move.revision()}, now, timers) >= kHeldFrameReleaseTime;
}

void InventoryDriver::decide_moves(Decision& decision, const Observations& observations,
                                   const Presence& presence, StartTimes& timers) const {
  const inventory::Inventory& inventory = decision.state.inventory;
  std::map<std::string_view, std::vector<std::string>> names_by_step;
  for (const auto& entry : inventory.get_moves()) {
    const schema::Move& move = entry.second;
    const schema::Vm& vm = *inventory.find_vm(move.vm_name());
    const Clock::duration age = get_age({vm.name(), move.revision()}, observations.now, timers);
    const auto get_name = [&](uint32_t address) -> const std::string& {
      return inventory.find_host(address)->host.name();
    };
    const auto is_gone = [&](uint32_t address) {
      return std::min(age, observations.health.get_absence(get_name(address))) >=
             kAbsentHostTimeout;
    };
    const auto is_done = [&](uint32_t address, uint64_t HostProgress::*field) {
      return has_reached(inventory, presence, address, field, move.revision()) ||
             (is_gone(address) && (move.is_forced() || address == vm.previous_host_address()));
    };
    const auto write_step = [&](std::string_view description) -> schema::Vm& {
      names_by_step[description].push_back(vm.name());
      decision.change.mutable_inventory()->set_revision(decision.get_next_revision());
      return *decision.change.mutable_inventory()->add_vms() = vm;
    };
    const auto write_move = [&]() -> schema::Move& {
      schema::Move& next = *decision.change.mutable_inventory()->add_moves() = move;
      next.set_revision(decision.get_next_revision());
      return next;
    };

    if (vm.next_host_address() != 0) {
      if (observations.sessions.has_vm_arrived(get_name(vm.next_host_address()), vm,
                                               move.revision())) {
        schema::Vm& next = write_step("retargeted senders to the new host");
        next.set_previous_host_address(vm.host_address());
        next.set_host_address(vm.next_host_address());
        next.clear_next_host_address();
        write_move();
      }
    } else if (!move.is_withdrawn_at_destination()) {
      const auto& members = inventory.find_network(vm.vni())->port_counts;
      const auto is_settled = [&](const auto& member) {
        return is_done(member.first, &HostProgress::settled_revision);
      };
      const bool abandons_drains =
          should_abandon_drains(inventory, move, presence, is_done, observations.now, timers);
      // The new host stops accepting relayed frames before any sender gives up its drain, so a
      // straggler through the old host cannot overtake.
      if (abandons_drains || std::ranges::all_of(members, is_settled)) {
        write_step("withdrew the old host at the new host");
        write_move().set_is_withdrawn_at_destination(true);
      }
    } else if (is_done(vm.host_address(), &HostProgress::applied_revision)) {
      write_step("finished the move").clear_previous_host_address();
    }
  }
  for (const auto& [description, names] : names_by_step) {
    decision.record_event(
        "move-vm", fmt::format("{} for {}", description, inventory::describe_names("VM", names)));
  }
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
