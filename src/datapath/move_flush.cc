// The half of Moves that answers other hosts' flush requests and markers.
#include "datapath/moves.h"

namespace overlay::datapath {

namespace {

/// A paused peer may have frames unread. After this long nobody holds a lease from it, and it
/// grants the next one only after reading them.
constexpr protocol::Duration kSkipDelay = protocol::add_drift_margin(protocol::kLeaseDuration);

bool may_have_unread_frames(const Peer& peer, protocol::Time now) {
  return peer.may_have_frames_in_flight() || now - peer.get_session().get_last_sent() < kSkipDelay;
}

/// False for a frame that the VM `vm` sent on another host than `address`, which only relays it.
bool was_sent_here(const HeldFrame& frame, VmKey vm, wire::Ipv4Address address) {
  return frame.owner == vm && frame.encapsulation != nullptr &&
         (!wire::is_origin_mark(frame.encapsulation->relay_mark) ||
          frame.encapsulation->relay_mark == wire::get_origin_mark(address));
}

}  // namespace

void Moves::order_backlogs(wire::Ipv4Address old_host) {
  ports_.flush();
  for (const auto& [key, move] : moves_) {
    if (move->old_host != old_host || context_.config.worker_count == 1) {
      continue;
    }
    tables_.update_members(*move->vm->network);
    for (const Vm* vm : move->vm->network->local_vms) {
      LocalPort& port = *vm->port;
      const bool is_relayed = vm == move->vm && old_host != context_.config.address;
      const protocol::Time previous_time = port.order_requested_at;
      for (const HeldFrame* frame = port.backlog.front(); frame != nullptr; frame = frame->next) {
        if (is_relayed || ValidatedFrame::from_bytes(frame->get_bytes()).source == key.mac) {
          port.order_requested_at = std::max(port.order_requested_at, frame->enqueued_at);
        }
      }
      if (port.order_requested_at != previous_time) {
        ports_.add_barrier(port, port.order_requested_at);
      }
    }
  }
}

Move* Moves::find_outgoing(const wire::ControlMessage& request) const {
  const Vm* vm = tables_.find_vm({request.vni, request.mac});
  return vm != nullptr && vm->move != nullptr && vm->move->old_host == context_.config.address
             ? vm->move
             : nullptr;
}

Move* Moves::find_incoming(const wire::ControlMessage& request) const {
  const Vm* vm = tables_.find_vm({request.vni, request.mac});
  return vm != nullptr && vm->move != nullptr && vm->move->new_host == context_.config.address
             ? vm->move
             : nullptr;
}

void Moves::start_flush(Move& move, wire::Ipv4Address requester,
                        const wire::ControlMessage& reply) {
  if (move.granted_flushes.contains({reply.incarnation, reply.nonce})) {
    wire::ControlMessage grant = reply;
    grant.is_granted = true;
    transmitter_.add_reply(requester, grant);
    return;
  }
  for (FlushJob& job : jobs_) {
    if (job.requester == requester && job.reply.incarnation == reply.incarnation &&
        job.reply.nonce == reply.nonce && job.vm == move.vm->key) {
      job.reply = reply;
      return;
    }
  }
  if (reply.flush_kind != wire::FlushKind::kRelayed) {
    move.fence->has_departed = true;
  }
  relay_backlog(move);
  if (reply.flush_kind == wire::FlushKind::kEgress) {
    forwarder_.read_port_empty(*move.vm->port);
  } else if (reply.flush_kind == wire::FlushKind::kIngress) {
    move.retargeted_senders.insert(get_sender_id(requester, reply.worker));
  }
  jobs_.push_back(
      {.vm = move.vm->key, .requester = requester, .reply = reply, .started_at = context_.now});
  schedule_update();
}

bool Moves::holds_ingress_from(VmKey vm) const {
  for (const auto& [key, move] : moves_) {
    for (const HeldFrame* frame = move->ingress.queue.front(); frame != nullptr;
         frame = frame->next) {
      if (was_sent_here(*frame, vm, context_.config.address)) {
        return true;
      }
    }
  }
  return false;
}

void Moves::restart_egress_flushes(uint32_t vni) {
  for (FlushJob& job : jobs_) {
    if (job.is_egress() && job.vm.vni == vni) {
      job = {.vm = job.vm,
             .requester = job.requester,
             .reply = job.reply,
             .started_at = job.started_at};
    }
  }
}

void Moves::list_peers(FlushJob& job) {
  const Move& move = *moves_.at(job.vm);
  std::set<wire::Ipv4Address> addresses = {move.new_host};
  if (job.is_egress()) {
    for (const auto& [mac, vm] : move.vm->network->vms) {
      addresses.insert({vm->host, vm->next_host, vm->previous_host});
    }
  }
  for (wire::Ipv4Address address : addresses) {
    const Peer* peer = tables_.find_peer(address);
    if (peer != nullptr &&
        (address == move.new_host || may_have_unread_frames(*peer, context_.now))) {
      job.peers.emplace_back(address, Flush{.requested_at = context_.now});
    }
  }
  job.has_listed_peers = true;
}

bool Moves::is_silent(const Peer& peer, const FlushJob& job) const {
  return context_.now - std::max(job.started_at, peer.get_session().get_answered_until()) >
         kSkipDelay;
}

void Moves::drop_frames_for_silent_peers(const FlushJob& job) {
  const auto is_from_vm = [&](const HeldFrame& frame) {
    return was_sent_here(frame, job.vm, context_.config.address);
  };
  for (const auto& [address, flush] : job.peers) {
    if (Peer* peer = tables_.find_peer(address); peer != nullptr && is_silent(*peer, job)) {
      peer->drop_held_frames(is_from_vm);
    }
  }
  for (const auto& [key, move] : moves_) {
    Peer* peer = tables_.find_peer(move->old_host == context_.config.address ? move->new_host
                                                                             : move->old_host);
    if (peer == nullptr || move->ingress.queue.empty()) {
      continue;
    }
    if (is_silent(*peer, job)) {
      context_.hold_pool.drop_if(move->ingress.queue, is_from_vm, kDropHoldTimeout);
      continue;
    }
    // A flush request gets no reply until it is granted, and the new host is not asked before the
    // drain ends, so both can look silent.
    for (Peer* awaited : {peer, tables_.find_peer(move->new_host)}) {
      if (awaited != nullptr && context_.now - awaited->get_session().get_answered_until() >
                                    protocol::kSilenceDuration / 8) {
        awaited->request_answer();
      }
    }
  }
}

void Moves::drop_unflushed_egress(const Move& move) {
  if (move.is_egress_flushed || !move.vm->port->is_polled || !tables_.find_peer(move.new_host) ||
      tables_.find_peer(move.new_host)->is_unmanaged()) {
    return;
  }
  context_.hold_pool.drop_if(
      [&](const HeldFrame& frame) {
        return was_sent_here(frame, move.vm->key, context_.config.address) &&
               !wire::is_too_big_reply(frame.get_bytes());
      },
      kDropLateAfterMove);
}

bool Moves::advance_relay_flushes(FlushJob& job) {
  if (job.relay_request_time == protocol::kNever) {
    context_.update_time();
    job.relay_request_time = job.relay_retry_at = context_.now;
    for (const auto& [key, move] : moves_) {
      if (key.vni == job.vm.vni && key != job.vm) {
        job.relayed_vms.push_back(key);
      }
    }
  }
  const bool is_due = context_.now >= job.relay_retry_at;
  std::erase_if(job.relayed_vms, [&](VmKey key) {
    const auto move = moves_.find(key);
    Peer* peer = move == moves_.end() ? nullptr : tables_.find_peer(move->second->old_host);
    if (peer == nullptr || peer->is_unmanaged() || is_silent(*peer, job)) {
      return true;
    }
    if (is_due) {
      if (job.relay_attempt_count != 0) {
        peer->request_answer();
      }
      peer->send_move_flush(key, wire::FlushKind::kRelayed, job.relay_request_time, {},
                            job.relay_attempt_count);
      job.relay_retry_at = context_.now + get_retry_interval(*peer, job.relay_attempt_count);
    }
    return false;
  });
  job.relay_attempt_count += is_due ? 1 : 0;
  return job.relayed_vms.empty();
}

bool Moves::has_queued_frames(const FlushJob& job, const Move& move) const {
  const HeldFrame* oldest = move.ingress.queue.front();
  return job.is_egress() ? holds_ingress_from(job.vm)
                         : oldest != nullptr && oldest->enqueued_at <= job.started_at;
}

bool Moves::advance_job(FlushJob& job) {
  // Another peer that stays silent must not stop the VM. What is still held for it is dropped, and
  // what was sent to it leaves the underlay in time.
  if (job.is_egress()) {
    drop_frames_for_silent_peers(job);
  }
  Move& move = *moves_.at(job.vm);
  const wire::Ipv4Address new_host = move.new_host;
  const bool is_relay_flush = job.reply.flush_kind == wire::FlushKind::kRelayed;
  const bool is_overdue = is_relay_flush && context_.now - job.started_at > kSkipDelay;
  if (!job.has_listed_peers) {
    if (!is_overdue && has_queued_frames(job, move)) {
      return false;
    }
    // Frames released just now are still batched, and so are not yet in flight.
    transmitter_.flush();
    list_peers(job);
    if (job.is_egress()) {
      drop_frames_for_silent_peers(job);
    }
  }
  const auto has_left_underlay = [&](const Peer& peer, const Flush& flush) {
    const protocol::Time last_sent = std::min(peer.get_session().get_last_sent(), flush.sent_at);
    return is_silent(peer, job) && context_.now - last_sent > protocol::kSilenceDuration;
  };
  std::erase_if(job.peers, [&](std::pair<wire::Ipv4Address, Flush>& entry) {
    Peer* peer = tables_.find_peer(entry.first);
    return peer == nullptr || peer->advance_flush(entry.second) ||
           ((entry.first != new_host || is_relay_flush) && has_left_underlay(*peer, entry.second));
  });
  if (!job.peers.empty() || (job.is_egress() && !advance_relay_flushes(job))) {
    return false;
  }
  if (job.is_egress()) {
    order_backlogs(context_.config.address);
    move.is_egress_flushed = true;
  }
  move.granted_flushes.emplace(job.reply.incarnation, job.reply.nonce);
  job.reply.is_granted = true;
  transmitter_.add_reply(job.requester, job.reply);
  return true;
}

}  // namespace overlay::datapath
