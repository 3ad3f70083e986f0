#include "controller/restore/restore_sequence.h"

namespace overlay::controller {

bool RestoreSequence::on_read(const FleetState& state, const Read& read, Clock::time_point now) {
  const bool is_first_load = get_phase() == Phase::kLoading;
  needs_new_history_ |= read.is_reset || read.follows_pause;
  // A reload repeats the requests from before a wait, which must not end it.
  const bool starts_wait = std::exchange(outage_count_, read.outage_count) != read.outage_count ||
                           is_first_load || (read.is_reset && stage_limits_);
  if (starts_wait) {
    rejoin_wait_.start_wait(state, is_first_load);
    stage_limits_.emplace();
  }
  if (starts_wait || read.is_reset) {
    was_store_empty_ = state.inventory.get_revision() == 0;
    rejoin_deadline_ = now + kRejoinTimeout;
    is_waiting_for_rejoins_ = true;
  }
  const bool is_restored = read.is_reset && read.previous_state.is_lost(state);
  if (is_restored && !lost_state_) {
    lost_state_ = read.previous_state;
  }
  return is_restored;
}

bool RestoreSequence::on_change(const schema::StateChange& change) {
  if (std::ranges::any_of(change.requests(), &schema::RequestRecord::confirms_store)) {
    rejoin_wait_.end_wait("an operator has confirmed it");
  }
  if (!stage_limits_ || !is_rollout_command(change)) {
    return false;
  }
  stage_limits_->add_requests(change);
  return true;
}

bool RestoreSequence::update_waits(const FleetState& state, const HostDirectory& directory,
                                   const std::function<bool(const std::string&)>& is_connected,
                                   Clock::time_point now) {
  bool has_wait_ended = false;
  rejoin_wait_.update_wait(state, directory);
  if (stage_limits_ && !rejoin_wait_.is_waiting()) {
    stage_limits_.reset();
    has_wait_ended = true;
  }
  if (is_waiting_for_rejoins_ && (now >= rejoin_deadline_.load() ||
                                  std::ranges::all_of(state.processes, [&](const auto& entry) {
                                    return is_connected(entry.first);
                                  }))) {
    is_waiting_for_rejoins_ = false;
    has_wait_ended = true;
  }
  return has_wait_ended;
}

void RestoreSequence::limit_decision(Decision& decision) const {
  decision.may_advance = !is_waiting_for_rejoins_;
  decision.stage_limits = stage_limits_ ? &*stage_limits_ : nullptr;
  decision.rejoin_wait = &rejoin_wait_;
}

bool RestoreSequence::add_history(Decision& decision) const {
  const FleetState& state = decision.state;
  const bool begins_history =
      needs_new_history_ && (decision.change.inventory().revision() != 0 ||
                             decision.rollout->epoch != state.rollout.epoch);
  if (begins_history) {
    *decision.change.add_histories() =
        HistoryList::make_record(state.inventory.get_revision(), state.rollout.epoch);
  }
  return begins_history;
}

RestoreSequence::Phase RestoreSequence::get_phase() const {
  if (rejoin_deadline_.load() == Clock::time_point()) {
    return Phase::kLoading;
  }
  if (lost_state_) {
    return Phase::kRestoreFound;
  }
  if (is_waiting_for_rejoins_) {
    return Phase::kAwaitingRejoins;
  }
  return stage_limits_ ? Phase::kUnconfirmed : Phase::kConfirmed;
}

bool RestoreSequence::may_run_waves(const FleetState& state) const {
  return !stage_limits_ || stage_limits_->get_fleet_stage() >= state.plan.options().target();
}

}  // namespace overlay::controller
