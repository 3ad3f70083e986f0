#include "datapath/moves.h"

#include "datapath/held_frame_codec.h"
#include "wire/directed_copy.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using Phase = Move::Drain::Phase;

// Drains are polled, more slowly the longer they take.
constexpr protocol::Duration kMinPollInterval = 200us;
constexpr protocol::Duration kMaxPollInterval = 20ms;
/// Later than the controller withdraws an old host, and leaves time to ask for a fence.
constexpr protocol::Duration kMaxDrainHoldTime = kMaxHoldTime - 400ms;

GuestState get_guest_state(const Vm& vm) {
  return vm.port->device == nullptr ? GuestState::kUnknown : vm.port->device->get_guest_state();
}

bool has_detached(const Move& move) {
  return move.fence->was_attached && get_guest_state(*move.vm) == GuestState::kDetached;
}

}  // namespace

Moves::Moves(Context& context, Transmitter& transmitter, LocalPorts& ports, Tables& tables,
             EngineObserver& observer, MoveForwarder& forwarder)
    : context_(context),
      transmitter_(transmitter),
      ports_(ports),
      tables_(tables),
      observer_(observer),
      forwarder_(forwarder),
      fence_lock_(context.config.move_fences->fence_mutex, std::defer_lock) {}

Moves::~Moves() {
  while (!moves_.empty()) {
    // Its device may be gone already.
    if (LocalPort* port = moves_.begin()->second->vm->port) {
      port->device = nullptr;
    }
    end_move(*moves_.begin()->second->vm);
  }
  context_.hold_pool.clear(released_, kDropUnknownDestination);
}

void Moves::on_vm_changed(Vm& vm) {
  const bool is_retargeted = vm.previous_host != 0;
  const wire::Ipv4Address old_host = is_retargeted ? vm.previous_host : vm.host;
  const wire::Ipv4Address new_host = is_retargeted ? vm.host : vm.next_host;
  std::shared_ptr<MoveFence> previous_fence = vm.move == nullptr ? nullptr : vm.move->fence;
  // A host that missed some updates can see one move's second phase and then another's first.
  if (vm.move != nullptr && (vm.move->old_host != old_host || vm.move->new_host != new_host ||
                             (!is_retargeted && vm.move->retargeted_at != protocol::kNever))) {
    if (vm.host == vm.move->new_host) {
      withdraw_old_host(*vm.move);
    }
    end_move(vm);
    context_.config.direct_senders->remove_vm(vm.key);
  }
  if (new_host == 0) {
    if (vm.host == context_.config.address) {
      // The move may have ended while no process ran.
      context_.config.direct_senders->remove_vm(vm.key);
    }
    return;
  }
  if (vm.move == nullptr) {
    if (std::exchange(vm.accepts_late_relays, false)) {
      previous_fence = std::move(withdrawals_.at(vm.key).fence);
    }
    vm.move = (moves_[vm.key] = std::make_unique<Move>()).get();
    vm.move->vm = &vm;
    vm.move->old_host = old_host;
    vm.move->new_host = new_host;
    vm.move->started_at = context_.now;
    vm.move->fence = context_.config.move_fences->get_or_create(vm.key, old_host, new_host,
                                                                previous_fence.get());
    vm.move->earlier_direct_senders = context_.config.direct_senders->get_senders(vm.key);
    vm.move->earlier_broadcasts = Flush{.requested_at = context_.now};
    direct_held_broadcasts(*vm.move);
    if (old_host == context_.config.address) {
      start_relay(*vm.move);
    }
    schedule_update();
  }
  if (is_retargeted) {
    vm.move->retargeted_at = std::min(vm.move->retargeted_at, context_.now);
  }
  if (is_retargeted && old_host != context_.config.address) {
    start_drain(*vm.move, vm.move->ingress);
  }
  if (vm.is_on_host(context_.config.address)) {
    on_guest_state_changed(*vm.move);
  }
}

void Moves::on_vm_removed(Vm& vm) {
  if (vm.move != nullptr) {
    end_move(vm);
  }
  withdrawals_.erase(vm.key);
  context_.config.direct_senders->remove_vm(vm.key);
}

void Moves::withdraw_old_host(Move& move) {
  withdrawals_[move.vm->key] = {.host = move.old_host, .time = context_.now};
  if (move.old_host == context_.config.address) {
    end_relay(move);
    drop_unflushed_egress(move);
  } else if (Peer* old_peer = tables_.find_peer(move.old_host)) {
    // The old host is withdrawn before it took these, and they precede the drain's own.
    old_peer->take_frames_for(move.vm->key, released_);
  }
  restart_egress_flushes(move.vm->key.vni);
  if (move.new_host == context_.config.address && move.egress.phase != Phase::kDone) {
    restart_ingress_drains(move);
  }
  // Other workers may apply the withdrawal later.
  {
    const auto lock = lock_fences();
    move.fence->withdrawn_at = std::min(move.fence->withdrawn_at, context_.now);
  }
  if (move.new_host == context_.config.address) {
    withdrawals_[move.vm->key].fence = move.fence;
    move.vm->accepts_late_relays = true;
  }
  fence_egress(move);
  withdrawals_[move.vm->key].egress_fenced_at = read_fence(move).egress_fenced_at;
}

void Moves::end_move(Vm& vm) {
  if (vm.port != nullptr) {
    vm.port->oldest_relayed_at = protocol::kNever;
    ports_.publish_order(*vm.port);
  }
  for (Move::Drain* drain : {&vm.move->ingress, &vm.move->egress}) {
    while (!drain->queue.empty()) {
      context_.hold_pool.push(released_, context_.hold_pool.pop(drain->queue));
    }
  }
  std::erase_if(jobs_, [&](const FlushJob& job) { return job.vm == vm.key; });
  vm.move = nullptr;
  moves_.erase(vm.key);
}

void Moves::forward_released_frames() {
  while (!released_.empty()) {
    HeldFrame* frame = context_.hold_pool.pop(released_);
    if (is_overtaken(*frame)) {
      ++context_.counters[kDropLateAfterMove];
    } else {
      forwarder_.forward_held_frame(*frame);
    }
    transmitter_.free_after_flush(frame);
  }
}

void Moves::on_guest_state_changed(Move& move) {
  if (get_guest_state(*move.vm) == GuestState::kAttached) {
    move.fence->was_attached = true;
  }
  if (is_relaying(move)) {
    relay_backlog(move);
  } else if (move.new_host == context_.config.address &&
             get_guest_state(*move.vm) == GuestState::kAttached) {
    on_arrival(move);
  }
}

void Moves::on_arrival(Move& move) {
  if (!std::exchange(move.has_arrived, true)) {
    observer_.on_guest_arrived(move.vm->key);
  }
  start_drain(move, move.egress);
}

bool Moves::is_relaying(const Move& move) const {
  return move.old_host == context_.config.address &&
         (move.fence->has_departed || move.vm->previous_host != 0 || has_detached(move));
}

bool Moves::is_guest_present(const Move& move) const {
  return move.old_host == context_.config.address
             ? !is_relaying(move)
             : get_guest_state(*move.vm) != GuestState::kDetached;
}

bool Moves::hold_ingress(Move& move, Vm& source, const ValidatedFrame& frame) {
  if (!move.ingress.is_running()) {
    return false;
  }
  ++context_.counters[kHeld];
  context_.hold_pool.push(move.ingress.queue, context_.hold_pool.allocate_for(
                                                  move.vm->key.mac, frame,
                                                  tables_.get_encapsulation(source), context_.now));
  return true;
}

bool Moves::hold_egress(Move& move, const ValidatedFrame& frame) {
  if (move.new_host != context_.config.address) {
    return !admit_from_old_host(move);
  }
  on_arrival(move);
  if (!move.egress.is_running()) {
    return false;
  }
  ++context_.counters[kHeld];
  context_.hold_pool.push(
      move.egress.queue,
      context_.hold_pool.allocate(frame, move.vm->encapsulation, move.vm->key, context_.now));
  return true;
}

void Moves::schedule_update() { last_event_ = deadline_ = context_.now; }

void Moves::start_drain(Move& move, Move::Drain& drain) {
  if (drain.phase != Phase::kNotStarted) {
    return;
  }
  // The request's time identifies the drain, so the two drains of a move need different ones.
  context_.update_time();
  drain.phase = &drain == &move.ingress ? Phase::kFlushing : Phase::kRequesting;
  drain.flush = {.requested_at = context_.now};
  drain.request_time = drain.retry_at = context_.now;
  schedule_update();
}

protocol::Duration Moves::get_retry_interval(const Peer& peer, unsigned attempt_count) const {
  return std::min(peer.get_session().get_round_trip().get_timeout(attempt_count, context_.now),
                  protocol::kMaxFlushRetryInterval);
}

void Moves::advance_drain(Move& move, Move::Drain& drain) {
  if (!drain.is_running()) {
    return;
  }
  const wire::FlushKind kind = &drain == &move.ingress  ? wire::FlushKind::kIngress
                               : &drain == &move.egress ? wire::FlushKind::kEgress
                                                        : wire::FlushKind::kFence;
  Peer* peer = tables_.find_peer(kind == wire::FlushKind::kFence ? move.new_host : move.old_host);
  if (peer == nullptr || peer->is_unmanaged()) {
    finish_drain(move, drain);
    return;
  }
  if (drain.phase == Phase::kFlushing && peer->advance_flush(drain.flush)) {
    drain.phase = Phase::kRequesting;
  }
  if (drain.phase == Phase::kRequesting && context_.now >= drain.retry_at) {
    if (context_.now - drain.request_time > protocol::kSilenceDuration / 4) {
      // A flush request gets no reply until it is granted, so a slow peer would look silent.
      peer->request_answer();
    }
    peer->send_move_flush(move.vm->key, kind, drain.request_time, drain.cookie,
                          drain.attempt_count);
    drain.retry_at = context_.now + get_retry_interval(*peer, drain.attempt_count++);
  }
}

void Moves::advance_broadcast_flush(Move& move) {
  std::optional<Flush>& flush = move.earlier_broadcasts;
  Peer* peer = tables_.find_peer(move.new_host);
  if (flush &&
      (peer == nullptr || !peer->may_have_frames_in_flight() || peer->advance_flush(*flush) ||
       (flush->sent_at != protocol::kNever &&
        context_.now - flush->sent_at > protocol::kSilenceDuration))) {
    flush.reset();
  }
}

void Moves::direct_held_broadcasts(const Move& move) {
  for (wire::Ipv4Address address : {move.old_host, move.new_host}) {
    Peer* peer = tables_.find_peer(address);
    if (peer == nullptr || peer->is_unmanaged() || !peer->has_held_frames()) {
      continue;
    }
    std::vector<wire::MacAddress> vms;
    for (const auto& [mac, vm] : move.vm->network->vms) {
      if ((vm->previous_host != 0 ? vm->previous_host : vm->host) == address) {
        vms.push_back(mac);
      }
    }
    peer->direct_held_broadcasts(move.vm->key.vni, vms);
  }
}

void Moves::abandon_stalled_drains(Move& move) {
  const auto is_stalled = [&](const Move::Drain& drain) {
    return drain.is_running() && !drain.queue.empty() &&
           context_.now - drain.queue.front()->enqueued_at > kMaxDrainHoldTime;
  };
  if (is_stalled(move.egress)) {
    finish_drain(move, move.egress);
  }
  if (is_stalled(move.ingress) && move.new_host == context_.config.address) {
    fence_sender(move, context_.config.address);
    finish_drain(move, move.fence_request);
  } else if (is_stalled(move.ingress)) {
    start_drain(move, move.fence_request);
  }
}

void Moves::finish_drain(Move& move, Move::Drain& drain) {
  drain.phase = Phase::kDone;
  if (&drain == &move.egress) {
    fence_egress(move);
    restart_ingress_drains(move);
  } else {
    move.ingress.phase = Phase::kDone;
    move.is_ingress_drained = true;
    move.fence_request.phase = Phase::kNotStarted;
    if (Peer* old_peer = tables_.find_peer(move.old_host);
        old_peer != nullptr && &drain == &move.fence_request) {
      old_peer->take_frames_for(move.vm->key, released_);
      restart_egress_flushes(move.vm->key.vni);
    }
    if (move.new_host == context_.config.address) {
      add_barriers({&move.vm, 1});
    }
  }
  HoldQueue& queue = &drain == &move.egress ? move.egress.queue : move.ingress.queue;
  while (!queue.empty()) {
    context_.hold_pool.push(released_, context_.hold_pool.pop(queue));
  }
  forward_released_frames();
}

void Moves::restart_ingress_drains(const Move& move) {
  // The VM's last frames may only now have reached the host that relays them.
  for (const auto& [key, other] : moves_) {
    if (other.get() != &move && key.vni == move.vm->key.vni &&
        other->ingress.phase != Phase::kNotStarted) {
      other->ingress.phase = Phase::kNotStarted;
      start_drain(*other, other->ingress);
    }
  }
}

void Moves::on_flush_reply(wire::Ipv4Address responder, const wire::ControlMessage& reply) {
  const Vm* vm = tables_.find_vm({reply.vni, reply.mac});
  if (vm == nullptr || vm->move == nullptr ||
      responder !=
          (reply.flush_kind == wire::FlushKind::kFence ? vm->move->new_host : vm->move->old_host)) {
    return;
  }
  if (reply.flush_kind == wire::FlushKind::kRelayed) {
    for (FlushJob& job : jobs_) {
      if (job.relay_request_time <= protocol::get_request_time(reply)) {
        std::erase(job.relayed_vms, vm->key);
      }
    }
    schedule_update();
    return;
  }
  for (Move::Drain* drain : {&vm->move->ingress, &vm->move->egress, &vm->move->fence_request}) {
    if (drain->phase != Phase::kRequesting ||
        drain->request_time != protocol::get_request_time(reply)) {
      continue;
    }
    if (reply.is_granted) {
      finish_drain(*vm->move, *drain);
    } else if (reply.cookie.incarnation != drain->cookie.incarnation ||
               reply.cookie.time_ns > drain->cookie.time_ns) {
      // The refusal carries the cookie that the request lacked.
      drain->cookie = reply.cookie;
      drain->attempt_count -= std::min(drain->attempt_count, 1U);
      drain->retry_at = context_.now;
      schedule_update();
    }
  }
}

bool Moves::has_pending() const {
  return !jobs_.empty() || std::ranges::any_of(moves_, [](const auto& entry) {
    const Move& move = *entry.second;
    return move.ingress.is_running() || move.egress.is_running() || move.earlier_broadcasts ||
           (move.vm->port != nullptr && move.vm->port->oldest_relayed_at != protocol::kNever);
  });
}

void Moves::update() {
  // While this process was paused, its peers had no chance to answer.
  if (const protocol::Duration pause = context_.now - std::exchange(updated_at_, context_.now);
      pause > 10 * kMaxPollInterval) {
    for (FlushJob& job : jobs_) {
      job.started_at = std::min(job.started_at + pause, context_.now);
    }
  }
  for (const auto& [key, move] : moves_) {
    advance_broadcast_flush(*move);
    advance_drain(*move, move->ingress);
    advance_drain(*move, move->egress);
    abandon_stalled_drains(*move);
    advance_drain(*move, move->fence_request);
    advance_relay(*move);
  }
  jobs_.remove_if([&](FlushJob& job) { return advance_job(job); });
  deadline_ = has_pending() ? context_.now + std::clamp((context_.now - last_event_) / 4,
                                                        kMinPollInterval, kMaxPollInterval)
                            : protocol::kNever;
}

void Moves::save(state::Engine& saved, HeldFrameCodec& codec) const {
  for (const auto& [key, withdrawal] : withdrawals_) {
    state::Withdrawal& saved_withdrawal = *saved.add_withdrawals();
    saved_withdrawal.mutable_key()->set_vni(key.vni);
    saved_withdrawal.mutable_key()->set_mac(key.mac);
    saved_withdrawal.set_old_host(withdrawal.host);
    saved_withdrawal.set_egress_fenced_at(protocol::write_time(withdrawal.egress_fenced_at));
    saved_withdrawal.set_time(protocol::write_time(withdrawal.time));
  }
  for (const auto& [key, move] : moves_) {
    state::Move& saved_move = *saved.add_moves();
    saved_move.mutable_key()->set_vni(key.vni);
    saved_move.mutable_key()->set_mac(key.mac);
    saved_move.set_has_departed(move->fence->has_departed);
    saved_move.set_has_detached(move->old_host == context_.config.address && has_detached(*move));
    saved_move.mutable_retargeted_senders()->Add(move->retargeted_senders.begin(),
                                                 move->retargeted_senders.end());
    saved_move.set_is_retargeted(move->ingress.phase == Phase::kDone);
    saved_move.set_is_egress_flushed(move->is_egress_flushed);
    saved_move.set_is_egress_released(move->egress.phase == Phase::kDone);
    if (move->relayed_since != protocol::kNever) {
      saved_move.set_relayed_since(protocol::write_time(move->relayed_since));
    }
    const std::shared_lock lock(context_.config.move_fences->fence_mutex);
    saved_move.set_is_egress_fenced(move->fence->is_egress_fenced());
    if (move->fence->is_egress_fenced()) {
      saved_move.set_egress_fenced_at(protocol::write_time(move->fence->egress_fenced_at));
    }
    for (const auto& [source_mac, lane, mark] : move->fence->direct_origins) {
      state::Move::DirectOrigin& saved_origin = *saved_move.add_direct_origins();
      saved_origin.set_source_mac(source_mac);
      saved_origin.set_lane(lane);
      saved_origin.set_relay_mark(mark);
    }
    for (const auto& [source_lane, origin] : move->fence->newest_origins) {
      state::Move::Origin& saved_origin = *saved_move.add_newest_origins();
      saved_origin.set_source_mac(source_lane.first);
      saved_origin.set_lane(source_lane.second);
      saved_origin.set_host(origin.host);
    }
    saved_move.mutable_fenced_senders()->Add(move->fence->fenced_senders.begin(),
                                             move->fence->fenced_senders.end());
    codec.save(move->ingress.queue, *saved_move.mutable_ingress());
    codec.save(move->egress.queue, *saved_move.mutable_egress());
  }
}

void Moves::restore(const state::Engine& saved, HeldFrameCodec& codec) {
  for (const state::Withdrawal& withdrawal : saved.withdrawals()) {
    withdrawals_[{withdrawal.key().vni(), withdrawal.key().mac()}] = {
        .host = withdrawal.old_host(),
        .time = protocol::read_time(withdrawal.time()),
        .egress_fenced_at = protocol::read_time(withdrawal.egress_fenced_at())};
  }
  for (const state::Move& saved_move : saved.moves()) {
    const auto entry = moves_.find({saved_move.key().vni(), saved_move.key().mac()});
    if (entry == moves_.end()) {
      codec.restore(saved_move.ingress(), released_);
      codec.restore(saved_move.egress(), released_);
      continue;
    }
    Move& move = *entry->second;
    if (saved_move.has_departed()) {
      move.fence->has_departed = true;
    }
    if (saved_move.has_detached()) {
      move.fence->was_attached = true;
    }
    // An older release does not say, and then no frame may be dropped.
    move.is_egress_flushed = !saved_move.has_is_egress_flushed() || saved_move.is_egress_flushed();
    move.retargeted_senders = {saved_move.retargeted_senders().begin(),
                               saved_move.retargeted_senders().end()};
    const auto restore_drain = [&](Move::Drain& drain, bool is_done, const auto& frames) {
      const bool was_running = std::exchange(drain.phase, Phase::kNotStarted) != Phase::kNotStarted;
      codec.restore(frames, drain.queue);
      if (is_done) {
        drain.phase = Phase::kDone;
      } else if (was_running || !drain.queue.empty()) {
        start_drain(move, drain);
      }
    };
    if (move.old_host == context_.config.address) {
      codec.restore(saved_move.ingress(), move.ingress.queue);
      if (saved_move.has_relayed_since()) {
        move.relayed_since = protocol::read_time(saved_move.relayed_since());
        move.relay_flush = {.requested_at = context_.now};
      }
      publish_relay_order(move);
    } else {
      move.is_ingress_drained = saved_move.is_retargeted();
      restore_drain(move.ingress, saved_move.is_retargeted(), saved_move.ingress());
    }
    restore_drain(move.egress, saved_move.is_egress_released(), saved_move.egress());
    const auto lock = lock_fences();
    if (saved_move.is_egress_fenced()) {
      move.fence->egress_fenced_at = saved_move.has_egress_fenced_at()
                                         ? protocol::read_time(saved_move.egress_fenced_at())
                                         : context_.now;
    }
    for (const state::Move::DirectOrigin& origin : saved_move.direct_origins()) {
      move.fence->direct_origins.emplace(origin.source_mac(), origin.lane(), origin.relay_mark());
    }
    for (const state::Move::Origin& origin : saved_move.newest_origins()) {
      move.fence->newest_origins[{origin.source_mac(), origin.lane()}] = {origin.host(),
                                                                          context_.now};
    }
    move.fence->fenced_senders.insert(saved_move.fenced_senders().begin(),
                                      saved_move.fenced_senders().end());
  }
}

}  // namespace overlay::datapath
