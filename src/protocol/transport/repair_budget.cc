#include "protocol/transport/repair_budget.h"

#include <algorithm>
#include <utility>

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

/// Repairs may add this share to the numbered bytes.
constexpr double kRepairShare = 1.0 / 16;
/// With this balance, a single early loss does not stop the repairs again.
constexpr double kResumedBalanceBytes = 64 << 10;
constexpr Duration kOverdraftStopDuration = 1s;

/// Congestion is this many loss events in a row, and this many delayed replies in a row.
constexpr unsigned kCongestionEventCount = 4;
constexpr unsigned kCongestionSampleCount = 4;
constexpr Duration kMaxLossEventInterval = 250ms;
/// A reply is delayed if it exceeds the base round trip by this, and by an eighth.
constexpr Duration kMinQueueDelay = 1ms;
constexpr Duration kRoundTripPeriod = 1s;
constexpr Duration kDelayStopDuration = 500ms;
/// A queue that never drains cannot be told from a longer route, which it becomes after this long.
constexpr Duration kMaxCongestionDuration = 60s;

/// Repairs leave at this share of the numbered frames' rate, and at least at the minimum.
constexpr double kPacingShare = 0.5;
constexpr double kMinPacingBytesPerSecond = 2.5e6;
constexpr double kPacingBurstBytes = 32 << 10;
constexpr Duration kRateWindow = 20ms;

Duration get_transmission_time(double byte_count, double bytes_per_second) {
  return std::chrono::duration_cast<Duration>(Seconds(byte_count / bytes_per_second));
}

}  // namespace

void RepairBudget::on_frame_sent(size_t size, Time now) {
  balance_bytes_ =
      std::min(balance_bytes_ + kRepairShare * static_cast<double>(size), kMaxBalanceBytes);
  if (now - window_started_at_ >= kRateWindow) {
    bytes_per_second_ =
        static_cast<double>(window_bytes_) / Seconds(now - window_started_at_).count();
    window_started_at_ = now;
    window_bytes_ = 0;
  }
  window_bytes_ += size;
}

void RepairBudget::on_round_trip(Duration sample, Time now) {
  latest_round_trip_ = sample;
  const bool is_congested = is_stopped(now) && now < congested_until_;
  // The route may have changed while the pair was idle.
  if (now - std::exchange(sampled_at_, now) >= 2 * kRoundTripPeriod) {
    min_round_trips_.fill(sample);
  }
  if (now - period_started_at_ >= kRoundTripPeriod && !is_congested) {
    period_started_at_ = now;
    min_round_trips_ = {sample, min_round_trips_[0]};
  }
  min_round_trips_[0] = std::min(min_round_trips_[0], sample);
  const Duration base = std::ranges::min(min_round_trips_);
  delayed_sample_count_ =
      sample - base > std::max(kMinQueueDelay, base / 8) ? delayed_sample_count_ + 1 : 0;
  if (is_congested && delayed_sample_count_ >= kCongestionSampleCount) {
    advance_time(stopped_until_, now + kDelayStopDuration);
  }
}

void RepairBudget::on_loss(size_t byte_count, Time sent_at, Time now) {
  if (sent_at > loss_event_at_) {
    const bool is_recurring =
        now - loss_event_at_ <= std::max(kMaxLossEventInterval, 3 * latest_round_trip_);
    loss_event_count_ = is_recurring ? loss_event_count_ + 1 : 1;
    loss_event_at_ = now;
  }
  balance_bytes_ -= static_cast<double>(byte_count);
  if (balance_bytes_ < 0) {
    stop_repairs(now + kOverdraftStopDuration);
  } else if (loss_event_count_ >= kCongestionEventCount &&
             delayed_sample_count_ >= kCongestionSampleCount) {
    stop_repairs(now + kDelayStopDuration);
  }
}

void RepairBudget::on_backlog(Time now) {
  if (is_stopped(now)) {
    advance_time(stopped_until_, now + kDelayStopDuration);
  }
}

void RepairBudget::stop_repairs(Time until) {
  stopped_until_ = until;
  congested_until_ = until + kMaxCongestionDuration;
  balance_bytes_ = kResumedBalanceBytes;
}

void RepairBudget::on_repair_sent(size_t size, Time now) {
  const double rate = std::max(kPacingShare * bytes_per_second_, kMinPacingBytesPerSecond);
  paced_until_ = std::max(paced_until_, now - get_transmission_time(kPacingBurstBytes, rate)) +
                 get_transmission_time(static_cast<double>(size), rate);
}

}  // namespace overlay::protocol
