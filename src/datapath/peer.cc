// Peer's configuration, timers and choice of paths.
#include "datapath/peer.h"

#include "datapath/tables.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::kNever;
using protocol::Time;
using wire::kLaneCount;
using wire::MessageType;

/// A busy peer is asked for a reply after this many frames, whatever the control budget says.
constexpr uint16_t kHeartbeatFrameCount = 256;
/// A peer with this much in copies is asked as soon as its last request is answered, so that the
/// copies stay in the processor's caches.
constexpr size_t kReportedByteCount = size_t{1} << 20;
/// With two marker timeouts and protocol::kPathTimeout, a dead path is left within 200 ms.
constexpr Duration kPathCheckInterval = 40ms;
constexpr Duration kMaxPathCheckDelay = 6 * kPathCheckInterval;
/// A path with this many unacknowledged packets pauses once a reply is overdue.
constexpr uint32_t kWindowPacketCount = 3071;
/// A path that fills its window in 30 ms sends this many in protocol::kPathTimeout.
constexpr size_t kPausedWindowCount = 4;

}  // namespace

Peer::Peer(Context& context, Transmitter& transmitter, PeerSchedule& schedule, const Tables& tables,
           wire::Ipv4Address address)
    : context_(context),
      transmitter_(transmitter),
      address_(address),
      heartbeat_countdown_(kHeartbeatFrameCount),
      inbound_(*context.config.runtime_record, address),
      inbound_aliases_(*context.config.runtime_record, address, context.config.worker_index),
      tables_(tables),
      schedule_(schedule),
      unleased_barrier_(*context.config.runtime_record, address, context.now),
      session_(context.round_trip),
      lanes_(context.lane_record, address),
      backlog_(context),
      size_losses_({context.sent_packets, context.counters, context.too_big_signals, session_,
                    lanes_, address}),
      tracker_(context.sent_packets, size_losses_, session_, lanes_, address),
      large_frames_(tracker_, size_losses_, session_, lanes_) {}

void Peer::set_unmanaged(bool is_unmanaged) {
  schema::Host host;
  host.set_unmanaged(is_unmanaged);
  host.set_underlay_mtu(unleased_mtu_.get_configured_mtu());
  configure(host);
}

void Peer::configure(const schema::Host& host) {
  if (std::exchange(is_unmanaged_, host.unmanaged()) != host.unmanaged()) {
    kernel_frames_end_ = is_unmanaged_ ? kNever : context_.now + protocol::kSilenceDuration;
    // The peer's kernel sends no aliases, and no lease request that says so.
    inbound_aliases_.on_lease_request(/*uses_aliases=*/false, context_.now);
    // Unleased frames have no aliases, which the peer requires until a lease request says so.
    if (is_unmanaged_ && accepts_aliases_ && tables_.has_local_further_addresses()) {
      unleased_barrier_.require_reply();
    } else if (is_unmanaged_ && accepts_aliases_) {
      send_request(session_.make_routed_request(MessageType::kLeaseRequest, context_.now, 0));
    }
  }
  if (is_unmanaged_) {
    update_unleased_barrier();
  } else {
    unleased_barrier_.close_gate();
  }
  if (inbound_.is_exempt() && !host.exempt()) {
    context_.last_unleased = context_.last_sent[wire::kOldFormat] = context_.now;
  }
  inbound_.set_exempt(host.exempt());
  unleased_mtu_.configure(host.underlay_mtu(), context_.get_link_mtu());
  unleased_mtu_.set_route_mtu(context_.get_route_mtu(address_));
  apply_policy();
}

void Peer::apply_route_mtu() {
  unleased_mtu_.set_route_mtu(context_.get_route_mtu(address_));
  if (session_.is_unleased()) {
    update_admissions();
  }
}

void Peer::configure_session() {
  if (get_offloaded_lanes() != 0) {
    revoke_offloaded_lanes();
    schedule_now();
  }
  session_.configure(
      inbound_.is_exempt() ? protocol::make_exempt_policy(context_.policy) : context_.policy,
      is_unmanaged_ && unleased_barrier_.is_open(), context_.now);
  may_be_unmanaged_ = session_.may_be_unmanaged();
  renewal_times_.fill(protocol::kDistantPast);
}

void Peer::update_unleased_barrier() {
  const bool was_open = unleased_barrier_.is_open();
  const bool needs_request = unleased_barrier_.update_gate(context_.now);
  if (was_open != unleased_barrier_.is_open()) {
    configure_session();
  }
  if (needs_request) {
    answer_requested_at_ = context_.now;
    session_.request_reply();
    // After a hand-back the peer's overlayd has only the new format's port, which the session of a
    // build without that format does not try.
    if (!wire::has_format(context_.policy.build_formats, wire::kNewFormat)) {
      send_request(
          session_.make_request(MessageType::kLeaseRequest, wire::kNewFormat, 0, context_.now, 0));
    }
  }
}

void Peer::send_unleased_probe() {
  // Only the new format's port makes an unmanaged host answer.
  for (const wire::Format format : wire::kFormats) {
    send_request(session_.make_request(MessageType::kLeaseRequest, format, 0, context_.now, 0));
  }
}

void Peer::measure_unleased_round_trip() {
  if (unleased_barrier_.poll_round_trip_probe(context_.now)) {
    send_unleased_probe();
  }
}

void Peer::check_adoption() {
  if (session_.is_unleased() && has_recent_frames() &&
      context_.now - adoption_checked_at_ >= kPathCheckInterval) {
    adoption_checked_at_ = context_.now;
    send_unleased_probe();
  }
}

void Peer::apply_policy() {
  configure_session();
  if (has_recent_frames() ||
      std::min(timer_deadline_, unleased_barrier_.get_deadline()) != kNever ||
      (session_.has_any_lease(context_.now) && !session_.is_unleased())) {
    schedule_now();
  }
}

void Peer::schedule_now() {
  if (!is_ready_) {
    is_ready_ = true;
    schedule_.ready.push_back(address_);
  }
}

void Peer::prefetch_protocol_state() const {
  common::prefetch_object(this);
  lanes_.prefetch_paths();
  tracker_.prefetch_logs();
}

void Peer::on_timer(Time deadline) {
  if (deadline == offload_poll_at_) {
    offload_poll_at_ = kNever;
    schedule_now();
  }
  if (deadline == path_check_at_) {
    run_path_check();
  }
  if (deadline == timer_deadline_) {
    session_.get_round_trip().detect_local_pause(deadline, context_.now);
    timer_deadline_ = kNever;
    schedule_now();
  }
}

void Peer::on_batch_sent() {
  const Time now = context_.now;
  wire::FormatSet formats = 0;
  protocol::visit_lanes(std::exchange(unstamped_lanes_, 0), [&](uint8_t lane) {
    lanes_.on_sent(lane, now);
    formats |= wire::to_set(protocol::get_format(admissions_[lane].path));
  });
  for (; formats != 0; formats &= formats - 1) {
    on_format_sent(static_cast<wire::Format>(std::countr_zero(formats)), now);
  }
  if (context_.send_offload != nullptr && offload_poll_at_ == kNever &&
      (session_.is_unleased() || accepts_offload_)) {
    offload_poll_at_ = context_.now;
    schedule_.timers.emplace(offload_poll_at_, address_);
  }
}

void Peer::on_format_sent(wire::Format format, Time sent_at) {
  session_.on_sent(format, sent_at);
  // No stage waits for the frames to an exempt host.
  if (!inbound_.is_exempt()) {
    protocol::advance_time(context_.last_sent[format], sent_at);
    protocol::advance_time(context_.last_unleased,
                           session_.is_unleased() ? sent_at : protocol::kDistantPast);
  }
  if (!session_.is_unleased() && path_check_at_ == kNever) {
    schedule_path_check();
  }
}

void Peer::schedule_path_check() {
  // A check that has to wait is tried again at doubling intervals.
  const Duration idle_time = context_.now - session_.get_last_sent();
  const Duration interval =
      std::max({kPathCheckInterval, 2 * session_.get_round_trip().get_latest(), idle_time});
  path_check_at_ =
      context_.now + std::min(interval, kMaxPathCheckDelay - idle_time % kMaxPathCheckDelay);
  if (const Time renewal_time = session_.get_renewal_time(session_.get_target());
      renewal_time > context_.now) {
    path_check_at_ = std::min(path_check_at_, renewal_time);
  }
  schedule_.timers.emplace(path_check_at_, address_);
}

void Peer::run_path_check() {
  collect_offloaded_frames();
  path_check_at_ = kNever;
  const wire::Format format = session_.get_target();
  const Time last_sent = session_.get_last_sent();
  const protocol::FormatMonitor& monitor = session_.get_monitor(format);
  if (last_sent < (monitor.is_outstanding() ? monitor.get_requested_at() : checked_until_) ||
      session_.is_unleased() || context_.now - last_sent > protocol::kLeaseDuration) {
    return;
  }
  // No lease renewal follows the last frame of a burst, so its check cannot wait for the budget.
  if ((context_.now >=
           std::min(last_sent + kMaxPathCheckDelay, session_.get_renewal_time(format)) ||
       context_.budget.allows_check(context_.sum_format_counters(kSentVxlan), context_.now)) &&
      session_.request_heartbeat(format, context_.now)) {
    schedule_now();
  } else {
    schedule_path_check();
  }
}

void Peer::reset_heartbeat_countdown() {
  frame_rate_.add_frames(
      kHeartbeatFrameCount - std::exchange(heartbeat_countdown_, kHeartbeatFrameCount),
      context_.sum_format_counters(kSentVxlan), context_.now);
}

bool Peer::request_early_report(wire::Format format) {
  if (session_.is_unleased() || session_.get_monitor(format).needs_reply() ||
      context_.sent_packets.get_used_bytes() < kReportedByteCount ||
      tracker_.get_byte_count() < kReportedByteCount) {
    return false;
  }
  session_.request_lease(format);
  return true;
}

void Peer::on_heartbeat_due(wire::Format format) {
  reset_heartbeat_countdown();
  if (session_.request_heartbeat(format, context_.now) || request_early_report(format) ||
      (may_pause_ && session_.is_silent(protocol::kFullWindowTimeout, context_.now) &&
       get_full_window_paths() != 0)) {
    schedule_now();
  }
}

void Peer::on_unmanaged_traffic() {
  if (session_.on_unmanaged_traffic(context_.now)) {
    schedule_now();
  }
}

protocol::PathSet Peer::get_unrepeatable_paths() const {
  // The copies would have to wait in the hold pool, whose capacity is extended meanwhile.
  return backlog_.is_nearly_full(tracker_.get_byte_count())
             ? protocol::kAllPaths
             : tracker_.get_unrepeatable_paths(context_.now);
}

protocol::PathSet Peer::get_full_window_paths() const {
  // A pause that the hold pool cannot sustain would only displace other frames.
  return tracker_.select_paths([&](const SentRing& ring) {
    return ring.packet_count >= kWindowPacketCount &&
           std::max(ring.uncopied_until, ring.uncopied_tcp_until) < ring.head->sent_at &&
           !context_.hold_pool.is_nearly_full({}, kPausedWindowCount * ring.byte_count);
  });
}

protocol::LaneDemand Peer::get_lane_demand() const {
  return {
      .holding_lanes = backlog_.get_holding_lanes(),
      .large_frame_lanes = backlog_.get_large_frame_lanes(),
      .unconfirmed_paths = large_frames_.get_unconfirmed_paths(),
      .probed_paths = survey_.get_paths(),
      .unrepeatable_paths = get_unrepeatable_paths(),
      .flush_time = flush_time_,
      .flushed_formats = flushed_formats_,
      .is_moving = context_.now - flush_polled_at_ < protocol::kMaxFlushRetryInterval,
      .may_hold = !backlog_.is_nearly_full(),
      .may_pause = may_pause_,
      .full_window_paths = get_full_window_paths(),
      .is_host_silent = context_.now - protocol::kPathTimeout >= context_.budget.get_silent_since(),
      .offloaded_lanes = get_offloaded_lanes(),
      .may_repair = repair_sender_ != nullptr};
}

void Peer::select_paths() {
  // Lane decisions need true send times.
  if (unstamped_lanes_ != 0) {
    transmitter_.flush();
  }
  const bool is_bulk = frame_rate_.is_exceeded(context_.now);
  update_pausing();
  // Nothing drains the paths to an unmanaged host, so its lanes need the same ports in every
  // mapping.
  using enum protocol::LaneTable::Spread;
  lanes_.set_multipath_enabled(is_unmanaged_ ? kAllPorts : is_bulk ? kWithSparePort : kOnePort);
  const protocol::LaneTable::Changes changes =
      lanes_.select_paths(session_, get_lane_demand(), context_.now);
  context_.counters[kLaneSwitches] += changes.format_change_count;
  context_.counters[kLaneReroutes] += changes.port_change_count;
  if (changes.has_path_failed) {
    context_.budget.on_path_failed(context_.now);
  }
  backlog_.reserve_switch_memory(changes.switching_lanes);
  session_.retain_leases(changes.used_formats);
  for (uint8_t lane = 0; lane < kLaneCount; ++lane) {
    admissions_[lane].path = lanes_.get_lane(lane).get_path();
  }
  if (changes.revocable_lanes != 0) {
    revoke_offloaded_lanes(changes.revocable_lanes);
    select_paths();
  }
}

void Peer::run_protocol() {
  prefetch_protocol_state();
  collect_offloaded_frames();
  is_ready_ = false;
  if (context_.now - flush_polled_at_ > kMaxHoldTime) {
    flush_time_ = protocol::kDistantPast;
    flushed_formats_ = 0;
  }
  if (is_unmanaged_) {
    update_unleased_barrier();
  }
  if (session_.is_unleased() && !inbound_.is_exempt()) {
    context_.record_unleased_sending();
  }
  const bool has_offloaded_traffic = get_offloaded_lanes() != 0 && has_recent_traffic();
  if (session_.is_unleased() && has_offloaded_traffic) {
    session_.on_lease_used(wire::kOldFormat, context_.now);
  }
  if (unleased_barrier_.poll_probe(
          session_.is_unleased() && (has_held_frames() || has_offloaded_traffic), context_.now)) {
    send_unleased_probe();
  }
  if (!session_.is_unleased() && session_.is_silent(protocol::kFullWindowTimeout, context_.now)) {
    context_.budget.on_reply_overdue(
        session_.get_monitor(session_.get_target()).get_unanswered_since());
  }
  const bool is_waiting = has_held_frames() || needs_route_search();
  context_.counters[kFallbacks] +=
      session_.run_timers(context_.now, is_waiting, context_.budget) ? 1 : 0;
  const Time repair_deadline =
      repair_sender_ != nullptr ? repair_sender_->send_repairs(backlog_) : kNever;
  select_paths();
  release_frames();
  if (lanes_.has_found_path()) {
    select_paths();
    release_frames();
  }
  if (unstamped_lanes_ != 0) {
    transmitter_.flush();
  }

  // Requests are stamped later than every frame before them, and follow a closed lane's last one.
  protocol::LaneSet closed_lanes = 0;
  protocol::visit_lanes(get_offloaded_lanes(), [&](uint8_t lane) {
    closed_lanes |= lanes_.can_send(lane, session_, context_.now) ? 0 : 1U << lane;
  });
  revoke_offloaded_lanes(closed_lanes);
  context_.update_time();
  const Time now = context_.now;
  Time deadline = std::min({send_requests(), repair_deadline, unleased_barrier_.get_deadline(),
                            std::max(now, backlog_.get_release_time())});
  if (has_held_frames()) {
    last_held_at_ = now;
    if (context_.release_schedule) {
      deadline = std::min(deadline, now + ReleaseSchedule::kPollInterval);
      context_.hold_pool.extend_capacity(now + 1s);
    }
    const Duration size_timeout = get_size_timeout();
    backlog_.set_timeout(size_timeout);
    for (uint8_t lane = 0; lane < kLaneCount; ++lane) {
      if (lanes_.get_lane(lane).get_awaited_size() != 0 && backlog_.has_frames(lane)) {
        const Time due_at = backlog_.get_oldest_time(lane) + size_timeout;
        deadline = due_at > now ? std::min(deadline, due_at) : deadline;
      }
    }
    // A lane that waits for a switch stops using the old path when its lease ends.
    for (wire::Format format : wire::kFormats) {
      deadline = session_.get_expiry(format) > now ? std::min(deadline, session_.get_expiry(format))
                                                   : deadline;
    }
  }
  update_admissions();
  if (deadline < timer_deadline_) {
    timer_deadline_ = std::max(deadline, now);
    schedule_.timers.emplace(timer_deadline_, address_);
  }
  // Frames that follow are stamped later than the requests.
  context_.update_time();
}

Time Peer::send_requests() {
  const Time now = context_.now;
  survey_.update_paths(lanes_, session_, now);
  Time deadline = large_frames_.request_confirmations(now);
  const bool has_receipts = wire::has_capability(capabilities_.value_or(wire::kLocalCapabilities),
                                                 wire::Capability::kPathCounts);
  deadline = std::min(deadline, size_losses_.send_requests(has_receipts, *this, now));
  const protocol::LaneDemand demand = get_lane_demand();
  const bool is_active =
      now - std::max(session_.get_last_sent(), answer_requested_at_) < protocol::kLeaseDuration ||
      demand.holding_lanes != 0 || (demand.unconfirmed_paths | demand.probed_paths) != 0 ||
      lanes_.has_suspect_path() ||
      (lanes_.is_paused() && now - session_.get_last_sent() < kMaxHoldTime) ||
      !lanes_.is_flushed(demand.flushed_formats, session_, flush_time_);
  deadline = std::min(deadline, lanes_.send_requests(demand, is_active,
                                                     {session_, context_.budget, *this,
                                                      context_.get_link_mtu(), now}));
  tracker_.pin_paths(lanes_.get_fence_paths());
  return std::min(deadline,
                  session_.send_requests(now, is_active,
                                         demand.holding_lanes != 0 || needs_route_search(), *this));
}

bool Peer::can_admit_frames(uint8_t lane) const {
  return session_.get_max_tag_count() >= wire::kMaxTagCount &&
         lanes_.can_send(lane, session_, context_.now);
}

void Peer::update_admissions() {
  for (wire::Format format : wire::kFormats) {
    renewal_times_[format] = session_.get_renewal_time(format);
  }
  if (session_.is_unleased()) {
    Time& renewal_time = renewal_times_[wire::kOldFormat];
    renewal_time = unleased_barrier_.is_awaiting_probe(context_.now)
                       ? protocol::kDistantPast
                       : std::min(renewal_time, unleased_barrier_.get_probe_time());
  }
  if (is_delayed(context_.now)) {
    renewal_times_.fill(protocol::kDistantPast);
  }
  for (uint8_t lane = 0; lane < kLaneCount; ++lane) {
    const bool is_open = !backlog_.has_frames(lane) && can_admit_frames(lane);
    admissions_[lane].max_outer_size = is_open ? get_admitted_size(lane) : 0;
  }
  update_grants();
}

void Peer::close_lane(uint8_t lane) {
  admissions_[lane].max_outer_size = 0;
  revoke_offloaded_lanes(1U << lane);
}

bool Peer::needs_route_search() const {
  const Time requested_at = session_.has_peer_asked()
                                ? std::max(answer_requested_at_, flush_polled_at_)
                                : frames_waited_at_;
  return context_.now - requested_at < protocol::RoundTripEstimator::kMaxTimeout;
}

void Peer::request_answer(bool do_frames_wait) {
  answer_requested_at_ = context_.now;
  frames_waited_at_ = do_frames_wait ? context_.now : frames_waited_at_;
  if (session_.request_heartbeat(session_.get_target(), context_.now)) {
    schedule_now();
  }
}

void Peer::purge_network(uint32_t vni) { size_losses_.purge_network(vni); }

void Peer::start_probe(uint32_t lane_count) {
  survey_.start_survey(context_.policy.build_formats, lane_count, lanes_, context_.now);
  schedule_now();
}

}  // namespace overlay::datapath
