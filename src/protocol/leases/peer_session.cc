#include "protocol/leases/peer_session.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;
using wire::Format;
using wire::kFormats;
using wire::kNewFormat;
using wire::kOldFormat;
using Reachability = FormatMonitor::Reachability;

/// A frame sent this close to the expiry renews an unmanaged host's lease.
constexpr Duration kRenewalLead = 1s;
constexpr Duration kMinHeartbeatInterval = 20ms;
/// A frame sent this long after the last request renews the lease. That bounds how long a sparse
/// pair sends into a dead path when the control budget is spent.
constexpr Duration kMaxHeartbeatInterval = 500ms;
constexpr Duration kMinSweepTimeout = 30ms;
constexpr Duration kPollInterval = 25ms;
/// After a poll in all formats, while the frames are sent and not held. More polls would fill the
/// queue of a paused peer.
constexpr Duration kSlowPollInterval = 100ms;
/// A reply on busy hosts often takes several mean round trips, but seldom this long.
constexpr Duration kMaxSchedulingDelay = 150ms;
/// How often an unreachable format is tried while another one works.
constexpr Duration kRetestInterval = 1s;
/// An older frame is not sent again.
constexpr Duration kMaxResendAge = 6500ms;
static_assert(kMaxResendAge > kFormatCloseDelay);

/// Attempt n leaves from the nth source port after the one that last worked. With these two steps,
/// 512 attempts combine each source port with each reply port and reply format.
unsigned get_reply_port_step(unsigned attempt) {
  // The first 16 triangular numbers differ modulo 16.
  const unsigned index = attempt % wire::kLaneCount;
  return index * (index + 1) / 2 + attempt / (wire::kLaneCount * wire::kFormatCount);
}

unsigned get_reply_format_step(unsigned attempt) { return attempt + attempt / wire::kLaneCount; }

}  // namespace

void PeerSession::configure(const SendPolicy& policy, bool is_unmanaged, Time now) {
  policy_ = policy;
  is_unmanaged_ = is_unmanaged;
  if (is_unmanaged && policy.allows_unleased &&
      wire::has_format(policy.build_formats, kOldFormat)) {
    grant_unmanaged_lease(now, kNever);
  } else if (is_unleased_ && (!may_be_unmanaged() || leases_[kOldFormat].expires_at == kNever)) {
    is_unleased_ = false;
    offered_formats_ = wire::kAllFormats;
    leases_[kOldFormat].expires_at = kDistantPast;
  }
}

void PeerSession::grant_unmanaged_lease(Time granted_at, Time expires_at) {
  is_unleased_ = true;
  offered_formats_ = wire::to_set(kOldFormat);
  peer_build_formats_ = 0;
  for (Format format : kFormats) {
    monitors_[format].mark_reachable();
    monitors_[format].abandon_request();
    Lease& lease = leases_[format];
    lease.expires_at = format == kOldFormat ? expires_at : kDistantPast;
    if (format != kOldFormat &&
        (lease.last_sent == kDistantPast || wire::has_format(closed_formats_, format))) {
      advance_time(lease.drained_until, granted_at);
    }
  }
}

wire::FormatSet PeerSession::get_reachable_formats() const {
  wire::FormatSet formats = 0;
  for (Format format : kFormats) {
    formats |= is_unreachable(format) ? 0 : wire::to_set(format);
  }
  return formats;
}

wire::FormatSet PeerSession::get_allowed_formats() const {
  // Without a controller's answer, the last resort may be a format that the fleet has not reached.
  const wire::FormatSet usable =
      policy_.avoids_silent_formats ? get_reachable_formats() : wire::kAllFormats;
  const bool needs_last_resort = (offered_formats_ & policy_.sent_formats & usable) == 0;
  return policy_.sent_formats | (needs_last_resort ? policy_.last_resort_formats : 0);
}

wire::FormatSet PeerSession::get_usable_formats() const {
  const wire::FormatSet formats = policy_.sent_formats | policy_.last_resort_formats;
  return (formats & get_reachable_formats()) != 0 ? formats & get_reachable_formats() : formats;
}

Format PeerSession::get_candidate() const {
  const wire::FormatSet offered = get_allowed_formats() & offered_formats_;
  const wire::FormatSet viable = offered & get_reachable_formats();
  return wire::select_newest_format(viable != 0    ? viable
                                    : offered != 0 ? offered
                                                   : policy_.sent_formats);
}

bool PeerSession::run_timers(Time now, bool has_held_frames, ControlBudget& budget) {
  if (std::exchange(has_returned_, false)) {
    budget.on_peer_returned();
    if (monitors_[target_].is_outstanding()) {
      monitors_[target_].set_retry_time(now);
    }
  }
  PeerCongestion& congestion = round_trip_.get_congestion();
  if (congestion.get_backoff(now) == Duration{} && now >= get_poll_time(has_held_frames, now)) {
    poll_peer(budget, now);
  }
  const bool ignores_backoff = has_held_frames && now >= get_poll_time(has_held_frames, now) &&
                               congestion.try_poll(monitors_[target_].get_requested_at(), now);
  if (FormatMonitor& monitor = monitors_[target_]; has_held_frames && monitor.is_outstanding() &&
                                                   congestion.get_queue_delay(now) == Duration{}) {
    // The timeout may still reflect a queue delay whose evidence has expired.
    monitor.set_retry_time(
        std::min(monitor.get_retry_time(),
                 monitor.get_requested_at() +
                     std::max(RoundTripEstimator::kMaxTimeout,
                              round_trip_.get_timeout(monitor.get_miss_count(), now))));
  }
  bool became_unreachable = false;
  for (Format format : kFormats) {
    if (ignores_backoff && monitors_[format].is_outstanding()) {
      monitors_[format].set_retry_time(now);
    }
    if (monitors_[format].has_timed_out(now)) {
      congestion.on_timeout(monitors_[format].get_unanswered_since());
      became_unreachable |= (ignores_backoff || congestion.try_retransmission(
                                                    monitors_[format].get_requested_at(), now)) &&
                            handle_timeout(format);
    }
    if (now >= get_cross_check_time(format, now)) {
      request_cross_check(format, now);
    }
    if (is_unleased_) {
      advance_time(leases_[format].drained_until, now - kSilenceDuration);
    }
  }
  // A working format stays the target until a better one has been granted.
  const Format candidate = get_candidate();
  if ((can_send(candidate, now) && now >= target_held_until_) || !can_send(target_, now) ||
      !wire::has_format(get_allowed_formats() & offered_formats_, target_)) {
    target_ = candidate;
  }
  return became_unreachable;
}

bool PeerSession::is_answered_elsewhere(Format format, Time time) const {
  return std::ranges::any_of(kFormats, [&](Format other) {
    return other != format && monitors_[other].get_answered_until() > time;
  });
}

bool PeerSession::is_in_doubt(Format format) const {
  return is_answered_elsewhere(format, monitors_[format].get_unanswered_since());
}

bool PeerSession::is_silent(Duration min_duration, Time now) const {
  return now - std::max(min_duration, round_trip_.get_overdue_time(now)) >=
         std::max(monitors_[target_].get_unanswered_since(), replied_at_);
}

bool PeerSession::has_sweep_failed(Format format) const {
  const FormatMonitor& monitor = monitors_[format];
  return monitor.get_reachability() == Reachability::kSweeping && !is_peer_overloaded_ &&
         is_answered_elsewhere(format, monitor.get_swept_since() + kMinSweepTimeout / 2);
}

bool PeerSession::handle_timeout(Format format) {
  FormatMonitor& monitor = monitors_[format];
  monitor.expedite_request();
  const bool has_failed = has_sweep_failed(format);
  if (has_failed) {
    monitor.mark_unreachable();
  }
  // With no format left to use, what the peer offers may have changed, and only another can say.
  if (!monitor.is_unreachable() || get_candidate() == format) {
    for (Format other : kFormats) {
      request_lease(other);
      // Even a refusal shows that the peer is there, so an earlier one is no reason to wait.
      if ((has_failed || !monitor.is_unreachable()) && !monitors_[other].is_outstanding()) {
        monitors_[other].expedite_request();
      }
    }
  }
  return has_failed;
}

Time PeerSession::get_poll_time(bool has_held_frames, Time now) const {
  const FormatMonitor& monitor = monitors_[target_];
  // A sweep already tries every route, for as long as the peer answers in another format.
  const bool is_sweeping =
      monitor.get_reachability() == Reachability::kSweeping && now - replied_at_ < kShortSilence;
  // A lane keeps its format until it can switch, so the frames need not be in the target's.
  const bool has_sent_frames = get_last_sent() > monitor.get_answered_until();
  if (!monitor.needs_reply() || is_sweeping || is_unleased_ ||
      !(has_held_frames || has_sent_frames) || !is_enabled(Safeguard::kCrossCheck)) {
    return kNever;
  }
  const Time asked_at = std::min(monitor.get_unanswered_since(), monitor.get_requested_at());
  const Time previous =
      std::max(monitor.get_requested_at(), has_peer_asked_ ? kDistantPast : polled_at_);
  const bool is_fast = has_held_frames || has_polled_one_route_ || has_peer_asked_ ||
                       previous - asked_at < kShortSilence;
  const Duration first_delay =
      has_held_frames ? std::min(8 * round_trip_.get_host_smoothed(now), kMaxSchedulingDelay)
                      : kMaxSchedulingDelay;
  return std::max(previous + (is_fast ? kPollInterval : kSlowPollInterval),
                  asked_at + std::max(first_delay, round_trip_.get_overdue_time(now)));
}

void PeerSession::poll_peer(ControlBudget& budget, Time now) {
  FormatMonitor& target = monitors_[target_];
  const bool was_silence_short =
      std::exchange(polled_at_, now) - kShortSilence < target.get_unanswered_since();
  const bool is_urgent =
      std::exchange(has_peer_asked_, false) || now - kShortSilence < target.get_unanswered_since();
  const bool may_be_dead =
      now - kLeaseDuration > std::max(target.get_unanswered_since(), replied_at_);
  const Poll largest = may_be_dead         ? Poll::kOneRoute
                       : was_silence_short ? Poll::kAllPorts
                                           : Poll::kAllFormats;
  const Poll poll =
      target.is_request_due(now) ? Poll::kNone : budget.take_poll(is_urgent, largest, now);
  has_polled_one_route_ = poll == Poll::kOneRoute && !may_be_dead;
  if (poll == Poll::kNone) {
    return;
  }
  due_poll_ = target.is_outstanding() ? poll : Poll::kOneRoute;
  Format oldest = target_;
  for (Format format : kFormats) {
    FormatMonitor& monitor = monitors_[format];
    if (is_polling_all_formats()) {
      request_lease(format);
      monitor.set_retry_time(now);
    } else if (monitor.is_outstanding() &&
               monitor.get_requested_at() < monitors_[oldest].get_requested_at()) {
      oldest = format;
    }
  }
  monitors_[oldest].set_retry_time(now);
}

bool PeerSession::on_peer_request() {
  return monitors_[target_].is_outstanding() && is_retrying() &&
         !std::exchange(has_peer_asked_, true);
}

Time PeerSession::get_cross_check_time(Format format, Time now) const {
  // Under overload every request is late, so only a lease that may be losing frames gets more than
  // one cross-check.
  const FormatMonitor& monitor = monitors_[format];
  const bool is_in_use = leases_[format].last_sent > monitor.get_answered_until() &&
                         monitor.get_cross_checked_at() < leases_[format].expires_at;
  const bool is_repeated = is_in_use && round_trip_.get_congestion().get_backoff(now) == Duration{};
  return is_in_use || format == target_ ? monitor.get_cross_check_time(is_repeated) : kNever;
}

void PeerSession::request_cross_check(Format format, Time now) {
  monitors_[format].on_cross_check(now);
  for (Format other : kFormats) {
    FormatMonitor& monitor = monitors_[other];
    if (other != format && monitor.get_reachability() != Reachability::kSweeping &&
        now - monitor.get_requested_at() >= kMinHeartbeatInterval) {
      request_lease(other);
      monitor.expedite_request();
    }
  }
}

void PeerSession::request_lease(Format format) {
  if (wire::has_format(policy_.build_formats, format) && leases_[kOldFormat].expires_at != kNever) {
    monitors_[format].request_reply();
  }
}

bool PeerSession::request_heartbeat(Format format, Time now) {
  const FormatMonitor& monitor = monitors_[format];
  if (monitor.needs_reply() || now - monitor.get_requested_at() < kMinHeartbeatInterval) {
    return false;
  }
  request_lease(format);
  return monitor.needs_reply();
}

bool PeerSession::revoke_grants(Format format, Time time) {
  Lease& lease = leases_[format];
  advance_time(lease.revoked_at, time);
  if (is_unleased_ || lease.expires_at == kDistantPast ||
      lease.expires_at > time + kLeaseDuration) {
    return false;
  }
  lease.expires_at = kDistantPast;
  // Frames may now wait for the request that a stage notice has deferred.
  if (!monitors_[format].is_outstanding()) {
    monitors_[format].expedite_request();
  }
  return true;
}

void PeerSession::on_stage_notice(Time now) {
  // Any reply has the new offer, so the request takes a format that answers.
  for (Format format : kFormats) {
    FormatMonitor& monitor = monitors_[format];
    if (!monitor.is_outstanding() && (format == target_ || is_in_doubt(target_))) {
      const Time due_at = std::min(now, monitor.get_requested_at()) + kMinHeartbeatInterval;
      monitor.set_retry_time(
          std::min(due_at, monitor.needs_reply() ? monitor.get_retry_time() : kNever));
      request_lease(format);
    }
  }
}

void PeerSession::on_lease_used(Format format, Time now) {
  if (now >= get_renewal_time(format)) {
    request_lease(format);
  }
}

Time PeerSession::get_renewal_time(Format format) const {
  const Time expires_at = leases_[format].expires_at;
  const bool is_renewable = wire::has_format(get_allowed_formats() & offered_formats_, format);
  if (monitors_[format].needs_reply() || (is_unleased_ && !is_renewable)) {
    return expires_at;
  }
  if (is_unleased_) {
    return expires_at - kRenewalLead;
  }
  // A lane may use a lease that cannot be renewed to its end, so that port is tested too. Counting
  // from the last request keeps late replies to retransmissions from each prompting another.
  const Time tested_at =
      std::max(expires_at - kLeaseDuration, monitors_[format].get_requested_at());
  return std::min(expires_at, tested_at + kMaxHeartbeatInterval);
}

void PeerSession::retain_leases(wire::FormatSet used_formats) {
  for (Format format : kFormats) {
    if (!wire::has_format(get_allowed_formats() | used_formats, format)) {
      leases_[format].expires_at = kDistantPast;
    }
  }
}

Time PeerSession::send_requests(Time now, bool is_active, bool has_held_frames, RequestSink& sink) {
  if (!is_active) {
    std::ranges::for_each(monitors_, &FormatMonitor::abandon_request);
    round_trip_.get_congestion().on_requests_abandoned();
    due_poll_ = Poll::kNone;
    return kNever;
  }
  if (has_held_frames || has_any_lease(now)) {
    const Format candidate = get_candidate();
    if (!can_send(candidate, now)) {
      request_lease(candidate);
    }
    for (Format format : kFormats) {
      if (is_unreachable(format) && format == wire::kNewFormat && candidate != format &&
          wire::has_format(get_allowed_formats() & offered_formats_, format)) {
        request_lease(format);
      }
    }
  }
  Time deadline = kNever;
  for (Format format : kFormats) {
    if (monitors_[format].is_request_due(now)) {
      send_lease_request(format, now, sink);
    }
    if (monitors_[format].needs_reply()) {
      deadline = std::min(
          {deadline, monitors_[format].get_retry_time(), get_cross_check_time(format, now)});
    }
  }
  due_poll_ = Poll::kNone;
  deadline = std::min(deadline, get_poll_time(has_held_frames, now));
  // Another peer's reply can end the backoff at any time.
  return deadline <= now && round_trip_.get_congestion().get_backoff(now) != Duration{}
             ? now + kPollInterval
             : deadline;
}

void PeerSession::send_from_all_ports(Format format, Time now, RequestSink& sink) const {
  for (uint8_t port_index = 0; port_index < wire::kLaneCount; ++port_index) {
    // Half of the replies take the route that has just worked, and each other one its own.
    sink.send_request(make_request(wire::MessageType::kLeaseRequest, format, port_index, now,
                                   port_index % 2 * (port_index / 2 + 1)));
  }
}

void PeerSession::send_lease_request(Format format, Time now, RequestSink& sink) {
  constexpr wire::MessageType kType = wire::MessageType::kLeaseRequest;
  FormatMonitor& monitor = monitors_[format];
  const uint32_t miss_count = monitor.get_miss_count();
  Duration timeout = round_trip_.get_timeout(miss_count, now);
  const bool may_sweep = monitor.get_reachability() == Reachability::kSweeping
                             ? !is_polling_all_formats()
                             : !monitor.is_unreachable() && !is_peer_overloaded_;
  if (may_sweep && is_in_doubt(format) && is_answered_elsewhere(format, now - kLeaseDuration)) {
    monitor.start_sweep(now);
    // The other format has just answered, which says more than the estimate from past delays.
    const Duration sweep_timeout = std::clamp<Duration>(
        2 * round_trip_.get_latest(), kMinSweepTimeout, RoundTripEstimator::kMaxTimeout);
    timeout = now - monitor.get_swept_since() < 4 * sweep_timeout
                  ? sweep_timeout
                  : std::max(timeout, sweep_timeout);
    send_from_all_ports(format, now, sink);
  } else if (due_poll_ == Poll::kAllPorts && format == target_) {
    send_from_all_ports(format, now, sink);
  } else {
    const uint8_t port_index = (monitor.get_answered_port() + miss_count) % wire::kLaneCount;
    wire::ControlMessage request = make_request(kType, format, port_index, now, miss_count);
    if (reply_format_ && monitors_[*reply_format_].get_unanswered_since() <
                             std::min(monitor.get_unanswered_since(), now)) {
      // The usual reply format is in doubt, and a port is often filtered in both directions.
      request.reply_format = get_reply_format_step(miss_count) % 2 == 0 ? format : *reply_format_;
    }
    sink.send_request(request);
    for (Format other : kFormats) {
      if (is_polling_all_formats() && other != request.reply_format &&
          wire::has_format(policy_.build_formats, other)) {
        wire::ControlMessage copy = request;
        copy.lane = (port_index + wire::kLaneCount / 2) % wire::kLaneCount;
        copy.reply_format = other;
        sink.send_request(copy);
      }
    }
    if (monitor.is_unreachable() && format != target_ && can_send(target_, now)) {
      timeout = kRetestInterval;
    }
  }
  monitor.on_request_sent(now, timeout);

  if (format == kOldFormat && may_be_unmanaged()) {
    // An unmanaged host answers on the new format's port with an ICMP port-unreachable, or through
    // an agent that says that it is unmanaged.
    sink.send_request(make_request(kType, kNewFormat, 0, now, 0));
  }
}

wire::ControlMessage PeerSession::make_request(wire::MessageType type, Format format,
                                               uint8_t port_index, Time request_time,
                                               unsigned miss_count) const {
  const Format first_reply_format =
      request_time - newest_reply_ < kLeaseDuration ? reply_format_.value_or(format) : format;
  auto reply_format = static_cast<Format>((first_reply_format + get_reply_format_step(miss_count)) %
                                          wire::kFormatCount);
  if (!wire::has_format(policy_.build_formats, reply_format)) {
    reply_format = wire::select_newest_format(policy_.build_formats);
  }
  return {.type = type,
          .format = format,
          .lane = port_index,
          .reply_format = reply_format,
          .reply_lane = static_cast<uint8_t>((reply_port_ + get_reply_port_step(miss_count)) %
                                             wire::kLaneCount),
          .nonce = to_nonce(request_time),
          .cookie = cookie_};
}

wire::ControlMessage PeerSession::make_routed_request(wire::MessageType type, Time request_time,
                                                      unsigned attempt) const {
  const Format answered_format = std::ranges::max(
      kFormats, {}, [&](Format format) { return monitors_[format].get_answered_until(); });
  const Format first_format =
      is_answered_elsewhere(
          target_, std::max(monitors_[target_].get_answered_until(), request_time - kLeaseDuration))
          ? answered_format
          : target_;
  auto format = static_cast<Format>((first_format + attempt) % wire::kFormatCount);
  // Any port takes a control message in the old format, and after a hand-back only the new format's
  // port answers.
  const bool is_port_answering = format != kOldFormat && monitors_[format].get_answered_until() >
                                                             request_time - kLeaseDuration;
  if (!wire::has_format(policy_.build_formats, format) && !is_port_answering) {
    format = wire::select_newest_format(policy_.build_formats);
  }
  // Request and reply change formats at different rates, so that every combination is tried.
  const unsigned step = attempt / wire::kFormatCount;
  return make_request(type, format,
                      (monitors_[format].get_answered_port() + step) % wire::kLaneCount,
                      request_time, step);
}

unsigned PeerSession::get_miss_count(Time sent_at, unsigned attempt) const {
  // The heartbeat that accompanies a retransmission is left out if another one is this recent.
  return newest_reply_ + kMinHeartbeatInterval >= sent_at ? 0 : attempt;
}

void PeerSession::on_agent_message() {
  has_agent_ = true;
  if (is_unleased_ && leases_[kOldFormat].expires_at != kNever) {
    is_unleased_ = false;
    offered_formats_ = wire::kAllFormats;
  }
}

void PeerSession::on_reply(const wire::ControlMessage& reply, bool is_peer_overloaded, Time now) {
  const Time request_time = get_request_time(reply);
  const bool is_prompt = round_trip_.is_prompt(now - request_time);
  // A reply that a later one has overtaken was delayed by its path, and not by a pause.
  const Time silent_since = std::min(monitors_[target_].get_unanswered_since(),
                                     request_time > newest_reply_ ? request_time : kNever);
  if (now - std::max(kPathTimeout, round_trip_.get_overdue_time(now)) >
      std::max(silent_since, replied_at_)) {
    resumed_at_ = now;
  }
  replied_at_ = now;
  if (request_time > newest_reply_) {
    has_returned_ |= is_prompt && !is_in_doubt(target_) &&
                     now - kShortSilence > monitors_[target_].get_unanswered_since();
    if (reply.cookie.incarnation != cookie_.incarnation && cookie_.incarnation != 0) {
      // The peer restarted, which explains every timeout, and the loss of frames to a closed port.
      resumed_at_ = closed_formats_ != 0 ? now : resumed_at_;
      for (FormatMonitor& monitor : monitors_) {
        monitor.on_peer_restart(request_time);
      }
    }
    if (reply.cookie.incarnation != cookie_.incarnation) {
      first_cookie_ = {reply.cookie, now};
    }
    round_trip_.lower_latest(now - request_time);
    round_trip_.get_congestion().on_reply(round_trip_.get_unpaused_time(request_time, now), now);
    newest_reply_ = request_time;
    closed_formats_ = 0;
    cookie_ = reply.cookie;
    reply_format_ = reply.reply_format;
    reply_port_ = reply.reply_lane;
    answered_route_ = make_path_id(reply.format, reply.lane) << 8 |
                      make_path_id(reply.reply_format, reply.reply_lane);
    peer_build_formats_ = reply.build_formats;
    is_peer_overloaded_ = is_peer_overloaded;
  } else if (reply.cookie.incarnation == cookie_.incarnation) {
    cookie_.time_ns = std::max(cookie_.time_ns, reply.cookie.time_ns);
  }
  if (!is_prompt && is_unreachable(reply.format)) {
    // The port is slow, not filtered. Lanes that return now would be fenced there again.
    target_held_until_ = now + kRetestInterval;
  }
  monitors_[reply.format].on_reply(request_time, reply.lane, is_prompt);
}

void PeerSession::on_lease_reply(const wire::ControlMessage& reply, Time now) {
  const Time request_time = get_request_time(reply);
  if (is_unmanaged_evidence(reply)) {
    on_unmanaged_evidence(request_time);
  }
  if (is_unleased_) {
    return;
  }
  if (request_time > newest_lease_reply_) {
    newest_lease_reply_ = request_time;
    // A paused peer answers all retransmissions at once, and only the first is a sample.
    if (monitors_[reply.format].needs_reply()) {
      round_trip_.add_sample(now - request_time, now);
    }
    for (Format format : kFormats) {
      if (wire::has_format(reply.offered_formats & ~offered_formats_, format) &&
          !monitors_[format].is_outstanding()) {
        monitors_[format].expedite_request();
      }
    }
    offered_formats_ = reply.offered_formats;
    max_tag_count_ = reply.max_tag_count;
  }
  // The peer read every socket empty after the request arrived.
  for (Format format : kFormats) {
    FormatMonitor& monitor = monitors_[format];
    if (!wire::has_format(reply.build_formats, format) &&
        leases_[format].last_sent < request_time - kMaxResendAge) {
      // The peer's next build may have the format, so frames under a recent lease need a fence. Its
      // reply also tells which frames to send again.
      advance_time(leases_[format].drained_until, request_time);
    }
    if (!wire::has_format(reply.build_formats, format) &&
        monitor.get_requested_at() <= request_time) {
      monitor.mark_reachable();
      monitor.abandon_request();
    } else if (format != reply.format && monitor.is_outstanding() &&
               monitor.get_reachability() == Reachability::kReachable && is_in_doubt(format)) {
      // By then `format` has had over twice as long as this reply needed.
      monitor.set_retry_time(std::min(
          monitor.get_retry_time(), now + (now - request_time) + RoundTripEstimator::kMinTimeout));
    } else if (has_sweep_failed(format) && now - request_time > kMinSweepTimeout) {
      // On a slow pair the sweep has backed off by the time that the evidence arrives.
      monitor.set_retry_time(std::min(monitor.get_retry_time(), now + kMinSweepTimeout));
    }
  }
  const bool is_offered = wire::has_format(reply.offered_formats, reply.format);
  if (monitors_[reply.format].on_lease_reply(request_time, is_offered, reply.is_granted, now) &&
      reply.is_granted && request_time > leases_[reply.format].revoked_at &&
      wire::has_format(get_allowed_formats(), reply.format)) {
    const Time start = is_enabled(Safeguard::kLeaseFromRequest) ? request_time : now;
    advance_time(leases_[reply.format].expires_at, start + kLeaseDuration);
  }
}

bool PeerSession::may_kernel_have_port() const {
  return is_in_doubt(kOldFormat) && (policy_.allows_unleased || !policy_.is_joined);
}

bool PeerSession::is_unmanaged_evidence(const wire::ControlMessage& reply) const {
  // The tables can miss a hand-back for as long as this host reaches no controller. The peer's
  // kernel then has the old format's port, and its agent answers only on the other one.
  const bool has_missed_hand_back = reply.format != kOldFormat && may_kernel_have_port();
  return reply.is_unmanaged && wire::has_format(reply.offered_formats, kOldFormat) &&
         (is_unleased_ || may_be_unmanaged() || has_missed_hand_back);
}

void PeerSession::on_unmanaged_evidence(Time request_time) {
  if (request_time + kLeaseDuration > leases_[kOldFormat].expires_at) {
    grant_unmanaged_lease(request_time, request_time + kLeaseDuration);
  }
}

void PeerSession::on_port_unreachable(const wire::ControlMessage& request, Time now) {
  const Time request_time = get_request_time(request);
  if (request.type != wire::MessageType::kLeaseRequest) {
    // An unmanaged host whose agent has gone has no process that could deliver the new format.
    Lease& lease = leases_[request.format];
    if (is_unleased_ && request.format != kOldFormat && request_time > lease.last_sent) {
      advance_time(lease.drained_until, request_time);
    }
    return;
  }
  if (may_be_unmanaged() && request.format == kNewFormat) {
    on_unmanaged_evidence(request_time);
    return;
  }
  FormatMonitor& monitor = monitors_[request.format];
  if (!monitor.is_outstanding() || request_time < monitor.get_unanswered_since()) {
    return;
  }
  // A real grant for the same request still counts, so a forged error costs one round trip.
  leases_[request.format].expires_at = kDistantPast;
  if (monitor.get_miss_count() == 0) {
    monitor.set_retry_time(now);
  }
}

bool PeerSession::on_unmanaged_traffic(Time now) {
  if (now + kLeaseDuration - kRenewalLead < leases_[kOldFormat].expires_at) {
    return false;
  }
  grant_unmanaged_lease(now, now + kLeaseDuration);
  return true;
}

Time PeerSession::get_last_sent() const {
  return std::ranges::max(leases_, {}, &Lease::last_sent).last_sent;
}

bool PeerSession::has_any_lease(Time now) const {
  return std::ranges::any_of(leases_, [&](const Lease& lease) { return now < lease.expires_at; });
}

bool PeerSession::has_disallowed_lease(Time now) const {
  return std::ranges::any_of(kFormats, [&](Format format) {
    return now < leases_[format].expires_at && !wire::has_format(get_allowed_formats(), format);
  });
}

bool PeerSession::is_fallback() const {
  const Format preferred = wire::select_newest_format(policy_.sent_formats);
  return target_ != preferred && is_unreachable(preferred) &&
         wire::has_format(offered_formats_, preferred);
}

bool PeerSession::can_mark(Format format) const {
  if (is_unleased_) {
    // A host that was managed a moment ago still has its agent on the new format's port.
    return format != kOldFormat && leases_[format].last_sent != kDistantPast &&
           wire::has_format(policy_.build_formats, format);
  }
  // Any port takes a control message in the old format. Replies of two processes can arrive in
  // either order, so a lease outranks the reported build.
  return (policy_.build_formats & (wire::to_set(format) | wire::to_set(kOldFormat))) != 0 &&
         (peer_build_formats_ == 0 || leases_[format].expires_at > newest_reply_ ||
          wire::has_format(peer_build_formats_, format));
}

}  // namespace overlay::protocol
