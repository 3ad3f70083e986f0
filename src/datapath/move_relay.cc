// The part of Moves that passes frames on to the new host once the guest has left.
//
// Each worker relays on its own lanes. Its frames therefore count as waiting, in the port's
// BacklogOrder, until the new host has acknowledged a flush behind them.
#include "datapath/moves.h"
#include "wire/directed_copy.h"

namespace overlay::datapath {
namespace {

/// A stock host cannot restore a directed copy, and gets each broadcast from its sender.
bool can_relay(const Peer* peer, const ValidatedFrame& frame) {
  return peer != nullptr && (!peer->is_unmanaged() || !wire::is_multicast(frame.destination));
}

}  // namespace

void Moves::relay_backlog(Move& move) {
  LocalPort& port = *move.vm->port;
  // Their ICMP replies follow the guest, but only as frames that a tag rule may deny.
  for (const TooBigEvent& event : std::exchange(port.waiting_too_big_events, {})) {
    if (!port.backlog.empty()) {
      observer_.on_too_big(move.vm->key, event.headers, event.frame_size, event.ip_mtu);
    }
  }
  if (port.backlog.empty()) {
    return;
  }
  while (!port.backlog.empty()) {
    HeldFrame* frame = context_.hold_pool.pop(port.backlog);
    const ValidatedFrame validated = ValidatedFrame::from_bytes(frame->get_bytes());
    if (Vm* source = tables_.find_vm({move.vm->key.vni, validated.source})) {
      hold_for_relay(move, *source, validated, frame->enqueued_at);
    } else {
      ++context_.counters[kDropUnknownSource];
    }
    context_.hold_pool.free(frame);
  }
  advance_relay(move);
  schedule_update();
}

bool Moves::admit_for_relay(const Move& move, const Vm& source) {
  const EngineConfig& config = context_.config;
  const protocol::Time read_time =
      std::max(config.move_fences->read_times[config.worker_index].load(), move.started_at);
  // After the move, the new host refuses a relayed frame unless its source may run on this host.
  const bool is_late =
      context_.now - read_time > (source.port != nullptr ? kMinWithdrawalDelay : kMaxHoldTime);
  context_.counters[kDropLateAfterMove] += is_late ? 1 : 0;
  return !is_late;
}

void Moves::drop_relays_from(const Move& move, protocol::Time time) {
  const auto is_relayed = [&](const HeldFrame& frame) {
    return frame.owner == move.vm->key && frame.enqueued_at <= time &&
           !wire::is_too_big_reply(frame.get_bytes());
  };
  for (const auto& [key, other] : moves_) {
    if (key.vni != move.vm->key.vni || other->old_host != context_.config.address) {
      continue;
    }
    context_.hold_pool.drop_if(other->ingress.queue, is_relayed, kDropHoldTimeout);
    if (Peer* peer = tables_.find_peer(other->new_host)) {
      peer->drop_held_frames(is_relayed);
    }
  }
}

void Moves::relay(Move& move, Vm& source, const ValidatedFrame& frame) {
  relay_backlog(move);
  if (move.ingress.queue.empty() && context_.now <= ports_.get_order_limit(*move.vm->port)) {
    send_to_new_host(move, tables_.get_encapsulation(source), frame);
    return;
  }
  if (move.ingress.queue.empty()) {
    schedule_update();
  }
  ++context_.counters[kHeld];
  hold_for_relay(move, source, frame, context_.now);
  publish_relay_order(move);
}

void Moves::hold_for_relay(Move& move, Vm& source, const ValidatedFrame& frame,
                           protocol::Time enqueued_at) {
  context_.hold_pool.push(move.ingress.queue, context_.hold_pool.allocate_for(
                                                  move.vm->key.mac, frame,
                                                  tables_.get_encapsulation(source), enqueued_at));
}

void Moves::send_to_new_host(const Move& move,
                             const std::shared_ptr<const Encapsulation>& encapsulation,
                             const ValidatedFrame& frame) {
  Peer* peer = tables_.find_peer(move.new_host);
  if (!can_relay(peer, frame)) {
    ++context_.counters[kDropUnknownDestination];
    return;
  }
  ++context_.counters[kRelayed];
  peer->send_to(move.vm->key.mac, encapsulation, frame);
}

void Moves::advance_relay(Move& move) {
  if (move.old_host != context_.config.address) {
    return;
  }
  Peer* peer = tables_.find_peer(move.new_host);
  if (move.relayed_since != protocol::kNever &&
      (peer == nullptr || peer->advance_flush(move.relay_flush))) {
    move.relayed_since = protocol::kNever;
    last_event_ = context_.now;
  }
  HoldQueue& queue = move.ingress.queue;
  const protocol::Time limit = ports_.get_order_limit(*move.vm->port);
  while (!queue.empty() && queue.front()->enqueued_at <= limit) {
    HeldFrame* frame = context_.hold_pool.pop(queue);
    const wire::Bytes bytes = wire::is_directed_copy(frame->get_bytes())
                                  ? wire::restore_directed_copy({frame->data(), frame->size}).frame
                                  : frame->get_bytes();
    send_to_new_host(move, frame->encapsulation, ValidatedFrame::from_bytes(bytes));
    move.relayed_since = std::min(move.relayed_since, frame->enqueued_at);
    move.relay_flush = {.requested_at = context_.now};
    last_event_ = context_.now;
    context_.hold_pool.free(frame);
  }
  publish_relay_order(move);
}

void Moves::end_relay(Move& move) {
  relay_backlog(move);
  advance_relay(move);
  // These would pass frames that another worker has not been able to relay.
  context_.hold_pool.clear(move.ingress.queue, kDropLateAfterMove);
  if (Peer* peer = tables_.find_peer(move.new_host); peer != nullptr && !peer->is_unmanaged()) {
    peer->take_frames_for(move.vm->key, move.ingress.queue);
    context_.hold_pool.drop_if(
        move.ingress.queue,
        [&](const HeldFrame& frame) {
          const Vm* source = tables_.find_vm(frame.owner);
          return source == nullptr || source->port == nullptr ||
                 (source->move != nullptr && source->move->new_host == context_.config.address &&
                  (source->move->egress.phase != Move::Drain::Phase::kDone ||
                   frame.enqueued_at < source->move->egress_released_at));
        },
        kDropLateAfterMove);
  }
}

void Moves::publish_relay_order(const Move& move) {
  const HeldFrame* oldest = move.ingress.queue.front();
  move.vm->port->oldest_relayed_at =
      std::min(move.relayed_since, oldest == nullptr ? protocol::kNever : oldest->enqueued_at);
  ports_.publish_order(*move.vm->port);
}

}  // namespace overlay::datapath
