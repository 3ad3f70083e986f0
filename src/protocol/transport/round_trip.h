#pragma once

#include <algorithm>

#include "protocol/transport/congestion_monitor.h"
#include "protocol/transport/path_id.h"

namespace overlay::protocol {

/// A move's frames wait for a chain of exchanges, and moves are rare, so their requests are
/// repeated at least this often.
inline constexpr Duration kMaxFlushRetryInterval = std::chrono::milliseconds(50);

/// The recent round-trip time over all peers of a worker. When the host or its uplink is
/// overloaded every reply is late, and each peer must back off before it has a sample of its own.
class HostRoundTrip {
 public:
  /// `peer_slow_at` is stored per peer: the time of its last sample over kMaxUnconfirmed.
  void add_sample(Duration sample, Time& peer_slow_at, Time now) {
    if (sample > kMaxUnconfirmed) {
      other_peer_slow_at_ = peer_slow_at != slow_at_ ? slow_at_ : other_peer_slow_at_;
      peer_slow_at = slow_at_ = now;
    }
    smoothed_ = get_average(now);
    smoothed_ += (std::min(sample, kMaxSample) - smoothed_) / 16;
    sampled_at_ = now;
  }

  /// At most kMaxUnconfirmed unless two peers have recently been slower. A single
  /// slow peer can dominate the samples, and is no evidence of overload.
  Duration get_smoothed(Time now) const {
    return now - other_peer_slow_at_ < kMaxPacketLifetime
               ? get_average(now)
               : std::min(get_average(now), kMaxUnconfirmed);
  }

  HostCongestion& get_congestion() { return congestion_; }

 private:
  /// Limits the weight of one paused peer.
  static constexpr Duration kMaxSample = std::chrono::milliseconds(500);
  /// Four times this is RoundTripEstimator::kMaxTimeout.
  static constexpr Duration kMaxUnconfirmed = std::chrono::milliseconds(50);

  Duration get_average(Time now) const {
    return now - sampled_at_ < kMaxPacketLifetime ? smoothed_ : Duration{};
  }

  Duration smoothed_{};
  Time sampled_at_ = kDistantPast;
  /// The last sample over kMaxUnconfirmed, and the last one from another peer than that one's.
  Time slow_at_ = kDistantPast;
  Time other_peer_slow_at_ = kDistantPast;
  HostCongestion congestion_;
};

/// One peer's smoothed round-trip time and the retransmission timeout from it, as in RFC 6298.
///
/// A pause of either host lengthens the exchanges in flight, which then all end at once. A sample
/// therefore counts as at most two timeouts, unless the previous round of replies was as slow.
class RoundTripEstimator {
 public:
  /// Late replies still count, so the timeout need not exceed one slow peer's round-trip time. This
  /// cap bounds how long a restarted peer goes unnoticed. It yields when all peers are slow.
  static constexpr Duration kMaxTimeout = std::chrono::milliseconds(200);
  static constexpr Duration kMinTimeout = std::chrono::milliseconds(10);

  explicit RoundTripEstimator(HostRoundTrip& host)
      : host_(host), congestion_(host.get_congestion()) {}

  /// Call before add_sample(). A timer that is long overdue shows that this worker was paused.
  void detect_local_pause(Time timer_deadline, Time now) {
    local_pause_end_ = now - kMaxTimeout > timer_deadline ? now : local_pause_end_;
  }

  /// The part of an exchange since `request_time` in which this worker could read the reply.
  Duration get_unpaused_time(Time request_time, Time now) const {
    return now - std::max(request_time, local_pause_end_);
  }

  void add_sample(Duration sample, Time now) {
    if (now - sample < local_pause_end_) {
      // The reply may have waited unread, which is evidence about this host only.
      host_.add_sample(std::min(sample, 2 * get_timeout(0, now)), slow_at_, now);
      return;
    }
    if (now - std::min(sample, kMaxRoundDuration) >= round_started_at_) {
      sample_limit_ = std::max(2 * get_timeout(0, now), round_minimum_);
      round_started_at_ = now;
      round_minimum_ = sample;
    }
    round_minimum_ = std::min(round_minimum_, sample);
    sample = std::min(sample, sample_limit_);
    host_.add_sample(sample, slow_at_, now);
    latest_ = sample;
    sampled_at_ = now;
    sample = std::min(sample, kMaxTimeout);
    if (smoothed_ == Duration{}) {
      smoothed_ = sample;
      variation_ = sample / 2;
      return;
    }
    variation_ += (std::chrono::abs(smoothed_ - sample) - variation_) / 4;
    smoothed_ += (sample - smoothed_) / 8;
  }

  PeerCongestion& get_congestion() { return congestion_; }
  const PeerCongestion& get_congestion() const { return congestion_; }
  Duration get_smoothed() const { return smoothed_; }
  Duration get_variation() const { return variation_; }
  Duration get_host_smoothed(Time now) const { return host_.get_smoothed(now); }
  /// How late a reply may be only because this host and its peers are short of CPU time.
  Duration get_overload_delay(Time now) const {
    return std::max(std::min(4 * host_.get_smoothed(now), get_upper_estimate()),
                    2 * congestion_.get_queue_delay(now));
  }
  Duration get_latest() const { return latest_; }
  /// False if an exchange that took `round_trip` was on a much slower path than the latest one.
  bool is_prompt(Duration round_trip) const { return round_trip <= 2 * latest_ + kPathTimeout / 2; }
  /// For a reply that is no sample, because an earlier one has answered the same request.
  void lower_latest(Duration round_trip) {
    latest_ = std::min(latest_, round_trip);
    round_minimum_ = std::min(round_minimum_, round_trip);
  }

  /// When a reply is overdue, even on an overloaded host.
  Duration get_overdue_time(Time now) const {
    return 2 * std::max(latest_, get_host_round_trip(now));
  }

  Duration get_timeout(unsigned miss_count, Time now) const {
    const Duration host_timeout = std::max(std::min(4 * get_host_round_trip(now), kMaxHostTimeout),
                                           2 * congestion_.get_queue_delay(now));
    const Duration peer_timeout =
        smoothed_ == Duration{} ? kInitialTimeout : std::max(kMinTimeout, get_upper_estimate());
    return std::min(std::max(peer_timeout, host_timeout) * (1 << std::min(miss_count, 8U)),
                    std::max(kMaxTimeout, host_timeout));
  }

 private:
  /// One slow peer can dominate the samples, and must not hide another's restart for longer.
  static constexpr Duration kMaxHostTimeout = std::chrono::seconds(1);
  static constexpr Duration kInitialTimeout = std::chrono::milliseconds(25);
  /// Longer than the replies that a pause has delayed take to arrive.
  static constexpr Duration kMaxRoundDuration = std::chrono::milliseconds(50);
  /// The averages take dozens of samples to forget a delay that has ended, and a sparse pair has
  /// none to spare. So they may add only this much to three of the latest round trips.
  static constexpr Duration kMaxJitter = std::chrono::milliseconds(25);

  /// A peer that has just answered quickly is not behind whatever delays the others.
  Duration get_host_round_trip(Time now) const {
    return now - sampled_at_ < kLeaseDuration ? std::min(host_.get_smoothed(now), latest_)
                                              : host_.get_smoothed(now);
  }
  Duration get_upper_estimate() const {
    return std::min(smoothed_ + 4 * variation_, 3 * latest_ + kMaxJitter);
  }

  HostRoundTrip& host_;
  PeerCongestion congestion_;
  Duration smoothed_{};
  Duration variation_{};
  Duration latest_{};
  Duration sample_limit_{};
  /// A round ends after one round trip or kMaxRoundDuration.
  Duration round_minimum_{};
  Time round_started_at_ = kDistantPast;
  Time local_pause_end_ = kDistantPast;
  Time slow_at_ = kDistantPast;
  Time sampled_at_ = kDistantPast;
};

}  // namespace overlay::protocol
