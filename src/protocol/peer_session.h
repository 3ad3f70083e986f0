#pragma once

#include <array>
#include <optional>

#include "protocol/request_sink.h"
#include "protocol/round_trip.h"
#include "protocol/send_policy.h"
#include "protocol/state_fields.h"

namespace overlay::protocol {

/// After this long, a packet has left the underlay.
inline constexpr Duration kSilenceDuration = add_drift_margin(kMaxPacketLifetime);

/// The latest time at which an earlier process may have sent in `format`. A build starts only once
/// the formats that it lacks have left the underlay.
constexpr Time get_inherited_send_time(wire::FormatSet build_formats, wire::Format format,
                                       Time now) {
  return wire::has_format(build_formats, format) ? now : now - kSilenceDuration;
}

/// The sender's view of one peer: its leases, the format that lanes should use, and the proofs that
/// cover all lanes of a format at once.
///
/// A format that stops answering goes through these steps:
///   1. A request times out or is 50 ms old, so another format is asked too (a cross-check).
///   2. That one answers, so the request is repeated on every lane of both (a sweep).
///   3. The sweep times out: the format is unreachable and lanes leave it.
///   4. If nearly all lanes of the other format answered, the port is filtered and its paths cannot
///      be drained, so the peer is asked to fence it. The peer refuses if any request of the sweep
///      arrived. With fewer answers the paths may only be slow, so the sweep is repeated until
///      they suffice or the format has drained.
class PeerSession {
 public:
  /// Frames of an earlier process may be in flight in every format until `now`.
  PeerSession(wire::FormatSet build_formats, HostRoundTrip& host_round_trip, Time now);

  void configure(const SendPolicy& policy, bool is_unmanaged, Time now);

  /// Handles timeouts and selects the target. Returns true if a format became unreachable.
  bool update(Time now);
  /// Sends the requests that are due and returns the next deadline. `is_active` is false once
  /// nothing needs the peer, which abandons them.
  Time send_requests(Time now, bool is_active, bool has_held_frames, RequestSink& sink);

  void on_lease_reply(const wire::ControlMessage& reply, Time now);
  /// Returns true if the fence was granted.
  bool on_fence_reply(const wire::ControlMessage& reply);
  /// Call for every authentic reply about `reply.format`, before its own handler.
  void on_reply(const wire::ControlMessage& reply);
  /// Call for every authentic message.
  void on_agent_message();
  /// `request` is ours, and an ICMP port-unreachable quoted it.
  void on_port_unreachable(const wire::ControlMessage& request, Time now);
  /// VXLAN arrived while may_be_stock(). Returns true if that renewed the lease.
  bool on_stock_traffic(Time now);
  /// The peer's offer changed. A replayed notice costs one request.
  void on_stage_notice(Time now);
  void prefetch_for_sent(wire::Format format) const {
    __builtin_prefetch(&leases_[format].last_sent);
    __builtin_prefetch(&is_stock_);
  }
  void on_sent(wire::Format format, Time now) {
    leases_[format].last_sent = now;
    leases_[format].has_sent = true;
  }

  /// Renews the lease if it is due.
  void on_lease_used(wire::Format format, Time now);
  void request_lease(wire::Format format);
  /// Asks for a lease reply in any format. It proves silent paths empty and carries lane digests.
  void request_reply() { request_lease(target_); }
  /// Asks unless a request is recent. For events that anyone can cause.
  /// Returns true if it did.
  bool request_heartbeat(wire::Format format, Time now);
  /// Gives up leases that the policy no longer allows and that no lane uses.
  void retain_leases(wire::FormatSet used_formats);

  wire::Format get_target() const { return target_; }
  bool can_send(wire::Format format, Time now) const {
    return now < leases_[format].expires_at && !leases_[format].is_unreachable;
  }
  /// Until this time, frames in `format` need no call to on_lease_used().
  Time get_attention_time(wire::Format format) const;
  Time get_expiry(wire::Format format) const { return leases_[format].expires_at; }
  /// Every frame sent in `format` up to this time has been delivered or never will be.
  Time get_drained_until(wire::Format format) const { return leases_[format].drained_until; }
  /// When this process last sent a frame in `format`.
  Time get_last_sent(wire::Format format) const {
    return leases_[format].has_sent ? leases_[format].last_sent : kDistantPast;
  }
  Time get_last_sent() const;
  /// When the newest request that was answered was sent.
  Time get_answered_until() const { return newest_reply_; }
  bool has_any_lease(Time now) const;
  bool has_disallowed_lease(Time now) const;
  bool is_unreachable(wire::Format format) const { return leases_[format].is_unreachable; }
  /// Frames wait meanwhile: one sent behind the sweep could pass a path that has just recovered and
  /// then be fenced.
  bool is_sweeping(wire::Format format) const { return leases_[format].is_sweeping; }
  bool is_fallback() const;
  /// True if a marker in `format` can be expected to be answered.
  bool can_mark(wire::Format format) const;
  /// A kernel VXLAN host: it answers nothing and has a configured MTU.
  bool is_stock() const { return is_stock_; }
  /// Only the disk says that the peer is unmanaged, so that needs evidence.
  bool may_be_stock() const {
    return is_unmanaged_ && !policy_.is_joined && !has_agent_ &&
           wire::has_format(policy_.build_formats, wire::kVxlan);
  }
  wire::FormatSet get_peer_build_formats() const { return peer_build_formats_; }
  uint8_t get_max_tag_count() const { return max_tag_count_; }
  /// As of the lease request at get_newest_lease_reply().
  bool accepts_relay_marks() const { return accepts_relay_marks_; }
  Time get_newest_lease_reply() const { return newest_lease_reply_; }
  RoundTripEstimator& get_round_trip() { return round_trip_; }
  const RoundTripEstimator& get_round_trip() const { return round_trip_; }

  /// A request about (lane, format). Each retransmission asks for another reply path.
  wire::ControlMessage make_request(wire::MessageType type, wire::Format format, uint8_t lane,
                                    Time request_time, unsigned miss_count) const;

  void save(state::Session& saved) const;
  void restore(const state::Session& saved);

 private:
  struct Lease {
    Time expires_at = kDistantPast;
    /// Grants for requests up to this time are void.
    Time revoked_at = kDistantPast;
    Time last_sent;
    bool has_sent = false;
    Time drained_until = kDistantPast;
    Time requested_at = kDistantPast;
    /// The newest lease request that was answered.
    Time replied_until = kDistantPast;
    PersistentDelay delay;
    /// The newest request of any type that was answered, and the first one since then that was not.
    Time answered_until = kDistantPast;
    Time unanswered_since = kNever;
    /// When the outstanding request times out, or when the next one may be sent.
    Time retry_at = kDistantPast;
    /// The last cross-check for the unanswered requests, or the first of those requests.
    Time cross_checked_at = kDistantPast;
    /// The first of the consecutive sweeps.
    Time swept_since = kNever;
    /// A fence discards frames, so this format must stay silent until slow replies are overdue.
    Time fence_due_at = kDistantPast;
    uint32_t miss_count = 0;
    /// The lanes on which another format answered one of those sweeps.
    uint16_t witness_lanes = 0;
    uint8_t refusal_count = 0;
    bool is_needed = false;
    bool is_outstanding = false;
    bool is_sweeping = false;
    bool is_unreachable = false;
  };

  struct Fence {
    wire::Format format;
    Time retry_at = kDistantPast;
    uint8_t miss_count = 0;
  };

  wire::FormatSet get_allowed_formats() const;
  /// The newest allowed format that is not known to fail.
  wire::Format get_candidate() const;
  bool is_answered_elsewhere(wire::Format format) const;
  bool handle_timeout(wire::Format format, Time now);
  /// Cross-checks do not wait for the retransmission timeout, because that reflects past delays.
  Time get_cross_check_time(wire::Format format) const;
  void request_cross_check(wire::Format format, Time now);
  /// True if lanes have left `format`, and its paths are not proven empty.
  bool needs_fence(wire::Format format) const;
  bool needs_sweep(wire::Format format, Time now) const;
  void send_lease_request(wire::Format format, Time now, RequestSink& sink);
  void send_sweep(wire::Format format, Time now, RequestSink& sink);
  /// `reply` is a lease reply about another format than `format`.
  void on_witness_reply(wire::Format format, const wire::ControlMessage& reply, Time now);
  Time send_fence_request(Time now, RequestSink& sink);
  void on_stock_evidence(Time request_time);
  void grant_stock_lease(Time granted_at, Time expires_at);
  void save_detection(state::Session& saved) const;
  void restore_detection(const state::Session& saved);
  static void mark_reachable(Lease& lease);

  std::array<Lease, wire::kFormatCount> leases_;
  SendPolicy policy_;
  RoundTripEstimator round_trip_;
  std::optional<Fence> fence_;
  wire::Cookie cookie_;
  /// The peer's cookie from before the last sweep.
  wire::Cookie sweep_cookie_;
  Time newest_reply_ = kDistantPast;
  Time newest_lease_reply_ = kDistantPast;
  wire::Format target_ = wire::kVxlan;
  /// The path on which the newest reply came.
  std::optional<wire::Format> reply_format_;
  uint8_t reply_lane_ = 0;
  uint8_t request_lane_ = 0;
  wire::FormatSet offered_formats_ = wire::kAllFormats;
  wire::FormatSet peer_build_formats_ = 0;
  uint8_t max_tag_count_ = wire::kMaxTagCount;
  bool accepts_relay_marks_ = false;
  bool is_unmanaged_ = false;
  bool is_stock_ = false;
  bool has_agent_ = false;
};

}  // namespace overlay::protocol
