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
      const auto encapsulation =
          get_marked_encapsulation(move, *source, get_backlog_mark(*source, frame->enqueued_at));
      context_.hold_pool.push(move.ingress.queue,
                              context_.hold_pool.allocate_for(move.vm->key.mac, validated,
                                                              encapsulation, frame->enqueued_at));
    } else {
      ++context_.counters[kDropUnknownSource];
    }
    context_.hold_pool.free(frame);
  }
  advance_relay(move);
  schedule_update();
}

bool Moves::admit_for_relay(const Move& move) {
  const EngineConfig& config = context_.config;
  const protocol::Time read_time =
      std::max(config.move_fences->read_times[config.worker_index].load(), move.started_at);
  const bool is_late = context_.now - read_time > kMaxHoldTime;
  context_.counters[kDropLateAfterMove] += is_late ? 1 : 0;
  return !is_late;
}

wire::RelayMark Moves::get_backlog_mark(const Vm& source, protocol::Time enqueued_at) {
  const wire::Ipv4Address address = context_.config.address;
  const Move* move = source.move;
  // The move of a source does not wait for backlogs, so its fence must not apply to these frames.
  if (move != nullptr && enqueued_at < read_fence(*move).egress_fenced_at) {
    return wire::get_origin_mark(move->old_host);
  }
  const wire::Ipv4Address origin = move != nullptr ? move->new_host : source.host;
  return origin == address ? wire::kLocalSourceMark : wire::get_origin_mark(origin);
}

std::shared_ptr<const Encapsulation> Moves::get_marked_encapsulation(Move& move, Vm& source,
                                                                     wire::RelayMark mark) {
  const std::shared_ptr<const Encapsulation>& plain = tables_.get_encapsulation(source);
  const Peer* peer = tables_.find_peer(move.new_host);
  if (peer == nullptr || peer->is_unmanaged() || peer->get_session().is_stock()) {
    return plain;
  }
  std::shared_ptr<const Encapsulation>& marked = move.marked_encapsulations[{plain, mark}];
  if (!marked) {
    marked = std::make_shared<Encapsulation>(plain->source, plain->tags, plain->may_omit_tags,
                                             context_.config.codecs, mark);
  }
  return marked;
}

void Moves::relay(Move& move, Vm& source, const ValidatedFrame& frame, wire::Ipv4Address origin) {
  relay_backlog(move);
  const bool is_local = origin == context_.config.address && source.port != nullptr;
  const auto encapsulation = get_marked_encapsulation(
      move, source, is_local ? wire::kLocalSourceMark : wire::get_origin_mark(origin));
  if (move.ingress.queue.empty() && context_.now <= ports_.get_order_limit(*move.vm->port)) {
    send_to_new_host(move, encapsulation, frame);
    return;
  }
  if (move.ingress.queue.empty()) {
    schedule_update();
  }
  ++context_.counters[kHeld];
  context_.hold_pool.push(
      move.ingress.queue,
      context_.hold_pool.allocate_for(move.vm->key.mac, frame, encapsulation, context_.now));
  publish_relay_order(move);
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
                 wire::is_origin_mark(frame.encapsulation->relay_mark);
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
