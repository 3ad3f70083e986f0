#include "protocol/transport/lane.h"

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;

/// Markers sent without holding frames. One of them drains any lane that pauses for a round trip.
constexpr int kFreeMarkerCount = 2;
constexpr Duration kMinHoldBudget = 1ms;
/// A held frame must not expire.
constexpr Duration kMaxHoldBudget = 2 * kMaxPacketLifetime;
constexpr Duration kHoldRetryInterval = 10ms;

}  // namespace

void Lane::inherit_path(PathId path, Time time) {
  path_ = path;
  last_sent_ = time;
}

void Lane::join_path(PathId path) {
  path_ = path;
  left_until_ = last_sent_;
  reset_switch(Phase::kSettled);
}

void Lane::reset_switch(Phase phase) {
  phase_ = phase;
  marker_count_ = abandoned_hold_count_ = 0;
  deadline_ = kDistantPast;
}

bool Lane::advance_switch(const Path& old_path, bool may_hold, Time now) {
  if (phase_ == Phase::kHolding && (now >= deadline_ || !may_hold)) {
    // The old path needs no proof, and the switch is tried again with twice the budget.
    abandoned_hold_count_ = std::min(abandoned_hold_count_ + 1, 12);
    phase_ = Phase::kMarking;
    deadline_ = now + kHoldRetryInterval;
  } else if (phase_ != Phase::kHolding) {
    phase_ = Phase::kMarking;
  }
  if (phase_ == Phase::kHolding || old_path.is_round_in_flight()) {
    return true;
  }
  if (marker_count_ < kFreeMarkerCount) {
    ++marker_count_;
    return true;
  }
  if (now >= deadline_ && !may_hold) {
    deadline_ = now + kHoldRetryInterval;
  }
  if (now < deadline_) {
    return false;
  }
  phase_ = Phase::kHolding;
  const Duration budget = std::max(kMinHoldBudget, 2 * old_path.get_round_trip());
  deadline_ = now + std::min(budget * (1 << abandoned_hold_count_), kMaxHoldBudget);
  return true;
}

void Lane::require_size(uint16_t size, Time time) {
  required_size_ = size;
  required_since_ = time;
}

void Lane::save(state::Lane& saved) const {
  saved.set_path(path_);
  saved.set_has_sent(has_sent_);
  saved.set_last_sent(write_time(last_sent_));
  saved.set_left_until(write_time(left_until_));
  saved.set_required_size(required_size_);
}

void Lane::restore(const state::Lane& saved) {
  check_state(saved.path() < kPathCount, "lane path");
  path_ = saved.path();
  has_sent_ = saved.has_sent();
  last_sent_ = read_time(saved.last_sent());
  left_until_ = read_time(saved.left_until());
  required_size_ = saved.required_size();
}

}  // namespace overlay::protocol
