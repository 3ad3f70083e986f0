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
  port.report_waiting_too_big_events(observer_);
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

wire::RelayMark Moves::get_backlog_mark(const Vm& source, protocol::Time enqueued_at) {
  const wire::Ipv4Address address = context_.config.address;
  const Move* move = source.move;
  // The move of a source does not wait for backlogs, so its fence must not apply to these frames.
  if (const auto last = withdrawals_.find(source.key);
      last != withdrawals_.end() && enqueued_at < last->second.egress_fenced_at) {
    return wire::get_origin_mark(last->second.host);
  }
  if (move != nullptr && enqueued_at < read_fence(*move).egress_fenced_at) {
    return wire::get_origin_mark(move->old_host);
  }
  const wire::Ipv4Address origin = move != nullptr ? move->new_host : source.host;
  return origin == address ? wire::kLocalSourceMark : wire::get_origin_mark(origin);
}

std::shared_ptr<const Encapsulation> Moves::get_marked_encapsulation(Move& move, Vm& source,
                                                                     wire::RelayMark mark) {
  const std::shared_ptr<const Encapsulation>& plain = tables_.get_encapsulation(source);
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
  if (move.ingress.queue.empty() && is_new_host_known(move) &&
      context_.now <= ports_.get_order_limit(*move.vm->port)) {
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
  const VmKey key = move.vm->key;
  const bool is_unicast = !wire::is_multicast(frame.destination);
  const wire::MacAddress alias =
      wire::RelayAlias{wire::hash_mac(key.mac), encapsulation->relay_mark, is_unicast}.to_mac();
  // After the withdrawal, a release without marks would refuse a relayed frame in any case.
  const bool is_mark_expected = is_new_host_known(move)
                                    ? peer->get_session().accepts_relay_marks()
                                    : wire::is_origin_mark(encapsulation->relay_mark);
  if (!is_mark_expected || peer->is_unmanaged() || peer->get_session().is_stock() ||
      encapsulation->relay_mark == wire::kNoRelayMark || !move.has_unique_digest ||
      tables_.find_vm({key.vni, alias}) != nullptr) {
    peer->send_to(key.mac, encapsulation, frame);
  } else {
    peer->send_to(
        alias, encapsulation,
        is_unicast ? ValidatedFrame{frame.bytes, alias, frame.source | wire::kGroupBit} : frame);
  }
}

void Moves::start_relay(Move& move) {
  const uint32_t digest = wire::hash_mac(move.vm->key.mac);
  move.has_unique_digest = std::ranges::count(move.vm->network->vms, digest, [](const auto& entry) {
                             return wire::hash_mac(entry.first);
                           }) == 1;
  if (Peer* peer = tables_.find_peer(move.new_host); !is_new_host_known(move)) {
    peer->request_answer();
  }
}

bool Moves::is_new_host_known(const Move& move) const {
  const Peer* peer = tables_.find_peer(move.new_host);
  return peer == nullptr || peer->is_unmanaged() || peer->get_session().is_stock() ||
         peer->get_session().get_newest_lease_reply() >= move.started_at;
}

std::optional<wire::MacAddress> Moves::find_relayed_vm(uint32_t vni, wire::Ipv4Address old_host,
                                                       uint32_t digest) const {
  const auto find_in = [&](const auto& entries,
                           auto get_old_host) -> std::optional<wire::MacAddress> {
    for (auto entry = entries.lower_bound({vni, 0});
         entry != entries.end() && entry->first.vni == vni; ++entry) {
      if (wire::hash_mac(entry->first.mac) == digest && get_old_host(entry->second) == old_host) {
        return entry->first.mac;
      }
    }
    return std::nullopt;
  };
  const auto mac = find_in(moves_, [](const auto& move) { return move->old_host; });
  return mac ? mac : find_in(withdrawals_, [](const Withdrawal& entry) { return entry.host; });
}

std::optional<wire::MacAddress> Moves::find_local_vm(uint32_t vni, uint32_t digest) const {
  Network* network = tables_.find_network(vni);
  if (network == nullptr) {
    return std::nullopt;
  }
  tables_.update_members(*network);
  const auto has_digest = [&](const Vm* vm) { return wire::hash_mac(vm->key.mac) == digest; };
  if (std::ranges::count_if(network->local_vms, has_digest) != 1) {
    return std::nullopt;
  }
  return (*std::ranges::find_if(network->local_vms, has_digest))->key.mac;
}

RestoredFrame Moves::restore_frame(uint32_t vni, wire::Ipv4Address sender, wire::MutableBytes frame,
                                   bool is_complete) const {
  const wire::RestoredCopy copy = wire::restore_directed_copy(frame, is_complete);
  const wire::RelayAlias alias = wire::RelayAlias::from_mac(copy.vm);
  std::optional<wire::MacAddress> vm;
  if (tables_.find_vm({vni, copy.vm}) == nullptr) {
    vm = find_relayed_vm(vni, sender, alias.vm_digest);
    // A restart forgets the withdrawal, and `sender` uses aliases until it has applied it too.
    if (!vm && alias.mark != wire::kNoRelayMark && sender != context_.config.address) {
      vm = find_local_vm(vni, alias.vm_digest);
    }
  }
  if (!vm) {
    return {copy.vm, wire::kNoRelayMark, copy.frame};
  }
  if (alias.is_unicast) {
    wire::store_mac(copy.frame.data(), *vm);
  }
  return {*vm, alias.mark, copy.frame};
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
  const protocol::Time limit =
      move.is_withdrawn ? protocol::kNever : ports_.get_order_limit(*move.vm->port);
  const bool may_send = is_new_host_known(move) || move.is_withdrawn;
  if (!may_send && !queue.empty()) {
    peer->request_answer();
  }
  while (may_send && !queue.empty() && queue.front()->enqueued_at <= limit) {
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
  // The rest cannot wait for another worker's older frames any more. The new host refuses those
  // only behind a frame from the source's latest host.
  const protocol::Time limit = ports_.get_order_limit(*move.vm->port);
  context_.hold_pool.drop_if(
      move.ingress.queue,
      [&](const HeldFrame& frame) {
        const Vm* source = tables_.find_vm(frame.owner);
        const wire::RelayMark mark = frame.encapsulation->relay_mark;
        return frame.enqueued_at > limit && mark != wire::kLocalSourceMark &&
               (source == nullptr || mark != wire::get_origin_mark(source->get_final_host()));
      },
      kDropLateAfterMove);
  move.is_withdrawn = true;
  advance_relay(move);
}

void Moves::publish_relay_order(const Move& move) {
  const HeldFrame* oldest = move.ingress.queue.front();
  move.vm->port->oldest_relayed_at =
      std::min(move.relayed_since, oldest == nullptr ? protocol::kNever : oldest->enqueued_at);
  ports_.publish_order(*move.vm->port);
}

}  // namespace overlay::datapath
