#include "protocol/rollout.h"

#include <algorithm>
#include <utility>

#include "protocol/generation.h"

namespace overlay::protocol {
namespace {

using schema::Stage;
using schema::STAGE_CONTRACTED;
using schema::STAGE_LEGACY;
using schema::STAGE_SWITCHED;

std::string get_name(Stage stage) { return std::string(kStageInfo[stage].name); }

/// The highest stage that can coexist with a host in `lowest`.
Stage get_ceiling(Stage lowest) {
  return static_cast<Stage>(std::clamp<int>(lowest + 1, STAGE_SWITCHED, STAGE_CONTRACTED));
}

/// The lowest stage that can coexist with a host in `highest`.
Stage get_floor(Stage highest) {
  return highest > STAGE_SWITCHED ? static_cast<Stage>(highest - 1) : STAGE_LEGACY;
}

std::string get_title(wire::Format format) { return std::string(wire::kFormatInfo[format].title); }

Stage get_reachable_target(const HostRollout& host) {
  return host.is_managed && !host.lacks_format(wire::kNewFormat) ? host.target : STAGE_LEGACY;
}

struct FleetBounds {
  /// Every host has confirmed this stage or a later one, and may not be below it.
  Stage lowest_confirmed = STAGE_CONTRACTED;
  /// No host may be above this stage.
  Stage highest_possible = STAGE_LEGACY;
  /// The lowest stage that a host is assigned or is moving to.
  Stage lowest_intended = STAGE_CONTRACTED;
  Stage highest_target = STAGE_LEGACY;
};

FleetBounds compute_bounds(const Rollout& rollout) {
  FleetBounds bounds;
  for (const auto& [name, host] : rollout.hosts) {
    if (host.is_exempt) {
      continue;
    }
    bounds.lowest_confirmed =
        std::min(bounds.lowest_confirmed, host.has_ever_confirmed ? host.lowest : STAGE_LEGACY);
    bounds.highest_possible = std::max(bounds.highest_possible, host.highest);
    bounds.lowest_intended =
        std::min({bounds.lowest_intended, host.stage, get_reachable_target(host)});
    bounds.highest_target = std::max(bounds.highest_target, host.target);
  }
  return bounds;
}

/// The barriers. They hold for a whole batch of assignments computed from one `bounds`: the goal is
/// capped by the lowest intended stage, so no host moves up past a barrier that another one is
/// about to cross downward.
Stage select_next_stage(const HostRollout& host, const FleetBounds& bounds) {
  const Stage goal = std::min(get_reachable_target(host), get_ceiling(bounds.lowest_intended));
  const Stage floor = get_floor(bounds.highest_possible);
  if (goal < host.stage) {
    return is_enabled(Safeguard::kRollbackBarrier) ? std::min(host.stage, std::max(goal, floor))
                                                   : goal;
  }
  if (goal == host.stage || !host.is_confirmed()) {
    return host.stage;
  }
  const auto next = static_cast<Stage>(host.stage + 1);
  return next >= floor && next <= get_ceiling(bounds.lowest_confirmed) ? next : host.stage;
}

/// The format that remains if the step from `stage` to `next` gives one up.
std::optional<wire::Format> find_gate_format(const Rollout& rollout, Stage stage, Stage next) {
  const StageInfo& before = kStageInfo[stage];
  const StageInfo& after = kStageInfo[next];
  const bool gives_up_format = (before.sent_formats & ~after.sent_formats) != 0 ||
                               (before.accepted_formats & ~after.accepted_formats) != 0;
  if (!gives_up_format ||
      (next < stage && rollout.is_rollback_forced && next >= rollout.forced_stage)) {
    return std::nullopt;
  }
  return wire::select_newest_format(after.sent_formats);
}

bool is_commit_step(Stage stage, Stage next) { return stage == STAGE_SWITCHED && next > stage; }

void assign_stage(HostRollout& host, Stage stage, uint64_t epoch) {
  host.stage = stage;
  host.epoch = epoch;
  host.lowest = std::min(host.lowest, stage);
  host.highest = std::max(host.highest, stage);
}

/// Counts the latest assignment as confirmed, although the host has not reported it.
void assume_confirmation(HostRollout& host) {
  host.reported_epoch = host.reported_epoch != 0 ? host.reported_epoch : host.confirmed_epoch;
  host.confirmed_epoch = host.epoch;
}

template <typename RolloutType>
auto& get_host(RolloutType& rollout, const std::string& name) {
  const auto entry = rollout.hosts.find(name);
  if (entry == rollout.hosts.end()) {
    throw RolloutError("host '" + name + "' is not in the inventory");
  }
  return entry->second;
}

void check_unmanaged_is_allowed(const Rollout& rollout, const std::string& name, Stage highest) {
  if (rollout.is_finalized || highest > STAGE_SWITCHED) {
    throw RolloutError("host '" + name +
                       "' cannot be unmanaged while any host may be above stage switched, unless "
                       "it is exempt");
  }
}

void check_target_is_allowed(const Rollout& rollout, Stage target) {
  if (rollout.is_finalized && target != STAGE_CONTRACTED) {
    throw RolloutError("the rollout is finalized; stage " + get_name(target) + " is unavailable");
  }
  if (rollout.is_recovering()) {
    throw RolloutError("the store was restored and not every host's stage has been read back");
  }
  if (rollout.is_host_list_stale) {
    throw RolloutError("the store was restored; apply the current inventory file first");
  }
}

/// Whether `saved` is an assignment that this store never issued. An older one comes from a stale
/// disk. A restored store can reuse epochs, so the stage is compared as well.
bool is_ahead_of_store(const HostRollout& host, const schema::Assignment& saved) {
  if (saved.epoch() >= host.epoch) {
    return saved.epoch() > host.epoch || saved.stage() != host.stage;
  }
  return saved.epoch() > host.confirmed_epoch &&
         (saved.stage() < host.lowest || saved.stage() > host.highest);
}

/// In a finalized fleet, a host at `legacy` is exempt, whatever a stale host list says.
bool may_be_exempt(const Rollout& rollout, const HostRollout& host, Stage stage) {
  return !host.is_managed || (rollout.is_host_list_stale && stage == STAGE_LEGACY);
}

void mark_finalized(Rollout& rollout) {
  rollout.is_finalized = true;
  rollout.fleet_target = STAGE_CONTRACTED;
  ++rollout.epoch;
  for (auto& [name, host] : rollout.hosts) {
    host.target = STAGE_CONTRACTED;
    if (host.needs_readback || !may_be_exempt(rollout, host, host.stage)) {
      assign_stage(host, STAGE_CONTRACTED, rollout.epoch);
    }
  }
}

/// Whether `saved` comes from a lost history, and the store has not replaced it since.
bool is_assignment_lost(const HostRollout& host, const schema::Assignment& saved,
                        AssignmentOrigin origin) {
  switch (origin) {
    case AssignmentOrigin::kLostHistory:
      return host.needs_readback || skip_recovery_gap(saved.epoch()) > host.epoch;
    case AssignmentOrigin::kUnknown:
      // The epoch of a host that has never joined this store is unrelated to its saved one.
      return (host.needs_readback && host.build_formats == 0) || is_ahead_of_store(host, saved);
    case AssignmentOrigin::kKnownHistory:
      break;
  }
  return is_ahead_of_store(host, saved);
}

/// Takes the lowest stage of the hosts that have rejoined or are unmanaged. The backup's target of
/// an unmanaged host may have been withdrawn, and no host could tell.
void derive_fleet_target(Rollout& rollout) {
  std::optional<Stage> lowest;
  for (auto& [name, host] : rollout.hosts) {
    if (!host.is_managed && !rollout.is_finalized) {
      host.target = STAGE_LEGACY;
    }
    if (!host.needs_readback && !host.is_exempt) {
      lowest = std::min(lowest.value_or(host.target), host.target);
    }
  }
  rollout.fleet_target = lowest.value_or(rollout.is_finalized ? STAGE_CONTRACTED : STAGE_LEGACY);
}

void change_managed_flag(Rollout& rollout, HostRollout& host, bool is_managed) {
  host.is_managed = is_managed;
  host.keeps_new_format = false;
  assign_stage(host, STAGE_LEGACY, ++rollout.epoch);
  if (std::exchange(host.needs_readback, false)) {
    derive_fleet_target(rollout);
  }
}

/// The lowest and the highest stage of the hosts with is_read_back. Inverted if there is none.
std::pair<Stage, Stage> find_read_back_range(const Rollout& rollout) {
  Stage lowest = STAGE_CONTRACTED;
  Stage highest = STAGE_LEGACY;
  for (const auto& [name, host] : rollout.hosts) {
    if (host.is_managed && host.is_read_back) {
      lowest = std::min(lowest, host.stage);
      highest = std::max(highest, host.stage);
    }
  }
  return {lowest, highest};
}

/// Among the hosts that were read back or, if there is none, among the other managed ones.
Stage find_highest_stage(const Rollout& rollout, bool includes_absent_hosts) {
  auto [lowest, highest] = find_read_back_range(rollout);
  if (lowest <= highest) {
    return highest;
  }
  for (const auto& [name, host] : rollout.hosts) {
    if (host.is_managed && (includes_absent_hosts || !host.needs_readback)) {
      highest = std::max(highest, host.stage);
    }
  }
  return highest;
}

/// The barriers kept every host compatible with the newest assignment of the lost history, so an
/// older one that is not comes from a restored disk.
void discard_outdated_readbacks(Rollout& rollout) {
  const auto is_comparable = [](const HostRollout& host) {
    return host.is_managed && host.is_read_back && host.lost_epoch != 0 &&
           !host.lacks_format(wire::kNewFormat);
  };
  HostRollout newest;
  for (const auto& [name, host] : rollout.hosts) {
    if (is_comparable(host) && host.lost_epoch > newest.lost_epoch) {
      newest = host;
    }
  }
  for (auto& [name, host] : rollout.hosts) {
    if (!rollout.is_finalized && is_comparable(host) && host.lost_epoch < newest.lost_epoch &&
        (host.stage < get_floor(newest.stage) || host.stage > get_ceiling(newest.stage))) {
      host.is_read_back = false;
    }
  }
}

/// A host that rejoined with an empty or old disk has the backup's stage. If that cannot coexist
/// with the stages that were read back, it is outdated and must not pull the others toward it.
void align_outdated_hosts(Rollout& rollout) {
  discard_outdated_readbacks(rollout);
  const auto [lowest, highest] = find_read_back_range(rollout);
  const Stage floor = get_floor(highest);
  const Stage ceiling = get_ceiling(lowest);
  for (auto& [name, host] : rollout.hosts) {
    if (!rollout.is_finalized && floor <= ceiling && host.is_managed && !host.needs_readback &&
        !host.is_read_back && !host.lacks_format(wire::kNewFormat) &&
        (host.stage < floor || host.stage > ceiling)) {
      host.target = std::clamp(host.stage, floor, ceiling);
      assign_stage(host, host.target, ++rollout.epoch);
    }
  }
}

void read_back_assignment(Rollout& rollout, HostRollout& host, const schema::Assignment& saved) {
  if (saved.finalized() && !rollout.is_finalized) {
    mark_finalized(rollout);
  }
  // Only a managed host is ever assigned more than `legacy`.
  host.is_managed = host.is_managed || saved.stage() > STAGE_LEGACY;
  host.is_exempt = host.is_exempt && !host.is_managed;
  host.target = rollout.is_finalized && !may_be_exempt(rollout, host, saved.stage())
                    ? STAGE_CONTRACTED
                    : saved.stage();
  host.confirmed_epoch = rollout.epoch;
  host.keeps_new_format = saved.keeps_new_format();
  assign_stage(host, host.target, ++rollout.epoch);
  // The host may not have confirmed `saved`, and its disk may hold the step before, on either side.
  if (!rollout.is_finalized) {
    host.lowest = std::min(host.lowest, static_cast<Stage>(std::max(host.stage - 1, 0)));
    host.highest = std::max(host.highest, get_ceiling(host.stage));
  }
}

}  // namespace

void Rollout::add_host(const std::string& name, bool is_managed, bool is_exempt) {
  if (hosts.contains(name)) {
    throw RolloutError("host '" + name + "' already exists");
  }
  const FleetBounds bounds = compute_bounds(*this);
  if (!is_managed && !is_exempt) {
    check_unmanaged_is_allowed(*this, name, bounds.highest_possible);
  }
  const Stage floor = is_finalized ? STAGE_CONTRACTED : get_floor(bounds.highest_possible);
  const Stage stage = is_exempt ? STAGE_LEGACY : floor;
  ++epoch;
  hosts[name] = {.is_managed = is_managed,
                 .is_exempt = is_exempt,
                 .target = std::max(fleet_target, get_floor(bounds.highest_target)),
                 .stage = stage,
                 .epoch = epoch,
                 .confirmed_epoch = epoch - 1,
                 .lowest = stage,
                 .highest = stage};
}

void Rollout::remove_host(const std::string& name) {
  const bool needs_readback = get_host(*this, name).needs_readback;
  hosts.erase(name);
  if (needs_readback) {
    derive_fleet_target(*this);
  }
}

void Rollout::set_managed(const std::string& name, bool is_managed) {
  HostRollout& host = get_host(*this, name);
  if (host.is_managed == is_managed) {
    return;
  }
  if (!is_managed) {
    check_unmanaged_is_allowed(*this, name, compute_bounds(*this).highest_possible);
  }
  change_managed_flag(*this, host, is_managed);
}

void Rollout::unmanage_stopped_host(const std::string& name) {
  if (!get_host(*this, name).is_managed) {
    return;
  }
  Rollout others = *this;
  others.hosts.erase(name);
  const FleetBounds bounds = compute_bounds(others);
  check_unmanaged_is_allowed(*this, name, std::min(bounds.highest_possible, bounds.highest_target));
  HostRollout& host = get_host(*this, name);
  assume_confirmation(host);
  host.highest = STAGE_LEGACY;
  change_managed_flag(*this, host, false);
}

void Rollout::set_exempt(const std::string& name, bool is_exempt) {
  HostRollout& host = get_host(*this, name);
  if (host.is_exempt && !is_exempt) {
    if (is_finalized || compute_bounds(*this).highest_possible > STAGE_SWITCHED) {
      throw RolloutError("host '" + name +
                         "' must stay exempt while any host may be above stage switched; roll "
                         "back, or remove the host and add it again");
    }
    host.target = std::max(fleet_target, get_floor(compute_bounds(*this).highest_target));
  }
  host.is_exempt = is_exempt;
}

void Rollout::set_fleet_target(Stage target) {
  check_target_is_allowed(*this, target);
  fleet_target = target;
  for (auto& [name, host] : hosts) {
    host.target = target;
    host.needs_complete_check = false;
  }
}

void Rollout::set_target(std::span<const std::string> names, Stage target) {
  check_target_is_allowed(*this, target);
  Rollout updated = *this;
  for (const std::string& name : names) {
    HostRollout& host = get_host(updated, name);
    host.target = target;
    host.needs_complete_check = target == STAGE_LEGACY;
    // The host takes the step down again, behind that check.
    if (host.needs_complete_check && host.stage == STAGE_LEGACY && host.has_new_format_fallback()) {
      assign_stage(host, schema::STAGE_EXPANDED, updated.epoch = epoch + 1);
    }
  }
  for (const auto& [name, host] : updated.hosts) {
    if (!names.empty() && !host.is_exempt &&
        (host.target > get_ceiling(target) || host.target < get_floor(target))) {
      throw RolloutError("stage " + get_name(target) + " cannot coexist with target " +
                         get_name(host.target) + " of host '" + name +
                         "'; move the whole fleet instead");
    }
  }
  *this = std::move(updated);
}

void Rollout::finalize() {
  if (is_finalized) {
    return;
  }
  check_target_is_allowed(*this, STAGE_CONTRACTED);
  if (hosts.empty()) {
    throw RolloutError("cannot finalize: the inventory has no hosts");
  }
  for (const auto& [name, host] : hosts) {
    if (!host.is_exempt && (!host.is_confirmed() || host.stage != STAGE_CONTRACTED ||
                            host.target != STAGE_CONTRACTED)) {
      throw RolloutError("cannot finalize: host '" + name + "' has not confirmed stage contracted");
    }
  }
  mark_finalized(*this);
}

void Rollout::begin_next_cutover() {
  if (!hosts.empty() && (!is_finalized || generation + 1 != wire::kGeneration)) {
    throw RolloutError(describe_generation_conflict(generation, wire::kGeneration));
  }
  for (const auto& [name, host] : hosts) {
    if (host.is_exempt) {
      throw RolloutError("host '" + name + "' is exempt, and this build lacks its format");
    }
  }
  ++epoch;
  for (auto& [name, host] : hosts) {
    host = {.build_formats = wire::convert_formats(host.build_formats, generation),
            .epoch = epoch,
            .confirmed_epoch = epoch - 1,
            .needs_readback = host.needs_readback};
  }
  generation = wire::kGeneration;
  fleet_target = STAGE_LEGACY;
  is_finalized = false;
}

void Rollout::renew_epochs(std::span<const std::string> names) {
  epoch += names.empty() ? 0 : 1;
  for (const std::string& name : names) {
    HostRollout& host = get_host(*this, name);
    if (std::exchange(host.epoch, epoch) == host.confirmed_epoch) {
      assume_confirmation(host);
    }
  }
}

void Rollout::withdraw_step(const std::string& name, Stage stage) {
  HostRollout& host = get_host(*this, name);
  stage = std::max(stage, host.lowest);
  if (stage < host.stage && !is_finalized && !is_frozen() &&
      stage >= get_floor(compute_bounds(*this).highest_possible)) {
    assign_stage(host, stage, ++epoch);
  }
}

// The backup's targets may have been reversed since, so every host stays in its current stage.
void Rollout::start_recovery(uint64_t lost_epoch) {
  epoch = is_recovering() ? std::max(epoch, skip_recovery_gap(lost_epoch))
                          : skip_recovery_gap(std::max(epoch, lost_epoch));
  is_rollback_forced = false;
  for (auto& [name, host] : hosts) {
    host.needs_readback = host.is_managed;
    host.is_read_back = false;
    host.target = host.is_managed ? host.stage : host.target;
  }
  if (!is_recovering()) {
    derive_fleet_target(*this);
  }
}

void Rollout::recover_host(const std::string& name, bool is_managed, bool is_exempt) {
  const auto [entry, is_new] = hosts.try_emplace(name);
  HostRollout& host = entry->second;
  host.is_exempt = is_exempt;
  if (is_managed && host.is_managed && !is_new) {
    return;
  }
  // The stage of a new host, unless it turns out to have saved one.
  const Stage floor = is_finalized
                          ? STAGE_CONTRACTED
                          : get_floor(find_highest_stage(*this, /*includes_absent_hosts=*/true));
  const Stage stage = is_managed ? floor : STAGE_LEGACY;
  ++epoch;
  host = {.is_managed = is_managed,
          .is_exempt = is_exempt,
          .build_formats = is_managed ? wire::FormatSet{} : host.build_formats,
          .target = stage,
          .stage = stage,
          .epoch = epoch,
          .confirmed_epoch = epoch - 1,
          .lowest = stage,
          .highest = stage,
          .needs_readback = is_managed};
}

void Rollout::accept_host_list() {
  const Stage highest = find_highest_stage(*this, /*includes_absent_hosts=*/false);
  for (auto& [name, host] : hosts) {
    if (is_finalized && host.is_managed && host.stage != STAGE_CONTRACTED) {
      host.target = STAGE_CONTRACTED;
      assign_stage(host, STAGE_CONTRACTED, ++epoch);
    }
    if (!host.is_managed && !host.is_exempt) {
      check_unmanaged_is_allowed(*this, name, highest);
    }
  }
  is_host_list_stale = false;
  align_outdated_hosts(*this);
  derive_fleet_target(*this);
}

std::optional<std::string> Rollout::find_build_conflict(
    const std::string& name, wire::FormatSet build_formats,
    const std::optional<schema::Assignment>& saved_assignment) const {
  const bool will_be_finalized =
      is_finalized || (saved_assignment && saved_assignment->finalized());
  if (will_be_finalized && !wire::has_format(build_formats, wire::kNewFormat)) {
    return "the rollout is finalized and the build on host '" + name + "' lacks " +
           get_title(wire::kNewFormat) + "; run overlayd";
  }
  if (!will_be_finalized && !wire::has_format(build_formats, wire::kOldFormat)) {
    return "the rollout is not finalized and the build on host '" + name + "' lacks " +
           get_title(wire::kOldFormat) + "; run overlayd until overlayctl finalize";
  }
  return std::nullopt;
}

JoinResult Rollout::join(const std::string& name, wire::FormatSet build_formats,
                         const std::optional<schema::Assignment>& saved_assignment,
                         AssignmentOrigin origin) {
  HostRollout& host = get_host(*this, name);
  if (const auto conflict = find_build_conflict(name, build_formats, saved_assignment)) {
    throw RolloutError(*conflict);
  }

  JoinResult result;
  bool is_first_rejoin = host.needs_readback;
  if (saved_assignment && (is_assignment_lost(host, *saved_assignment, origin) ||
                           (saved_assignment->finalized() && !is_finalized))) {
    // A recovery that has not replaced this epoch may be one that the backup holds.
    result.detected_restore =
        !is_recovering() || skip_recovery_gap(saved_assignment->epoch()) > epoch;
    if (result.detected_restore) {
      start_recovery(saved_assignment->epoch());
    }
    read_back_assignment(*this, host, *saved_assignment);
    host.is_read_back = is_first_rejoin = true;
    host.lost_epoch = saved_assignment->epoch();
  } else if (saved_assignment && host.needs_readback && host.has_ever_confirmed &&
             saved_assignment->epoch() >= host.confirmed_epoch &&
             saved_assignment->stage() != host.stage) {
    // The restored store may have taken a step before the restore was detected.
    read_back_assignment(*this, host, *saved_assignment);
  }

  host.build_formats = build_formats;
  if (is_first_rejoin) {
    host.needs_readback = false;
    align_outdated_hosts(*this);
    derive_fleet_target(*this);
  }
  if (host.lacks_format(wire::kNewFormat) && host.stage != STAGE_LEGACY) {
    result.started_rollback = compute_bounds(*this).highest_possible > STAGE_SWITCHED;
    assign_stage(host, STAGE_LEGACY, ++epoch);
  }
  if (result.started_rollback) {
    fleet_target = std::min(fleet_target, STAGE_SWITCHED);
    for (auto& [other_name, other] : hosts) {
      other.target = std::min(other.target, STAGE_SWITCHED);
    }
  }
  return result;
}

void Rollout::confirm(const std::string& name, const schema::Assignment& assignment) {
  HostRollout& host = get_host(*this, name);
  if (assignment.epoch() == host.epoch && assignment.stage() == host.stage) {
    host.confirmed_epoch = host.epoch;
    host.lowest = host.highest = host.stage;
    host.has_ever_confirmed = true;
    host.reported_epoch = 0;
  }
}

bool Rollout::advance(const std::function<bool(const std::string&)>& has_passed_gate,
                      bool may_commit, const std::set<std::string>& sampled_hosts) {
  if (is_finalized || is_frozen()) {
    return false;
  }
  const FleetBounds bounds = compute_bounds(*this);
  const uint64_t next_epoch = epoch + 1;
  for (auto& [name, host] : hosts) {
    const Stage next = select_next_stage(host, bounds);
    if (next != host.stage && (may_commit || !is_commit_step(host.stage, next)) &&
        (!has_passed_gate || !find_gate_format(*this, host.stage, next) || has_passed_gate(name))) {
      epoch = next_epoch;
      if (next < host.stage) {
        host.keeps_new_format =
            find_gate_format(*this, host.stage, next) && sampled_hosts.contains(name);
      }
      assign_stage(host, next, epoch);
    } else if (is_rollback_forced && forced_stage < STAGE_SWITCHED &&
               host.has_new_format_fallback()) {
      epoch = next_epoch;
      host.keeps_new_format = false;
      assign_stage(host, host.stage, epoch);
    }
  }
  is_rollback_forced = is_rollback_forced && std::ranges::any_of(hosts, [](const auto& entry) {
                         return entry.second.stage > entry.second.target;
                       });
  return epoch == next_epoch;
}

bool Rollout::is_commit_pending() const {
  const FleetBounds bounds = compute_bounds(*this);
  return !is_finalized && !is_frozen() && std::ranges::any_of(hosts, [&](const auto& entry) {
    return is_commit_step(entry.second.stage, select_next_stage(entry.second, bounds));
  });
}

GatedHosts Rollout::find_gated_hosts() const {
  GatedHosts gated;
  if (is_finalized || is_frozen()) {
    return gated;
  }
  const FleetBounds bounds = compute_bounds(*this);
  for (const auto& [name, host] : hosts) {
    if (const auto format = find_gate_format(*this, host.stage, select_next_stage(host, bounds))) {
      gated.format = *format;
      gated.names.insert(name);
    }
  }
  return gated;
}

schema::Assignment Rollout::get_assignment(const std::string& name) const {
  const HostRollout& host = get_host(*this, name);
  schema::Assignment assignment;
  assignment.set_epoch(host.epoch);
  assignment.set_stage(host.stage);
  assignment.set_finalized(is_finalized);
  assignment.set_generation(generation);
  assignment.set_keeps_new_format(host.has_new_format_fallback());
  return assignment;
}

bool Rollout::is_recovering() const {
  return std::ranges::any_of(hosts, [](const auto& entry) { return entry.second.needs_readback; });
}

std::vector<Blocker> Rollout::find_blockers() const {
  const Stage highest_target = compute_bounds(*this).highest_target;
  std::vector<Blocker> blockers;
  for (const auto& [name, host] : hosts) {
    if (host.needs_readback) {
      blockers.push_back({name, BlockReason::kNeedsReadback});
    } else if (!host.is_managed) {
      if (!host.is_exempt && (highest_target > STAGE_SWITCHED || host.highest > STAGE_SWITCHED)) {
        blockers.push_back({name, BlockReason::kUnmanaged});
      }
    } else if (host.lacks_format(wire::kNewFormat) && host.target > STAGE_LEGACY) {
      blockers.push_back({name, BlockReason::kLacksNewFormat});
    } else if (!host.is_confirmed()) {
      blockers.push_back({name, BlockReason::kUnconfirmed});
    }
  }
  return blockers;
}

}  // namespace overlay::protocol
