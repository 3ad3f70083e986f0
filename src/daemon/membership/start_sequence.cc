#include "daemon/membership/start_sequence.h"

namespace overlay::daemon {
namespace {

using protocol::kNever;
using protocol::TableSource;

protocol::Time compute_deadline(protocol::Time now, protocol::Duration delay) {
  return delay > protocol::Duration{} ? now + delay : kNever;
}

}  // namespace

TableSource find_table_source(const HostState& state, bool has_state_copy) {
  // An unmanaged host has no witnesses, and its kernel carries its frames.
  return has_state_copy || state.get_tables().is_unmanaged(state.get_address())
             ? TableSource::kThisBoot
             : TableSource::kEarlierBoot;
}

StartSequence::StartSequence(const HostState& state, const Options& options, protocol::Time now)
    : state_(state),
      build_formats_(options.build_formats),
      is_revision_outdated_(options.is_revision_outdated),
      has_unmanaged_peer_(options.table_source == TableSource::kEarlierBoot &&
                          state.get_tables().has_unmanaged_peer()),
      table_source_(options.table_source),
      lease_deadline_(compute_deadline(now, options.lease_delay)),
      fence_deadline_(compute_deadline(now, options.fence_delay)),
      rejoin_deadline_(now + kRejoinTimeout) {}

void StartSequence::on_timeout(protocol::Time now) {
  for (protocol::Time* deadline : {&lease_deadline_, &fence_deadline_, &rejoin_deadline_}) {
    if (*deadline <= now) {
      *deadline = kNever;
    }
  }
}

void StartSequence::on_stream_joined() {
  is_absent_from_inventory_ = have_all_streams_failed_ = false;
}

void StartSequence::on_stream_closed(StreamError error, bool have_all_failed) {
  if (error != StreamError::kOther) {
    is_absent_from_inventory_ = error == StreamError::kUnknownHost;
  }
  have_all_streams_failed_ = have_all_failed;
}

StartSequence::Phase StartSequence::get_phase(CheckResult check) const {
  if (is_live_) {
    return Phase::kLive;
  }
  if (!has_usable_state()) {
    return Phase::kAwaitingState;
  }
  if (lease_deadline_ != kNever && !check.has_left_formats) {
    return Phase::kAwaitingLeases;
  }
  if (fence_deadline_ != kNever) {
    return Phase::kAwaitingFence;
  }
  if (may_trust_tables(check.are_tables_confirmed)) {
    return Phase::kReady;
  }
  return needs_controller() ? Phase::kAwaitingController : Phase::kAwaitingConfirmation;
}

bool StartSequence::may_keep_sockets() const {
  return get_leaving_formats() == 0 && table_source_ != TableSource::kEarlierBoot;
}

std::optional<StartSequence::CheckPlan> StartSequence::plan_check(bool has_kept_sockets) const {
  // The list includes this host. A start check would discard the frames in kept sockets, and after
  // a crash it only shortens the wait for a controller.
  const bool needs_witnesses = !may_trust_tables(/*is_confirmed=*/false) && !has_kept_sockets &&
                               (table_source_ == TableSource::kEarlierBoot ||
                                state_.get_tables().get_witness_list().witnesses_size() > 1);
  if (get_leaving_formats() == 0 && !needs_witnesses) {
    return std::nullopt;
  }
  return CheckPlan{get_leaving_formats(), needs_witnesses};
}

protocol::Time StartSequence::get_deadline() const {
  return is_live_ ? kNever : std::min({lease_deadline_, fence_deadline_, rejoin_deadline_});
}

wire::FormatSet StartSequence::get_leaving_formats() const {
  return lease_deadline_ != kNever ? wire::kAllFormats & ~build_formats_ : 0;
}

std::string StartSequence::describe_table_wait() const {
  if (table_source_ != TableSource::kEarlierBoot) {
    return {};
  }
  const std::string tables = "table revision " + std::to_string(state_.get_tables().get_revision());
  if (!needs_controller()) {
    return "waiting for a controller, or for a witness to confirm " + tables;
  }
  return "waiting for a controller: " + tables +
         (has_unmanaged_peer_ ? " is from an earlier boot, and has an unmanaged peer"
                              : " is outdated");
}

bool StartSequence::has_usable_state() const {
  const std::optional<schema::Assignment>& assignment = state_.get_assignment();
  if (!state_.get_tables().is_loaded() || !assignment) {
    return false;
  }
  return state_.has_rejoined() ||
         (!is_absent_from_inventory_ && !find_build_conflict(build_formats_, *assignment) &&
          (wire::has_format(build_formats_, wire::kOldFormat) ||
           state_.get_tables().find_exempt_peer() == nullptr));
}

bool StartSequence::needs_controller() const {
  return table_source_ == TableSource::kEarlierBoot &&
         (has_unmanaged_peer_ || is_revision_outdated_);
}

bool StartSequence::may_trust_tables(bool is_confirmed) const {
  const bool has_tried_controllers = rejoin_deadline_ == kNever || have_all_streams_failed_;
  switch (table_source_) {
    case TableSource::kController:
      return true;
    case TableSource::kThisBoot:
      return has_tried_controllers || is_confirmed;
    case TableSource::kEarlierBoot:
      return has_tried_controllers && is_confirmed && !needs_controller();
  }
  return false;
}

}  // namespace overlay::daemon
