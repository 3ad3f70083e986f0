#include "protocol/transport/release_window.h"

#include <utility>

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kMinSize = 8;
/// This many frames leave at once. They fit the queue of any switch port.
constexpr uint32_t kBurstSize = 32;
/// A fraction of any uplink's receive queue. A distant peer gets it for each kMaxSizeInterval.
constexpr uint32_t kMaxSize = 1024;
constexpr Duration kMaxSizeInterval = 25ms;
/// The queue delay that a backlog may cause. It rises to what the round trip varies by without one.
constexpr Duration kMinTargetDelay = 4ms;
constexpr Duration kMaxTargetDelay = 8ms;
constexpr Duration kPacingInterval = 1ms;
/// The lowest pace, because the delay may be that of a longer route.
constexpr Duration kMaxFrameInterval = 1ms;
/// With two round trips, the wait for a reply. It keeps a backlog shrinking on a lossy path.
constexpr Duration kReplyTimeout = 50ms;
/// A delay that outlasts shrinking windows by this long is not theirs, but a longer route's.
constexpr Duration kBaseRoundTripTimeout = 500ms;
constexpr uint16_t kUnknownRoute = UINT16_MAX;

/// About 100 Mbit/s of full-size frames.
uint32_t get_initial_size(Duration round_trip) {
  return kBurstSize * (1 + round_trip / kMinTargetDelay);
}

}  // namespace

bool ReleaseWindow::is_idle(Time now) const {
  return now - std::max(last_sent_, started_at_) > 2 * (kReplyTimeout + 2 * base_round_trip_);
}

uint32_t ReleaseWindow::limit_size(uint64_t size) const {
  return std::clamp<uint64_t>(size, kMinSize,
                              kMaxSize + kMaxSize * base_round_trip_ / kMaxSizeInterval);
}

void ReleaseWindow::start_backlog(uint32_t frame_count, Duration age,
                                  const RoundTripEstimator& round_trip, Time now) {
  base_round_trip_ = round_trip.get_latest();
  target_delay_ = std::clamp(4 * round_trip.get_variation(), kMinTargetDelay, kMaxTargetDelay);
  min_round_trip_ = base_round_trip_;
  max_age_ = {};
  update_held_rate(frame_count, age);
  size_ = get_held_size(base_round_trip_ / 2);
  uncongested_at_ = now;
  // The estimator's sample can be that of another route than the newest reply's.
  base_route_ =
      newest_sample_.round_trip <= base_round_trip_ ? newest_sample_.route : kUnknownRoute;
  start_window(now);
}

void ReleaseWindow::update_held_rate(uint32_t frame_count, Duration age) {
  // A lost frame at the front of a queue is younger than the frames behind it.
  if (age >= max_age_) {
    max_age_ = age;
    held_frame_rate_ = frame_count * Duration(1s) / age;
  }
}

uint32_t ReleaseWindow::get_held_size(Duration duration) const {
  return limit_size(
      std::max<uint64_t>(get_initial_size(base_round_trip_), held_frame_rate_ * duration / 1s));
}

void ReleaseWindow::start_window(Time now) {
  started_at_ = now;
  slowest_sample_ = {};
  sent_count_ = 0;
  has_loss_ = false;
}

void ReleaseWindow::resize_window(Sample sample, Time now) {
  const auto [round_trip, route] = sample;
  min_round_trip_ = std::min(min_round_trip_, round_trip);
  if (round_trip - base_round_trip_ < target_delay_) {
    uncongested_at_ = now;
  }
  // The smallest window builds no queue, so a delay that came with another route is that route's.
  const bool is_longer_route =
      route != base_route_ && !has_loss_ && size_ <= limit_size(round_trip / kMaxFrameInterval);
  if (base_round_trip_ == Duration{} || is_longer_route ||
      now - uncongested_at_ > kBaseRoundTripTimeout ||
      round_trip + target_delay_ < base_round_trip_) {
    base_round_trip_ = round_trip;
    size_ = get_held_size(base_round_trip_ / 2);
    uncongested_at_ = now;
    base_route_ = route;
    return;
  }
  if (round_trip < base_round_trip_) {
    base_round_trip_ = round_trip;
    base_route_ = route;
  }
  const Duration queue_delay = round_trip - base_round_trip_;
  if (queue_delay >= target_delay_) {
    size_ = limit_size(std::max<uint64_t>(size_ / 2, round_trip / kMaxFrameInterval));
  } else if (has_loss_) {
    // A full queue has a constant delay, so a loss halves a large window. Random loss occurs in
    // every window, so it must not keep a small one from recovering.
    const uint32_t max_size = queue_delay < target_delay_ / 2 ? 2 * size_ : size_;
    size_ = std::max({size_ / 2, std::min(size_, get_initial_size(base_round_trip_)),
                      std::min(max_size, limit_size(held_frame_rate_ * min_round_trip_ / 1s))});
  } else if (queue_delay >= target_delay_ / 2) {
    size_ = limit_size(size_ + (size_ + 15) / 16);
  } else {
    // Too large a step builds a queue for a whole round trip before a reply shows it.
    const Duration round_trip_limit =
        std::clamp(base_round_trip_, target_delay_, 4 * target_delay_);
    size_ = limit_size(size_ + size_ * target_delay_ / round_trip_limit);
  }
}

void ReleaseWindow::advance_window(Time answered_until, uint16_t route, Time now) {
  if (std::exchange(answered_until_, answered_until) < answered_until) {
    newest_sample_ = {now - answered_until, route};
    // The request for the window's end waits for an earlier one's reply, and the queue may be gone.
    if (answered_until >= started_at_ && newest_sample_.round_trip > slowest_sample_.round_trip) {
      slowest_sample_ = newest_sample_;
    }
  }
  if (!needs_reply() || is_idle(now)) {
    return;
  }
  if (answered_until >= last_sent_) {
    resize_window(slowest_sample_, now);
  } else if (now >= get_deadline(now)) {
    // The request was lost, or the replies take longer than the timeout.
    resize_window({std::min(now - answered_until, 2 * kMaxPacketLifetime), base_route_}, now);
  } else {
    return;
  }
  start_window(now);
}

uint32_t ReleaseWindow::get_allowance(Time now) const {
  const Duration elapsed = now - started_at_;
  const uint64_t count = base_round_trip_ < kPacingInterval || elapsed >= base_round_trip_
                             ? size_
                             : kBurstSize + size_ * elapsed / base_round_trip_;
  return std::clamp<uint64_t>(count, sent_count_, size_) - sent_count_;
}

void ReleaseWindow::on_frame_sent(Time now) {
  ++sent_count_;
  last_sent_ = now;
}

Time ReleaseWindow::get_deadline(Time now) const {
  return needs_reply() ? last_sent_ + kReplyTimeout + 2 * base_round_trip_ : now + kPacingInterval;
}

}  // namespace overlay::protocol
