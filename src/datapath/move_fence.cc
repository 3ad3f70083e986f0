// The part of Moves that keeps late frames from the old host behind the ones that overtook them.
#include "datapath/moves.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;

/// A skipped peer's last frame has waited in its socket for longer than this.
constexpr protocol::Duration kMaxReadLag = 1s;

}  // namespace

bool Moves::admit_frame(wire::Ipv4Address sender, const Vm& source, const Vm* destination,
                        wire::Bytes frame) {
  Move* incoming = destination == nullptr ? nullptr : destination->move;
  if (incoming != nullptr && incoming->old_host == sender) {
    if (!may_run_on(source, sender) && is_relay_fenced(*incoming, source)) {
      ++context_.counters[kDropLateAfterMove];
      return false;
    }
    // The frame may be relayed, so `sender` does not show where its source ran.
    return true;
  }
  if (may_be_late_relay(sender, source, destination)) {
    ++context_.counters[kDropLateAfterMove];
    return false;
  }
  if (incoming != nullptr && incoming->new_host == context_.config.address &&
      incoming->direct_senders.insert(sender).second) {
    add_barriers({&incoming->vm, 1});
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
      !may_be_from_earlier_move(sender, source, destination)) {
    fence_egress(move);
  }
  return true;
}

bool Moves::admit_from_old_host(const Move& move) {
  const bool is_fenced = read_fence(move).is_egress_fenced;
  context_.counters[kDropLateAfterMove] += is_fenced ? 1 : 0;
  return !is_fenced;
}

bool Moves::may_run_on(const Vm& vm, wire::Ipv4Address host) const {
  return vm.is_on_host(host) && (vm.next_host != host || vm.host != context_.config.address ||
                                 !tables_.is_in_relayed_move(vm) || is_relaying(*vm.move));
}

bool Moves::may_be_late_relay(wire::Ipv4Address sender, const Vm& source,
                              const Vm* destination) const {
  if (!was_withdrawn(sender, destination)) {
    return false;
  }
  // The frames of a source that is moving to `sender` look the same, relayed or not.
  const Withdrawal& withdrawal = withdrawals_.at(destination->key);
  const auto arrival = withdrawals_.find(source.key);
  const bool is_new_on_sender =
      source.move != nullptr
          ? source.move->new_host == sender
          : arrival != withdrawals_.end() && arrival->second.time >= withdrawal.time;
  return !may_run_on(source, sender) ||
         (context_.now < withdrawal.in_flight_until && is_new_on_sender);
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
          read_fence(*source->move).is_egress_fenced);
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

bool Moves::may_be_from_earlier_move(wire::Ipv4Address sender, const Vm& source,
                                     const Vm* destination) const {
  // Once the controller has seen the guest arrive, a fence cannot cut it off on the old host.
  return source.previous_host == 0 &&
         (was_withdrawn(sender, destination) ||
          (was_withdrawn(sender, &source) && context_.now - withdrawals_.at(source.key).time <
                                                 kMaxHoldTime + protocol::kMaxPacketLifetime));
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
    move.fence->is_egress_fenced = true;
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
