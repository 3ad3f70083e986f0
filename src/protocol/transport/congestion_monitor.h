// A retransmission helps against a fault, but prolongs congestion. These classes tell the two
// apart.
#pragma once

#include <array>
#include <cstdint>

#include "protocol/time.h"

namespace overlay::protocol {

class PeerCongestion;

/// The evidence of all peers of a worker that its host or the underlay is congested.
class HostCongestion {
 private:
  friend class PeerCongestion;

  struct Sample {
    const PeerCongestion* peer = nullptr;
    Duration round_trip{};
    Time time = kDistantPast;
  };

  /// Of the last three peers that replied, newest first.
  std::array<Sample, 3> samples_;
  /// When a reply last came without a long delay.
  Time prompt_reply_at_ = kDistantPast;
  /// The peers that were first asked after that, and have not replied in time.
  uint32_t silent_peer_count_ = 0;
  Time retransmitted_at_ = kDistantPast;
  Time polled_at_ = kDistantPast;
};

/// One peer's part of that evidence, and the pace of its retransmissions.
class PeerCongestion {
 public:
  explicit PeerCongestion(HostCongestion& host) : host_(host) {}

  /// Call for each reply that no later one has overtaken.
  void on_reply(Duration round_trip, Time now);
  /// No request since `asked_at` has been answered.
  void on_timeout(Time asked_at);
  void on_requests_abandoned();

  /// The round-trip time that queues currently cause, or 0. It is the median of three peers, so
  /// that one slow peer is no evidence, and two prompt ones end it. An average would lag behind a
  /// queue that grows.
  Duration get_queue_delay(Time now) const;
  /// The shortest interval between the transmissions of a request, or 0. A queue that is long
  /// enough returns no sample, so it also grows with the number of silent peers.
  Duration get_backoff(Time now) const;
  /// Returns true if the request that was last sent at `sent_at` may be repeated now.
  bool try_retransmission(Time sent_at, Time now);
  /// Returns true if a request for which frames wait may be repeated in spite of the backoff, whose
  /// evidence may be a pause or a delay that has ended. All peers share a low rate of those.
  bool try_poll(Time sent_at, Time now);

 private:
  HostCongestion& host_;
  Duration round_trip_{};
  Time replied_at_ = kDistantPast;
  /// The peer is in `silent_peer_count_` while this is later than `prompt_reply_at_`.
  Time silent_since_ = kDistantPast;
};

}  // namespace overlay::protocol
