// Peer's timers and control messages.
#include "datapath/peer.h"

#include <bit>

#include "datapath/tables.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::kNever;
using protocol::Path;
using protocol::PathId;
using protocol::Time;
using wire::kLaneCount;
using wire::MessageType;

/// A busy peer is asked for a reply after this many frames, whatever the control budget says.
constexpr uint16_t kHeartbeatFrameCount = 256;
/// With two marker timeouts and protocol::kPathTimeout, a dead path is left within 200 ms.
constexpr Duration kPathCheckInterval = 40ms;
constexpr Duration kMaxPathCheckDelay = 6 * kPathCheckInterval;
/// A path with this many unacknowledged packets pauses once a reply is overdue.
constexpr uint32_t kWindowPacketCount = 3071;
/// A path that fills its window in 30 ms sends this many in protocol::kPathTimeout.
constexpr size_t kPausedWindowCount = 4;
/// Preflight gives up a path whose round has been unanswered for this long.
constexpr Duration kProbeTimeout = 2s;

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
  host.set_underlay_mtu(unmanaged_mtu_);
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
  unmanaged_mtu_ = host.underlay_mtu() == 0
                       ? context_.get_link_mtu()
                       : std::clamp<uint32_t>(host.underlay_mtu(), 576, context_.get_link_mtu());
  apply_policy();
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
  protocol::visit_lanes(std::exchange(unstamped_lanes_, 0), [&](uint8_t lane) {
    on_lane_sent(lane, protocol::get_format(admissions_[lane].path), context_.now);
  });
  if (context_.send_offload != nullptr && offload_poll_at_ == kNever &&
      (session_.is_unleased() || accepts_offload_)) {
    offload_poll_at_ = context_.now;
    schedule_.timers.emplace(offload_poll_at_, address_);
  }
}

void Peer::on_lane_sent(uint8_t lane, wire::Format format, Time sent_at) {
  lanes_.on_sent(lane, sent_at);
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
      context_.now);
}

void Peer::on_heartbeat_due(wire::Format format) {
  reset_heartbeat_countdown();
  if (session_.request_heartbeat(format, context_.now) ||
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

void Peer::on_agent_message(const wire::ControlMessage& message) {
  if (message.is_unmanaged) {
    return;
  }
  const bool was_unleased = session_.is_unleased();
  session_.on_agent_message();
  may_be_unmanaged_ = false;
  const bool has_returned = !wire::is_reply(message.type) && session_.on_peer_request();
  if (was_unleased != session_.is_unleased() || has_returned) {
    schedule_now();
  }
}

void Peer::send_request(const wire::ControlMessage& request) {
  wire::ControlMessage message = request;
  message.incarnation = context_.config.incarnation;
  message.worker = context_.config.worker_index;
  message.offered_formats = session_.get_usable_formats();
  if (message.type == MessageType::kLeaseRequest) {
    paths::SenderMapping mapping = lanes_.on_lease_request_sent(context_.now);
    if (may_have_unleased_frames()) {
      mapping.set_is_receiver_unmanaged(true);
      message.cookie = notice_cookie_.value_or(message.cookie);
    }
    // Without a lease, the next frame follows a reply, which sets `accepts_aliases_`.
    mapping.set_uses_aliases(!is_unmanaged_ && !session_.is_unleased() &&
                             (accepts_aliases_ || !session_.has_any_lease(context_.now)));
    mapping.set_count_seed(tracker_.get_count_seed());
    mapping.set_stream_id(repair_sender_ != nullptr ? repair_sender_->get_stream_id()
                                                    : wire::kNoStreamId);
    mapping.set_round_trip_ms(session_.get_round_trip().get_latest() / 1ms);
    mapping.set_is_unanswered(session_.is_silent(protocol::kShortSilence, context_.now));
    protocol::set_payload(message, mapping);
    // A request in another format says nothing about the port that the frames take.
    if (session_.get_last_sent(message.format) == session_.get_last_sent()) {
      reset_heartbeat_countdown();
    }
  }
  if (message.type == MessageType::kMarker && repair_sender_ != nullptr &&
      wire::has_sequence_option(message.format)) {
    auto marker = protocol::parse_payload<paths::Marker>(message);
    marker.set_stream_id(repair_sender_->get_stream_id());
    marker.set_next_number(
        repair_sender_->get_next_number(protocol::make_path_id(message.format, message.lane)));
    protocol::set_payload(message, marker);
  }
  if (message.type == protocol::kPathFenceRequest && repair_sender_ != nullptr) {
    auto fence = protocol::parse_payload<paths::FenceRequest>(message);
    fence.set_stream_id(repair_sender_->get_stream_id());
    fence.set_repeatable_paths(fence.paths() & ~get_unrepeatable_paths() &
                               ~repair_sender_->get_overtaken_paths());
    protocol::set_payload(message, fence);
  }
  if (message.type == protocol::kPathFenceRequest ||
      message.type == protocol::kMappingFenceRequest) {
    unleased_barrier_.on_fence_request(context_.now);
  }
  // A silent peer must not use up the checks of the others.
  if (message.type != MessageType::kMarker && !session_.is_retrying()) {
    context_.budget.on_request_sent(context_.now);
  }
  if (message.type == MessageType::kLeaseRequest || message.type == MessageType::kMarker) {
    transmitter_.add_path_test(address_, message.lane, message.format, message);
  } else {
    transmitter_.add_control_message(address_, message.lane, message.format, message);
  }
}

void Peer::send_message(MessageType type, std::vector<uint8_t> payload, Time request_time,
                        unsigned attempt, std::optional<uint8_t> worker) {
  wire::ControlMessage message = session_.make_routed_request(type, request_time, attempt);
  message.incarnation = context_.config.incarnation;
  message.worker = worker.value_or(context_.config.worker_index);
  message.payload = std::move(payload);
  transmitter_.add_control_message(address_, message.lane, message.format, message);
}

void Peer::send_reply(const wire::ControlMessage& request, std::vector<uint8_t> payload) {
  wire::ControlMessage reply = request;
  reply.type = static_cast<MessageType>(static_cast<uint8_t>(request.type) + 1);
  reply.payload = std::move(payload);
  transmitter_.add_reply(address_, reply);
}

void Peer::send_stage_notices() {
  for (const auto& [worker, reply_path] : inbound_.list_recent_workers(context_.now)) {
    send_stage_notice(worker, reply_path);
  }
}

void Peer::send_stage_notice(uint8_t worker_index, PathId path, wire::Cookie cookie) {
  const wire::Format format = protocol::get_format(path);
  const bool is_linked = wire::has_format(context_.policy.build_formats, format);
  transmitter_.add_control_message(
      address_, protocol::get_port_index(path), is_linked ? format : session_.get_target(),
      {.type = MessageType::kStageNotice, .worker = worker_index, .cookie = cookie});
}

void Peer::on_stage_notice(const wire::ControlMessage& notice) {
  session_.on_stage_notice(context_.now);
  accepts_aliases_ &= !notice.is_unmanaged;
  const bool is_about_fence = notice.cookie.incarnation != 0;
  if (is_about_fence) {
    notice_cookie_ = notice.cookie;
    answer_requested_at_ = context_.now;
  }
  if (session_.is_unleased() || (is_about_fence && may_have_unleased_frames())) {
    // The session asks an unmanaged host nothing. A reply that lists a fence closes
    // `unleased_barrier_`.
    send_request(
        session_.make_routed_request(MessageType::kLeaseRequest, context_.now, notice_count_++));
  }
}

void Peer::on_reply(const wire::ControlMessage& reply) {
  collect_offloaded_frames();
  lanes_.collect_send_times();
  const Time now = context_.now;
  session_.get_round_trip().detect_local_pause(timer_deadline_, now);
  context_.budget.on_reply(now);
  const auto status = protocol::parse_payload<paths::Status>(reply);
  if (reply.type == MessageType::kLeaseReply) {
    on_lease_reply(reply, status);
  } else if (reply.type == MessageType::kMarkerReply) {
    on_marker_reply(reply, status);
  } else if (reply.type == MessageType::kReceiptReply) {
    size_losses_.on_receipt_reply(reply, now);
  } else if (reply.type == protocol::kPathFenceReply) {
    on_path_fence_reply(reply, status);
  } else if (reply.type == protocol::kMappingFenceReply) {
    // Only the worker that answers this one's other requests sends its cookie and build.
    if (reply.is_granted) {
      session_.on_reply(reply, status.is_overloaded(), context_.now);
    }
    lanes_.on_mapping_fence_reply(reply, status, session_, now);
  } else if (reply.type == MessageType::kStageNotice) {
    on_stage_notice(reply);
  }
  // A probe's reply only adds to its round.
  if (reply.probe_size == 0) {
    schedule_now();
  }
}

void Peer::on_lease_reply(wire::ControlMessage reply, const paths::Status& status) {
  const Time request_time = protocol::get_request_time(reply);
  notice_cookie_.reset();
  notice_count_ = 0;
  session_.on_owner_report(reply.is_unmanaged);
  supports_loss_repair_ = wire::has_capability(reply.capabilities, wire::Capability::kLossRepair);
  accepts_offload_ = wire::has_capability(reply.capabilities, wire::Capability::kOffloadedPackets);
  if (!supports_loss_repair_) {
    repair_sender_.reset();
  }
  accepts_aliases_ = !reply.is_unmanaged;
  // The session takes this field as permission to send without a lease.
  reply.is_unmanaged =
      reply.is_unmanaged && unleased_barrier_.proves_no_fence(status, request_time);
  if (!reply.is_unmanaged) {
    on_agent_message(reply);
  }
  unleased_barrier_.on_lease_reply(status, request_time, context_.now);
  session_.on_reply(reply, status.is_overloaded(), context_.now);
  session_.on_lease_reply(reply, context_.now);
  lanes_.on_lease_reply(reply, status, session_, context_.now);
  if (request_time >= session_.get_newest_lease_reply()) {
    if (repair_sender_ != nullptr) {
      repair_sender_->on_lease_reply(status, request_time);
    }
    const protocol::PathSet incomplete_paths =
        tracker_.on_lease_reply(status, request_time, context_.now);
    protocol::visit_paths(status.is_overloaded() ? 0 : incomplete_paths, [&](PathId path) {
      lanes_.edit_path(path).on_last_frame_mismatch(request_time, session_, context_.now);
    });
  }
  large_frames_.on_lease_reply(request_time, context_.now);
  // A reply also ends the retransmissions that were to check later frames.
  protocol::advance_time(checked_until_,
                         status.is_overloaded() ? protocol::kDistantPast : request_time);
  if (path_check_at_ == kNever && checked_until_ < session_.get_last_sent()) {
    schedule_path_check();
  }
}

void Peer::on_marker_reply(const wire::ControlMessage& reply, const paths::Status& status) {
  session_.on_reply(reply, status.is_overloaded(), context_.now);
  const PathId path = protocol::make_path_id(reply.format, reply.lane);
  const bool is_fenced = protocol::has_path(status.fenced_paths(), path);
  protocol::MarkerVerdict verdict;
  // The kernel of an unmanaged host delivers frames that its overlayd does not see.
  if (status.last_frames_size() == 1 && status.last_frames(0).path() == path &&
      !reply.is_unmanaged && !is_fenced) {
    verdict = tracker_.on_marker_report(status.last_frames(0), protocol::get_request_time(reply),
                                        context_.now);
  }
  lanes_.edit_path(path).on_marker_reply(reply, is_fenced, session_, context_.get_link_mtu(),
                                         context_.now, verdict);
}

void Peer::on_uplink_error(const UplinkError& error,
                           const std::optional<wire::ControlMessage>& request,
                           wire::Bytes quoted_frame) {
  if (error.kind == UplinkError::Kind::kPortUnreachable) {
    session_.on_port_closed(error.format);
    // The peer is restarting. A frame that reached its next process would make this loss final.
    const std::optional<Time> sent_at =
        tracker_.find_send_time(protocol::make_path_id(error.format, error.lane), quoted_frame);
    if (sent_at && session_.revoke_grants(error.format, *sent_at)) {
      session_.request_lease(error.format);
      schedule_now();
    }
  }
  if (error.kind == UplinkError::Kind::kTooBig) {
    if (large_frames_.on_too_big_hint(protocol::make_path_id(error.format, error.lane),
                                      context_.now)) {
      schedule_now();
    }
  } else if (request && (request->type == MessageType::kLeaseRequest || session_.is_unleased())) {
    session_.on_port_unreachable(*request, context_.now);
    unleased_barrier_.on_probe_reply(protocol::get_request_time(*request), context_.now);
    schedule_now();
  } else if (session_.request_heartbeat(error.format, context_.now)) {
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
    return ring.packet_count >= kWindowPacketCount && ring.uncopied_until < ring.head->sent_at &&
           !context_.hold_pool.is_nearly_full({}, kPausedWindowCount * ring.byte_count);
  });
}

protocol::LaneDemand Peer::get_lane_demand() const {
  return {
      .holding_lanes = backlog_.get_holding_lanes(),
      .large_frame_lanes = backlog_.get_large_frame_lanes(),
      .unconfirmed_paths = large_frames_.get_unconfirmed_paths(),
      .probed_paths = probed_paths_,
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
  update_probed_paths();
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

protocol::LaneSet Peer::get_flushed_lanes(Flush& flush) {
  collect_offloaded_frames();
  flush_polled_at_ = context_.now;
  protocol::LaneSet holding_lanes = 0;
  for (uint8_t lane = 0; lane < kLaneCount; ++lane) {
    holding_lanes |= backlog_.holds_earlier_frame(lane, flush.requested_at) ? 1U << lane : 0;
  }
  if (std::exchange(flush.holding_lanes, holding_lanes) != holding_lanes ||
      flush.sent_at == kNever || backlog_.get_resent_at() >= flush.sent_at) {
    transmitter_.flush();
    context_.update_time();
    flush.sent_at = context_.now;
  }
  if (const Time sent_at = std::min(flush.sent_at, session_.get_last_sent());
      flush.needs_probe && session_.is_unleased() &&
      !unleased_barrier_.are_frames_drained(sent_at, context_.now)) {
    context_.update_time();
    if (unleased_barrier_.poll_drain_probe(sent_at, context_.now)) {
      send_unleased_probe();
    }
    return context_.config.dscp_classes.get_covered_buckets(flush.flushed_lanes);
  }
  for (uint8_t lane = 0; lane < kLaneCount; ++lane) {
    if (protocol::has_lane(flush.holding_lanes | flush.flushed_lanes, lane)) {
      continue;
    }
    // An unmanaged host acknowledges nothing.
    if (!session_.is_unleased() && !lanes_.is_lane_flushed(lane, session_, flush.sent_at)) {
      request_flush(wire::kAllFormats, flush.sent_at);
    } else if (session_.is_unleased() || !size_losses_.has_frames(lane, flush.sent_at)) {
      // After a move, a too-big signal could no longer be routed.
      flush.flushed_lanes |= 1U << lane;
    }
  }
  return context_.config.dscp_classes.get_covered_buckets(flush.flushed_lanes);
}

void Peer::request_flush(wire::FormatSet formats, Time time) {
  if (flush_time_ < time || (formats & ~flushed_formats_) != 0) {
    flush_time_ = context_.now;
    flushed_formats_ |= formats;
    schedule_now();
  }
}

bool Peer::release_format(wire::Format format, Time time) {
  flush_polled_at_ = context_.now;
  transmitter_.flush();
  collect_offloaded_frames();
  if (session_.revoke_grants(format, time)) {
    revoke_offloaded_lanes();
    renewal_times_[format] = protocol::kDistantPast;
    schedule_now();
  }
  // The lease may be one that the peer has granted since.
  const Time last_sent =
      std::max(session_.get_last_sent(format), context_.lane_record.get_start_time());
  const bool is_drained = lanes_.is_flushed(wire::to_set(format), session_, last_sent);
  if (!is_drained) {
    request_flush(wire::to_set(format), last_sent);
  }
  return is_drained;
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

void Peer::purge_network(uint32_t vni) {
  size_losses_.purge_network(vni);
  context_.sent_packets.purge_network(vni, context_.now);
}

void Peer::start_probe(uint32_t lane_count) {
  probe_started_at_ = context_.now;
  for (wire::Format format : wire::kFormats) {
    for (size_t port = 0; port < (lane_count == 0 ? kLaneCount : lane_count) && port < kLaneCount &&
                          wire::has_format(context_.policy.build_formats, format);
         ++port) {
      const PathId path = protocol::make_path_id(format, port);
      lanes_.edit_path(path).get_mtu().start_check();
      probed_paths_ |= protocol::to_path_set(path);
    }
  }
  schedule_now();
}

void Peer::update_probed_paths() {
  protocol::visit_paths(probed_paths_, [&](PathId id) {
    const Path& path = lanes_.get_path(id);
    const bool has_timed_out =
        path.is_round_in_flight() &&
        context_.now - std::max(path.get_round_time(), probe_started_at_) >= kProbeTimeout;
    if (has_timed_out || !path.get_mtu().needs_round() || session_.is_unleased() ||
        !session_.can_mark(protocol::get_format(id))) {
      probed_paths_ &= ~protocol::to_path_set(id);
    }
  });
}

}  // namespace overlay::datapath
