// Decides when the old owner's packets for one peer can no longer be overtaken by the new owner's.
//
// The kernel and overlayd use different outer source ports, and an unmanaged peer answers no
// marker. An ICMP echo behind the last packet proves that the queues of both hosts have passed it,
// and the spread covers the difference between the echo's path and the slowest one. Without that
// evidence, the wait is the lifetime of a packet.
#pragma once

#include <optional>

#include "protocol/time.h"

namespace overlay::protocol {

/// What was measured before the owner change.
struct PeerPaths {
  /// The largest difference between the delays of two paths. Absent if a path was not measured.
  std::optional<Duration> spread;
  bool answers_echo = false;
};

class OwnerDrain {
 public:
  /// From the last packet on, for the queues that build up after the measurement.
  static constexpr Duration kMinDuration = std::chrono::milliseconds(4);

  explicit OwnerDrain(const PeerPaths& paths) : paths_(paths) {}

  /// The longest hold, if the peer answers its echo at once.
  Duration get_expected_duration() const {
    return std::max(paths_.spread.value_or(kMaxPacketLifetime), kMinDuration);
  }

  /// The old owner has sent its last packet, no later than `last_packet_time`. With `is_idle`, that
  /// was before the paths were measured.
  void on_flushed(Time last_packet_time, bool is_idle, Time now) {
    min_drain_time_ = last_packet_time + kMinDuration;
    drain_time_ = last_packet_time + kMaxPacketLifetime;
    if (!paths_.spread) {
      return;
    }
    if (is_idle && last_packet_time + *paths_.spread <= now) {
      drain_time_ = min_drain_time_;
    } else if (paths_.answers_echo) {
      next_echo_time_ = now;
    } else {
      on_echo_reply(now);
    }
  }

  /// For a peer that was not measured before the change. Call after on_flushed().
  void on_measured(const PeerPaths& paths, Time now) {
    paths_ = paths;
    on_flushed(min_drain_time_ - kMinDuration, /*is_idle=*/false, now);
  }

  /// Returns true if an echo request is due.
  bool poll_echo(Time now) {
    if (now < next_echo_time_ || is_drained(now)) {
      return false;
    }
    next_echo_time_ = now + kEchoInterval;
    return true;
  }

  void on_echo_reply(Time now) {
    next_echo_time_ = kNever;
    drain_time_ =
        std::clamp(now + paths_.spread.value_or(kMaxPacketLifetime), min_drain_time_, drain_time_);
  }

  bool is_flushed() const { return drain_time_ != kNever; }
  bool is_drained(Time now) const { return now >= drain_time_; }

 private:
  static constexpr Duration kEchoInterval = std::chrono::milliseconds(20);

  PeerPaths paths_;
  Time next_echo_time_ = kNever;
  Time min_drain_time_ = kNever;
  Time drain_time_ = kNever;
};

}  // namespace overlay::protocol
