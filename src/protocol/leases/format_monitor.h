#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/state_fields.h"

namespace overlay::protocol {

/// The lease requests in one format, and what their fate says about its UDP port. The verdict only
/// selects the format that lanes prefer. Order and delivery do not depend on it.
class FormatMonitor {
 public:
  enum class Reachability : uint8_t {
    kReachable,
    /// Another format answers and this one does not, so it is asked from every source port.
    kSweeping,
    kUnreachable,
  };

  Reachability get_reachability() const { return reachability_; }
  bool is_unreachable() const { return reachability_ == Reachability::kUnreachable; }
  bool needs_reply() const { return phase_ != Phase::kIdle; }
  bool is_outstanding() const { return phase_ == Phase::kOutstanding; }
  bool is_request_due(Time now) const { return phase_ == Phase::kDue && now >= retry_at_; }
  bool has_timed_out(Time now) const { return is_outstanding() && now >= retry_at_; }
  /// When the outstanding request times out, or when the next one may be sent.
  Time get_retry_time() const { return retry_at_; }
  Time get_requested_at() const { return requested_at_; }
  /// The newest request of any type that was answered, and the first one since then that was not.
  Time get_answered_until() const { return answered_until_; }
  Time get_unanswered_since() const { return unanswered_since_; }
  Time get_swept_since() const { return swept_since_; }
  uint32_t get_miss_count() const { return miss_count_; }
  /// When the request was sent whose reply last ended a series of timeouts.
  Time get_recovered_at() const { return recovered_at_; }
  /// The source port of the newest request that was answered promptly.
  uint8_t get_answered_port() const { return answered_port_; }
  /// When the other formats should be asked whether the peer is there. That does not wait for the
  /// retransmission timeout, which reflects past delays. It happens once, unless `is_repeated`.
  Time get_cross_check_time(bool is_repeated) const;
  Time get_cross_checked_at() const { return cross_checked_at_; }

  void request_reply() { phase_ = std::max(phase_, Phase::kDue); }
  void set_retry_time(Time time) { retry_at_ = time; }
  /// Makes the next request due at once. An outstanding one counts as a miss.
  void expedite_request();
  /// Gives up the request, because nothing needs the peer or the format.
  void abandon_request();
  void on_request_sent(Time now, Duration timeout);
  void on_cross_check(Time now) { cross_checked_at_ = now; }
  void start_sweep(Time now);
  void mark_unreachable() { reachability_ = Reachability::kUnreachable; }
  void mark_reachable();
  /// The reply to the request of `request_time` came from a new process.
  void on_peer_restart(Time request_time);

  /// Call for every reply about this format.
  void on_reply(Time request_time, uint8_t port_index, bool is_prompt);
  /// Returns false if a newer lease request has been answered.
  bool on_lease_reply(Time request_time, bool is_offered, bool is_granted, Time now);

  /// For a request in progress, so that a handover does not restart a fallback.
  void save(state::PendingRequest& saved) const;
  void restore(const state::PendingRequest& saved);

 private:
  enum class Phase : uint8_t { kIdle, kDue, kOutstanding };

  Time requested_at_ = kDistantPast;
  Time retry_at_ = kDistantPast;
  Time replied_until_ = kDistantPast;
  Time answered_until_ = kDistantPast;
  Time unanswered_since_ = kNever;
  /// The last cross-check for the unanswered requests, or the first of those requests.
  Time cross_checked_at_ = kDistantPast;
  Time swept_since_ = kNever;
  Time recovered_at_ = kDistantPast;
  uint32_t miss_count_ = 0;
  Phase phase_ = Phase::kIdle;
  Reachability reachability_ = Reachability::kReachable;
  uint8_t refusal_count_ = 0;
  uint8_t answered_port_ = 0;
};

}  // namespace overlay::protocol
