#pragma once

#include "protocol/leases/peer_session.h"

namespace overlay::protocol {

/// The transmissions of a request that may take any path. They back off only while the whole peer
/// is silent.
class RequestTimer {
 public:
  bool has_sent() const { return sent_at_ != kDistantPast; }
  /// True if there was one transmission, and the peer has answered it or a later request.
  bool is_first_attempt_answered(const PeerSession& session) const {
    return attempt_count_ == 1 && session.get_answered_until() >= sent_at_;
  }

  Time get_due_time(const PeerSession& session, Time now) const {
    const unsigned miss_count = session.get_miss_count(sent_at_, attempt_count_);
    return sent_at_ + session.get_round_trip().get_timeout(miss_count / 2, now);
  }

  /// Counts a transmission and returns it.
  wire::ControlMessage make_request(wire::MessageType type, PeerSession& session, Time now) {
    if (has_sent()) {
      // The reply brings a route that works, and a current cookie.
      session.request_heartbeat(session.get_target(), now);
    }
    // Every second one takes the route that last worked. That alone would not do, because
    // another worker of the peer replies from other ports.
    const unsigned attempt = attempt_count_ % 2 == 0 ? 0 : attempt_count_ / 2 + 1;
    ++attempt_count_;
    sent_at_ = now;
    return session.make_routed_request(type, now, attempt);
  }

 private:
  Time sent_at_ = kDistantPast;
  unsigned attempt_count_ = 0;
};

}  // namespace overlay::protocol
