#include "datapath/peer.h"

#include <bit>

#include "wire/directed_copy.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::kNever;
using protocol::Lane;
using protocol::Time;
using wire::kLaneCount;
using wire::MessageType;

/// A busy peer is asked for a reply after this many frames, which is how a filtered port is
/// noticed.
constexpr uint16_t kHeartbeatFrameCount = 256;
constexpr Duration kMinHintInterval = 20ms;
/// A fraction of any uplink's receive queue.
constexpr uint32_t kReleaseWindowFrameCount = 1024;
/// Keeps a backlog shrinking on a slow or lossy path.
constexpr Duration kMaxReleasePause = 50ms;
/// A switch's backlog is younger, and a pause would add a round trip to its delay.
constexpr Duration kMinPausedBacklogAge = 10ms;
constexpr Duration kProbeTimeout = 2s;
/// A too-big reply may have to follow its guest to another host, so it must fit any path itself.
constexpr size_t kMaxQuoteSize = 1000;

}  // namespace

Peer::Peer(Context& context, Transmitter& transmitter, PeerSchedule& schedule,
           wire::Ipv4Address address)
    : context_(context),
      transmitter_(transmitter),
      address_(address),
      heartbeat_countdown_(kHeartbeatFrameCount),
      schedule_(schedule),
      session_(context.policy.build_formats, context.round_trip, context.now) {
  reset_lanes(context.now);
}

void Peer::reset_lanes(Time created_at) {
  created_at_ = created_at;
  for (uint8_t lane = 0; lane < kLaneCount; ++lane) {
    lanes_[lane].lane.initialize(lane, context_.policy.build_formats, created_at);
  }
}

Peer::~Peer() {
  for (LaneState& state : lanes_) {
    context_.hold_pool.clear(state.queue, kDropUnknownDestination);
    state.header_log.discard_before(context_.header_records, kNever);
  }
}

void Peer::configure(const schema::Host& host) {
  if (std::exchange(is_unmanaged_, host.unmanaged()) != host.unmanaged()) {
    kernel_frames_end_ = is_unmanaged_ ? kNever : context_.now + protocol::kSilenceDuration;
  }
  stock_mtu_ = host.underlay_mtu() == 0
                   ? context_.get_link_mtu()
                   : std::clamp<uint32_t>(host.underlay_mtu(), 576, context_.get_link_mtu());
  apply_policy();
}

void Peer::apply_policy() {
  session_.configure(context_.policy, is_unmanaged_, context_.now);
  may_be_stock_ = session_.may_be_stock();
  attention_times_.fill(protocol::kDistantPast);
  if (session_.has_any_lease(context_.now) || timer_deadline_ != kNever) {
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
  if (deadline == timer_deadline_) {
    timer_deadline_ = kNever;
    schedule_now();
  }
}

void Peer::hold(uint8_t lane, HeldFrame* frame, uint32_t broadcast_id) {
  frame->broadcast_id = broadcast_id;
  ++context_.counters[kHeld];
  ++release_budget_;
  // Behind other held frames, this one changes nothing that service() acts on.
  if (lanes_[lane].queue.empty()) {
    schedule_now();
  }
  admissions_[lane].max_outer_size = 0;
  context_.hold_pool.push(lanes_[lane].queue, frame);
}

void Peer::send_to(wire::MacAddress destination,
                   const std::shared_ptr<const Encapsulation>& encapsulation,
                   const ValidatedFrame& frame, uint32_t broadcast_id) {
  HeldFrame* held =
      context_.hold_pool.allocate_for(destination, frame, encapsulation, context_.now);
  // The lane is that of the original, which the flow's other frames take.
  hold(select_lane(wire::classify_flow(frame.bytes)), held, broadcast_id);
}

void Peer::on_batch_sent() {
  const Time now = context_.now;
  for (; unstamped_lanes_ != 0; unstamped_lanes_ &= unstamped_lanes_ - 1) {
    Lane& lane = lanes_[std::countr_zero(unstamped_lanes_)].lane;
    lane.on_sent(now);
    session_.on_sent(lane.get_format(), now);
    context_.last_sent[lane.get_format()] = now;
  }
  if (session_.is_stock()) {
    context_.last_unleased = now;
  }
}

void Peer::on_heartbeat_due(wire::Format format) {
  heartbeat_countdown_ = kHeartbeatFrameCount;
  if (session_.request_heartbeat(format, context_.now)) {
    schedule_now();
  }
}

void Peer::on_stock_traffic() {
  if (session_.on_stock_traffic(context_.now)) {
    schedule_now();
  }
}

void Peer::on_agent_message(const wire::ControlMessage& message) {
  if (message.is_unmanaged) {
    return;
  }
  const bool was_stock = session_.is_stock();
  session_.on_agent_message();
  may_be_stock_ = false;
  if (was_stock != session_.is_stock()) {
    schedule_now();
  }
}

void Peer::send_request(const wire::ControlMessage& request, wire::Format via) {
  wire::ControlMessage message = request;
  message.incarnation = context_.config.incarnation;
  message.worker = context_.config.worker_index;
  message.offered_formats = context_.policy.sent_formats | context_.policy.last_resort_formats;
  if (message.type == MessageType::kLeaseRequest) {
    // A request in another format says nothing about the port that the frames take.
    if (session_.get_last_sent(via) == session_.get_last_sent()) {
      heartbeat_countdown_ = kHeartbeatFrameCount;
    }
    large_frames_since_request_ = 0;
  }
  transmitter_.add_control_message(address_, message.lane, via, message);
}

wire::Format Peer::select_request_format(unsigned attempt) const {
  const wire::FormatSet build_formats = context_.policy.build_formats;
  const auto format =
      static_cast<wire::Format>((session_.get_target() + attempt) % wire::kFormatCount);
  return wire::has_format(build_formats, format)
             ? format
             : static_cast<wire::Format>(std::countr_zero(build_formats));
}

void Peer::send_message(MessageType type, std::vector<uint8_t> payload, Time request_time,
                        unsigned attempt, std::optional<uint8_t> worker) {
  const wire::Format format = select_request_format(attempt);
  wire::ControlMessage message = session_.make_request(
      type, format, attempt / wire::kFormatCount % kLaneCount, request_time, attempt / 3);
  message.incarnation = context_.config.incarnation;
  message.worker = worker.value_or(context_.config.worker_index);
  message.payload = std::move(payload);
  transmitter_.add_control_message(address_, message.lane, format, message);
}

void Peer::send_reply(const wire::ControlMessage& request, std::vector<uint8_t> payload) {
  wire::ControlMessage reply = request;
  reply.type = static_cast<MessageType>(static_cast<uint8_t>(request.type) + 1);
  reply.payload = std::move(payload);
  transmitter_.add_reply(address_, reply);
}

void Peer::send_stage_notices() {
  for (size_t worker = 0; worker < inbound_.workers.size(); ++worker) {
    const auto& last_heard = inbound_.workers[worker].last_heard;
    const auto newest = std::ranges::max_element(last_heard);
    const auto format = static_cast<wire::Format>(newest - last_heard.begin());
    if (context_.now - *newest < protocol::kLeaseDuration) {
      const bool is_linked = wire::has_format(context_.policy.build_formats, format);
      transmitter_.add_control_message(
          address_, 0, is_linked ? format : session_.get_target(),
          {.type = MessageType::kStageNotice, .worker = static_cast<uint8_t>(worker)});
    }
  }
}

void Peer::on_reply(const wire::ControlMessage& reply) {
  switch (reply.type) {
    case MessageType::kLeaseReply:
      on_lease_reply(reply);
      break;
    case MessageType::kMarkerReply:
      on_marker_reply(reply);
      break;
    case MessageType::kReceiptReply:
      lanes_[reply.lane].header_log.on_receipt_reply(context_.header_records, reply, context_.now,
                                                     get_loss_handler());
      break;
    case MessageType::kFenceReply:
      context_.counters[kFences] += session_.on_fence_reply(reply) ? 1 : 0;
      break;
    default:
      session_.on_stage_notice(context_.now);
      break;
  }
  // A probe's reply only adds to its round.
  if (reply.probe_size == 0) {
    schedule_now();
  }
}

void Peer::on_lease_reply(const wire::ControlMessage& reply) {
  session_.on_reply(reply);
  session_.on_lease_reply(reply, context_.now);
  confirm_large_frames(reply);
}

void Peer::on_marker_reply(const wire::ControlMessage& reply) {
  session_.on_reply(reply);
  LaneState& state = lanes_[reply.lane];
  const Lane::RoundResult result =
      state.lane.on_marker_reply(reply, session_, context_.get_link_mtu(), context_.now);
  if (result != Lane::RoundResult::kNone && reply.format == state.lane.get_format()) {
    settle_at_marker(reply, result == Lane::RoundResult::kMeasured);
  }
}

void Peer::on_uplink_error(const UplinkError& error,
                           const std::optional<wire::ControlMessage>& request) {
  if (error.kind == UplinkError::Kind::kTooBig) {
    LaneState& state = lanes_[error.lane % kLaneCount];
    if (!state.header_log.empty() && error.format == state.lane.get_format() &&
        context_.now - state.lane.get_mtu(error.format).get_measured_at() > kMinHintInterval) {
      state.lane.start_mtu_check(error.format);
      schedule_now();
    }
  } else if (request && request->type == MessageType::kLeaseRequest) {
    session_.on_port_unreachable(*request, context_.now);
    schedule_now();
  } else if (session_.request_heartbeat(error.format, context_.now)) {
    schedule_now();
  }
}

protocol::LaneDemand Peer::get_demand(uint8_t lane) const {
  return {.has_held_frames = !lanes_[lane].queue.empty(),
          .has_unconfirmed_frames = !lanes_[lane].header_log.empty(),
          .is_probed = lane < probed_lane_count_,
          .flush_time = flush_time_,
          .is_urgent = context_.now - flush_polled_at_ < protocol::kMaxFlushRetryInterval};
}

uint16_t Peer::get_size_limit(uint8_t lane) const {
  const Lane& state = lanes_[lane].lane;
  return session_.is_stock() ? stock_mtu_ : state.get_mtu(state.get_format()).get_limit();
}

Lane::Fit Peer::check_size(uint8_t lane, size_t outer_size, Time enqueued_at) {
  if (session_.is_stock()) {
    return outer_size <= stock_mtu_ ? Lane::Fit::kFits : Lane::Fit::kTooBig;
  }
  return lanes_[lane].lane.check_size(outer_size, enqueued_at, context_.now);
}

void Peer::release_frames(uint8_t lane) {
  LaneState& state = lanes_[lane];
  const wire::Format format = state.lane.get_format();
  admissions_[lane].format = format;
  for (;
       release_budget_ != 0 && !state.queue.empty() && state.lane.can_send(session_, context_.now);
       --release_budget_) {
    const HeldFrame& head = *state.queue.front();
    const Encapsulation& encapsulation = *head.encapsulation;
    const auto check_header = [&](const PrebuiltHeader& header) {
      return check_size(lane, wire::kOuterHeaderSize + header.size + head.size, head.enqueued_at);
    };
    const bool accepts_tags = encapsulation.tags.size() <= session_.get_max_tag_count();
    const PrebuiltHeader* header =
        &(accepts_tags ? encapsulation.tagged : encapsulation.untagged)[format];
    Lane::Fit fit = check_header(*header);
    if (fit == Lane::Fit::kTooBig && encapsulation.may_omit_tags) {
      header = &encapsulation.untagged[format];
      fit = check_header(*header);
      context_.counters[kTagsOmitted] += fit == Lane::Fit::kFits ? 1 : 0;
    }
    if (fit == Lane::Fit::kUnknown) {
      return;
    }
    session_.on_lease_used(format, context_.now);
    HeldFrame* frame = context_.hold_pool.pop(state.queue);
    if (fit == Lane::Fit::kFits) {
      transmit(lane, encapsulation, *header, ValidatedFrame::from_bytes(frame->get_bytes()),
               wire::classify_flow(frame->get_bytes()).ecn);
    } else {
      handle_oversize_frame(lane, *frame, *header);
    }
    transmitter_.free_after_flush(frame);
  }
}

void Peer::handle_oversize_frame(uint8_t lane, const HeldFrame& frame,
                                 const PrebuiltHeader& header) {
  const wire::Bytes bytes = frame.get_bytes();
  const uint32_t max_frame_size = get_size_limit(lane) - wire::kOuterHeaderSize - header.size;
  if (wire::is_fragmentable(bytes) && !wire::has_directed_trailer(bytes)) {
    ++context_.counters[kFragmented];
    const uint8_t ecn = wire::classify_flow(bytes).ecn;
    wire::fragment_ipv4(bytes, max_frame_size, [&](wire::Bytes fragment) {
      HeldFrame* copy = context_.hold_pool.allocate(ValidatedFrame::from_bytes(fragment), nullptr,
                                                    frame.owner, context_.now);
      transmit(lane, *frame.encapsulation, header, ValidatedFrame::from_bytes(copy->get_bytes()),
               ecn);
      transmitter_.free_after_flush(copy);
    });
    return;
  }
  if (frame.broadcast_id != 0 && std::exchange(context_.last_signalled_broadcast_id,
                                               frame.broadcast_id) == frame.broadcast_id) {
    return;
  }
  ++context_.counters[kTooBig];
  const wire::Bytes quoted = bytes.first(std::min(bytes.size(), kMaxQuoteSize));
  context_.too_big_signals.push_back({.vni = frame.encapsulation->source.vni,
                                      .headers = {quoted.begin(), quoted.end()},
                                      .frame_size = frame.size,
                                      .max_frame_size = max_frame_size});
}

Time Peer::get_release_time() const {
  return session_.get_answered_until() >= release_paused_at_
             ? protocol::kDistantPast
             : release_paused_at_ + kMaxReleasePause;
}

void Peer::finish_release() {
  is_releasing_ = std::exchange(release_budget_, 0) == 0;
  const auto has_old_backlog = [&](const LaneState& state) {
    return !state.queue.empty() &&
           context_.now - state.queue.front()->enqueued_at > kMinPausedBacklogAge;
  };
  if (is_releasing_ && !session_.is_stock() && std::ranges::any_of(lanes_, has_old_backlog)) {
    ++first_released_lane_;
    release_paused_at_ = context_.now;
    session_.request_reply();
  }
}

void Peer::service() {
  is_ready_ = false;
  // Lane decisions need true last-sent times.
  if (unstamped_lanes_ != 0) {
    transmitter_.flush();
  }
  context_.counters[kFallbacks] += session_.update(context_.now) ? 1 : 0;
  if (context_.now >= probe_started_at_ + kProbeTimeout) {
    probed_lane_count_ = 0;
  }
  const bool may_release = context_.now >= get_release_time();
  if (may_release) {
    // Frames that piled up while the lanes were blocked do not count as new.
    release_budget_ = kReleaseWindowFrameCount + (is_releasing_ ? release_budget_ : 0);
  }
  wire::FormatSet used_formats = 0;
  for (uint8_t offset = 0; offset < kLaneCount; ++offset) {
    const uint8_t lane = (first_released_lane_ + offset) % kLaneCount;
    LaneState& state = lanes_[lane];
    expire_large_frames(lane);
    protocol::LaneDemand demand = get_demand(lane);
    demand.has_unconfirmed_frames = needs_current_path(lane);
    const wire::Format previous_format = state.lane.get_format();
    context_.counters[kLaneSwitches] +=
        state.lane.select_format(session_, demand, context_.now) ? 1 : 0;
    if (state.lane.get_format() != previous_format) {
      state.header_log.on_format_changed(context_.now);
    }
    used_formats |= wire::to_set(state.lane.get_format());
    if (may_release) {
      release_frames(lane);
    }
  }
  if (may_release) {
    finish_release();
  }
  session_.retain_leases(used_formats);
  if (unstamped_lanes_ != 0) {
    transmitter_.flush();
  }

  // Requests are stamped later than every frame before them.
  context_.update_time();
  const Time now = context_.now;
  Time deadline = probed_lane_count_ != 0 ? probe_started_at_ + kProbeTimeout : kNever;
  bool is_active =
      now - std::max(session_.get_last_sent(), answer_requested_at_) < protocol::kLeaseDuration;
  if (now - flush_time_ > kMaxHoldTime) {
    flush_time_ = protocol::kDistantPast;
  }
  for (uint8_t lane = 0; lane < kLaneCount; ++lane) {
    const protocol::LaneDemand demand = get_demand(lane);
    Lane& state = lanes_[lane].lane;
    deadline =
        std::min({deadline, request_confirmation(lane),
                  state.send_markers(session_, demand, context_.get_link_mtu(), now, *this)});
    is_active |= demand.has_held_frames || demand.has_unconfirmed_frames || demand.is_probed ||
                 !state.is_flushed(session_, flush_time_);
  }
  deadline = std::min(deadline, session_.send_requests(now, is_active, has_held_frames(), *this));
  // A lane that waits for a switch falls back to the target when its old lease ends.
  for (wire::Format format : wire::kFormats) {
    if (has_held_frames() && session_.get_expiry(format) > now) {
      deadline = std::min(deadline, session_.get_expiry(format));
    }
  }
  deadline = is_releasing_ ? std::min(deadline, std::max(now, get_release_time())) : deadline;
  update_admissions();
  if (deadline < timer_deadline_) {
    timer_deadline_ = deadline;
    schedule_.timers.emplace(deadline, address_);
  }
}

void Peer::update_admissions() {
  for (wire::Format format : wire::kFormats) {
    attention_times_[format] = session_.get_attention_time(format);
  }
  const bool accepts_all_tags = session_.get_max_tag_count() >= wire::kMaxTagCount;
  for (uint8_t lane = 0; lane < kLaneCount; ++lane) {
    const LaneState& state = lanes_[lane];
    const bool is_open =
        accepts_all_tags && state.queue.empty() && state.lane.can_send(session_, context_.now);
    admissions_[lane] = {.max_outer_size = is_open ? get_size_limit(lane) : uint16_t{0},
                         .format = state.lane.get_format()};
  }
}

bool Peer::has_held_frames() const {
  return std::ranges::any_of(lanes_, [](const LaneState& state) { return !state.queue.empty(); });
}

void Peer::take_frames(const HoldPool::Predicate& predicate, HoldQueue& output) {
  HoldPool& pool = context_.hold_pool;
  for (LaneState& state : lanes_) {
    HoldQueue kept;
    while (!state.queue.empty()) {
      HeldFrame* frame = pool.pop(state.queue);
      pool.push(predicate(*frame) ? output : kept, frame);
    }
    while (!kept.empty()) {
      pool.push(state.queue, pool.pop(kept));
    }
  }
  schedule_now();
}

void Peer::direct_held_broadcasts(uint32_t vni, std::span<const wire::MacAddress> vms) {
  HoldPool& pool = context_.hold_pool;
  for (LaneState& state : lanes_) {
    HoldQueue output;
    while (!state.queue.empty()) {
      HeldFrame* frame = pool.pop(state.queue);
      const ValidatedFrame original = ValidatedFrame::from_bytes(frame->get_bytes());
      if (frame->owner.vni != vni || !wire::is_multicast(original.destination) ||
          wire::is_directed_copy(original.bytes)) {
        pool.push(output, frame);
        continue;
      }
      for (wire::MacAddress vm : vms) {
        if (vm != original.source) {
          HeldFrame* copy =
              pool.allocate_for(vm, original, frame->encapsulation, frame->enqueued_at);
          copy->broadcast_id = frame->broadcast_id;
          pool.push(output, copy);
        }
      }
      pool.free(frame);
    }
    while (!output.empty()) {
      pool.push(state.queue, pool.pop(output));
    }
  }
}

uint16_t Peer::get_flushed_lanes(Flush& flush) {
  flush_polled_at_ = context_.now;
  if (flush.sent_at == kNever || flush.holding_lanes != 0) {
    uint16_t holding_lanes = 0;
    for (uint8_t lane = 0; lane < kLaneCount; ++lane) {
      const HoldQueue& queue = lanes_[lane].queue;
      holding_lanes |=
          !queue.empty() && queue.front()->enqueued_at <= flush.requested_at ? 1U << lane : 0;
    }
    if (std::exchange(flush.holding_lanes, holding_lanes) != holding_lanes ||
        flush.sent_at == kNever) {
      transmitter_.flush();
      flush.sent_at = context_.now;
    }
  }
  for (uint8_t lane = 0; lane < kLaneCount; ++lane) {
    LaneState& state = lanes_[lane];
    if (((flush.holding_lanes | flush.flushed_lanes) >> lane & 1U) != 0) {
      continue;
    }
    // A stock host acknowledges nothing.
    if (session_.is_stock()) {
      flush.flushed_lanes |= 1U << lane;
    } else if (state.lane.is_flushed(session_, flush.sent_at)) {
      flush.flushed_lanes |= settle_large_frames(state, flush.sent_at) ? 1U << lane : 0;
    } else if (flush_time_ < flush.sent_at) {
      flush_time_ = context_.now;
      schedule_now();
    }
  }
  return flush.flushed_lanes;
}

void Peer::request_answer() {
  answer_requested_at_ = context_.now;
  if (session_.request_heartbeat(select_request_format(0), context_.now)) {
    schedule_now();
  }
}

void Peer::start_probe(uint32_t lane_count) {
  probed_lane_count_ = lane_count == 0 ? kLaneCount : std::min<size_t>(lane_count, kLaneCount);
  probe_started_at_ = context_.now;
  for (wire::Format format : wire::kFormats) {
    for (uint8_t lane = 0; lane < probed_lane_count_; ++lane) {
      lanes_[lane].lane.start_mtu_check(format);
    }
  }
  schedule_now();
}

}  // namespace overlay::datapath
