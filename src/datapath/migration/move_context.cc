#include "datapath/migration/move_context.h"

#include "wire/directed_copy.h"

namespace overlay::datapath {
namespace {

/// About what a request and its reply cost a worker.
constexpr protocol::Duration kPacingInterval = std::chrono::microseconds(30);
constexpr protocol::Duration kPacingBurst = 32 * kPacingInterval;

}  // namespace

wire::MoveMessage make_location_message(VmKey vm, const protocol::Location& location) {
  wire::MoveMessage message;
  message.set_vni(vm.vni);
  *message.mutable_vm() = location.to_message(vm.mac);
  return message;
}

wire::MoveMessage make_move_message(const Vm& vm, const Vm* source, unsigned attempt) {
  wire::MoveMessage message = make_location_message(vm.key, vm.placement.get_current());
  if (source != nullptr) {
    *message.mutable_source() = source->placement.get_current().to_message(source->key.mac);
  }
  message.set_attempt(attempt);
  return message;
}

bool is_same_location(const wire::VmLocation& location, const Vm& vm) {
  return location.version() == vm.placement.get_current().version && location.host() == vm.host;
}

bool has_unmanaged_member(const Network& network) {
  return std::ranges::any_of(network.vms,
                             [](const auto& entry) { return is_on_unmanaged_host(*entry.second); });
}

wire::Ipv4Address MoveContext::get_old_host(const Vm& vm) const {
  const protocol::Location& location = vm.placement.get_current();
  const auto missed = missed_moves.find(vm.key);
  return missed != missed_moves.end() && missed->second.version == location.version &&
                 engine.now < missed->second.expires_at
             ? missed->second.old_host
             : location.previous_host;
}

wire::LaneSet MoveContext::advance_flush(wire::Ipv4Address host, Flush& flush) {
  Peer* peer = flush.flushed_lanes == wire::kAllLanes ? nullptr : tables.find_peer(host);
  flush.needs_probe = true;
  // A proof from a peer that this boot has never sent to would cost a lease for nothing.
  const protocol::RuntimeRecord& record = *engine.config.runtime_record;
  if (peer == nullptr || (flush.sent_at == protocol::kNever && !peer->has_state() &&
                          engine.now - protocol::kFormatCloseDelay > record.get_complete_since() &&
                          record.list_entries(protocol::RecordKind::kHeldLease, host).empty())) {
    return flush.flushed_lanes = wire::kAllLanes;
  }
  const wire::LaneSet lanes = peer->get_flushed_lanes(flush);
  is_draining |= lanes != wire::kAllLanes;
  return lanes;
}

void MoveContext::direct_held_broadcasts(const Vm& member, wire::Ipv4Address host) {
  Peer* peer = tables.find_peer(host);
  if (peer == nullptr || peer->is_unmanaged() || !peer->has_held_frames()) {
    return;
  }
  std::vector<wire::MacAddress> macs;
  for (const auto& [mac, vm] : member.network->vms) {
    // No shared copy is made for the host of an unsettled VM, so this one predates the move.
    const protocol::Placement& placement = vm->placement;
    if (placement.is_settled()
            ? vm->host == host
            : placement.get_current().previous_host == host && placement.was_settled()) {
      macs.push_back(mac);
    }
  }
  peer->direct_held_broadcasts(member.key.vni, macs);
}

void MoveContext::release_frames_for(const Vm& vm, const std::set<VmKey>& kept_sources) {
  const auto is_for_vm = [&](const HeldFrame& frame) {
    return !kept_sources.contains(frame.owner) &&
           tables.has_address(vm, {frame.owner.vni, wire::get_addressed_vm(frame.get_bytes())});
  };
  if (vm.peer != nullptr) {
    vm.peer->take_frames(is_for_vm, released);
  }
}

void MoveContext::publish_event(wire::Ipv4Address sender, wire::MoveMessage message) {
  shared.publish_event({sender, std::make_shared<wire::MoveMessage>(std::move(message))}, observer);
}

bool MoveContext::may_send_paced_request() {
  const bool may_send = paced_until < engine.now + kPacingBurst;
  schedule_update(may_send ? protocol::kNever : paced_until);
  return may_send;
}

void MoveContext::on_paced_request() {
  paced_until = std::max(paced_until, engine.now) + kPacingInterval;
}

void MoveContext::send_message(wire::Ipv4Address host, wire::MoveMessage message) {
  if (host == get_address()) {
    publish_event(host, std::move(message));
    return;
  }
  wire::MoveBatch& batch = batches[host];
  // A message's tag and length take at most three bytes.
  if (batch.ByteSizeLong() + message.ByteSizeLong() + 3 > wire::kMaxPayloadSize) {
    send_batch(host, std::exchange(batch, {}));
  }
  *batch.add_messages() = std::move(message);
}

void MoveContext::send_notice(const Vm& vm, wire::Ipv4Address host, unsigned attempt,
                              const Vm* source) {
  wire::MoveMessage notice = make_move_message(vm, source, attempt);
  notice.set_location_nonce(engine.now.time_since_epoch().count());
  send_message(host, std::move(notice));
}

void MoveContext::send_chunks(const Vm& vm, protocol::TransferWriter& writer,
                              unsigned pull_attempt) {
  send_chunks(vm.host, make_move_message(vm, nullptr, pull_attempt), writer);
}

void MoveContext::send_chunks(wire::Ipv4Address host, const wire::MoveMessage& header,
                              protocol::TransferWriter& writer) {
  const protocol::Duration resend_interval =
      tables.get_or_add_peer(host).get_session().get_round_trip().get_timeout(0, engine.now);
  for (wire::TransferChunk& chunk : writer.poll_chunks(resend_interval, engine.now)) {
    wire::MoveMessage message = header;
    message.set_attempt(std::max(header.attempt(), writer.is_resending() ? kRandomPathAttempt : 0));
    *message.mutable_chunk() = std::move(chunk);
    send_message(host, std::move(message));
  }
}

void MoveContext::send_reply(wire::Ipv4Address host, wire::MoveMessage reply) {
  deferred_replies.push_back({shared.get_published_count(), host, std::move(reply)});
}

void MoveContext::send_batch(wire::Ipv4Address host, const wire::MoveBatch& batch) {
  Peer& peer = tables.get_or_add_peer(host);
  const std::string encoding = batch.SerializeAsString();
  const std::vector<uint8_t> payload(encoding.begin(), encoding.end());
  const auto send_copy = [&](unsigned path) {
    peer.send_message(wire::kMoveBatch, payload, engine.now, path);
  };
  const auto [lowest, highest] =
      std::ranges::minmax_element(batch.messages(), {}, &wire::MoveMessage::attempt);
  const unsigned attempt = highest->attempt();
  // Path 0 is the one on which the peer last answered a lease request, and path 1 its other format.
  // The first retransmissions may be due to congestion, so they add no copy.
  send_copy(lowest->attempt() == 1 && attempt == 1 ? 1 : 0);
  // A sequence of paths could stay in step with the timers, and miss the only ones that work.
  if (attempt >= kRandomPathAttempt) {
    send_copy(path_generator() % (wire::kLaneCount * wire::kFormatCount));
  }
  // The answer yields a path that works, and the peer's capabilities.
  if (attempt > 1) {
    peer.request_answer(
        std::ranges::any_of(batch.messages(), &wire::MoveMessage::has_pull_request));
  }
}

void MoveContext::flush_messages() {
  for (; !deferred_replies.empty() && shared.is_applied(deferred_replies.front().event_count);
       deferred_replies.pop_front()) {
    send_message(deferred_replies.front().host, std::move(deferred_replies.front().message));
  }
  for (const auto& [host, batch] : std::exchange(batches, {})) {
    send_batch(host, batch);
  }
}

}  // namespace overlay::datapath
