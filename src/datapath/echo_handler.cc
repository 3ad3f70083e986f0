#include "datapath/echo_handler.h"

#include "datapath/control_handler.h"

namespace overlay::datapath {

EchoHandler::EchoHandler(Context& context, Transmitter& transmitter, ControlHandler& control)
    : context_(context), transmitter_(transmitter) {
  control.register_handler(kEchoRequest, MessageRole::kRequest, *this);
  control.register_handler(kEchoReply, MessageRole::kReply, *this);
}

void EchoHandler::send_request(wire::Ipv4Address peer, wire::Format format, uint8_t port_index) {
  if (!wire::has_format(context_.policy.build_formats, format)) {
    return;
  }
  const uint8_t lane = port_index % wire::kLaneCount;
  transmitter_.add_path_test(
      peer, lane, format,
      {.type = kEchoRequest,
       .format = format,
       .lane = lane,
       .reply_format = format,
       .reply_lane = lane,
       .worker = static_cast<uint8_t>(context_.config.worker_index),
       .incarnation = context_.config.incarnation,
       .nonce = protocol::to_nonce(context_.now),
       .payload = std::vector<uint8_t>(port_index >= kFirstSweepingEchoIndex ? 1 : 0)});
}

void EchoHandler::handle_message(const InboundPacket& packet, const wire::ControlMessage& message) {
  // An echo must fail where NAT translates the source port, because leases and markers do.
  const uint8_t lane = message.type == kEchoRequest ? message.lane : message.reply_lane;
  if (!wire::is_lane_port(packet.source_port) || packet.source_port % wire::kLaneCount != lane) {
    ++context_.counters[kDropControlInvalid];
    if (message.type == kEchoReply) {
      uint8_t& count = translated_counts_[packet.source];
      count = std::min<size_t>(count + 1, wire::kLaneCount);
    }
    return;
  }
  if (message.type == kEchoRequest) {
    wire::ControlMessage reply = message;
    reply.type = kEchoReply;
    if (!message.payload.empty() &&
        (packet.source != swept_peer_ || context_.now - swept_at_ > protocol::kPathTimeout) &&
        context_.budget.try_reply_sweep(context_.now)) {
      swept_peer_ = packet.source;
      swept_at_ = context_.now;
      transmitter_.add_reply_sweep(packet.source, reply);
    } else {
      transmitter_.add_reply(packet.source, reply);
    }
  } else if (const auto count = translated_counts_.find(packet.source);
             count != translated_counts_.end()) {
    if (--count->second == 0) {
      translated_counts_.erase(count);
    }
  } else if (message.format == packet.format) {
    protocol::Time& time = replies_[{packet.source, packet.format}];
    time = std::max(time, protocol::get_request_time(message));
  }
}

}  // namespace overlay::datapath
