#include "datapath/echo_handler.h"

#include "datapath/control_handler.h"

namespace overlay::datapath {

EchoHandler::EchoHandler(Context& context, Transmitter& transmitter, ControlHandler& control)
    : context_(context), transmitter_(transmitter) {
  control.register_handler(kEchoRequest, MessageRole::kRequest, *this);
  control.register_handler(kEchoReply, MessageRole::kReply, *this);
}

void EchoHandler::send_request(wire::Ipv4Address peer, wire::Format format, uint8_t port_index) {
  if (wire::has_format(context_.policy.build_formats, format)) {
    transmitter_.add_control_message(peer, port_index, format,
                                     {.type = kEchoRequest,
                                      .format = format,
                                      .lane = port_index,
                                      .reply_format = format,
                                      .reply_lane = port_index,
                                      .worker = static_cast<uint8_t>(context_.config.worker_index),
                                      .incarnation = context_.config.incarnation,
                                      .nonce = protocol::to_nonce(context_.now)});
  }
}

void EchoHandler::on_message(Peer& /*peer*/, const InboundPacket& packet,
                             const wire::ControlMessage& message) {
  if (message.type == kEchoRequest) {
    wire::ControlMessage reply = message;
    reply.type = kEchoReply;
    transmitter_.add_reply(packet.source, reply);
  } else if (message.format == packet.format) {
    protocol::Time& time = replies_[{packet.source, packet.format}];
    time = std::max(time, protocol::get_request_time(message));
  }
}

}  // namespace overlay::datapath
