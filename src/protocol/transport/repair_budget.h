#pragma once

#include <array>
#include <cstddef>

#include "protocol/time.h"

namespace overlay::protocol {

/// Decides whether, and how fast, one worker repairs the frames that it sends to one peer. A repair
/// hides a loss from the guests' congestion control, so repairs stop when the losses look like
/// congestion: when they exceed a share of the traffic, or recur while a queue delays every reply.
class RepairBudget {
 public:
  bool is_stopped(Time now) const { return now < stopped_until_; }

  /// For each frame with a number.
  void on_frame_sent(size_t size, Time now);
  void on_round_trip(Duration sample, Time now);
  /// The peer has newly requested frames of `byte_count` bytes, of which the last was sent at
  /// `sent_at`. This may stop the repairs.
  void on_loss(size_t byte_count, Time sent_at, Time now);

  /// A backlog probes for the link's capacity and needs to see its losses, so it prolongs a stop.
  void on_backlog(Time now);

  /// The earliest time for the next repair.
  Time get_send_time() const { return paced_until_; }
  void on_repair_sent(size_t size, Time now);

 private:
  static constexpr double kMaxBalanceBytes = 1 << 20;

  void stop_repairs(Time until);

  double balance_bytes_ = kMaxBalanceBytes;
  Time stopped_until_ = kDistantPast;
  /// Until this time, delayed replies prolong a stop, and the base round trip cannot rise.
  Time congested_until_ = kDistantPast;

  /// The losses within one round trip are one event.
  Time loss_event_at_ = kDistantPast;
  unsigned loss_event_count_ = 0;

  /// The lowest samples of the current and the previous period.
  std::array<Duration, 2> min_round_trips_ = {Duration::max(), Duration::max()};
  Time period_started_at_ = kDistantPast;
  Time sampled_at_ = kDistantPast;
  Duration latest_round_trip_{};
  /// The consecutive samples that were well above those.
  unsigned delayed_sample_count_ = 0;

  double bytes_per_second_ = 0;
  size_t window_bytes_ = 0;
  Time window_started_at_ = kDistantPast;
  Time paced_until_ = kDistantPast;
};

}  // namespace overlay::protocol
