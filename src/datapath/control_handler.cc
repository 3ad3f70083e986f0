#include "datapath/control_handler.h"

#include <fmt/format.h>

#include "protocol/legacy_witness.h"

namespace overlay::datapath {
namespace {

using wire::ControlMessage;
using wire::MessageType;

/// Requests beyond this are ignored, and their senders repeat them.
constexpr size_t kMaxDeferredRequestCount = 8192;
constexpr protocol::Duration kTakeOverCheckInterval = std::chrono::microseconds(200);
constexpr protocol::Duration kReadCheckInterval = std::chrono::milliseconds(100);

bool is_answered_while_starting(const ControlMessage& request) {
  return request.type == protocol::kWitnessRequest || protocol::is_legacy_witness_request(request);
}

}  // namespace

ControlHandler::ControlHandler(Context& context, Transmitter& transmitter, Uplink& uplink,
                               LocalPorts& ports, Tables& tables, Moves& moves,
                               protocol::Responder& responder, EngineObserver& observer)
    : context_(context),
      transmitter_(transmitter),
      uplink_(uplink),
      ports_(ports),
      tables_(tables),
      moves_(moves),
      responder_(responder),
      observer_(observer) {}

void ControlHandler::handle_packet(const InboundPacket& packet, wire::Bytes frame) {
  const EngineConfig& config = context_.config;
  Peer* peer = tables_.find_peer(packet.source);
  if (peer == nullptr) {
    ++context_.counters[kDropUnknownSource];
    return;
  }
  std::optional<ControlMessage> message =
      wire::decode_control_frame(frame, packet.source, config.address, config.control_keys);
  if (!message) {
    ++context_.counters[kDropControlInvalid];
    return;
  }
  protocol::translate_legacy_witness_reply(*message);
  const MessageRole role = get_role(message->type);
  if (config.is_starting && role != MessageRole::kReply && !is_answered_while_starting(*message)) {
    return;
  }
  if (role != MessageRole::kRequest && message->worker != config.worker_index) {
    if (message->worker < config.worker_count) {
      observer_.on_redirect(message->worker, packet);
    }
    return;
  }
  if (!wire::is_known_format(message->reply_format) ||
      !wire::has_format(context_.policy.build_formats, message->reply_format)) {
    message->reply_format = packet.format;
  }
  if (role == MessageRole::kRequest && !wire::is_payload_type(message->type)) {
    handle_request(*peer, packet, *message);
    return;
  }
  ++context_.counters[kControlReceived];
  if (role == MessageRole::kReply && !is_own_reply(*message)) {
    return;
  }
  peer->set_capabilities(message->capabilities);
  if (wire::is_payload_type(message->type)) {
    if (MessageHandler* handler = registrations_[static_cast<uint8_t>(message->type)].handler) {
      handler->on_message(*peer, packet, *message);
    }
  } else if (role == MessageRole::kNotice) {
    peer->on_reply(*message);
  } else if (message->type == MessageType::kMoveFlushReply) {
    moves_.on_flush_reply(packet.source, *message);
  } else if (wire::is_known_format(message->format)) {
    peer->on_agent_message(*message);
    peer->on_reply(*message);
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
  if (packet.source_port != expected_port ||
      (request.type != MessageType::kFenceRequest && request.format != packet.format) ||
      outer_size < request.probe_size) {
    ++context_.counters[kDropControlInvalid];
    return;
  }
  const EngineConfig& config = context_.config;
  if (request.type == MessageType::kLeaseRequest &&
      config.worker_index !=
          wire::select_receive_worker(packet.source, packet.source_port, config.worker_count)) {
    requested_reads_.push_back({.time = context_.now, .backlog_token = uplink_.mark_backlog()});
    return;
  }
  ++context_.counters[kControlReceived];
  peer.set_capabilities(request.capabilities);
  peer.on_agent_message(request);
  protocol::Responder::on_request(peer.get_inbound(), request, packet.format, context_.now);
  if (context_.now >= context_.kernel_may_receive_at) {
    peer.get_inbound().invalidate_receipts(context_.now);
  }
  if (!wire::is_known_format(request.format)) {
    // Only a fence can name another format than its packet's. This host delivers none of it.
    ControlMessage reply = responder_.make_reply(peer.get_inbound(), request, context_.now);
    reply.is_granted = true;
    transmitter_.add_reply(packet.source, reply);
  } else if (protocol::is_legacy_witness_request(request)) {
    witnesses_.answer_legacy_request(peer, request);
  } else if (request.type == MessageType::kMarker || request.type == MessageType::kReceiptRequest) {
    if (request.is_flush_marker && request.is_unmanaged) {
      order_all_backlogs();
    } else if (request.is_flush_marker) {
      moves_.order_backlogs(packet.source);
    }
    transmitter_.add_reply(packet.source,
                           responder_.make_reply(peer.get_inbound(), request, context_.now));
  } else if (request.type == MessageType::kMoveFlushRequest) {
    handle_move_flush(peer, packet, request);
  } else if (deferred_requests_.size() + take_over_requests_.size() < kMaxDeferredRequestCount &&
             moves_.may_grant_lease(packet.source)) {
    DeferredRequest deferred = {.source = packet.source,
                                .request = request,
                                .arrived_at = context_.now,
                                .backlog_token = uplink_.mark_backlog()};
    if (request.type == MessageType::kLeaseRequest && config.worker_count > 1 &&
        !have_all_workers_read(peer.get_kernel_frames_end()) &&
        is_enabled(protocol::Safeguard::kTakeOverOrder)) {
      handle_request_after_take_over(packet, std::move(deferred));
    } else {
      deferred_requests_.push_back(std::move(deferred));
    }
  }
}

void ControlHandler::handle_request_after_take_over(const InboundPacket& packet,
                                                    DeferredRequest request) {
  for (uint32_t worker = 0; worker < context_.config.worker_count; ++worker) {
    if (worker != context_.config.worker_index) {
      observer_.on_redirect(worker, packet);
    }
  }
  requested_reads_.push_back({.time = context_.now, .backlog_token = request.backlog_token});
  take_over_requests_.push_back(std::move(request));
}

bool ControlHandler::have_all_workers_read(protocol::Time time) const {
  const EngineConfig& config = context_.config;
  return std::ranges::all_of(std::span(config.move_fences->read_times).first(config.worker_count),
                             [&](const auto& read_time) { return read_time.load() >= time; });
}

void ControlHandler::order_all_backlogs() {
  for (const auto& [vm, port] : ports_.get_all()) {
    if (!port->backlog.empty()) {
      ports_.add_barrier(*port, context_.now);
    }
  }
}

void ControlHandler::release_take_over_requests() {
  for (; !requested_reads_.empty() && is_backlog_read(requested_reads_.front().backlog_token);
       requested_reads_.pop_front()) {
    order_all_backlogs();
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

void ControlHandler::handle_move_flush(Peer& peer, const InboundPacket& packet,
                                       const ControlMessage& request) {
  Move* move = moves_.find_outgoing(request);
  ControlMessage reply = responder_.make_reply(peer.get_inbound(), request, context_.now);
  if (request.flush_kind == wire::FlushKind::kRelayed) {
    // It changes no state, so it needs no cookie.
    reply.is_granted = move == nullptr || !moves_.is_relaying(*move);
    if (reply.is_granted) {
      transmitter_.add_reply(packet.source, reply);
    } else {
      moves_.start_flush(*move, packet.source, reply);
    }
    return;
  }
  if (request.flush_kind == wire::FlushKind::kFence) {
    // Without such a move, this host accepts nothing from the old host.
    Move* incoming = moves_.find_incoming(request);
    reply.is_granted = incoming == nullptr ||
                       responder_.is_fresh(request.cookie, context_.now, incoming->started_at);
    if (reply.is_granted && incoming != nullptr) {
      moves_.fence_sender(*incoming, packet.source);
    }
    transmitter_.add_reply(packet.source, reply);
    return;
  }
  if (move == nullptr) {
    return;
  }
  if (request.flush_kind == wire::FlushKind::kEgress && !move->vm->port->is_polled) {
    // The VM's frames are on the lanes of the worker that polls its port. Ask each in turn.
    const EngineConfig& config = context_.config;
    const uint32_t next_worker = (config.worker_index + 1) % config.worker_count;
    if (next_worker !=
        wire::select_receive_worker(packet.source, packet.source_port, config.worker_count)) {
      observer_.on_redirect(next_worker, packet);
      return;
    }
  }
  if (responder_.is_fresh(request.cookie, context_.now, move->started_at)) {
    moves_.start_flush(*move, packet.source, reply);
  } else {
    transmitter_.add_reply(packet.source, reply);
  }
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
  if (codec != nullptr &&
      codec->decode_header(error.quoted_payload, header) == wire::DecodeResult::kOk) {
    request = wire::decode_control_frame(header.frame, config.address, error.destination,
                                         config.control_keys);
  }
  if (request && (request->incarnation != config.incarnation || request->format != error.format)) {
    request.reset();
  }
  peer->on_uplink_error(error, request);
}

bool ControlHandler::is_backlog_read(uint64_t token) const {
  return uplink_.is_backlog_read(token) || !is_enabled(protocol::Safeguard::kArrivalOrder);
}

void ControlHandler::run_deferred() {
  witnesses_.send_requests();
  release_take_over_requests();
  for (; !deferred_requests_.empty() && is_backlog_read(deferred_requests_.front().backlog_token);
       deferred_requests_.pop_front()) {
    const auto& [source, request, arrived_at, token] = deferred_requests_.front();
    if (Peer* peer = tables_.find_peer(source)) {
      protocol::InboundPeer& inbound = peer->get_inbound();
      if (context_.is_unmanaged) {
        responder_.on_implied_grant(wire::kVxlan, context_.now);
      }
      ControlMessage reply =
          request.type == MessageType::kLeaseRequest
              ? responder_.answer_lease(inbound, request, arrived_at, context_.now)
              : responder_.answer_fence(inbound, request, context_.now);
      if (request.type == MessageType::kFenceRequest && reply.is_granted) {
        reply.is_granted = context_.config.record_fence(context_.now + protocol::kFenceDuration);
      }
      transmitter_.add_reply(source, reply);
    }
  }
  if (!deferred_close_ && context_.now >= responder_.get_close_time()) {
    deferred_close_ = {.time = context_.now, .backlog_token = uplink_.mark_backlog()};
  }
  if (deferred_close_ && is_backlog_read(deferred_close_->backlog_token)) {
    responder_.close_formats(deferred_close_->time);
    deferred_close_.reset();
  }
  check_read_time();
}

protocol::Time ControlHandler::get_read_check_time() const {
  const EngineConfig& config = context_.config;
  return !moves_.empty()
             ? config.move_fences->read_times[config.worker_index].load() + kReadCheckInterval
             : protocol::kNever;
}

void ControlHandler::publish_read_time(protocol::Time time) const {
  std::atomic<protocol::Time>& read_time =
      context_.config.move_fences->read_times[context_.config.worker_index];
  read_time = std::max(read_time.load(), time);
}

void ControlHandler::check_read_time() {
  if (!read_check_ && context_.now >= get_read_check_time()) {
    read_check_ = {.time = context_.now, .backlog_token = uplink_.mark_backlog()};
  }
  if (read_check_ && uplink_.is_backlog_read(read_check_->backlog_token)) {
    publish_read_time(read_check_->time);
    read_check_.reset();
  }
}

protocol::Time ControlHandler::get_deadline() const {
  if (!deferred_requests_.empty() || !requested_reads_.empty() || deferred_close_ || read_check_) {
    return context_.now;
  }
  return std::min({responder_.get_close_time(), get_read_check_time(), take_over_check_at_,
                   witnesses_.get_deadline()});
}

}  // namespace overlay::datapath
