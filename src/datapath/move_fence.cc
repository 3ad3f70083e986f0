// The part of Moves that keeps late frames from the old host behind the ones that overtook them.
#include "datapath/moves.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;

/// A skipped peer's last frame has waited in its socket for longer than this.
constexpr protocol::Duration kMaxReadLag = 1s;
/// After a withdrawal, the old host can still hold a relayed frame, and the underlay delay it.
constexpr protocol::Duration kLateRelayDuration = kMaxHoldTime + protocol::kSilenceDuration;

std::pair<wire::MacAddress, uint8_t> get_source_lane(const Vm& source, wire::Bytes frame) {
  return {source.key.mac, Peer::select_lane(wire::classify_flow(frame))};
}

/// True if a frame from `source` with the origin `mark` is older than one from `newest`.
bool is_from_earlier_host(const Vm& source, wire::RelayMark mark, const MoveFence::Origin& newest) {
  const Move* move = source.move;
  return mark != wire::get_origin_mark(newest.host) &&
         mark != wire::get_origin_mark(source.get_final_host()) &&
         (move == nullptr || move->started_at <= newest.first_seen_at ||
          mark != wire::get_origin_mark(move->old_host));
}

}  // namespace

bool Moves::admit_frame(wire::Ipv4Address sender, wire::RelayMark mark, const Vm& source,
                        const Vm* destination, wire::Bytes frame) {
  const Move* incoming = destination == nullptr ? nullptr : destination->move;
  const bool is_from_old_host = incoming != nullptr && incoming->old_host == sender;
  const auto count_if_late = [&](bool is_admitted) {
    context_.counters[kDropLateAfterMove] += is_admitted ? 0 : 1;
    return is_admitted;
  };
  if (wire::is_origin_mark(mark)) {
    return count_if_late(
        (incoming != nullptr ? is_from_old_host : was_withdrawn(sender, destination)) &&
        admit_relayed_frame(*destination, mark, source, frame));
  }
  if (is_from_old_host && mark == wire::kNoRelayMark) {
    // An earlier release marks nothing, so `sender` does not show where the source ran.
    return count_if_late(may_run_on(source, sender) || !is_relay_fenced(*incoming, source));
  }
  // A host writes these in the name of a VM that need not run there.
  if (wire::is_too_big_reply(frame)) {
    return true;
  }
  if (was_withdrawn(sender, destination) && !may_run_on(source, sender)) {
    return count_if_late(false);
  }
  if (Move* move = source.move; move != nullptr && tables_.is_in_relayed_move(source)) {
    if (sender != move->old_host && !move->has_fenced_egress && may_run_on(source, sender) &&
        !may_be_from_earlier_move(sender, source) &&
        // An earlier release may have relayed the frame.
        (source.previous_host != 0 || !was_withdrawn(sender, destination))) {
      fence_egress(*move);
    }
  }
  if (destination != nullptr) {
    record_direct_frame(sender, source, *destination, frame);
  }
  return source.move == nullptr || sender != source.move->old_host ||
         !tables_.is_in_relayed_move(source) || admit_from_old_host(*source.move);
}

MoveFence* Moves::find_incoming_fence(const Vm& destination) {
  if (const Move* move = destination.move) {
    return move->new_host == context_.config.address ? move->fence.get() : nullptr;
  }
  if (!destination.accepts_late_relays) {
    return nullptr;
  }
  std::shared_ptr<MoveFence>& fence = withdrawals_.at(destination.key).fence;
  if (context_.now - read_fence(*fence).withdrawn_at > kLateRelayDuration) {
    destination.accepts_late_relays = false;
    fence = nullptr;
  }
  return fence.get();
}

bool Moves::admit_relayed_frame(const Vm& destination, wire::RelayMark mark, const Vm& source,
                                wire::Bytes frame) {
  const wire::Ipv4Address final_host = source.get_final_host();
  Move* move = source.move;
  const bool is_too_big_reply = wire::is_too_big_reply(frame);
  if (!is_too_big_reply && mark == wire::get_origin_mark(final_host) &&
      (move == nullptr || mark != wire::get_origin_mark(move->old_host))) {
    record_origin(destination, source, final_host, frame);
    if (move != nullptr && !move->has_fenced_egress && tables_.is_in_relayed_move(source) &&
        may_run_on(source, final_host) && !may_be_from_earlier_move(final_host, source)) {
      fence_egress(*move);
    }
  }
  const MoveFence* incoming_fence = find_incoming_fence(destination);
  if (incoming_fence == nullptr || is_too_big_reply) {
    return is_too_big_reply;
  }
  if (destination.move != nullptr && std::ranges::count(destination.move->earlier_direct_senders,
                                                        mark, wire::get_origin_mark) != 0) {
    return false;
  }
  const MoveFence& fence = read_fence(*incoming_fence);
  const auto key = get_source_lane(source, frame);
  const auto newest = fence.newest_origins.find(key);
  return !fence.direct_origins.contains({key.first, key.second, mark}) &&
         (newest == fence.newest_origins.end() ||
          !is_from_earlier_host(source, mark, newest->second));
}

void Moves::record_direct_frame(wire::Ipv4Address sender, const Vm& source, const Vm& destination,
                                wire::Bytes frame) {
  record_origin(destination, source, sender, frame);
  MoveFence* fence = find_incoming_fence(destination);
  if (fence == nullptr || wire::is_too_big_reply(frame)) {
    return;
  }
  const auto [mac, lane] = get_source_lane(source, frame);
  const std::tuple key(mac, lane, wire::get_origin_mark(sender));
  if (read_fence(*fence).direct_origins.contains(key)) {
    return;
  }
  {
    const auto lock = lock_fences();
    fence->direct_origins.insert(key);
  }
  add_barriers(std::array{&destination});
}

void Moves::record_origin(const Vm& destination, const Vm& source, wire::Ipv4Address origin,
                          wire::Bytes frame) {
  MoveFence* fence = find_incoming_fence(destination);
  const Move* move = source.move;
  const wire::Ipv4Address final_host = source.get_final_host();
  if (fence == nullptr || wire::is_too_big_reply(frame) ||
      (move != nullptr && origin == final_host && may_be_from_earlier_move(origin, source))) {
    return;
  }
  const auto key = get_source_lane(source, frame);
  const auto is_recorded = [&] {
    const auto newest = fence->newest_origins.find(key);
    return newest != fence->newest_origins.end() &&
           (newest->second.host == origin || newest->second.host == final_host) &&
           (move == nullptr || move->started_at <= newest->second.first_seen_at);
  };
  read_fence(*fence);
  if (is_recorded()) {
    return;
  }
  if (const auto lock = lock_fences(); !is_recorded()) {
    fence->newest_origins[key] = {origin, context_.now};
  }
  add_barriers(std::array{&destination});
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
  return fence.withdrawn_at != protocol::kNever ||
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

const MoveFence& Moves::read_fence(const MoveFence& fence) {
  if (!fence_lock_.owns_lock()) {
    fence_lock_.lock();
  }
  return fence;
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
  context_.config.direct_senders->add_sender(move.vm->key, sender);
  {
    const auto lock = lock_fences();
    move.fence->fenced_senders.insert(sender);
  }
  add_barriers({&move.vm, 1});
}

void Moves::add_barriers(std::span<const Vm* const> vms) {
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
