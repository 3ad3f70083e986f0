// The steps of a VM move, in the order of src/controller/inventory_driver.cc.
#include "tests/simulation/world.h"

namespace overlay::simulation {
namespace {

constexpr Duration kPollInterval = 5ms;
constexpr Duration kSkipTimeout = 5s;
constexpr Duration kStalledDrainTimeout = 3500ms;
constexpr Duration kLiveDrainTimeout = 4200ms;
constexpr Duration kHeldFrameReleaseTime = 300ms;
constexpr Duration kPingTimeout = 2s;

}  // namespace

void Controller::start_move(int vm, int new_host, bool is_forced) {
  const int old_host = world_.guests[vm]->get_host();
  const bool are_all_present = std::ranges::all_of(
      std::span(streams_).first(world_.fleet.get_host_count()), &Stream::has_joined);
  if (moves_.contains(vm) || new_host == old_host || !(is_forced || are_all_present)) {
    return;
  }
  world_.scheduler.trace("vm{} moves from h{} to h{}, forced {}", vm, old_host, new_host,
                         is_forced);
  world_.history.has_moved[vm] = true;
  world_.history.placements[vm][new_host].is_located.set_value(world_.scheduler.now(), true);
  Move& move =
      moves_[vm] = {.vm = vm, .old_host = old_host, .new_host = new_host, .is_forced = is_forced};
  schema::Vm entry = get_vm(vm);
  entry.set_next_host_address(get_host_address(new_host));
  start_step(move, Move::Step::kAuthorizing, entry);
  advance_move(move);
}

void Controller::start_step(Move& move, Move::Step step, const schema::Vm& entry) {
  move.step = step;
  move.step_start = world_.scheduler.now();
  publish_vm(entry);
  move.revision = tables_.get_revision();
  world_.scheduler.trace("vm{}: move step {} is revision {}", move.vm, static_cast<int>(step),
                         move.revision);
}

bool Controller::is_gone(const Move& move, int host) const {
  return !streams_[host].has_joined &&
         world_.scheduler.now() >=
             std::max(move.step_start, streams_[host].absent_since) + kSkipTimeout;
}

bool Controller::is_step_complete(Move& move) {
  const bool is_settling = move.step == Move::Step::kSettling;
  std::vector<int> lagging_hosts;
  for (int host = 0; host < world_.fleet.get_host_count(); ++host) {
    const schema::HostStatus& status = streams_[host].status;
    const bool is_awaited = move.step != Move::Step::kWithdrawing || host == move.new_host;
    if (is_awaited &&
        (is_settling ? status.settled_revision() : status.applied_revision()) < move.revision) {
      lagging_hosts.push_back(host);
    }
  }
  const auto may_skip = [&](int host) {
    return is_gone(move, host) && (move.is_forced || (is_settling && host == move.old_host));
  };
  // A drain through a dead or hung old host never ends.
  const Instant now = world_.scheduler.now();
  const auto has_stalled_drain = [&](int host) {
    return host != move.old_host && streams_[host].status.applied_revision() >= move.revision;
  };
  const bool is_old_host_silent =
      !streams_[move.old_host].has_joined ||
      !world_.history.pairs[move.old_host][move.old_host].is_connected.has_value(now - kPingTimeout,
                                                                                 now, true);
  for (int host : lagging_hosts) {
    if (streams_[host].status.applied_revision() < move.revision && !may_skip(host)) {
      move.last_lagged_at[host] = now;
    }
  }
  const Duration timeout = is_old_host_silent ? kStalledDrainTimeout : kLiveDrainTimeout;
  const auto is_late_sender = [&](int host) {
    return host != move.old_host && !may_skip(host) && now - move.last_lagged_at[host] < timeout;
  };
  // The old host may be holding the guest's frames for an earlier move.
  for (const auto& [vm, other] : moves_) {
    if (world_.fleet.vms[vm].network == world_.fleet.vms[move.vm].network &&
        other.old_host != move.old_host &&
        (other.step == Move::Step::kWithdrawing ||
         (other.step == Move::Step::kSettling && other.revision < move.revision))) {
      move.last_followed_at = now;
    }
  }
  const bool is_abandoned =
      (is_old_host_silent || now >= move.last_followed_at + kHeldFrameReleaseTime) && is_settling &&
      now >= move.step_start + timeout && std::ranges::any_of(lagging_hosts, has_stalled_drain) &&
      std::ranges::none_of(lagging_hosts, is_late_sender);
  if (!is_abandoned && !std::ranges::all_of(lagging_hosts, may_skip)) {
    return false;
  }
  for (int host : lagging_hosts) {
    world_.scheduler.trace("the move skips h{}", host);
  }
  return true;
}

void Controller::record_stale_tables() {
  const Instant now = world_.scheduler.now();
  for (const auto& [vm, authorization_revision] : authorization_revisions_) {
    for (int host = 0; host < world_.fleet.get_host_count(); ++host) {
      const uint64_t revision = world_.hosts[host]->get_table_revision();
      PlacementHistory& placement = world_.history.placements[vm][host];
      placement.has_missed_move.set_value(now, revision != 0 && revision < authorization_revision);
      placement.has_missed_retarget.set_value(
          now, revision != 0 && revision < retarget_revisions_[vm][host]);
    }
  }
}

void Controller::advance_move(Move& move) {
  using enum Move::Step;
  schema::Vm entry = get_vm(move.vm);
  const schema::HostStatus& new_host_status = streams_[move.new_host].status;
  const auto is_this_vm = [&](const schema::VmKey& key) {
    return key.vni() == entry.vni() && key.mac() == entry.mac();
  };
  if (move.step == kMigrating) {
    if (new_host_status.applied_revision() >= move.revision &&
        std::ranges::any_of(new_host_status.arrived_vms(), is_this_vm)) {
      entry.set_previous_host_address(entry.host_address());
      entry.set_host_address(entry.next_host_address());
      entry.clear_next_host_address();
      start_step(move, kSettling, entry);
    }
  } else if (is_step_complete(move)) {
    if (move.step == kAuthorizing) {
      move.step = kMigrating;
      authorization_revisions_[move.vm] = move.revision;
      record_stale_tables();
      world_.start_bursts(move.old_host);
      world_.guests[move.vm]->migrate(move.new_host);
    } else if (move.step == kSettling) {
      retarget_revisions_[move.vm].fill(move.revision);
      record_stale_tables();
      start_step(move, kWithdrawing, entry);
    } else {
      retarget_revisions_[move.vm][move.new_host] = move.revision;
      record_stale_tables();
      entry.clear_previous_host_address();
      start_step(move, kFinished, entry);
      world_.history.placements[move.vm][move.old_host].is_located.set_value(world_.scheduler.now(),
                                                                             false);
      ++world_.scheduler.statistics["moves"];
      moves_.erase(int{move.vm});
      return;
    }
  }
  world_.scheduler.run_after(kPollInterval, [this, &move] { advance_move(move); });
}

}  // namespace overlay::simulation
