#include "protocol/leases/format_monitor.h"

#include "protocol/safeguard.h"
#include "protocol/transport/round_trip.h"

namespace overlay::protocol {
namespace {

constexpr Duration kMinCrossCheckInterval = std::chrono::milliseconds(50);
/// The first refusal of an offered format may only ask for a fresh cookie.
constexpr int kMaxRefusalCount = 2;

}  // namespace

Time FormatMonitor::get_cross_check_time(bool is_repeated) const {
  if (unanswered_since_ == kNever || !needs_reply() || reachability_ != Reachability::kReachable ||
      !is_enabled(Safeguard::kCrossCheck)) {
    return kNever;
  }
  const Duration age = cross_checked_at_ - unanswered_since_;
  if (!is_repeated && age > Duration{}) {
    return kNever;
  }
  return cross_checked_at_ +
         std::clamp(age, kMinCrossCheckInterval, RoundTripEstimator::kMaxTimeout);
}

void FormatMonitor::expedite_request() {
  if (is_outstanding()) {
    phase_ = Phase::kDue;
    ++miss_count_;
  }
  retry_at_ = kDistantPast;
}

void FormatMonitor::abandon_request() {
  const bool was_unreachable = is_unreachable();
  retry_at_ = was_unreachable ? retry_at_ : kDistantPast;
  phase_ = Phase::kIdle;
  mark_reachable();
  if (was_unreachable) {
    mark_unreachable();
  }
}

void FormatMonitor::on_request_sent(Time now, Duration timeout) {
  if (unanswered_since_ == kNever) {
    unanswered_since_ = cross_checked_at_ = now;
  }
  phase_ = Phase::kOutstanding;
  requested_at_ = now;
  retry_at_ = now + timeout;
}

void FormatMonitor::start_sweep(Time now) {
  if (reachability_ == Reachability::kReachable) {
    reachability_ = Reachability::kSweeping;
    swept_since_ = now;
  }
}

void FormatMonitor::mark_reachable() {
  reachability_ = Reachability::kReachable;
  miss_count_ = 0;
  unanswered_since_ = swept_since_ = kNever;
}

void FormatMonitor::on_peer_restart(Time request_time) {
  expedite_request();
  mark_reachable();
  recovered_at_ = request_time;
}

void FormatMonitor::on_reply(Time request_time, uint8_t port_index, bool is_prompt) {
  if (request_time <= answered_until_) {
    return;
  }
  answered_until_ = request_time;
  answered_port_ = is_prompt ? port_index : answered_port_;
  // A peer that refuses leases for a format still answers markers in it.
  if (request_time >= unanswered_since_ && refusal_count_ < kMaxRefusalCount) {
    recovered_at_ = miss_count_ != 0 || is_unreachable() ? request_time : recovered_at_;
    // The request in progress has the long timeout of a retest.
    if (is_unreachable()) {
      expedite_request();
    }
    mark_reachable();
  }
}

bool FormatMonitor::on_lease_reply(Time request_time, bool is_offered, bool is_granted, Time now) {
  if (request_time <= replied_until_) {
    return false;
  }
  replied_until_ = request_time;
  phase_ = Phase::kIdle;
  mark_reachable();
  refusal_count_ = is_offered && !is_granted ? std::min(refusal_count_ + 1, kMaxRefusalCount) : 0;
  if (refusal_count_ == kMaxRefusalCount) {
    mark_unreachable();
  }
  retry_at_ =
      is_granted || refusal_count_ == 1 ? kDistantPast : now + RoundTripEstimator::kMaxTimeout;
  return true;
}

void FormatMonitor::save(state::PendingRequest& saved) const {
  saved.set_requested_at(write_time(requested_at_));
  saved.set_unanswered_since(
      write_time(unanswered_since_ == kNever ? kDistantPast : unanswered_since_));
  saved.set_retry_at(write_time(retry_at_));
  saved.set_miss_count(miss_count_);
  saved.set_refusal_count(refusal_count_);
  saved.set_is_outstanding(is_outstanding());
}

void FormatMonitor::restore(const state::PendingRequest& saved) {
  requested_at_ = read_time(saved.requested_at());
  cross_checked_at_ = read_time(saved.unanswered_since());
  unanswered_since_ = cross_checked_at_ == kDistantPast ? kNever : cross_checked_at_;
  retry_at_ = read_time(saved.retry_at());
  miss_count_ = saved.miss_count();
  refusal_count_ = std::min<uint32_t>(saved.refusal_count(), kMaxRefusalCount);
  phase_ = saved.is_outstanding() ? Phase::kOutstanding : Phase::kDue;
}

}  // namespace overlay::protocol
