#include "datapath/witnesses.h"

#include "datapath/engine_implementation.h"
#include "protocol/legacy_witness.h"

namespace overlay::datapath {

Witnesses& Engine::get_witnesses() { return implementation_->pipeline.control.get_witnesses(); }

Witnesses::Witnesses(Context& context, Transmitter& transmitter, Tables& tables,
                     ControlHandler& control)
    : context_(context), transmitter_(transmitter), tables_(tables) {
  control.register_handler(protocol::kWitnessRequest, MessageRole::kRequest, *this);
  control.register_handler(protocol::kWitnessReply, MessageRole::kReply, *this);
}

void Witnesses::send_requests() {
  const std::optional<unsigned> attempt =
      check_ != nullptr ? check_->advance_time(context_.now) : std::nullopt;
  if (!attempt) {
    return;
  }
  for (const wire::Ipv4Address address : check_->get_pending_witnesses()) {
    Peer* peer = tables_.find_peer(address);
    if (peer == nullptr) {
      continue;
    }
    peer->send_message(protocol::kWitnessRequest, {}, context_.now, *attempt);
    // A silent witness may run release 0.2.0.
    for (const wire::Format format : wire::kFormats) {
      if (*attempt > 0 && wire::has_format(context_.policy.build_formats, format)) {
        const uint8_t lane = *attempt % wire::kLaneCount;
        transmitter_.add_control_message(
            address, lane, format,
            protocol::make_legacy_witness_request(format, lane, context_.config.incarnation));
      }
    }
  }
}

void Witnesses::answer_legacy_request(const Peer& peer, const wire::ControlMessage& request) {
  const uint64_t revision =
      protocol::find_required_revision(tables_.get_witness_list(), peer.get_address());
  transmitter_.add_reply(peer.get_address(),
                         protocol::make_legacy_witness_reply(request, revision));
}

void Witnesses::on_message(Peer& peer, const InboundPacket& /*packet*/,
                           const wire::ControlMessage& message) {
  if (message.type == protocol::kWitnessRequest) {
    peer.send_reply(message, protocol::encode_witness_reply(protocol::find_required_revision(
                                 tables_.get_witness_list(), peer.get_address())));
  } else if (check_ != nullptr) {
    check_->on_answer(peer.get_address(), protocol::decode_witness_reply(message.payload),
                      context_.now);
  }
}

}  // namespace overlay::datapath
