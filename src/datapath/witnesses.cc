#include "datapath/witnesses.h"

#include <xxhash.h>

#include "datapath/engine_implementation.h"
#include "protocol/legacy_witness.h"

namespace overlay::datapath {
namespace {

uint64_t hash_number(uint64_t number, uint64_t seed) {
  std::array<uint8_t, sizeof(number)> bytes;
  wire::store_big_endian(bytes.data(), number);
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

/// See TableSummary::digest. Both hosts have every VM of a shared network, so the result depends
/// only on the revision.
uint64_t compute_table_digest(const Tables& tables, wire::Ipv4Address requester,
                              wire::Ipv4Address responder) {
  uint64_t digest = 0;
  for (const auto& [vni, network] : tables.get_networks()) {
    uint64_t hash =
        XXH3_64bits_withSeed(network->name.data(), network->name.size(), hash_number(vni, digest));
    bool has_requester = false;
    bool has_responder = false;
    for (const auto& [mac, vm] : network->vms) {
      const wire::Ipv4Address host = vm->placement.get_listed().host;
      has_responder |= host == responder;
      if (host == requester) {
        has_requester = true;
        hash = hash_number(vm->tags.size(), hash_number(mac, hash));
        for (const uint32_t tag : vm->tags) {
          hash = hash_number(tag, hash);
        }
      }
    }
    digest = has_requester && has_responder ? hash : digest;
  }
  return digest;
}

}  // namespace

Witnesses& Engine::get_witnesses() { return implementation_->pipeline.control.get_witnesses(); }

Witnesses::Witnesses(Context& context, Transmitter& transmitter, Tables& tables,
                     ControlHandler& control)
    : context_(context), transmitter_(transmitter), tables_(tables) {
  control.register_handler(protocol::kWitnessRequest, MessageRole::kRequest, *this);
  control.register_handler(protocol::kWitnessReply, MessageRole::kReply, *this);
}

void Witnesses::start_watch(const protocol::WitnessWatch& watch, ObjectionHandler on_objection) {
  watch_ = watch;
  on_objection_ = std::move(on_objection);
}

bool Witnesses::admit_message(Peer& peer, const wire::ControlMessage& message) {
  if (!watch_ || !watch_->is_blocked(peer.get_address()) ||
      message.type == protocol::kWitnessReply || message.type == protocol::kWitnessRequest ||
      protocol::is_legacy_witness_request(message)) {
    return true;
  }
  const wire::Ipv4Address address = peer.get_address();
  if (watch_->is_witness(address)) {
    watch_->hasten_attempt(context_.now);
    return false;
  }
  // Release 0.2.0 would not answer.
  if (!wire::has_capability(message.capabilities, wire::Capability::kPayloads)) {
    return true;
  }
  if (const auto attempt = watch_->start_peer_attempt(address, context_.now)) {
    peer.send_message(protocol::kWitnessRequest,
                      protocol::encode_table_summary(
                          {tables_.get_revision(),
                           compute_table_digest(tables_, context_.config.address, address)}),
                      context_.now, *attempt);
  }
  return false;
}

void Witnesses::send_requests() {
  if (check_ != nullptr) {
    ask_witnesses(check_->get_pending_witnesses(), check_->advance_time(context_.now));
  } else if (watch_) {
    ask_witnesses(watch_->get_pending_witnesses(), watch_->advance_time(context_.now));
  }
  ask_witnesses(revision_check_.get_pending_witnesses(),
                revision_check_.advance_time(context_.now));
}

void Witnesses::ask_witnesses(const std::set<wire::Ipv4Address>& addresses,
                              std::optional<unsigned> attempt) {
  if (!attempt) {
    return;
  }
  for (const wire::Ipv4Address address : addresses) {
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

uint64_t Witnesses::find_required_revision(wire::Ipv4Address requester,
                                           wire::Bytes request_payload) const {
  const auto summary = protocol::decode_table_summary(request_payload);
  if (summary && summary->revision < tables_.get_revision() &&
      summary->digest != compute_table_digest(tables_, requester, context_.config.address)) {
    return summary->revision + 1;
  }
  return protocol::find_required_revision(tables_.get_witness_list(), requester);
}

void Witnesses::on_message(Peer& peer, const InboundPacket& /*packet*/,
                           const wire::ControlMessage& message) {
  const wire::Ipv4Address address = peer.get_address();
  if (message.type == protocol::kWitnessRequest) {
    const bool is_provisional =
        context_.config.is_starting || (watch_ && !watch_->get_pending_witnesses().empty());
    peer.send_reply(message, protocol::encode_witness_reply(
                                 find_required_revision(address, message.payload), is_provisional));
    return;
  }
  const uint64_t revision = protocol::decode_witness_reply(message.payload);
  revision_check_.on_answer(address, revision, context_.now);
  if (check_ != nullptr) {
    check_->on_answer(address, revision, context_.now);
  } else if (watch_ && watch_->on_answer(address, revision,
                                         protocol::is_provisional_witness_reply(message.payload))) {
    on_objection_({address, revision});
  }
}

}  // namespace overlay::datapath
