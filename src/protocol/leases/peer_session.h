#pragma once

#include <array>
#include <optional>

#include "common/prefetch.h"
#include "protocol/leases/control_budget.h"
#include "protocol/leases/format_monitor.h"
#include "protocol/leases/lease.h"
#include "protocol/leases/request_sink.h"
#include "protocol/leases/send_policy.h"
#include "protocol/state_fields.h"
#include "protocol/transport/round_trip.h"

namespace overlay::protocol {

/// After this long, a packet has left the underlay.
inline constexpr Duration kSilenceDuration = add_drift_margin(kMaxPacketLifetime);
/// A silence that is younger than this is more likely a bad route than a dead peer.
inline constexpr Duration kShortSilence = std::chrono::milliseconds(250);

/// The sender's view of one peer: its leases, the format that lanes should use, and the paths on
/// which requests and replies get through.
///
/// A format that stops answering goes through these steps:
///   1. A request times out or is 50 ms old, so another format is asked too (a cross-check).
///   2. That one answers, so the request is repeated from every source port (a sweep).
///   3. The sweeps time out while the other format still answers: the format is unreachable.
///
/// Retransmissions back off. While frames depend on the reply, the peer is also polled at a fixed
/// interval, as far as the host's budget allows. The polls cover every pair of request and reply
/// formats: at once while the silence is short, and then in turn. The first poll after a short
/// silence leaves from every source port. Under congestion there are no polls, and
/// retransmissions wait for PeerCongestion::get_backoff().
class PeerSession {
 public:
  explicit PeerSession(HostRoundTrip& host_round_trip) : round_trip_(host_round_trip) {}

  void configure(const SendPolicy& policy, bool is_unmanaged, Time now);

  /// Handles timeouts and selects the target. Returns true if a format became unreachable.
  bool run_timers(Time now, bool has_held_frames, ControlBudget& budget);
  /// Sends the requests that are due and returns the next deadline. `is_active` is false once
  /// nothing needs the peer, which abandons them.
  Time send_requests(Time now, bool is_active, bool has_held_frames, RequestSink& sink);

  /// Call for every authentic reply, before its own handler.
  void on_reply(const wire::ControlMessage& reply, bool is_peer_overloaded, Time now);
  void on_lease_reply(const wire::ControlMessage& reply, Time now);
  /// Call for every authentic message.
  void on_agent_message();
  /// The peer has sent a request. Returns true if that makes a poll due.
  bool on_peer_request();
  bool has_peer_asked() const { return has_peer_asked_; }
  /// A port-unreachable quoted any packet in `format`. Anyone can forge that, so it counts only if
  /// the peer becomes an unmanaged host without having replied since.
  void on_port_closed(wire::Format format) { closed_formats_ |= wire::to_set(format); }
  /// `request` is ours, and an ICMP port-unreachable quoted it.
  void on_port_unreachable(const wire::ControlMessage& request, Time now);
  /// The old format arrived while may_be_unmanaged(). Returns true if that renewed the lease.
  bool on_unmanaged_traffic(Time now);
  /// The peer's offer changed. A replayed notice costs one request.
  void on_stage_notice(Time now);
  void prefetch_for_sent() const {
    common::prefetch_line(&leases_);
    common::prefetch_line(&is_unleased_);
  }
  void on_sent(wire::Format format, Time now) { advance_time(leases_[format].last_sent, now); }

  /// Renews the lease if it is due.
  void on_lease_used(wire::Format format, Time now);
  void request_lease(wire::Format format);
  /// Asks for a lease reply, which also reports the paths and the digests of large frames.
  void request_reply() { request_lease(target_); }
  /// Asks unless a request is recent. For events that anyone can cause. Returns true if it did.
  bool request_heartbeat(wire::Format format, Time now);
  /// Voids the grants for the requests up to `time`. Returns true if that ended a lease.
  bool revoke_grants(wire::Format format, Time time);
  /// Gives up leases that the policy no longer allows and that no lane uses.
  void retain_leases(wire::FormatSet used_formats);

  wire::Format get_target() const { return target_; }
  bool can_send(wire::Format format, Time now) const {
    return now < leases_[format].expires_at && !is_unreachable(format);
  }
  /// Until this time, frames in `format` need no call to on_lease_used().
  Time get_renewal_time(wire::Format format) const;
  Time get_expiry(wire::Format format) const { return leases_[format].expires_at; }
  Time get_drained_until(wire::Format format) const { return leases_[format].drained_until; }
  Time get_last_sent(wire::Format format) const { return leases_[format].last_sent; }
  Time get_last_sent() const;
  /// The first cookie of the peer's present process, and when it arrived.
  std::pair<wire::Cookie, Time> get_first_cookie() const { return first_cookie_; }
  /// When the newest request that was answered was sent.
  Time get_answered_until() const { return newest_reply_; }
  /// The paths of that request and of its reply.
  uint16_t get_answered_route() const { return answered_route_; }
  /// When a reply last ended a silence of the whole peer, which may have been a pause.
  Time get_resumed_at() const { return resumed_at_; }
  const FormatMonitor& get_monitor(wire::Format format) const { return monitors_[format]; }
  bool has_any_lease(Time now) const;
  bool has_disallowed_lease(Time now) const;
  bool is_unreachable(wire::Format format) const { return monitors_[format].is_unreachable(); }
  /// True if another format has answered since a request in `format` timed out.
  bool is_in_doubt(wire::Format format) const;
  /// True if a request has timed out, and no later one in the target's format was answered.
  bool is_retrying() const { return monitors_[target_].get_miss_count() != 0; }
  /// True if no route has answered for `min_duration`, and for much longer than a reply takes.
  bool is_silent(Duration min_duration, Time now) const;
  bool is_fallback() const;
  /// The formats that this worker can use, as its requests announce them.
  wire::FormatSet get_usable_formats() const;
  /// True if a marker in `format` can be expected to be answered.
  bool can_mark(wire::Format format) const;
  /// Call for each lease reply, with its flag as the peer has set it.
  void on_owner_report(bool is_unmanaged) { has_unmanaged_report_ = is_unmanaged; }
  /// The peer's kernel appears to have the old format's port. This session becomes unleased once
  /// the peer has no fence, so a further fence request would only postpone that.
  bool is_handed_back() const { return has_unmanaged_report_ && may_kernel_have_port(); }
  bool is_peer_overloaded() const { return is_peer_overloaded_; }
  /// A kernel VXLAN host: it answers nothing, honors no fence and has a configured MTU.
  bool is_unleased() const { return is_unleased_; }
  /// Only the disk says that the peer is unmanaged, so that needs evidence.
  bool may_be_unmanaged() const {
    return is_unmanaged_ && !policy_.is_joined && !has_agent_ &&
           wire::has_format(policy_.build_formats, wire::kOldFormat);
  }
  wire::FormatSet get_build_formats() const { return policy_.build_formats; }
  wire::FormatSet get_peer_build_formats() const { return peer_build_formats_; }
  uint8_t get_max_tag_count() const { return max_tag_count_; }
  Time get_newest_lease_reply() const { return newest_lease_reply_; }
  RoundTripEstimator& get_round_trip() { return round_trip_; }
  const RoundTripEstimator& get_round_trip() const { return round_trip_; }

  /// A request on the path (port_index, format). Each retransmission asks for another reply path.
  wire::ControlMessage make_request(wire::MessageType type, wire::Format format, uint8_t port_index,
                                    Time request_time, unsigned miss_count) const;
  /// A request that may take any path: first one that has just answered, then others.
  wire::ControlMessage make_routed_request(wire::MessageType type, Time request_time,
                                           unsigned attempt) const;

  /// The `attempt` for those two that repeats a request sent at `sent_at`. It is 0 if the peer has
  /// answered another one since, because that route works and there is no reason to back off.
  unsigned get_miss_count(Time sent_at, unsigned attempt) const;

  void save(state::Session& saved) const;
  void restore(const state::Session& saved);

 private:
  using Poll = ControlBudget::Poll;

  /// True if the requests that are due ask for a reply in every format.
  bool is_polling_all_formats() const { return due_poll_ >= Poll::kAllFormats; }
  bool may_kernel_have_port() const;
  wire::FormatSet get_reachable_formats() const;
  wire::FormatSet get_allowed_formats() const;
  /// The newest allowed format that is not known to fail.
  wire::Format get_candidate() const;
  /// True if a request in another format, sent after `time`, was answered.
  bool is_answered_elsewhere(wire::Format format, Time time) const;
  bool has_sweep_failed(wire::Format format) const;
  bool handle_timeout(wire::Format format);
  Time get_poll_time(bool has_held_frames, Time now) const;
  void poll_peer(ControlBudget& budget, Time now);
  Time get_cross_check_time(wire::Format format, Time now) const;
  void request_cross_check(wire::Format format, Time now);
  void send_from_all_ports(wire::Format format, Time now, RequestSink& sink) const;
  void send_lease_request(wire::Format format, Time now, RequestSink& sink);
  bool is_unmanaged_evidence(const wire::ControlMessage& reply) const;
  void on_unmanaged_evidence(Time request_time);
  void grant_unmanaged_lease(Time granted_at, Time expires_at);

  std::array<Lease, wire::kFormatCount> leases_;
  bool is_unleased_ = false;
  std::array<FormatMonitor, wire::kFormatCount> monitors_;
  SendPolicy policy_;
  RoundTripEstimator round_trip_;
  wire::Cookie cookie_;
  std::pair<wire::Cookie, Time> first_cookie_;
  Time newest_reply_ = kDistantPast;
  Time newest_lease_reply_ = kDistantPast;
  /// When the last reply arrived.
  Time replied_at_ = kDistantPast;
  Time resumed_at_ = kDistantPast;
  /// When a poll was last due, whether or not the budget allowed it.
  Time polled_at_ = kDistantPast;
  /// Until this time, a working target is kept although a better format has a lease.
  Time target_held_until_ = kDistantPast;
  wire::FormatSet closed_formats_ = 0;
  wire::Format target_ = wire::kOldFormat;
  /// The path on which the newest reply came.
  std::optional<wire::Format> reply_format_;
  uint8_t reply_port_ = 0;
  uint16_t answered_route_ = 0;
  wire::FormatSet offered_formats_ = wire::kAllFormats;
  wire::FormatSet peer_build_formats_ = 0;
  uint8_t max_tag_count_ = wire::kMaxTagCount;
  bool is_peer_overloaded_ = false;
  bool is_unmanaged_ = false;
  bool has_agent_ = false;
  bool has_unmanaged_report_ = false;
  /// The poll that the next send_requests() performs.
  Poll due_poll_ = Poll::kNone;
  /// The budget reduced the last poll to one packet.
  bool has_polled_one_route_ = false;
  /// The peer has sent a request since the last poll.
  bool has_peer_asked_ = false;
  /// A reply has ended a long silence since the last run_timers().
  bool has_returned_ = false;
};

}  // namespace overlay::protocol
