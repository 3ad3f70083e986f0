#pragma once

#include <cstdint>

#include "protocol/transport/round_trip.h"

namespace overlay::protocol {

/// The pace at which a backlog may leave in addition to the frames that guests send meanwhile.
///
/// The frames leave in windows, each spread over a round trip, and a request follows each window.
/// Its reply shows the queue that the window has built, and the next window is sized to keep that
/// queue short, as in LEDBAT (RFC 6817). A backlog therefore takes only a link's spare capacity.
class ReleaseWindow {
 public:
  /// True if no window has been used for so long that the link's state is unknown.
  bool is_idle(Time now) const;
  /// Begins with at least half the rate at which `frame_count` frames were held over `age`.
  void start_backlog(uint32_t frame_count, Duration age, const RoundTripEstimator& round_trip,
                     Time now);
  /// Records that `frame_count` frames were held over `age`. Under loss without queue delay,
  /// each window leaves at the rate for the largest `age`.
  void update_held_rate(uint32_t frame_count, Duration age);
  /// Begins the next window once the last one is answered or has timed out. `answered_until` is
  /// when the newest answered request was sent, and `route` names the paths of that exchange. Call
  /// directly after each reply.
  void advance_window(Time answered_until, uint16_t route, Time now);

  /// How many frames may leave now.
  uint32_t get_allowance(Time now) const;
  void on_frame_sent(Time now);
  /// A reply shows that the underlay has dropped a frame.
  void on_frame_lost() { has_loss_ = true; }
  /// True while the next window waits for the reply to a request from after the last frame.
  bool needs_reply() const { return sent_count_ == size_; }
  /// When an allowance of 0 rises, unless a reply comes first.
  Time get_deadline(Time now) const;

 private:
  struct Sample {
    Duration round_trip{};
    uint16_t route = 0;
  };

  uint32_t limit_size(uint64_t size) const;
  /// The number of frames that were held within `duration`, and at least the initial size.
  uint32_t get_held_size(Duration duration) const;
  void start_window(Time now);
  void resize_window(Sample sample, Time now);

  Time started_at_ = kDistantPast;
  Time last_sent_ = kDistantPast;
  Time answered_until_ = kDistantPast;
  /// When the queue last was short.
  Time uncongested_at_ = kDistantPast;
  /// The round trip without a queue.
  Duration base_round_trip_{};
  /// Since the backlog began. Unlike `base_round_trip_`, it never includes a later standing queue.
  Duration min_round_trip_{};
  Sample newest_sample_;
  /// Of the requests since the window began.
  Sample slowest_sample_;
  Duration target_delay_{};
  /// The largest `age` of the backlog.
  Duration max_age_{};
  /// In frames per second.
  uint64_t held_frame_rate_ = 0;
  /// The route on which `base_round_trip_` was measured.
  uint16_t base_route_ = 0;
  uint32_t size_ = 1;
  uint32_t sent_count_ = 0;
  bool has_loss_ = false;
};

}  // namespace overlay::protocol
