// The part of Moves that keeps late frames from the old host behind the ones that overtook them.
#include "datapath/moves.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;

/// A skipped peer's last frame has waited in its socket for longer than this.
constexpr protocol::Duration kMaxReadLag = 1s;

wire::Ipv4Address get_final_host(const Vm& vm) {
  return vm.next_host != 0 ? vm.next_host : vm.host;
}

std::pair<wire::MacAddress, uint8_t> get_source_lane(const Vm& source, wire::Bytes frame) {
  return {source.key.mac, Peer::select_lane(wire::classify_flow(frame))};
}

/// True if a frame from `source` with the origin `mark` is older than one from `newest`.
bool is_from_earlier_host(const Vm& source, wire::RelayMark mark, const MoveFence::Origin& newest) {
  const Move* move = source.move;
  return mark != wire::get_origin_mark(newest.host) &&
         mark != wire::get_origin_mark(get_final_host(source)) &&
         (move == nullptr || move->started_at <= newest.first_seen_at ||
          mark != wire::get_origin_mark(move->old_host));
}

}  // namespace

bool Moves::admit_frame(wire::Ipv4Address sender, wire::RelayMark mark, const Vm& source,
                        const Vm* destination, wire::Bytes frame) {
  Move* incoming = destination == nullptr ? nullptr : destination->move;
  const bool is_from_old_host = incoming != nullptr && incoming->old_host == sender;
  if (wire::is_origin_mark(mark) || (is_from_old_host && !may_run_on(source, sender))) {
    const bool is_admitted =
        is_from_old_host && admit_relayed_frame(*incoming, mark, source, frame);
    context_.counters[kDropLateAfterMove] += is_admitted ? 0 : 1;
    return is_admitted;
  }
  if (is_from_old_host && mark == wire::kNoRelayMark) {
    // An earlier release marks nothing, so `sender` does not show where the source ran.
    return true;
  }
  if (was_withdrawn(sender, destination) && !may_run_on(source, sender)) {
    ++context_.counters[kDropLateAfterMove];
    return false;
  }
  if (incoming != nullptr && incoming->new_host == context_.config.address) {
    if (!is_from_old_host && incoming->direct_senders.insert(sender).second) {
      add_barriers({&incoming->vm, 1});
    }
    record_origin(*incoming, source, sender, frame);
  }
  if (source.move == nullptr || !tables_.is_in_relayed_move(source)) {
    return true;
  }
  Move& move = *source.move;
  if (sender == move.old_host) {
    // The old host answers in the VM's name for the frames that it cannot relay.
    return wire::is_too_big_reply(frame) || admit_from_old_host(move);
  }
  if (!move.has_fenced_egress && may_run_on(source, sender) &&
      !may_be_from_earlier_move(sender, source) &&
      // An earlier release may have relayed the frame.
      (source.previous_host != 0 || !was_withdrawn(sender, destination))) {
    fence_egress(move);
  }
  return true;
}

bool Moves::admit_relayed_frame(Move& incoming, wire::RelayMark mark, const Vm& source,
                                wire::Bytes frame) {
  if (is_relay_fenced(incoming, source)) {
    return false;
  }
  if (!wire::is_origin_mark(mark) || wire::is_too_big_reply(frame)) {
    return true;
  }
  const wire::Ipv4Address final_host = get_final_host(source);
  Move* move = source.move;
  if (mark == wire::get_origin_mark(final_host) &&
      (move == nullptr || mark != wire::get_origin_mark(move->old_host))) {
    record_origin(incoming, source, final_host, frame);
    if (move != nullptr && !move->has_fenced_egress && tables_.is_in_relayed_move(source) &&
        may_run_on(source, final_host) && !may_be_from_earlier_move(final_host, source)) {
      fence_egress(*move);
    }
    // Both calls release the fence lock.
    return !is_relay_fenced(incoming, source);
  }
  const auto& origins = read_fence(incoming).newest_origins;
  const auto newest = origins.find(get_source_lane(source, frame));
  return newest == origins.end() || !is_from_earlier_host(source, mark, newest->second);
}

void Moves::record_origin(Move& incoming, const Vm& source, wire::Ipv4Address origin,
                          wire::Bytes frame) {
  if (origin != get_final_host(source) || wire::is_too_big_reply(frame) ||
      (source.move != nullptr && may_be_from_earlier_move(origin, source))) {
    return;
  }
  const auto key = get_source_lane(source, frame);
  const auto& origins = read_fence(incoming).newest_origins;
  if (const auto newest = origins.find(key);
      newest != origins.end() && newest->second.host == origin &&
      (source.move == nullptr || source.move->started_at <= newest->second.first_seen_at)) {
    return;
  }
  {
    const auto lock = lock_fences();
    incoming.fence->newest_origins[key] = {origin, context_.now};
  }
  add_barriers({&incoming.vm, 1});
}

bool Moves::admit_from_old_host(const Move& move) {
  const bool is_fenced = read_fence(move).is_egress_fenced();
  context_.counters[kDropLateAfterMove] += is_fenced ? 1 : 0;
  return !is_fenced;
}

bool Moves::may_run_on(const Vm& vm, wire::Ipv4Address host) const {
  return vm.is_on_host(host) && (vm.next_host != host || vm.host != context_.config.address ||
                                 !tables_.is_in_relayed_move(vm) || is_relaying(*vm.move));
}

bool Moves::is_overtaken(const HeldFrame& frame) {
  const Vm* source = tables_.find_vm(frame.owner);
  const wire::Ipv4Address address = context_.config.address;
  if (source == nullptr || wire::is_too_big_reply(frame.get_bytes())) {
    return false;
  }
  return (was_withdrawn(address, source) &&
          frame.enqueued_at <= withdrawals_.at(source->key).time) ||
         (source->move != nullptr && source->move->old_host == address &&
          read_fence(*source->move).is_egress_fenced());
}

bool Moves::is_relay_fenced(const Move& move, const Vm& source) {
  const MoveFence& fence = read_fence(move);
  return fence.is_withdrawn ||
         std::ranges::any_of(
             std::array{source.host, source.next_host, source.previous_host},
             [&](wire::Ipv4Address host) { return fence.fenced_senders.contains(host); });
}

bool Moves::was_withdrawn(wire::Ipv4Address host, const Vm* vm) const {
  const auto entry = vm == nullptr ? withdrawals_.end() : withdrawals_.find(vm->key);
  return entry != withdrawals_.end() && entry->second.host == host;
}

bool Moves::may_be_from_earlier_move(wire::Ipv4Address sender, const Vm& source) const {
  // Once the controller has seen the guest arrive, a fence cannot cut it off on the old host.
  return source.previous_host == 0 && was_withdrawn(sender, &source) &&
         context_.now - withdrawals_.at(source.key).time <
             kMaxHoldTime + protocol::kMaxPacketLifetime;
}

const MoveFence& Moves::read_fence(const Move& move) {
  if (!fence_lock_.owns_lock()) {
    fence_lock_.lock();
  }
  return *move.fence;
}

std::unique_lock<std::shared_mutex> Moves::lock_fences() {
  ports_.flush();
  on_batch_complete();
  return std::unique_lock(context_.config.move_fences->fence_mutex);
}

void Moves::fence_egress(Move& move) {
  move.has_fenced_egress = true;
  {
    const auto lock = lock_fences();
    context_.update_time();
    move.fence->egress_fenced_at = std::min(move.fence->egress_fenced_at, context_.now);
  }
  // The network's list of local VMs cannot be derived in the middle of a table update.
  std::vector<Vm*> local_vms;
  for (const auto& [mac, vm] : move.vm->network->vms) {
    if (vm->port != nullptr) {
      local_vms.push_back(vm.get());
    }
  }
  add_barriers(local_vms);
}

void Moves::fence_sender(Move& move, wire::Ipv4Address sender) {
  {
    const auto lock = lock_fences();
    move.fence->fenced_senders.insert(sender);
  }
  add_barriers({&move.vm, 1});
}

void Moves::add_barriers(std::span<Vm* const> vms) {
  ports_.flush();
  context_.update_time();
  for (const Vm* vm : vms) {
    ports_.add_barrier(*vm->port, context_.now);
  }
  context_.update_time();
}

bool Moves::may_grant_lease(wire::Ipv4Address peer) const {
  const EngineConfig& config = context_.config;
  protocol::Time read_time = protocol::kNever;
  for (uint32_t worker = 0; worker < config.worker_count && !moves_.empty(); ++worker) {
    if (worker != config.worker_index) {
      read_time = std::min(read_time, config.move_fences->read_times[worker].load());
    }
  }
  return std::ranges::none_of(moves_, [&](const auto& entry) {
    const Move& move = *entry.second;
    return move.new_host == peer && !move.has_fenced_egress &&
           std::max(read_time, move.started_at) < context_.now - kMaxReadLag;
  });
}

}  // namespace overlay::datapath
