// One worker's limits on the control traffic that is optional or that can wait.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "protocol/time.h"

namespace overlay::protocol {

/// A token bucket, kept as the time at which it is full again.
class Pacer {
 public:
  constexpr Pacer(Duration unit_cost, int64_t burst_size)
      : unit_cost_(unit_cost), burst_duration_(unit_cost * burst_size) {}

  bool is_available(Time now) const { return full_at_ - now < burst_duration_; }
  /// True if less than 1/`divisor` of the burst is used.
  bool is_nearly_full(int divisor, Time now) const {
    return full_at_ - now < burst_duration_ / divisor;
  }
  /// Takes `count` units and returns when they may be used.
  Time reserve_units(int64_t count, Time now) {
    const Time available_at = std::max(now, full_at_ - burst_duration_);
    full_at_ = std::max(full_at_, now) + unit_cost_ * count;
    return available_at;
  }
  /// Takes a unit even if none is available. The debt is at most one burst.
  void charge_unit(Time now) {
    full_at_ = std::min(std::max(full_at_, now) + unit_cost_, now + 2 * burst_duration_);
  }
  bool try_take_unit(Time now) {
    if (!is_available(now)) {
      return false;
    }
    charge_unit(now);
    return true;
  }
  void refill() { full_at_ = kDistantPast; }

 private:
  Duration unit_cost_;
  Duration burst_duration_;
  Time full_at_ = kDistantPast;
};

class ControlBudget {
 public:
  explicit ControlBudget(uint32_t worker_count)
      : checks_by_time_(kMinCheckCost * worker_count, kCheckBurstSize),
        retries_(kRetryCost * worker_count, kRetryBurstSize / worker_count),
        polls_(kPollCost * worker_count, kPollBurstSize / worker_count) {}

  /// Path checks use what the other lease requests leave of the larger of two allowances: 50
  /// exchanges a second for the host, and one for every 100 tenant frames, which is 2% of the
  /// packets.
  bool allows_check(uint64_t sent_frame_count, Time now) {
    frame_credit_ = std::min<int64_t>(frame_credit_ + (sent_frame_count - counted_frame_count_),
                                      kCheckBurstSize * kFramesPerRequest);
    counted_frame_count_ = sent_frame_count;
    return frame_credit_ > 0 || checks_by_time_.is_available(now) || silent_since_ != kNever;
  }
  /// While no peer answers, the host's own link may be down, and every active peer is checked.
  void on_reply_overdue(Time request_time) {
    silent_since_ =
        request_time > replied_at_ ? std::min(silent_since_, request_time) : silent_since_;
  }
  void on_reply(Time now) {
    replied_at_ = now;
    silent_since_ = kNever;
  }
  /// The time of the first overdue request after which no peer has answered, or kNever.
  Time get_silent_since() const { return silent_since_; }
  void on_request_sent(Time now) {
    checks_by_time_.charge_unit(now);
    frame_credit_ =
        std::max(frame_credit_ - kFramesPerRequest, -kCheckBurstSize * kFramesPerRequest);
  }
  /// A failed link is usually on the paths to other peers too, so they are all checked at once.
  void on_path_failed(Time now) {
    if (now - failed_at_ > std::chrono::seconds(1)) {
      failed_at_ = now;
      checks_by_time_.refill();
    }
  }

  /// Returns true if a marker or fence request may be repeated. A host gets 1,000 a second, so that
  /// retransmissions cannot feed the overload that causes them.
  bool try_retry(Time now) { return retries_.try_take_unit(now); }

  /// How a silent peer may be asked before its backoff ends.
  enum class Poll : uint8_t { kNone, kOneRoute, kAllFormats, kAllPorts };
  /// A host gets 250 urgent polls a second, or as many packets of others. Those leave half of the
  /// burst, so that dead peers cannot delay the recovery of one that has just fallen silent.
  Poll take_poll(bool is_urgent, Poll largest, Time now) {
    if (!polls_.is_nearly_full(is_urgent ? 1 : 2, now)) {
      return Poll::kNone;
    }
    const Poll poll = is_urgent                       ? Poll::kAllFormats
                      : polls_.is_nearly_full(4, now) ? largest
                                                      : Poll::kOneRoute;
    polls_.reserve_units(is_urgent ? 1 : kPollPacketCounts[static_cast<size_t>(poll)], now);
    return poll;
  }
  /// What cut off one peer has usually cut off others too, and has ended for them as well.
  void on_peer_returned() { polls_.refill(); }

  /// Returns true if a reply may leave from every source port. A worker gets 16 of those a second.
  bool try_reply_sweep(Time now) { return reply_sweeps_.try_take_unit(now); }

  /// Returns when probes of `byte_count` bytes may be sent. Frames wait for the urgent ones.
  Time reserve_probes(size_t byte_count, bool is_urgent, Time now) {
    return (is_urgent ? urgent_probes_ : background_probes_)
        .reserve_units(static_cast<int64_t>(byte_count), now);
  }

 private:
  static constexpr Duration kMinCheckCost = Duration(std::chrono::seconds(1)) / 50;
  static constexpr int64_t kCheckBurstSize = 64;
  static constexpr Duration kRetryCost = std::chrono::milliseconds(1);
  static constexpr int64_t kRetryBurstSize = 512;
  static constexpr Duration kPollCost = std::chrono::milliseconds(4);
  static constexpr int64_t kPollBurstSize = 256;
  /// Indexed by Poll.
  static constexpr std::array<int64_t, 4> kPollPacketCounts = {0, 1, 4, 18};
  static constexpr int64_t kFramesPerRequest = 100;

  Pacer checks_by_time_;
  Pacer retries_;
  Pacer polls_;
  Pacer reply_sweeps_{Duration(std::chrono::seconds(1)) / 16, 16};
  int64_t frame_credit_ = 0;
  uint64_t counted_frame_count_ = 0;
  Time failed_at_ = kDistantPast;
  Time replied_at_ = kDistantPast;
  Time silent_since_ = kNever;
  /// 62 MB/s and 2 MB/s.
  Pacer urgent_probes_{Duration(16), 256 << 10};
  Pacer background_probes_{Duration(500), 16 << 10};
};

}  // namespace overlay::protocol
