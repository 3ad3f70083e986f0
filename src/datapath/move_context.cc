#include "datapath/move_context.h"

namespace overlay::datapath {
namespace {

/// A peer that has left this many retransmissions unanswered is asked for its capabilities.
constexpr unsigned kCapabilityCheckAttempt = 3;
constexpr protocol::Duration kSilenceResolution = std::chrono::milliseconds(100);

}  // namespace

wire::MoveMessage make_move_message(const Vm& vm, const Vm* source, unsigned attempt) {
  wire::MoveMessage message;
  message.set_vni(vm.key.vni);
  *message.mutable_vm() = vm.placement.get_current().to_message(vm.key.mac);
  if (source != nullptr) {
    *message.mutable_source() = source->placement.get_current().to_message(source->key.mac);
  }
  message.set_attempt(attempt);
  return message;
}

bool is_same_location(const wire::VmLocation& location, const Vm& vm) {
  return location.epoch() == vm.placement.get_current().epoch && location.host() == vm.host;
}

MoveContext::MoveContext(Context& engine, Tables& tables, LocalPorts& ports,
                         EngineObserver& observer, MoveForwarder& forwarder)
    : engine(engine),
      tables(tables),
      ports(ports),
      observer(observer),
      forwarder(forwarder),
      shared(engine.config.shared_state->moves) {}

bool MoveContext::uses_routes(wire::Ipv4Address host) const {
  const Peer* peer = tables.find_peer(host);
  return peer == nullptr ||
         (!peer->is_unmanaged() &&
          wire::has_capability(peer->get_capabilities().value_or(wire::kLocalCapabilities),
                               wire::Capability::kRoutes));
}

wire::LaneSet MoveContext::advance_flush(wire::Ipv4Address host, Flush& flush) {
  Peer* peer = tables.find_peer(host);
  return peer == nullptr ? wire::kAllLanes : peer->get_flushed_lanes(flush);
}

void MoveContext::direct_held_broadcasts(const Vm& member, wire::Ipv4Address host) {
  Peer* peer = tables.find_peer(host);
  if (peer == nullptr || peer->is_unmanaged() || !peer->has_held_frames()) {
    return;
  }
  std::vector<wire::MacAddress> macs;
  for (const auto& [mac, vm] : member.network->vms) {
    if (vm->host == host) {
      macs.push_back(mac);
    }
  }
  peer->direct_held_broadcasts(member.key.vni, macs);
}

const protocol::Grant* MoveContext::find_grant(const Vm& destination,
                                               wire::MacAddress source) const {
  const auto entry = grants.find({destination.key, source});
  return entry == grants.end() ? nullptr : &entry->second;
}

protocol::MoveTimer MoveContext::restore_timer(const Vm& vm, MoveWait wait) const {
  // A host that has just started must first have had the time to get an answer.
  return protocol::MoveTimer(std::min(
      read_silence(*engine.config.runtime_record, vm.key, vm.placement.get_current().epoch, wait),
      protocol::kMoveTimeout - kSilenceResolution));
}

void MoveContext::record_timer(const Vm& vm, MoveWait wait, protocol::Duration waited) {
  protocol::RuntimeRecord& record = *engine.config.runtime_record;
  const uint64_t epoch = vm.placement.get_current().epoch;
  const protocol::Duration recorded = read_silence(record, vm.key, epoch, wait);
  if (waited >= recorded + kSilenceResolution ||
      (waited == protocol::Duration{} && recorded > waited)) {
    record_silence(record, vm.key, epoch, wait, waited);
  }
}

void MoveContext::publish_location(uint32_t vni, const wire::VmLocation& location) {
  const LocationEvent event = {{vni, location.mac()}, protocol::Location::from_message(location)};
  if (tables.is_plausible(event.vm, event.location)) {
    shared.publish_location(event, *engine.config.runtime_record, observer);
  }
}

void MoveContext::send_message(wire::Ipv4Address host, wire::MoveMessage message) {
  if (host == get_address()) {
    publish_event(MessageEvent{host, std::make_shared<wire::MoveMessage>(std::move(message))});
    return;
  }
  if (Peer& peer = tables.get_or_add_peer(host);
      message.attempt() == kCapabilityCheckAttempt && !peer.get_capabilities()) {
    peer.request_answer();
  }
  const BatchKey key = {host, message.attempt() % 2 != 0};
  wire::MoveBatch& batch = batches_[key];
  // A message's tag and length take at most three bytes.
  if (batch.ByteSizeLong() + message.ByteSizeLong() + 3 > wire::kMaxPayloadSize) {
    send_batch(key, std::exchange(batch, {}));
  }
  *batch.add_messages() = std::move(message);
}

void MoveContext::send_reply(wire::Ipv4Address host, wire::MoveMessage reply) {
  deferred_replies_.push_back({shared.get_sequence(), host, std::move(reply)});
}

void MoveContext::send_batch(BatchKey key, const wire::MoveBatch& batch) {
  const std::string payload = batch.SerializeAsString();
  // Each batch takes the next lane, so that a dead path loses no request twice in a row.
  tables.get_or_add_peer(key.first).send_message(
      wire::kMoveBatch, {payload.begin(), payload.end()}, engine.now,
      ++batch_count_ * wire::kFormatCount + (key.second ? 1 : 0));
}

void MoveContext::flush_messages() {
  for (; !deferred_replies_.empty() && is_applied(deferred_replies_.front().sequence);
       deferred_replies_.pop_front()) {
    send_message(deferred_replies_.front().host, std::move(deferred_replies_.front().message));
  }
  for (const auto& [key, batch] : std::exchange(batches_, {})) {
    send_batch(key, batch);
  }
}

}  // namespace overlay::datapath
