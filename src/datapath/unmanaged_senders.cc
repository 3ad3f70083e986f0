#include "datapath/unmanaged_senders.h"

#include "datapath/move_state_fields.h"

namespace overlay::datapath {

UnmanagedSenders::~UnmanagedSenders() {
  for (auto& [key, stream] : streams_) {
    moves_.engine.hold_pool.clear(stream.queue, kDropUnknownDestination);
  }
}

bool UnmanagedSenders::has_old_host(const Vm* vm) const {
  return vm != nullptr && vm->port != nullptr && vm->host == moves_.get_address() &&
         vm->placement.get_current().previous_host != 0;
}

bool UnmanagedSenders::admit_direct_copy(VmKey vm, wire::Ipv4Address sender,
                                         const ValidatedFrame& frame, protocol::Time arrived_at) {
  const Peer* peer = moves_.tables.find_peer(sender);
  const auto round_trip = peer != nullptr ? peer->get_unleased_round_trip() : protocol::Duration();
  return wire::is_multicast(frame.destination)
             ? moves_.shared.broadcast_copies.admit_direct_copy(vm, frame.bytes, arrived_at)
             : moves_.shared.unicast_copies.admit_direct_copy(vm, frame.bytes, arrived_at,
                                                              round_trip);
}

bool UnmanagedSenders::take_frame(wire::Ipv4Address sender, const Vm& destination,
                                  wire::Bytes frame) {
  if (!has_old_host(&destination)) {
    return false;
  }
  Context& engine = moves_.engine;
  const ValidatedFrame validated = ValidatedFrame::from_bytes(frame);
  const bool is_broadcast = wire::is_multicast(validated.destination);
  const auto [entry, is_new] = streams_.try_emplace({destination.key, sender, is_broadcast});
  Stream& stream = entry->second;
  if (stream.is_open) {
    return !admit_direct_copy(destination.key, sender, validated, engine.now);
  }
  if (is_new) {
    stream.sender = sender;
    stream.started_at = engine.now;
    moves_.schedule_update(engine.now);
  }
  ++engine.counters[kHeld];
  engine.hold_pool.push(
      stream.queue,
      engine.hold_pool.allocate(validated, destination.encapsulation, destination.key, engine.now));
  return true;
}

void UnmanagedSenders::release_frames(const Vm* vm, Stream& stream) {
  HoldPool& pool = moves_.engine.hold_pool;
  stream.is_open = true;
  if (vm == nullptr || vm->port == nullptr) {
    pool.clear(stream.queue, kDropUnknownDestination);
    return;
  }
  while (!stream.queue.empty()) {
    HeldFrame* held = pool.pop(stream.queue);
    const ValidatedFrame frame = ValidatedFrame::from_bytes(held->get_bytes());
    if (admit_direct_copy(vm->key, stream.sender, frame, held->enqueued_at)) {
      moves_.ports.deliver(*vm->port, moves_.ports.copy_frame(frame));
    }
    pool.free(held);
  }
  moves_.ports.flush();
}

void UnmanagedSenders::on_pulled(VmKey vm, protocol::Time time) {
  for (auto entry = streams_.lower_bound({vm, 0, false});
       entry != streams_.end() && std::get<VmKey>(entry->first) == vm; ++entry) {
    if (!entry->second.is_open && entry->second.started_at <= time) {
      const Vm* destination = moves_.tables.find_vm(vm);
      if (const auto& [key, sender, is_broadcast] = entry->first;
          is_broadcast && destination != nullptr) {
        moves_.engine.config.runtime_record->put_entry(
            make_direct_flood_key(key, destination->placement.get_current().epoch, sender), "");
      }
      release_frames(destination, entry->second);
    }
  }
}

void UnmanagedSenders::follow_tables() {
  protocol::RuntimeRecord& record = *moves_.engine.config.runtime_record;
  for (const auto& [key, value] : record.list_entries(protocol::RecordKind::kDirectFlood)) {
    // A starting process has no tables yet, and another worker's may be newer.
    if (protocol::to_epoch(moves_.tables.get_revision()) >= key.third &&
        !has_old_host(
            moves_.tables.find_vm({static_cast<uint32_t>(key.first >> 32), key.second}))) {
      record.erase_entry(key);
    }
  }
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    if (const Vm* vm = moves_.tables.find_vm(std::get<VmKey>(entry->first)); has_old_host(vm)) {
      ++entry;
    } else {
      release_frames(vm, entry->second);
      entry = streams_.erase(entry);
    }
  }
}

void UnmanagedSenders::send_requests() {
  for (auto& [key, stream] : streams_) {
    if (stream.is_open) {
      continue;
    }
    if (stream.timer.poll(moves_.engine.now)) {
      wire::MoveMessage request =
          make_move_message(*moves_.tables.find_vm(std::get<VmKey>(key)), nullptr, 0);
      request.set_pull_until(protocol::write_time(stream.started_at));
      moves_.send_message(moves_.get_address(), std::move(request));
    }
    moves_.schedule_update(stream.timer.get_deadline());
  }
}

void UnmanagedSenders::save(state::Engine& saved) const {
  for (const auto& [key, stream] : streams_) {
    for (const HeldFrame* frame = stream.queue.front(); frame != nullptr; frame = frame->next) {
      write_unmanaged_frame(frame->owner, std::get<wire::Ipv4Address>(key), frame->get_bytes(),
                            *saved.add_unmanaged_frames());
    }
  }
}

void UnmanagedSenders::restore(const state::Engine& saved) {
  for (const state::UnmanagedFrame& saved_frame : saved.unmanaged_frames()) {
    const wire::Bytes frame = read_unmanaged_frame(saved_frame);
    if (const Vm* vm = moves_.tables.find_vm(read_vm_key(saved_frame.destination()))) {
      take_frame(saved_frame.sender(), *vm, frame);
    }
  }
}

}  // namespace overlay::datapath
