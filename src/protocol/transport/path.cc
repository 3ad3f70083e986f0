#include "protocol/transport/path.h"

#include <numeric>

#include "protocol/transport/path_messages.h"

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;

/// A hold ends with the first reply, so copies that return on different paths shorten it. A search
/// takes many rounds, and copies keep the loss of a marker from adding a timeout to each.
constexpr int kMarkerCopyCount = 4;
/// Further retransmissions each need a sign of life from the peer.
constexpr int kMaxBlindMissCount = 2;
/// Covers the rounding of a reported idle time.
constexpr Duration kIdleTimeMargin = 2ms;
/// The interval between markers while frames may still arrive behind them.
constexpr Duration kRecheckInterval = 20ms;
/// A dead path is tested after this long, then at doubling intervals of up to 4 s.
constexpr Duration kMinRetestInterval = 500ms;
constexpr int kMaxRetestDoublingCount = 3;
constexpr int kMaxRefusalDoublingCount = 5;
constexpr Duration kVerdictLifetime = 5s;
/// An older frame is not sent again, so its loss is of no interest.
constexpr Duration kMaxSuspectAge = 2 * kLeaseDuration;

/// True if nothing waits for the path's round but a report.
bool is_background(const PathDemand& demand) {
  return !demand.is_urgent && !demand.needs_drain && !demand.is_switching && !demand.needs_answer;
}

}  // namespace

void Path::on_idle_report(Duration idle_time, Time request_time, const PeerSession& session,
                          Time now) {
  if (!has_own_frames_ || is_drained(session) || now - last_sent_ > kMaxSuspectAge) {
    return;
  }
  // A frame in flight on a slower path than the request's costs a marker, and nothing more.
  const Time reported_until = std::min(last_sent_before_request_, request_time);
  const Duration max_idle_time =
      now - reported_until + kIdleTimeMargin +
      (health_ == Health::kSlow ? round_trip_ : std::min(round_trip_, kPathTimeout / 2));
  const bool has_last_frame_arrived = idle_time <= request_time - last_sent_ + kIdleTimeMargin;
  const bool is_missing = idle_time > max_idle_time &&
                          reported_until > get_drained_until(session) &&
                          now - reported_until <= kMaxSuspectAge;
  is_suspect_ = is_missing || (is_suspect_ && !has_last_frame_arrived);
  is_loss_reported_ = is_missing || (is_loss_reported_ && is_suspect_);
}

void Path::on_last_frame_mismatch(Time request_time, const PeerSession& session, Time now) {
  // The request may have taken a faster path than the frames.
  const Duration transit_time = health_ == Health::kSlow ? round_trip_ : Duration{};
  if (has_own_frames_ && last_sent_ + transit_time < request_time && !is_drained(session) &&
      now - last_sent_ <= kMaxSuspectAge) {
    on_loss_reported();
  }
}

Time Path::get_silence_time(const PeerSession& session, Time now) const {
  if (!is_round_in_flight() || session.is_peer_overloaded() ||
      (!is_suspect_ && session.get_answered_until() < round_time_)) {
    return kNever;
  }
  if (is_suspect_ && session.is_unreachable(get_format(id_)) &&
      session.is_in_doubt(get_format(id_))) {
    // The sweep has already timed out on this path.
    return round_time_ + RoundTripEstimator::kMinTimeout;
  }
  const RoundTripEstimator& round_trip = session.get_round_trip();
  // A lease request in the format may have waited through part of an overload's delay already.
  const Time asked_at =
      std::min(round_time_, session.get_monitor(get_format(id_)).get_unanswered_since());
  return RoundTripEstimator::kMinTimeout + std::max(round_time_ + 2 * round_trip.get_latest(),
                                                    asked_at + round_trip.get_overload_delay(now));
}

bool Path::has_sent_at_resumption(const PeerSession& session) const {
  const Time resumed_at = session.get_resumed_at();
  return has_own_frames_ && get_drained_until(session) < resumed_at && resumed_at <= last_sent_ &&
         last_sent_ < resumed_at + kPathTimeout / 2;
}

Time Path::get_dead_time() const {
  if (!is_round_in_flight() || health_ == Health::kAnswering || health_ == Health::kDead) {
    return kNever;
  }
  return kPathTimeout + (health_ == Health::kSlow ? round_time_ + 2 * round_trip_ : silent_since_);
}

bool Path::update_health(const PeerSession& session, Time now) {
  // A path that no lane prefers is not tested further, so its verdict expires.
  const Duration verdict_lifetime =
      health_ == Health::kSilent ? kMinRetestInterval : kVerdictLifetime;
  if (session.is_unleased() || (!is_healthy() && !is_round_in_flight() &&
                                now - std::max(round_sent_at_, silent_since_) > verdict_lifetime)) {
    health_ = Health::kAnswering;
  }
  if (session.is_unleased()) {
    fence_ = Fence::kNone;
  }
  // An idle time cannot show the loss of a frame that closely followed a delivered one.
  const bool is_unconfirmed = (health_ == Health::kDead && now - last_sent_ >= kPathTimeout) ||
                              (!is_healthy() && has_sent_at_resumption(session));
  // A marker reports frames for as long as they have copies, and only a fence then drains the path.
  const Duration max_age = kMaxSuspectAge + (has_lost_frames_ ? kMaxPacketLifetime : Duration{});
  if (is_drained(session) || session.is_unleased() || now - last_sent_ > max_age) {
    is_suspect_ = is_loss_reported_ = false;
  } else if (has_own_frames_ && now - last_sent_ < kLeaseDuration &&
             (is_unconfirmed ||
              (session.is_in_doubt(get_format(id_)) && !session.is_peer_overloaded()))) {
    is_suspect_ = true;
  }
  has_lost_frames_ &= is_suspect_ && !session.is_handed_back();
  if (health_ == Health::kAnswering && now >= get_silence_time(session, now)) {
    health_ = Health::kSilent;
    failed_at_ = silent_since_ = now;
    round_sent_at_ = kDistantPast;
    return is_suspect_;
  }
  if (now >= get_dead_time() &&
      session.get_answered_until() >= get_dead_time() - kPathTimeout / 2 &&
      !session.is_peer_overloaded()) {
    health_ = Health::kDead;
    retest_count_ = 0;
    round_sent_at_ = kDistantPast;
  }
  return false;
}

Time Path::get_retry_time(const PathDemand& demand, const PeerSession& session, Time now) const {
  if (round_sent_at_ < session.get_monitor(get_format(id_)).get_recovered_at()) {
    // The markers so far were lost to a fault that has ended.
    return now;
  }
  const bool is_abandoned =
      health_ >= Health::kDead && !demand.is_urgent && !demand.needs_drain && !demand.is_switching;
  if (is_abandoned) {
    return round_sent_at_ +
           kMinRetestInterval * (1 << std::min<int>(retest_count_, kMaxRetestDoublingCount));
  }
  if (is_healthy() && !is_suspect_ && is_background(demand)) {
    return round_sent_at_ +
           std::max(kPathTimeout, session.get_round_trip().get_timeout(miss_count_, now));
  }
  // The timeout follows the newest samples, since the peer may have had none at the transmission.
  const bool is_timing_out = health_ == Health::kSilent && now < silent_since_ + kPathTimeout &&
                             (is_suspect_ || demand.is_urgent || demand.needs_drain);
  const Duration timeout =
      session.get_round_trip().get_timeout(is_timing_out ? 0 : miss_count_, now);
  return round_sent_at_ + (demand.is_moving ? std::min(timeout, kMaxFlushRetryInterval) : timeout);
}

Time Path::reserve_probes(const PathDemand& demand, const PathEnvironment& environment) {
  if (probes_due_at_ == kNever || (demand.is_urgent && !are_probes_urgent_)) {
    probed_since_ = kNever;
    mtu_.on_round_start(demand.hints);
    const std::vector<uint16_t> sizes = mtu_.get_probe_sizes(environment.link_mtu);
    are_probes_urgent_ = demand.is_urgent;
    probes_due_at_ = environment.budget.reserve_probes(
        std::accumulate(sizes.begin(), sizes.end(), size_t{0}), demand.is_urgent, environment.now);
    // One probe costs no more than the frame that waits for it.
    probes_due_at_ = demand.is_urgent && sizes.size() == 1 ? environment.now : probes_due_at_;
  }
  return probes_due_at_;
}

Time Path::send_markers(const PathDemand& demand, const PathEnvironment& environment) {
  PeerSession& session = environment.session;
  const Time now = environment.now;
  const bool needs_proof = demand.needs_drain || is_suspect_;
  const bool needs_probes = demand.needs_measurement && mtu_.needs_round();
  const bool needs_marker = needs_proof || demand.needs_answer || demand.is_switching ||
                            (has_sent_at_resumption(session) && now - last_sent_ < kLeaseDuration);
  Time deadline = kNever;
  if (needs_proof && session.is_unleased()) {
    // No reply comes from an unmanaged host. The session's timers take the silence as proof.
    deadline = std::max(now, last_sent_ + kSilenceDuration);
    if (deadline == now) {
      session.request_reply();
    }
  }
  // A host that was managed a moment ago still has its agent, which can settle earlier frames.
  const bool can_mark =
      session.can_mark(get_format(id_)) || (session.is_unleased() && needs_probes);
  if (!can_mark || has_lost_frames_ || (!needs_marker && !needs_probes)) {
    round_time_ = kNever;
    return deadline;
  }

  if (is_round_in_flight() && miss_count_ >= kMaxBlindMissCount && !session.is_unleased() &&
      session.get_answered_until() < round_sent_at_ &&
      now >= get_retry_time(demand, session, now)) {
    // The whole peer is silent or far behind. One lease request waits for it, for all its paths.
    session.request_reply();
    return std::min(deadline, get_health_check_time(session, now));
  }
  if (is_round_in_flight() && now - round_time_ <= 2 * kSilenceDuration) {
    if (now >= get_retry_time(demand, session, now)) {
      miss_count_ = miss_count_ % 128 + 1;
      retest_count_ += health_ >= Health::kDead && round_sent_at_ != kDistantPast &&
                       retest_count_ < kMaxRetestDoublingCount;
      if (health_ < Health::kDead) {
        // The reply tells whether the peer is there, and whether frames still arrive.
        const wire::Format format = get_format(id_);
        session.request_heartbeat(session.can_send(format, now) ||
                                          (session.is_unleased() && !session.is_unreachable(format))
                                      ? format
                                      : session.get_target(),
                                  now);
      }
      if (environment.budget.try_retry(now)) {
        send_round(demand, environment);
      }
      round_sent_at_ = now;
    }
  } else if (health_ >= Health::kDead && now < get_retry_time(demand, session, now) &&
             !demand.is_urgent) {
    round_time_ = kNever;
    return std::min(deadline, get_retry_time(demand, session, now));
  } else {
    const Time probes_due_at = needs_probes ? reserve_probes(demand, environment) : kNever;
    const Time due_at = std::min(probes_due_at, needs_marker ? recheck_at_ : kNever);
    if (now < due_at) {
      round_time_ = kNever;
      return std::min(deadline, due_at);
    }
    start_round(now >= probes_due_at, demand, environment);
  }

  return std::min(
      {deadline, get_retry_time(demand, session, now), get_health_check_time(session, now)});
}

Time Path::get_health_check_time(const PeerSession& session, Time now) const {
  const Time time = is_healthy() ? get_silence_time(session, now) : get_dead_time();
  return time > now ? time : kNever;
}

void Path::start_round(bool has_probes, const PathDemand& demand,
                       const PathEnvironment& environment) {
  round_time_ = environment.now;
  is_round_answered_ = false;
  miss_count_ = health_ >= Health::kDead ? miss_count_ % 128 + 1 : 0;
  has_probes_ = has_probes;
  probed_since_ = has_probes ? environment.now : kNever;
  if (has_probes) {
    probes_due_at_ = kNever;
    mtu_.on_round_start(demand.hints);
  }
  send_round(demand, environment);
}

void Path::send_round(const PathDemand& demand, const PathEnvironment& environment) {
  const PeerSession& session = environment.session;
  wire::ControlMessage marker =
      session.make_request(wire::MessageType::kMarker, get_format(id_), get_port_index(id_),
                           environment.now, session.get_miss_count(round_sent_at_, miss_count_));
  round_sent_at_ = environment.now;
  has_probes_ &= health_ != Health::kDead;
  if (has_probes_) {
    // The replies share one path, so the marker's reply comes last.
    for (uint16_t size : mtu_.get_probe_sizes(environment.link_mtu)) {
      marker.probe_size = size;
      environment.sink.send_request(marker);
    }
    marker.probe_size = 0;
  }
  if (is_fenced() && !is_quarantined(environment.now)) {
    paths::Marker payload;
    payload.set_lifts_fence(true);
    set_payload(marker, payload);
  }
  const bool needs_copies =
      demand.is_holding || (demand.is_urgent && demand.needs_answer && miss_count_ != 0) ||
      (has_probes_ && !is_background(demand) && (miss_count_ != 0 || mtu_.is_searching()));
  for (int copy = 0; copy < (needs_copies ? kMarkerCopyCount : 1); ++copy) {
    environment.sink.send_request(marker);
    marker.reply_lane = (marker.reply_lane + (has_probes_ ? 0 : 1)) % wire::kLaneCount;
  }
}

void Path::on_marker_reply(const wire::ControlMessage& reply, bool is_fenced, PeerSession& session,
                           uint16_t link_mtu, Time now, const MarkerVerdict& verdict) {
  const Time request_time = get_request_time(reply);
  const std::optional<MissingFrame>& missing_frame = verdict.missing_frame;
  if (verdict.puts_mtu_in_doubt) {
    mtu_.on_frame_lost();
  }
  replied_at_ = now;
  if (is_fenced) {
    on_fence_reported(reply, session, now);
  } else {
    if (reply.cookie.incarnation != open_at_.incarnation ||
        reply.cookie.time_ns > open_at_.time_ns) {
      open_at_ = reply.cookie;
    }
    // A fence request that this marker has passed will be refused.
    if (fence_ != Fence::kNone && request_time > fence_time_) {
      fence_ = Fence::kNone;
      fence_time_ = request_time;
    }
    if (missing_frame) {
      // A fault that has silenced the path or the peer explains the loss better.
      is_loss_isolated_ = (missing_frame->is_single || missing_frame->outer_size > kMinPathMtu) &&
                          is_healthy() &&
                          missing_frame->sent_at > std::max(failed_at_, session.get_resumed_at());
      is_suspect_ = is_loss_reported_ = true;
      const Time lost_at = missing_frame->sent_at + kPathTimeout;
      has_lost_frames_ |= request_time >= lost_at || missing_frame->outer_size > mtu_.get_limit();
      recheck_at_ = std::min(now + kRecheckInterval, lost_at);
    } else {
      const Time drained_until = std::min(request_time, verdict.drained_until);
      recheck_at_ = drained_until < request_time ? now + verdict.recheck_delay : kDistantPast;
      is_loss_isolated_ = false;
      is_suspect_ &= drained_until < std::min(is_pausing() ? kNever : round_time_, last_sent_);
      is_loss_reported_ &= is_suspect_;
      advance_time(marked_until_, drained_until);
    }
  }
  const bool is_current = request_time >= std::min(round_time_, probed_since_);
  if (reply.probe_size != 0) {
    if (is_current) {
      mtu_.on_probe_acknowledged(reply.probe_size, request_time);
    }
    return;
  }
  // The reply to an abandoned round still tells whether the path is slow.
  if (is_current || (!is_round_in_flight() && !is_round_answered_)) {
    is_round_answered_ = true;
    // The time in which the peer answered nothing is no reason to take this path for slow.
    const Time resumed_at = health_ == Health::kSlow ? kDistantPast : session.get_resumed_at();
    round_trip_ = std::clamp(session.get_round_trip().get_latest(),
                             now - std::max(request_time, resumed_at), now - request_time);
    const bool is_prompt = session.get_round_trip().is_prompt(round_trip_);
    health_ = is_prompt || is_healthy() ? Health::kAnswering : Health::kSlow;
  }
  if (!is_current) {
    return;
  }
  // An abandoned round cannot time out, so its path may be much slower than the peer.
  if (is_healthy() && is_round_in_flight()) {
    session.get_round_trip().add_sample(now - request_time, now);
  }
  round_time_ = probed_since_ = kNever;
  refusal_count_ = 0;
  if (has_probes_) {
    mtu_.on_round_complete(link_mtu, request_time);
  }
}

Time Path::get_fence_time(const PathDemand& demand, const PeerSession& session) const {
  // A fence on a path without frames of this mapping would discard those of an earlier one too
  // soon.
  const bool needs_proof = (demand.needs_drain || is_suspect_) && !is_drained(session);
  const bool is_undrainable =
      health_ >= Health::kDead || has_lost_frames_ || !session.can_mark(get_format(id_)) ||
      (health_ == Health::kSilent && !session.is_peer_overloaded() && demand.has_alternative);
  if (fence_ != Fence::kNone || !needs_proof || !is_undrainable || session.is_unleased() ||
      (get_format(id_) == wire::kOldFormat && session.is_handed_back())) {
    return kNever;
  }
  if (has_lost_frames_) {
    return fence_time_;
  }
  // What a fence discards has therefore taken kPathTimeout longer than the request.
  // Without a better path, a slow one is given the time to answer, but not the copies' lifetime.
  // A fence before its last round trip has passed would discard each repeat too.
  const Duration answer_time =
      std::max(std::min(2 * round_trip_, kSilenceDuration),
               health_ == Health::kSlow ? std::min(round_trip_, 2 * kSilenceDuration) : Duration{});
  // A crashed process's frames have no copies, so a fast clock must not shorten their timeout.
  const Duration timeout = (has_own_frames_ ? kPathTimeout : add_drift_margin(kPathTimeout)) +
                           (demand.has_replacement ? Duration{} : answer_time);
  const Time harmless_at =
      is_repeatable_ ? kDistantPast : std::min(get_loss_time(), last_sent_ + kSilenceDuration);
  return std::max({last_sent_ + timeout, harmless_at,
                   fence_time_ + RoundTripEstimator::kMinTimeout * (1 << refusal_count_)});
}

void Path::on_fence_requested(Time now) {
  fence_ = is_fence_reported() ? fence_ : Fence::kRequested;
  fence_time_ = now;
}

void Path::on_fence_refused(Time now) {
  if (is_fence_requested()) {
    // The request that follows a report is not repeated, and so needs no backoff.
    refusal_count_ += !is_fence_reported() && refusal_count_ < kMaxRefusalDoublingCount;
    fence_ = Fence::kNone;
    fence_time_ = now;
    // A marker that was still in flight explains one refusal. After two, the frames have arrived.
    if (has_lost_frames_ && refusal_count_ >= 2) {
      has_lost_frames_ = false;
      recheck_at_ = now + kRecheckInterval;
    }
  }
}

void Path::on_fence_reported(const wire::ControlMessage& reply, const PeerSession& session,
                             Time now) {
  // Requests take different paths, so only the receiver's clock tells which state is the later one.
  if (reply.cookie.incarnation == open_at_.incarnation && reply.cookie.time_ns < open_at_.time_ns) {
    return;
  }
  const Time request_time = get_request_time(reply);
  if (is_drained(session) || (!has_own_frames_ && request_time >= last_sent_)) {
    if (fence_ != Fence::kGranted) {
      on_fence_granted(request_time, now);
    }
  } else if (!is_fence_requested()) {
    fence_ = Fence::kReported;
    fence_time_ = now;
  }
}

void Path::on_fence_granted(Time request_time, Time now) {
  fence_ = Fence::kGranted;
  has_lost_frames_ = false;
  fence_time_ = now;
  advance_time(emptied_until_, request_time);
}

bool Path::has_state() const {
  return last_sent_ != kDistantPast || mtu_.is_measured() || fence_ != Fence::kNone ||
         !is_healthy();
}

void Path::save(state::Path& saved) const {
  saved.set_id(id_);
  saved.set_last_sent(write_time(last_sent_));
  saved.set_drained_until(write_time(std::max(marked_until_, emptied_until_)));
  saved.set_mtu(mtu_.is_confirmed() ? mtu_.get_limit() : 0);
  saved.set_health(static_cast<uint32_t>(health_));
  saved.set_fence(static_cast<uint32_t>(fence_));
  saved.set_failed_at(write_time(failed_at_));
  saved.set_is_suspect(is_suspect_);
  saved.set_has_own_frames(has_own_frames_);
}

void Path::restore(const state::Path& saved, uint16_t link_mtu, Time now) {
  check_state(saved.health() <= static_cast<uint32_t>(Health::kSlow) &&
                  saved.fence() <= static_cast<uint32_t>(Fence::kGranted),
              "path");
  last_sent_ = last_sent_before_request_ = inherited_until_ = read_time(saved.last_sent());
  marked_until_ = read_time(saved.drained_until());
  health_ = static_cast<Health>(saved.health());
  fence_ = static_cast<Fence>(saved.fence());
  fence_time_ = fence_ == Fence::kNone ? kDistantPast : now;
  failed_at_ = read_time(saved.failed_at());
  silent_since_ = now;
  is_suspect_ = saved.is_suspect();
  has_own_frames_ = saved.has_own_frames();
  if (saved.mtu() >= kMinPathMtu && saved.mtu() <= link_mtu) {
    mtu_.restore(saved.mtu());
  }
}

}  // namespace overlay::protocol
