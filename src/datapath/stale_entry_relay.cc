#include "datapath/stale_entry_relay.h"

#include "datapath/move_state_fields.h"
#include "wire/address_alias.h"

namespace overlay::datapath {
namespace {

/// The old host's reply takes another path than the relayed frames, which get this much more time.
constexpr protocol::Duration kDrainMargin = std::chrono::milliseconds(5);
/// Another worker may end the relay.
constexpr protocol::Duration kDrainPollInterval = std::chrono::milliseconds(1);
constexpr protocol::Duration kAnnouncementInterval = std::chrono::milliseconds(100);

wire::MacAddress toggle_source_mask(wire::MacAddress address) {
  return wire::apply_alias_mask(address, 0, wire::AliasKind::kRelayed);
}

wire::MacAddress toggle_destination_mask(wire::MacAddress address, wire::Ipv4Address sender) {
  return wire::apply_alias_mask(address, sender, wire::AliasKind::kRelayed);
}

bool is_on_unmanaged_host(const Vm& vm) { return vm.peer != nullptr && vm.peer->is_unmanaged(); }

std::set<wire::Ipv4Address> list_unmanaged_hosts(const Network& network) {
  std::set<wire::Ipv4Address> hosts;
  for (const auto& [mac, vm] : network.vms) {
    if (is_on_unmanaged_host(*vm)) {
      hosts.insert(vm->host);
    }
  }
  return hosts;
}

}  // namespace

StaleEntryRelay::~StaleEntryRelay() {
  for (auto& [key, drain] : drains_) {
    moves_.engine.hold_pool.clear(drain.direct_frames, kDropUnknownDestination);
  }
}

void StaleEntryRelay::on_placement_changing(const Vm& vm, const protocol::Placement& placement) {
  const protocol::Location& location = placement.get_current();
  if (vm.host != location.host) {
    const bool has_moved =
        vm.host != 0 && (vm.host == moves_.get_address() || location.host == moves_.get_address());
    if (auto hosts = has_moved ? list_unmanaged_hosts(*vm.network) : std::set<wire::Ipv4Address>();
        !hosts.empty()) {
      last_moves_[vm.key] = {.old_host = vm.host,
                             .new_host = location.host,
                             .epoch = location.epoch,
                             .unmanaged_hosts = std::move(hosts)};
    } else {
      last_moves_.erase(vm.key);
    }
  }
  if (const auto move = last_moves_.find(vm.key);
      move != last_moves_.end() && placement.get_listed().host == location.host) {
    protocol::Time& deadline = move->second.sync_deadline;
    deadline = std::min(deadline, moves_.engine.now + kSyncTimeout);
  }
}

bool StaleEntryRelay::relay_frame(const InboundPacket& packet, uint32_t vni, wire::Bytes frame,
                                  bool has_port) {
  const ValidatedFrame original = ValidatedFrame::from_bytes(frame);
  const auto move = last_moves_.find({vni, original.destination});
  if (move == last_moves_.end() || move->second.old_host != moves_.get_address() ||
      (has_port && moves_.engine.now < move->second.sync_deadline)) {
    return false;
  }
  // The VM has been removed, and its address may now be another VM's further address.
  if (moves_.tables.find_network(vni) != nullptr && moves_.tables.find_vm(move->first) == nullptr) {
    last_moves_.erase(move);
    return false;
  }
  if (moves_.tables.find_peer(packet.source) == nullptr &&
      !move->second.unmanaged_hosts.contains(packet.source)) {
    return false;
  }
  Peer* peer = &moves_.tables.get_or_add_peer(move->second.new_host);
  if (peer->is_unmanaged() || wire::is_multicast(original.source)) {
    return false;
  }
  // If the new host's tables lack this host, only a move message makes it grant a lease.
  if (moves_.engine.now - move->second.announced_at >= kAnnouncementInterval) {
    move->second.announced_at = moves_.engine.now;
    moves_.send_message(move->second.new_host, make_location_message(move->first, {}));
  }
  const wire::MutableBytes copy = moves_.ports.copy_frame(original);
  if (!wire::apply_outer_ecn(packet.ecn, copy)) {
    ++moves_.engine.counters[kDropEcn];
    return true;
  }
  const ValidatedFrame masked = {copy, toggle_destination_mask(original.destination, packet.source),
                                 toggle_source_mask(original.source)};
  ++moves_.engine.counters[kRelayed];
  // Without tags, the new host applies those of the inventory, as for a direct frame.
  peer->send_to(
      masked.destination,
      std::make_shared<Encapsulation>(VmKey{vni, masked.source}, std::vector<uint32_t>(),
                                      /*may_omit_tags=*/false, moves_.engine.config.codecs),
      masked);
  return true;
}

std::optional<StaleEntryRelay::RelayedFrame> StaleEntryRelay::decode_frame(
    wire::Ipv4Address sender, uint32_t vni, wire::Bytes frame) const {
  const ValidatedFrame masked = ValidatedFrame::from_bytes(frame);
  const Vm* source = moves_.tables.find_vm({vni, toggle_source_mask(masked.source)});
  if (source == nullptr || !is_on_unmanaged_host(*source)) {
    return std::nullopt;
  }
  const VmKey key = {vni, toggle_destination_mask(masked.destination, source->host)};
  const Vm* destination = moves_.tables.find_vm(key);
  const auto move = last_moves_.find(key);
  if (destination == nullptr || destination->port == nullptr || move == last_moves_.end() ||
      move->second.old_host != sender) {
    return std::nullopt;
  }
  return RelayedFrame{source, destination};
}

bool StaleEntryRelay::admit_frame(const Vm& source, const Vm& destination, wire::Bytes frame,
                                  bool is_relayed) {
  const auto move = last_moves_.find(destination.key);
  if (move == last_moves_.end() || move->second.new_host != moves_.get_address()) {
    return true;
  }
  RelayFilter& filter = moves_.shared.relay_filter;
  const RelayFilter::Key key = {destination.key, source.host};
  if (is_relayed) {
    return filter.admit_relayed_frame(key, move->second.epoch, frame, moves_.engine.now);
  }
  const RelayFilter::Verdict verdict =
      filter.check_direct_frame(key, move->second.epoch, frame, moves_.engine.now);
  if (verdict == RelayFilter::Verdict::kHold) {
    get_or_add_drain(key);
  }
  return verdict != RelayFilter::Verdict::kDiscard;
}

StaleEntryRelay::Drain& StaleEntryRelay::get_or_add_drain(const RelayFilter::Key& key) {
  const auto [entry, is_new] = drains_.try_emplace(key);
  if (is_new) {
    entry->second.started_at = moves_.engine.now;
    moves_.schedule_update(moves_.engine.now);
  }
  return entry->second;
}

HoldQueue* StaleEntryRelay::find_hold_queue(const RelayFilter::Key& key) {
  const auto drain = drains_.find(key);
  return drain != drains_.end() ? &drain->second.direct_frames : nullptr;
}

void StaleEntryRelay::on_location_reply(wire::Ipv4Address sender, const wire::MoveMessage& reply) {
  const auto move = last_moves_.find({reply.vni(), reply.vm().mac()});
  if (move == last_moves_.end() || move->second.old_host != sender) {
    return;
  }
  for (const auto& [key, drain] : drains_) {
    if (key.first == move->first &&
        reply.location_reply().nonce() >= protocol::write_time(drain.started_at)) {
      moves_.shared.relay_filter.limit_end_time(key, moves_.engine.now + kDrainMargin);
    }
  }
}

void StaleEntryRelay::release_direct_frames() {
  const protocol::Time now = moves_.engine.now;
  HoldPool& pool = moves_.engine.hold_pool;
  for (auto entry = drains_.begin(); entry != drains_.end();) {
    auto& [key, drain] = *entry;
    const Vm* vm = moves_.tables.find_vm(key.first);
    const auto move = last_moves_.find(key.first);
    if (vm != nullptr && move != last_moves_.end() &&
        move->second.new_host == moves_.get_address() &&
        now < moves_.shared.relay_filter.get_end_time(key)) {
      if (drain.timer.poll(now)) {
        moves_.send_notice(*vm, move->second.old_host, drain.timer.get_attempt());
      }
      moves_.schedule_update(now + kDrainPollInterval);
      ++entry;
      continue;
    }
    while (!drain.direct_frames.empty()) {
      HeldFrame* frame = pool.pop(drain.direct_frames);
      moves_.forwarder.deliver_released_frame(key.second, key.first, frame->get_bytes());
      pool.free(frame);
    }
    entry = drains_.erase(entry);
  }
}

void StaleEntryRelay::save(state::Engine& saved) const {
  if (moves_.engine.config.worker_index == 0) {
    moves_.shared.relay_filter.save(saved);
  }
  for (const auto& [key, move] : last_moves_) {
    state::RelayMove& saved_move = *saved.add_relay_moves();
    write_vm_key(key, *saved_move.mutable_key());
    saved_move.set_old_host(move.old_host);
    saved_move.set_new_host(move.new_host);
    saved_move.set_epoch(move.epoch);
    saved_move.mutable_unmanaged_hosts()->Add(move.unmanaged_hosts.begin(),
                                              move.unmanaged_hosts.end());
    if (move.sync_deadline != protocol::kNever) {
      saved_move.set_sync_deadline(protocol::write_time(move.sync_deadline));
    }
  }
  for (const auto& [key, drain] : drains_) {
    for (const HeldFrame* frame = drain.direct_frames.front(); frame != nullptr;
         frame = frame->next) {
      write_unmanaged_frame(key.first, key.second, frame->get_bytes(), *saved.add_direct_frames());
    }
  }
}

void StaleEntryRelay::restore(const state::Engine& saved) {
  moves_.shared.relay_filter.restore(saved);
  for (const state::RelayMove& move : saved.relay_moves()) {
    last_moves_[read_vm_key(move.key())] = {
        move.old_host(),
        move.new_host(),
        move.epoch(),
        move.has_sync_deadline() ? protocol::read_time(move.sync_deadline()) : protocol::kNever,
        {move.unmanaged_hosts().begin(), move.unmanaged_hosts().end()}};
  }
  HoldPool& pool = moves_.engine.hold_pool;
  for (const state::UnmanagedFrame& saved_frame : saved.direct_frames()) {
    const ValidatedFrame frame = ValidatedFrame::from_bytes(read_unmanaged_frame(saved_frame));
    const VmKey key = read_vm_key(saved_frame.destination());
    if (const Vm* vm = moves_.tables.find_vm(key); vm != nullptr && vm->port != nullptr) {
      pool.push(get_or_add_drain({key, saved_frame.sender()}).direct_frames,
                pool.allocate(frame, vm->encapsulation, key, moves_.engine.now));
    }
  }
}

}  // namespace overlay::datapath
