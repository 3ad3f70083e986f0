#include "datapath/control_handler.h"

#include <fmt/format.h>

#include "wire/message_generation.h"

namespace overlay::datapath {
namespace {

using wire::ControlMessage;
using wire::MessageType;

/// Requests beyond this are ignored, and their senders repeat them.
constexpr size_t kMaxDeferredRequestCount = 8192;
/// A worker that is this many frames behind its uplink asks it whether packets were lost. Peers
/// then suspect none of their paths, so a backlog alone must not count: a flood keeps one up.
constexpr uint64_t kOverloadFrameCount = 512;
/// Of the retransmissions that wait together, those this close to the newest are answered, because
/// each names another reply path. A burst of replies to all would delay the requester's frames.
constexpr protocol::Duration kMaxAnsweredRequestLag = std::chrono::milliseconds(400);
constexpr protocol::Duration kTakeOverCheckInterval = std::chrono::microseconds(200);

/// Release 0.4.0 repeats each witness request in this form, and would take the digest in a reply
/// for a table revision.
bool is_witness_marker(const ControlMessage& message) {
  return message.type == MessageType::kMarker && message.is_granted;
}

/// A VM may have moved to a host that the tables do not list yet, and `finalize` also tests the
/// pairs that share no network.
bool needs_no_peer(std::optional<MessageType> type) {
  return type == wire::kMoveBatch || type == kEchoRequest || type == kEchoReply;
}

/// For the frame that `error` quotes. Only an IP header shows the size of the whole frame.
TooBigSignal make_too_big_signal(const UplinkError& error, const wire::TunnelHeader& header) {
  const wire::LinkHeader link = wire::parse_link_header(header.frame);
  const wire::Bytes packet = header.frame.subspan(link.size);
  const uint32_t max_frame_size =
      error.mtu - wire::kOuterHeaderSize - (error.quoted_payload.size() - header.frame.size());
  size_t frame_size = 0;
  if (link.ether_type == wire::kEtherTypeIpv4 && packet.size() >= wire::kIpv4HeaderSize) {
    frame_size = link.size + wire::load_big_endian<uint16_t>(&packet[2]);
  } else if (link.ether_type == wire::kEtherTypeIpv6 && packet.size() >= wire::kIpv6HeaderSize) {
    frame_size = link.size + wire::kIpv6HeaderSize + wire::load_big_endian<uint16_t>(&packet[4]);
  }
  return {.vni = header.vni,
          .headers = {header.frame.begin(), header.frame.end()},
          .frame_size = std::max<uint32_t>(frame_size, max_frame_size + 1),
          .max_frame_size = max_frame_size,
          .is_suspected = frame_size <= max_frame_size};
}

}  // namespace

ControlHandler::ControlHandler(Context& context, Transmitter& transmitter, Uplink& uplink,
                               Tables& tables, Moves& moves, protocol::Responder& responder,
                               FencedFrames& fenced_frames, RepairReceiver& repair_receiver,
                               EngineObserver& observer)
    : context_(context),
      transmitter_(transmitter),
      uplink_(uplink),
      tables_(tables),
      moves_(moves),
      responder_(responder),
      fenced_frames_(fenced_frames),
      repair_receiver_(repair_receiver),
      observer_(observer) {
  register_handler(protocol::kRetransmissionRequest, MessageRole::kNotice, repair_receiver_);
  register_handler(protocol::kRetransmissionEnd, MessageRole::kRequest, repair_receiver_);
  register_handler(protocol::kRepairSegment, MessageRole::kRequest, repair_receiver_);
  register_handler(protocol::kPathFenceRequest, MessageRole::kRequest, fences_);
  register_handler(protocol::kPathFenceReply, MessageRole::kReply, fences_);
  register_handler(protocol::kMappingFenceRequest, MessageRole::kRequest, fences_);
  register_handler(protocol::kMappingFenceReply, MessageRole::kReply, fences_);
}

void ControlHandler::handle_packet(const InboundPacket& packet, wire::Bytes frame) {
  const EngineConfig& config = context_.config;
  Peer* peer = tables_.find_peer(packet.source);
  if (peer == nullptr && (config.is_starting || !needs_no_peer(wire::peek_message_type(frame)))) {
    ++context_.counters[kDropUnknownSource];
    return;
  }
  std::optional<ControlMessage> message =
      wire::decode_control_frame(frame, packet.source, config.address, config.control_keys);
  if (!message || !wire::is_supported_release(message->capabilities)) {
    ++context_.counters[kDropControlInvalid];
    return;
  }
  if (is_witness_marker(*message)) {
    return;
  }
  wire::convert_format_sets(*message);
  if (peer == nullptr && message->type != wire::kMoveBatch) {
    return handle_echo(packet, *std::move(message));
  }
  if (peer == nullptr) {
    peer = &tables_.get_or_add_peer(packet.source);
  }
  const MessageRole role = get_role(message->type);
  if (config.is_starting && role != MessageRole::kReply &&
      message->type != protocol::kWitnessRequest &&
      !lease_releases_.is_needed_for_leaving(*message)) {
    return;
  }
  if (role != MessageRole::kRequest && message->worker != config.worker_index) {
    if (message->worker < config.worker_count) {
      observer_.on_redirect(message->worker, packet);
    }
    return;
  }
  if (!witnesses_.admit_message(*peer, *message)) {
    return;
  }
  if (!wire::is_known_format(message->reply_format) ||
      !wire::has_format(context_.policy.build_formats, message->reply_format)) {
    message->reply_format = packet.format;
  }
  if (role != MessageRole::kReply && !message->is_unmanaged) {
    peer->check_adoption();
  }
  if (role == MessageRole::kRequest && !wire::is_payload_type(message->type)) {
    handle_request(*peer, packet, *message);
    return;
  }
  ++context_.counters[kControlReceived];
  if (role == MessageRole::kReply && !is_own_reply(*message)) {
    return;
  }
  // It would end a pause, and the held frames would overtake those that have expired since.
  if (message->type == MessageType::kLeaseReply &&
      protocol::get_request_time(*message) < uplink_.get_expired_until()) {
    return;
  }
  peer->set_capabilities(message->capabilities);
  if (wire::is_payload_type(message->type)) {
    if (MessageHandler* handler = registrations_[static_cast<uint8_t>(message->type)].handler) {
      handler->on_message(*peer, packet, *message);
    }
  } else if (role == MessageRole::kNotice) {
    peer->on_reply(*message);
  } else if (wire::is_known_format(message->format)) {
    if (message->type == MessageType::kLeaseReply && message->is_granted) {
      lease_releases_.record_held_lease(packet.source, message->format);
    }
    if (message->type == MessageType::kLeaseReply &&
        peer->is_unmanaged() != message->is_unmanaged &&
        protocol::get_request_time(*message) >= peer->get_session().get_answered_until()) {
      const auto status = protocol::parse_payload<paths::Status>(*message);
      tables_.learn_owner(
          *peer, message->is_unmanaged,
          message->is_unmanaged ? status.unmanaged_revision() : status.managed_revision());
    }
    peer->on_agent_message(*message);
    peer->on_reply(*message);
  }
}

void ControlHandler::handle_echo(const InboundPacket& packet, ControlMessage message) {
  const EngineConfig& config = context_.config;
  if (message.type == kEchoReply && message.worker != config.worker_index) {
    if (message.worker < config.worker_count) {
      observer_.on_redirect(message.worker, packet);
    }
  } else if (message.type == kEchoRequest || is_own_reply(message)) {
    ++context_.counters[kControlReceived];
    message.reply_format = packet.format;
    echo_handler_.handle_message(packet, message);
  }
}

void ControlHandler::register_handler(MessageType type, MessageRole role, MessageHandler& handler) {
  Registration& registration = registrations_[static_cast<uint8_t>(type)];
  if (!wire::is_payload_type(type) || registration.handler != nullptr) {
    throw std::logic_error(fmt::format("message type {} is taken", static_cast<int>(type)));
  }
  registration = {role, &handler};
}

MessageRole ControlHandler::get_role(MessageType type) const {
  if (wire::is_payload_type(type)) {
    return registrations_[static_cast<uint8_t>(type)].role;
  }
  if (type == MessageType::kStageNotice) {
    return MessageRole::kNotice;
  }
  return wire::is_reply(type) ? MessageRole::kReply : MessageRole::kRequest;
}

bool ControlHandler::is_own_reply(const ControlMessage& reply) const {
  const protocol::Time request_time = protocol::get_request_time(reply);
  return reply.incarnation == context_.config.incarnation && request_time <= context_.now &&
         request_time >= protocol::kDistantPast;
}

void ControlHandler::handle_request(Peer& peer, const InboundPacket& packet,
                                    const ControlMessage& request) {
  // A marker proves something only about the path that it really took.
  const size_t expected_port =
      wire::kFirstLanePort + request.worker * wire::kLaneCount + request.lane;
  const size_t outer_size = wire::kOuterHeaderSize + packet.payload.size();
  if (packet.source_port != expected_port || request.format != packet.format ||
      outer_size < request.probe_size) {
    ++context_.counters[kDropControlInvalid];
    return;
  }
  if (request.type == MessageType::kMarker &&
      !repair_receiver_.admit_marker(peer, packet, request,
                                     responder_.accepts(peer.get_inbound(), packet.format))) {
    return;
  }
  const EngineConfig& config = context_.config;
  if (request.type == MessageType::kLeaseRequest &&
      config.worker_index !=
          wire::select_receive_worker(packet.source, packet.source_port, config.worker_count)) {
    requested_reads_.push_back(
        {.time = context_.now, .backlog_token = uplink_.mark_backlog(), .source = packet.source});
    return;
  }
  ++context_.counters[kControlReceived];
  peer.set_capabilities(request.capabilities);
  peer.on_agent_message(request);
  if (request.type == MessageType::kLeaseRequest) {
    sender_limits_.on_lease_request(packet.source, request);
    // The kernel of an unmanaged host can send from the lanes' ports too.
    peer.get_inbound_aliases().on_lease_request(
        !request.is_unmanaged && !peer.is_unmanaged() &&
            protocol::parse_payload<paths::SenderMapping>(request).uses_aliases(),
        context_.now);
  }
  protocol::Responder::on_request(peer.get_inbound(), request, packet.format, context_.now);
  if (context_.now >= context_.kernel_may_receive_at) {
    peer.get_inbound().invalidate_receipts(context_.now);
  }
  OffloadedPaths offloaded_paths(context_.receive_offload, peer.get_inbound(), request.worker,
                                 context_.now);
  if (request.type == MessageType::kMarker) {
    fenced_frames_.on_marker(peer, request);
    offloaded_paths.collect_deliveries();
    transmitter_.add_reply(packet.source,
                           responder_.answer_marker(peer.get_inbound(), request, context_.now));
    offloaded_paths.update_grants(responder_);
  } else if (request.type == MessageType::kReceiptRequest) {
    offloaded_paths.collect_deliveries();
    ControlMessage reply = responder_.make_reply(peer.get_inbound(), request, context_.now);
    offloaded_paths.add_receipts(request, reply);
    transmitter_.add_reply(packet.source, reply);
  } else if (deferred_requests_.size() + take_over_requests_.size() < kMaxDeferredRequestCount) {
    DeferredRequest deferred = {.source = packet.source,
                                .request = request,
                                .arrived_at = context_.now,
                                .backlog_token = uplink_.mark_backlog(),
                                .received_count = context_.sum_format_counters(kReceivedVxlan)};
    if (config.worker_count > 1 &&
        !have_all_workers_read(get_unrecorded_frames_end(peer, request)) &&
        is_enabled(protocol::Safeguard::kTakeOverOrder)) {
      handle_request_after_take_over(packet, std::move(deferred));
    } else {
      defer_request(std::move(deferred));
    }
  }
}

void ControlHandler::defer_request(DeferredRequest deferred) {
  if (deferred_requests_.empty()) {
    newest_request_times_.clear();
  } else {
    const protocol::Time request_time = protocol::get_request_time(deferred.request);
    const auto entry = newest_request_times_.try_emplace(deferred.get_key(), request_time).first;
    protocol::advance_time(entry->second, request_time);
  }
  deferred_requests_.push_back(std::move(deferred));
}

bool ControlHandler::is_superseded(const DeferredRequest& deferred) const {
  const auto newest = newest_request_times_.find(deferred.get_key());
  return newest != newest_request_times_.end() &&
         protocol::get_request_time(deferred.request) <
             std::max(newest->second, protocol::kDistantPast) - kMaxAnsweredRequestLag;
}

protocol::Time ControlHandler::get_unrecorded_frames_end(const Peer& peer,
                                                         const ControlMessage& request) const {
  protocol::Time end = peer.get_kernel_frames_end();
  if (protocol::parse_payload<paths::SenderMapping>(request).is_unsettled()) {
    const protocol::Time complete_since = context_.config.runtime_record->get_complete_since();
    protocol::advance_time(end,
                           std::min(complete_since, context_.now) + protocol::kFormatCloseDelay);
  }
  return end;
}

void ControlHandler::handle_request_after_take_over(const InboundPacket& packet,
                                                    DeferredRequest request) {
  for (uint32_t worker = 0; worker < context_.config.worker_count; ++worker) {
    if (worker != context_.config.worker_index) {
      observer_.on_redirect(worker, packet);
    }
  }
  requested_reads_.push_back(
      {.time = context_.now, .backlog_token = request.backlog_token, .source = packet.source});
  take_over_requests_.push_back(std::move(request));
}

bool ControlHandler::have_all_workers_read(protocol::Time time) const {
  const EngineConfig& config = context_.config;
  return std::ranges::all_of(std::span(config.shared_state->read_times).first(config.worker_count),
                             [&](const auto& read_time) { return read_time.load() >= time; });
}

void ControlHandler::release_take_over_requests() {
  for (; !requested_reads_.empty() && is_backlog_read(requested_reads_.front().backlog_token);
       requested_reads_.pop_front()) {
    repair_receiver_.abandon_gaps(requested_reads_.front().source);
    publish_read_time(requested_reads_.front().time);
  }
  for (; !take_over_requests_.empty(); take_over_requests_.pop_front()) {
    DeferredRequest& request = take_over_requests_.front();
    if (have_all_workers_read(request.arrived_at)) {
      deferred_requests_.push_back(std::move(request));
    } else if (context_.now - request.arrived_at < protocol::kLeaseDuration) {
      break;
    }
  }
  take_over_check_at_ =
      take_over_requests_.empty() ? protocol::kNever : context_.now + kTakeOverCheckInterval;
}

void ControlHandler::handle_error(const UplinkError& error) {
  Peer* peer = tables_.find_peer(error.destination);
  if (peer == nullptr) {
    return;
  }
  const EngineConfig& config = context_.config;
  std::optional<ControlMessage> request;
  wire::TunnelHeader header;
  const wire::Codec* codec = transmitter_.get_control_codec(error.format);
  const bool has_header = codec != nullptr && codec->decode_header(error.quoted_payload, header) ==
                                                  wire::DecodeResult::kOk;
  if (has_header) {
    request = wire::decode_control_frame(header.frame, config.address, error.destination,
                                         config.control_keys);
  }
  if (error.kind == UplinkError::Kind::kTooBig && peer->lower_unleased_mtu(error.mtu) &&
      has_header && header.frame.size() >= wire::kEthernetHeaderSize) {
    ++context_.counters[kTooBig];
    context_.too_big_signals.push_back(make_too_big_signal(error, header));
  }
  if (request && (request->incarnation != config.incarnation || request->format != error.format)) {
    request.reset();
  }
  peer->on_uplink_error(error, request, has_header ? header.frame : wire::Bytes());
}

bool ControlHandler::is_backlog_read(uint64_t token) const {
  return uplink_.is_backlog_read(token) || !is_enabled(protocol::Safeguard::kArrivalOrder);
}

bool ControlHandler::has_uplink_overflowed() {
  const uint64_t count = uplink_.get_overflow_count();
  return std::exchange(uplink_overflow_count_, count) != count;
}

void ControlHandler::run_deferred() {
  repair_receiver_.run_timers();
  fenced_frames_.run_timers();
  witnesses_.send_requests();
  release_take_over_requests();
  fences_.answer_requests();
  for (; !deferred_requests_.empty() && is_backlog_read(deferred_requests_.front().backlog_token);
       deferred_requests_.pop_front()) {
    const auto& [source, request, arrived_at, token, received_count] = deferred_requests_.front();
    if (context_.sum_format_counters(kReceivedVxlan) - received_count > kOverloadFrameCount &&
        has_uplink_overflowed()) {
      responder_.on_overload(context_.now);
    }
    if (is_superseded(deferred_requests_.front())) {
      continue;
    }
    if (!moves_.get_notices().is_informed(source, request.incarnation)) {
      moves_.get_notices().inform_peer(
          source, request.incarnation, [this, withheld = deferred_requests_.front()] {
            if (context_.now - withheld.arrived_at < protocol::kMaxPacketLifetime) {
              deferred_requests_.push_back(withheld);
              deferred_requests_.back().received_count =
                  context_.sum_format_counters(kReceivedVxlan);
            }
          });
    } else if (Peer* peer = tables_.find_peer(source)) {
      if (!fenced_frames_.admit_lease_request(*peer, request)) {
        continue;
      }
      protocol::InboundPeer& inbound = peer->get_inbound();
      if (context_.is_unmanaged) {
        responder_.on_implied_grant(wire::kOldFormat, context_.now);
        lease_releases_.on_implied_grant(wire::kOldFormat);
      }
      OffloadedPaths offloaded_paths(context_.receive_offload, inbound, request.worker,
                                     context_.now);
      offloaded_paths.collect_deliveries();
      ControlMessage reply = responder_.answer_lease(inbound, request, context_.now,
                                                     tables_.get_revision(), context_.is_unmanaged);
      offloaded_paths.update_grants(responder_);
      lease_releases_.complete_lease_reply(source, request, reply);
      repair_receiver_.complete_lease_reply(*peer, request, reply);
      if (inbound.get_worker(request.worker, context_.now)
              .needs_reply_sweep(request, context_.now) &&
          peer->get_session().get_round_trip().get_congestion().get_backoff(context_.now) ==
              protocol::Duration{} &&
          context_.budget.try_reply_sweep(context_.now)) {
        transmitter_.add_reply_sweep(source, reply);
      } else {
        transmitter_.add_reply(source, reply);
      }
    }
  }
  if (!deferred_close_ && context_.now >= responder_.get_close_time()) {
    deferred_close_ = {.time = context_.now, .backlog_token = uplink_.mark_backlog()};
  }
  if (deferred_close_ && is_backlog_read(deferred_close_->backlog_token)) {
    repair_receiver_.abandon_gaps(std::nullopt,
                                  wire::kAllFormats & ~responder_.get_offered_formats());
    responder_.close_formats(deferred_close_->time);
    deferred_close_.reset();
    for (const auto& [address, peer] : tables_.get_peers()) {
      protocol::InboundPeer& inbound = peer->get_inbound();
      for (size_t worker = 0; worker < inbound.get_worker_count(); ++worker) {
        if (inbound.get_worker(worker, context_.now).offload != nullptr) {
          OffloadedPaths(context_.receive_offload, inbound, worker, context_.now)
              .update_grants(responder_);
        }
      }
    }
  }
  lease_releases_.advance_closing();
}

void ControlHandler::publish_read_time(protocol::Time time) const {
  std::atomic<protocol::Time>& read_time =
      context_.config.shared_state->read_times[context_.config.worker_index];
  read_time = std::max(read_time.load(), time);
}

protocol::Time ControlHandler::get_deadline() const {
  const auto has_due_entry = [this](const auto& queue) {
    return !queue.empty() && !uplink_.is_waiting_for_workers(queue.front().backlog_token);
  };
  if (has_due_entry(deferred_requests_) || has_due_entry(requested_reads_) || deferred_close_) {
    return context_.now;
  }
  return std::min({responder_.get_close_time(), take_over_check_at_, fences_.get_deadline(),
                   witnesses_.get_deadline(), lease_releases_.get_deadline(),
                   fenced_frames_.get_deadline(), repair_receiver_.get_deadline()});
}

}  // namespace overlay::datapath
