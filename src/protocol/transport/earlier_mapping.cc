#include "protocol/transport/earlier_mapping.h"

namespace overlay::protocol {

paths::SenderMapping EarlierMapping::describe_mapping(LaneRecord& record, Time now) const {
  paths::SenderMapping mapping;
  mapping.set_mapping(record.get_layout().mapping());
  mapping.set_is_unsettled(!is_settled() && phase_ != Phase::kConfirming);
  // Only a reboot bounds the lifetime of the earlier frames.
  mapping.set_is_recent(mapping.is_unsettled() &&
                        (now - record.get_start_time() < kSilenceDuration ||
                         record.get_layout().origin() == paths::LayoutEntry::ORIGIN_OTHER_WORKERS));
  return mapping;
}

void EarlierMapping::on_lease_reply(const paths::Status& status, const PeerSession& session) {
  if (phase_ == Phase::kConfirming) {
    if (session.get_newest_lease_reply() >= confirming_since_) {
      mark_settled();
    }
  } else if (!is_settled() && !session.is_unleased()) {
    phase_ = status.has_earlier_mapping() && is_enabled(Safeguard::kMappingFence) ? Phase::kFencing
                                                                                  : Phase::kSettled;
  }
}

void EarlierMapping::on_fence_reply(const paths::Status& status) {
  static_assert(wire::kMaxWorkerCount == 8);
  settled_workers_ |= status.settled_workers();
  is_fence_refused_ |= status.is_mapping_fence_refused();
  if (phase_ == Phase::kFencing && settled_workers_ == UINT8_MAX) {
    mark_settled();
  }
}

Time EarlierMapping::send_requests(LaneRecord& record, const PathEnvironment& environment) {
  PeerSession& session = environment.session;
  const Time now = environment.now;
  if (is_settled()) {
    return kNever;
  }
  if (phase_ == Phase::kFencing && record.is_settled(peer_)) {
    phase_ = Phase::kConfirming;
    confirming_since_ = now;
  }
  if (phase_ != Phase::kFencing) {
    session.request_reply();
    return kNever;
  }
  // The marker that lifts a fence must not overtake the frames that the fence is for. They get
  // the whole timeout, even if this host's clock is 1% fast.
  const Time due_at = std::max(record.get_mapping_start_time() + kPathTimeout * 101 / 100,
                               record.get_dscp_change_end());
  if (now < due_at) {
    return due_at;
  }
  // The usual cause of a refusal is an outdated cookie, which the reply has replaced.
  if (now >= fence_timer_.get_due_time(session, now) ||
      (is_fence_refused_ && fence_timer_.is_first_attempt_answered(session))) {
    const bool is_first = !fence_timer_.has_sent();
    wire::ControlMessage request = fence_timer_.make_request(kMappingFenceRequest, session, now);
    set_payload(request, describe_mapping(record, now));
    if (is_first || environment.budget.try_retry(now)) {
      environment.sink.send_request(request);
    }
  }
  return fence_timer_.get_due_time(session, now);
}

}  // namespace overlay::protocol
