#include "protocol/peer_session.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;
using wire::Format;
using wire::kFormats;

/// A frame sent this close to the expiry renews a stock host's lease.
constexpr Duration kRenewalLead = 1s;
constexpr Duration kMinHeartbeatInterval = 20ms;
/// A frame sent this long after the last request renews the lease. That bounds how long a
/// sparse pair sends into a filtered port.
constexpr Duration kMaxHeartbeatInterval = 500ms;
constexpr Duration kMinCrossCheckInterval = 50ms;
constexpr Duration kMinSweepTimeout = 30ms;
/// Lanes of another format that must answer a sweep. If paths are slow and no port is filtered, the
/// chance that this many avoid them while all lanes of one format take them is below 1e-7.
constexpr int kMinWitnessCount = 14;
/// How often an unreachable format is tried while another one works.
constexpr Duration kRetestInterval = 1s;

Format get_newest(wire::FormatSet formats) {
  return static_cast<Format>(std::bit_width(unsigned{formats}) - 1);
}

void advance(Time& time, Time candidate) { time = std::max(time, candidate); }

}  // namespace

PeerSession::PeerSession(wire::FormatSet build_formats, HostRoundTrip& host_round_trip, Time now)
    : round_trip_(host_round_trip) {
  for (Format format : kFormats) {
    leases_[format].last_sent = get_inherited_send_time(build_formats, format, now);
  }
}

void PeerSession::configure(const SendPolicy& policy, bool is_unmanaged, Time now) {
  policy_ = policy;
  is_unmanaged_ = is_unmanaged;
  if (is_unmanaged && policy.allows_unleased &&
      wire::has_format(policy.build_formats, wire::kVxlan)) {
    grant_stock_lease(now, kNever);
  } else if (is_stock_ && (!may_be_stock() || leases_[wire::kVxlan].expires_at == kNever)) {
    is_stock_ = false;
    offered_formats_ = wire::kAllFormats;
    leases_[wire::kVxlan].expires_at = kDistantPast;
  }
}

void PeerSession::grant_stock_lease(Time granted_at, Time expires_at) {
  is_stock_ = true;
  offered_formats_ = wire::to_set(wire::kVxlan);
  peer_build_formats_ = 0;
  fence_.reset();
  for (Format format : kFormats) {
    Lease& lease = leases_[format];
    mark_reachable(lease);
    lease.is_needed = lease.is_outstanding = false;
    lease.expires_at = format == wire::kVxlan ? expires_at : kDistantPast;
    if (format != wire::kVxlan && !lease.has_sent) {
      advance(lease.drained_until, granted_at);
    }
  }
}

wire::FormatSet PeerSession::get_allowed_formats() const {
  const bool needs_last_resort = (offered_formats_ & policy_.sent_formats) == 0;
  return policy_.sent_formats | (needs_last_resort ? policy_.last_resort_formats : 0);
}

Format PeerSession::get_candidate() const {
  const wire::FormatSet offered = get_allowed_formats() & offered_formats_;
  wire::FormatSet viable = offered;
  for (Format format : kFormats) {
    viable &= leases_[format].is_unreachable ? ~wire::to_set(format) : wire::kAllFormats;
  }
  return get_newest(viable != 0 ? viable : offered != 0 ? offered : policy_.sent_formats);
}

bool PeerSession::update(Time now) {
  bool became_unreachable = false;
  for (Format format : kFormats) {
    Lease& lease = leases_[format];
    if (lease.is_outstanding && now >= lease.retry_at) {
      became_unreachable |= handle_timeout(format, now);
    }
    if (now >= get_cross_check_time(format)) {
      request_cross_check(format, now);
    }
    if (is_stock_) {
      advance(lease.drained_until, now - kSilenceDuration);
    }
  }
  // A working format stays the target until a better one has been granted.
  const Format candidate = get_candidate();
  if (can_send(candidate, now) || !can_send(target_, now) ||
      !wire::has_format(get_allowed_formats() & offered_formats_, target_)) {
    target_ = candidate;
  }
  return became_unreachable;
}

bool PeerSession::is_answered_elsewhere(Format format) const {
  return std::ranges::any_of(kFormats, [&](Format other) {
    return other != format && leases_[other].answered_until > leases_[format].unanswered_since;
  });
}

bool PeerSession::handle_timeout(Format format, Time now) {
  Lease& lease = leases_[format];
  lease.is_outstanding = false;
  ++lease.miss_count;
  if (!lease.is_sweeping) {
    // With no format left to use, what the peer offers may have changed, and only another can say.
    if (lease.is_unreachable ? get_candidate() == format : !is_answered_elsewhere(format)) {
      for (Format other : kFormats) {
        request_lease(other);
        // Even a refusal shows that the peer is there, so an earlier one is no reason to wait.
        if (!lease.is_unreachable && !leases_[other].is_outstanding) {
          leases_[other].retry_at = kDistantPast;
        }
      }
    }
    return false;
  }
  lease.is_sweeping = false;
  const bool was_reachable = !std::exchange(lease.is_unreachable, true);
  if (needs_fence(format) && now >= lease.fence_due_at &&
      std::popcount(lease.witness_lanes) >= kMinWitnessCount) {
    // The peer will discard frames in this format, so none may be sent without a new grant.
    lease.expires_at = kDistantPast;
    lease.revoked_at = now;
    fence_ = Fence{.format = format};
  }
  return was_reachable;
}

Time PeerSession::get_cross_check_time(Format format) const {
  const Lease& lease = leases_[format];
  if (lease.unanswered_since == kNever || !lease.is_needed || lease.is_sweeping ||
      lease.is_unreachable || !is_enabled(Safeguard::kCrossCheck)) {
    return kNever;
  }
  // Under overload every request is late, so only a lease that may be losing frames gets more than
  // one cross-check.
  const Duration age = lease.cross_checked_at - lease.unanswered_since;
  const bool is_in_use = lease.has_sent && lease.last_sent > lease.answered_until &&
                         lease.cross_checked_at < lease.expires_at;
  if (!is_in_use && (format != target_ || age > Duration{})) {
    return kNever;
  }
  return lease.cross_checked_at +
         std::clamp(age, kMinCrossCheckInterval, RoundTripEstimator::kMaxTimeout);
}

void PeerSession::request_cross_check(Format format, Time now) {
  leases_[format].cross_checked_at = now;
  for (Format other : kFormats) {
    Lease& lease = leases_[other];
    if (other != format && !lease.is_sweeping &&
        now - lease.requested_at >= kMinHeartbeatInterval) {
      request_lease(other);
      lease.miss_count += std::exchange(lease.is_outstanding, false) ? 1 : 0;
      lease.retry_at = kDistantPast;
    }
  }
}

bool PeerSession::needs_fence(Format format) const {
  const Lease& lease = leases_[format];
  return lease.is_unreachable && get_candidate() != format && lease.last_sent > lease.drained_until;
}

bool PeerSession::needs_sweep(Format format, Time now) const {
  const Lease& lease = leases_[format];
  const bool needs_repetition = needs_fence(format) && !fence_ &&
                                now - lease.last_sent < kSilenceDuration &&
                                is_enabled(Safeguard::kRepeatedSweep);
  return (!lease.is_unreachable || needs_repetition) && is_answered_elsewhere(format);
}

void PeerSession::request_lease(Format format) {
  if (wire::has_format(policy_.build_formats, format) &&
      leases_[wire::kVxlan].expires_at != kNever) {
    leases_[format].is_needed = true;
  }
}

bool PeerSession::request_heartbeat(Format format, Time now) {
  const Lease& lease = leases_[format];
  if (lease.is_needed || now - lease.requested_at < kMinHeartbeatInterval) {
    return false;
  }
  request_lease(format);
  return lease.is_needed;
}

void PeerSession::on_stage_notice(Time now) {
  Lease& lease = leases_[target_];
  if (!lease.is_needed) {
    request_lease(target_);
    advance(lease.retry_at, std::min(now, lease.requested_at) + kMinHeartbeatInterval);
  }
}

void PeerSession::on_lease_used(Format format, Time now) {
  if (now >= get_attention_time(format)) {
    request_lease(format);
  }
}

Time PeerSession::get_attention_time(Format format) const {
  const Lease& lease = leases_[format];
  const bool is_renewable = wire::has_format(get_allowed_formats() & offered_formats_, format);
  if (lease.is_needed || (is_stock_ && !is_renewable)) {
    return lease.expires_at;
  }
  if (is_stock_) {
    return lease.expires_at - kRenewalLead;
  }
  // A lane may use a lease that cannot be renewed to its end, so that port is tested too. Counting
  // from the last request keeps late replies to retransmissions from each prompting another.
  const Time tested_at = std::max(lease.expires_at - kLeaseDuration, lease.requested_at);
  return std::min(lease.expires_at, tested_at + kMaxHeartbeatInterval);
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
    for (Lease& lease : leases_) {
      lease.is_needed = lease.is_outstanding = lease.is_sweeping = false;
      lease.miss_count = 0;
      lease.unanswered_since = lease.swept_since = kNever;
    }
    fence_.reset();
    return kNever;
  }
  if (has_held_frames || has_any_lease(now)) {
    const Format candidate = get_candidate();
    if (!can_send(candidate, now)) {
      request_lease(candidate);
    }
    for (Format format : kFormats) {
      if (leases_[format].is_unreachable && format > candidate &&
          wire::has_format(get_allowed_formats() & offered_formats_, format)) {
        request_lease(format);
      }
    }
  }
  Time deadline = send_fence_request(now, sink);
  for (Format format : kFormats) {
    Lease& lease = leases_[format];
    if (lease.is_needed && !lease.is_outstanding && now >= lease.retry_at) {
      send_lease_request(format, now, sink);
    }
    if (lease.is_needed) {
      deadline = std::min({deadline, lease.retry_at, get_cross_check_time(format)});
    }
  }
  return deadline;
}

void PeerSession::send_lease_request(Format format, Time now, RequestSink& sink) {
  Lease& lease = leases_[format];
  if (lease.unanswered_since == kNever) {
    lease.unanswered_since = lease.cross_checked_at = now;
  }
  lease.requested_at = now;
  lease.is_outstanding = true;
  lease.is_sweeping = lease.miss_count > 0 && needs_sweep(format, now);

  Duration timeout = round_trip_.get_timeout(lease.miss_count, now);
  if (lease.is_sweeping) {
    timeout = std::max(timeout, kMinSweepTimeout);
    send_sweep(format, now, sink);
    if (lease.is_unreachable && now < lease.fence_due_at) {
      timeout = std::min(timeout, lease.fence_due_at - now);
    }
  } else {
    lease.swept_since = kNever;
    const uint8_t lane = (request_lane_ + lease.miss_count) % wire::kLaneCount;
    wire::ControlMessage request =
        make_request(wire::MessageType::kLeaseRequest, format, lane, now, lease.miss_count);
    if (reply_format_ && leases_[*reply_format_].unanswered_since < lease.unanswered_since) {
      // The usual reply format is in doubt, and a port is often filtered in both directions.
      request.reply_format = lease.miss_count % 2 == 0 ? format : *reply_format_;
    }
    sink.send_request(request, format);
    if (lease.is_unreachable && format != target_ && can_send(target_, now)) {
      timeout = kRetestInterval;
    }
  }
  lease.retry_at = now + timeout;

  if (format == wire::kVxlan && may_be_stock()) {
    // A stock host answers on the Geneve port with an ICMP port-unreachable, or through an agent
    // that says that it is unmanaged.
    sink.send_request(make_request(wire::MessageType::kLeaseRequest, wire::kGeneve, 0, now, 0),
                      wire::kGeneve);
  }
}

void PeerSession::send_sweep(Format format, Time now, RequestSink& sink) {
  Lease& lease = leases_[format];
  if (lease.swept_since == kNever) {
    lease.swept_since = now;
    lease.witness_lanes = 0;
    lease.fence_due_at = now + lease.delay.get_round_trip(now) * 5 / 4;
    sweep_cookie_ = cookie_;
  }
  const unsigned miss_count = lease.swept_since == now ? 0 : lease.miss_count;
  for (Format swept : kFormats) {
    for (uint8_t lane = 0; lane < wire::kLaneCount; ++lane) {
      if (wire::has_format(policy_.build_formats, swept) &&
          (swept == format || (lease.witness_lanes >> lane & 1) == 0)) {
        sink.send_request(
            make_request(wire::MessageType::kLeaseRequest, swept, lane, now, miss_count), swept);
      }
    }
  }
}

void PeerSession::on_witness_reply(Format format, const wire::ControlMessage& reply, Time now) {
  Lease& lease = leases_[format];
  const Time request_time = get_request_time(reply);
  // By then `format` has had over twice as long as this reply needed.
  const Time overdue_at = now + (now - request_time) + RoundTripEstimator::kMinTimeout;
  if (!lease.is_sweeping) {
    if (lease.is_outstanding && needs_sweep(format, now)) {
      lease.retry_at = std::min(lease.retry_at, overdue_at);
    }
  } else if (request_time >= lease.swept_since) {
    const bool was_complete = std::popcount(lease.witness_lanes) >= kMinWitnessCount;
    lease.witness_lanes |= 1U << reply.lane;
    if (lease.is_unreachable && !was_complete &&
        std::popcount(lease.witness_lanes) >= kMinWitnessCount) {
      advance(lease.fence_due_at, overdue_at);
      lease.retry_at = std::min(lease.retry_at, overdue_at);
    }
  }
}

Time PeerSession::send_fence_request(Time now, RequestSink& sink) {
  if (!fence_) {
    return kNever;
  }
  const Lease& lease = leases_[fence_->format];
  if (!lease.is_unreachable || lease.last_sent <= lease.drained_until) {
    fence_.reset();
    return kNever;
  }
  if (now >= fence_->retry_at) {
    const uint8_t lane = (request_lane_ + fence_->miss_count) % wire::kLaneCount;
    wire::ControlMessage request = make_request(wire::MessageType::kFenceRequest, fence_->format,
                                                lane, lease.revoked_at, fence_->miss_count);
    request.cookie = sweep_cookie_;
    sink.send_request(request, target_);
    fence_->retry_at = now + round_trip_.get_timeout(fence_->miss_count++, now);
  }
  return fence_->retry_at;
}

wire::ControlMessage PeerSession::make_request(wire::MessageType type, Format format, uint8_t lane,
                                               Time request_time, unsigned miss_count) const {
  const Format first_reply_format =
      request_time - newest_reply_ < kLeaseDuration ? reply_format_.value_or(format) : format;
  auto reply_format = static_cast<Format>((first_reply_format + miss_count) % wire::kFormatCount);
  if (!wire::has_format(policy_.build_formats, reply_format)) {
    reply_format = get_newest(policy_.build_formats);
  }
  return {.type = type,
          .format = format,
          .lane = lane,
          .reply_format = reply_format,
          .reply_lane = static_cast<uint8_t>((reply_lane_ + miss_count / wire::kFormatCount) %
                                             wire::kLaneCount),
          .nonce = to_nonce(request_time),
          .cookie = cookie_};
}

void PeerSession::mark_reachable(Lease& lease) {
  lease.is_unreachable = lease.is_sweeping = false;
  lease.miss_count = 0;
  lease.unanswered_since = lease.swept_since = kNever;
}

void PeerSession::on_agent_message() {
  has_agent_ = true;
  if (is_stock_ && leases_[wire::kVxlan].expires_at != kNever) {
    is_stock_ = false;
    offered_formats_ = wire::kAllFormats;
  }
}

void PeerSession::on_reply(const wire::ControlMessage& reply) {
  const Time request_time = get_request_time(reply);
  if (request_time > newest_reply_) {
    if (reply.cookie.incarnation != cookie_.incarnation && cookie_.incarnation != 0) {
      // The peer restarted, which explains every timeout.
      for (Lease& lease : leases_) {
        mark_reachable(lease);
        lease.is_outstanding = false;
        lease.retry_at = kDistantPast;
      }
    }
    newest_reply_ = request_time;
    cookie_ = reply.cookie;
    reply_format_ = reply.reply_format;
    reply_lane_ = reply.reply_lane;
    peer_build_formats_ = reply.build_formats;
  }
  Lease& lease = leases_[reply.format];
  if (request_time > lease.answered_until) {
    lease.answered_until = request_time;
    // While the peer fences a format it refuses leases for it, though markers pass.
    if (request_time >= lease.unanswered_since && lease.refusal_count < 2) {
      mark_reachable(lease);
    }
  }
}

void PeerSession::on_lease_reply(const wire::ControlMessage& reply, Time now) {
  const Time request_time = get_request_time(reply);
  if (reply.is_unmanaged && may_be_stock() &&
      wire::has_format(reply.offered_formats, wire::kVxlan)) {
    on_stock_evidence(request_time);
  }
  if (is_stock_) {
    return;
  }
  if (request_time > newest_lease_reply_) {
    newest_lease_reply_ = request_time;
    // A paused peer answers all retransmissions at once, and only the first is a sample.
    if (leases_[reply.format].is_needed) {
      round_trip_.add_sample(now - request_time, now);
    }
    request_lane_ = reply.lane;
    offered_formats_ = reply.offered_formats;
    max_tag_count_ = reply.max_tag_count & ~wire::kRelayMarkFlag;
    accepts_relay_marks_ = (reply.max_tag_count & wire::kRelayMarkFlag) != 0;
  }
  // The peer read every socket empty after the request arrived.
  for (Format format : kFormats) {
    Lease& lease = leases_[format];
    if (format != reply.format) {
      on_witness_reply(format, reply, now);
    }
    advance(lease.drained_until, wire::has_format(reply.open_formats, format)
                                     ? request_time - kSilenceDuration
                                     : request_time);
    if (!wire::has_format(reply.build_formats, format) && lease.requested_at <= request_time) {
      mark_reachable(lease);
      lease.is_needed = lease.is_outstanding = false;
    }
  }

  Lease& lease = leases_[reply.format];
  if (request_time <= lease.replied_until) {
    return;
  }
  lease.replied_until = request_time;
  lease.delay.add_sample(now - request_time, now);
  lease.is_needed = lease.is_outstanding = false;
  lease.retry_at = kDistantPast;
  mark_reachable(lease);
  if (reply.is_granted) {
    lease.refusal_count = 0;
    if (request_time > lease.revoked_at && wire::has_format(get_allowed_formats(), reply.format)) {
      const Time start = is_enabled(Safeguard::kLeaseFromRequest) ? request_time : now;
      advance(lease.expires_at, start + kLeaseDuration);
    }
    return;
  }
  // The first refusal of an offered format may only ask for a fresh cookie.
  const bool is_offered = wire::has_format(reply.offered_formats, reply.format);
  lease.refusal_count = is_offered ? std::min(lease.refusal_count + 1, 2) : 0;
  lease.is_unreachable = lease.refusal_count == 2;
  if (lease.refusal_count != 1) {
    lease.retry_at = now + RoundTripEstimator::kMaxTimeout;
  }
}

bool PeerSession::on_fence_reply(const wire::ControlMessage& reply) {
  Lease& lease = leases_[reply.format];
  if (!fence_ || fence_->format != reply.format || get_request_time(reply) != lease.revoked_at) {
    return false;
  }
  fence_.reset();
  if (reply.is_granted) {
    advance(lease.drained_until, lease.revoked_at);
  } else {
    mark_reachable(lease);
    lease.is_outstanding = false;
    lease.retry_at = kDistantPast;
  }
  return reply.is_granted;
}

void PeerSession::on_stock_evidence(Time request_time) {
  if (request_time + kLeaseDuration > leases_[wire::kVxlan].expires_at) {
    grant_stock_lease(request_time, request_time + kLeaseDuration);
  }
}

void PeerSession::on_port_unreachable(const wire::ControlMessage& request, Time now) {
  const Time request_time = get_request_time(request);
  if (may_be_stock() && request.format == wire::kGeneve) {
    on_stock_evidence(request_time);
    return;
  }
  Lease& lease = leases_[request.format];
  if (!lease.is_outstanding || request_time < lease.unanswered_since) {
    return;
  }
  // A real grant for the same request still counts, so a forged error costs one round trip.
  lease.expires_at = kDistantPast;
  if (lease.miss_count == 0) {
    lease.retry_at = now;
  }
}

bool PeerSession::on_stock_traffic(Time now) {
  if (now + kLeaseDuration - kRenewalLead < leases_[wire::kVxlan].expires_at) {
    return false;
  }
  grant_stock_lease(now, now + kLeaseDuration);
  return true;
}

Time PeerSession::get_last_sent() const {
  Time last_sent = kDistantPast;
  for (Format format : kFormats) {
    advance(last_sent, get_last_sent(format));
  }
  return last_sent;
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
  const Format preferred = get_newest(policy_.sent_formats);
  return target_ != preferred && leases_[preferred].is_unreachable &&
         wire::has_format(offered_formats_, preferred);
}

bool PeerSession::can_mark(Format format) const {
  if (is_stock_) {
    // A host that was managed a moment ago still has its agent on the Geneve port.
    return format != wire::kVxlan && leases_[format].has_sent &&
           wire::has_format(policy_.build_formats, format);
  }
  // Replies of two processes can arrive in either order, so a lease outranks the reported build.
  return wire::has_format(policy_.build_formats, format) &&
         (peer_build_formats_ == 0 || leases_[format].expires_at > newest_reply_ ||
          wire::has_format(peer_build_formats_, format));
}

}  // namespace overlay::protocol
