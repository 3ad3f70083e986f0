#include "datapath/adopted/unmanaged_senders.h"

#include "datapath/adopted/stale_entry_relay.h"
#include "datapath/migration/move_state_fields.h"

namespace overlay::datapath {
namespace {

/// How much slower than a direct frame an earlier one may be on its way to the old host, and how
/// much slower than a reply a relayed frame may be.
constexpr protocol::Duration kPathMargin = std::chrono::milliseconds(5);
/// How long direct frames wait for a relay host that does not answer.
constexpr protocol::Duration kDrainTimeout = std::chrono::milliseconds(200);

InboundStreamKey make_stream_key(VmKey vm, wire::Ipv4Address sender, const ValidatedFrame& frame,
                                 bool is_relayed) {
  return {vm, sender, is_relayed ? InboundWay::kRelay : get_direct_way(vm, frame.destination)};
}

/// A broadcast belongs to no connection, and is judged before it is held.
bool is_judged_at_release(const Vm& vm, const ValidatedFrame& frame) {
  return vm.port->rules.network != nullptr && !wire::is_multicast(frame.destination);
}

}  // namespace

UnmanagedSenders::~UnmanagedSenders() {
  for (auto& [key, stream] : streams_) {
    moves_.engine.hold_pool.clear(stream.queue, kDropUnknownDestination);
  }
}

bool UnmanagedSenders::has_old_host(const Vm* vm) const {
  return vm != nullptr && vm->port != nullptr && vm->host == moves_.get_address() &&
         vm->placement.get_current().previous_host != 0;
}

bool UnmanagedSenders::has_detour(const Vm* vm) const {
  if (has_old_host(vm)) {
    return true;
  }
  // A departed port still gets the frames of the hosts that the VM has left before.
  return vm != nullptr && vm->port != nullptr &&
         may_have_relay(vm->placement, moves_.get_address()) &&
         (vm->host == moves_.get_address() ||
          (vm->port->is_departed && !vm->placement.get_relay_hosts().empty()));
}

bool UnmanagedSenders::admit_frame(const InboundStreamKey& key, const ValidatedFrame& frame,
                                   protocol::Time arrived_at) {
  SharedMoveState& shared = moves_.shared;
  if (key.way == InboundWay::kBroadcast) {
    return shared.broadcast_copies.admit_direct_copy(key.vm, frame.bytes, arrived_at);
  }
  if (key.way != InboundWay::kRelay) {
    const Peer* peer = moves_.tables.find_peer(key.sender);
    return shared.unicast_copies.admit_direct_copy(
        key.vm, frame.bytes, arrived_at,
        peer != nullptr ? peer->get_unleased_round_trip() : protocol::Duration());
  }
  const InboundWay way = get_direct_way(key.vm, frame.destination);
  if (shared.direct_senders.contains({key.vm, key.sender, way})) {
    moves_.engine.counters[kDropLateAfterMove] += way == InboundWay::kBroadcast ? 0 : 1;
    return false;
  }
  if (way == InboundWay::kBroadcast) {
    shared.broadcast_copies.add_pulled_copy(key.vm, frame.bytes, moves_.engine.now);
    return true;
  }
  return shared.unicast_copies.admit_pulled_copy(key.vm, frame.bytes, moves_.engine.now);
}

void UnmanagedSenders::detect_flood(VmKey vm, const HoldQueue& queue) {
  UnicastCopies& copies = moves_.shared.unicast_copies;
  std::set<size_t> hashes;
  std::vector<const HeldFrame*> frames;
  for (const HeldFrame* frame = queue.front(); frame != nullptr; frame = frame->next) {
    if (copies.has_single_copy(vm, frame->get_bytes(), frame->enqueued_at)) {
      hashes.insert(hash_frame(frame->get_bytes()));
      frames.push_back(frame);
    }
  }
  for (const HeldFrame* frame : hashes.size() >= 2 ? frames : decltype(frames)()) {
    copies.record_flood(vm, frame->get_bytes(), moves_.engine.now);
  }
}

bool UnmanagedSenders::hold_unless_open(const InboundStreamKey& key, const Vm& vm,
                                        const ValidatedFrame& frame) {
  if (!streams_.contains(key) &&
      (key.way == InboundWay::kRelay ? !has_old_host(&vm)
                                     : moves_.shared.direct_senders.contains(key))) {
    open_stream(key);
  }
  const auto entry = streams_.find(key);
  const bool is_open = entry != streams_.end() && entry->second.phase == Phase::kOpen;
  if (!is_open) {
    hold_frame(key, vm, frame);
  }
  return !is_open;
}

bool UnmanagedSenders::hold_unjudged_frame(wire::Ipv4Address sender, const Vm& destination,
                                           wire::Bytes frame, bool is_relayed) {
  const ValidatedFrame validated = ValidatedFrame::from_bytes(frame);
  return !is_releasing_ && has_detour(&destination) &&
         is_judged_at_release(destination, validated) &&
         hold_unless_open(make_stream_key(destination.key, sender, validated, is_relayed),
                          destination, validated);
}

bool UnmanagedSenders::take_frame(wire::Ipv4Address sender, const Vm& destination,
                                  wire::Bytes frame, bool is_relayed) {
  if (is_releasing_ || !has_detour(&destination)) {
    return false;
  }
  const ValidatedFrame validated = ValidatedFrame::from_bytes(frame);
  const InboundStreamKey key = make_stream_key(destination.key, sender, validated, is_relayed);
  const protocol::Time now = moves_.engine.now;
  if (hold_unless_open(key, destination, validated)) {
    return true;
  }
  // Since the stream has opened, only a pull can have brought a copy of a direct frame.
  const bool may_have_copy = is_relayed || has_old_host(&destination) ||
                             now - protocol::kMoveTimeout < streams_.at(key).deadline;
  return may_have_copy && !admit_frame(key, validated, now);
}

void UnmanagedSenders::open_stream(const InboundStreamKey& key) {
  Stream& stream = streams_[key];
  stream.phase = Phase::kOpen;
  stream.deadline = moves_.engine.now;
  waiting_keys_.erase(key);
}

void UnmanagedSenders::hold_frame(const InboundStreamKey& key, const Vm& vm,
                                  const ValidatedFrame& frame) {
  Context& engine = moves_.engine;
  const auto [entry, is_new] = streams_.try_emplace(key);
  Stream& stream = entry->second;
  if (is_new) {
    stream.request_time =
        engine.now + (key.way == InboundWay::kRelay ? protocol::Duration() : kPathMargin);
    waiting_keys_.insert(key);
    moves_.schedule_update(stream.request_time);
  }
  ++engine.counters[kHeld];
  engine.hold_pool.push(stream.queue,
                        engine.hold_pool.allocate(frame, vm.encapsulation, vm.key, engine.now));
}

void UnmanagedSenders::start_drain(const InboundStreamKey& key, const Vm& vm, Stream& stream) {
  const protocol::Time now = moves_.engine.now;
  stream.phase = Phase::kDraining;
  stream.timer = protocol::MoveTimer();
  if (key.way == InboundWay::kUnicast || key.way == InboundWay::kBroadcast) {
    const std::vector<wire::Ipv4Address>& hosts = vm.placement.get_relay_hosts();
    stream.undrained_hosts.insert(hosts.begin(), hosts.end());
    // The tables of a retired old host can list it as a relay host before this host's do.
    if (const protocol::Location& listed = vm.placement.get_listed(); !has_old_host(&vm)) {
      stream.undrained_hosts.insert({listed.host, listed.previous_host});
      stream.undrained_hosts.erase(0);
    }
    stream.undrained_hosts.erase(moves_.get_address());
  }
  stream.request_time = now;
  stream.deadline = stream.undrained_hosts.empty() ? now : now + kDrainTimeout;
  moves_.schedule_update(now);
}

void UnmanagedSenders::release_frames(const InboundStreamKey& key, const Vm* vm, Stream& stream) {
  HoldPool& pool = moves_.engine.hold_pool;
  open_stream(key);
  if (vm == nullptr || vm->port == nullptr) {
    pool.clear(stream.queue, kDropUnknownDestination);
    return;
  }
  if (key.way != InboundWay::kRelay && has_old_host(vm)) {
    moves_.engine.config.runtime_record->put_entry(
        make_direct_stream_key(key, vm->placement.get_current().version), "");
  }
  moves_.shared.direct_senders.insert(key);
  if (key.way == InboundWay::kUnicast || key.way == InboundWay::kFurtherUnicast) {
    detect_flood(key.vm, stream.queue);
  }
  while (!stream.queue.empty()) {
    HeldFrame* held = pool.pop(stream.queue);
    const ValidatedFrame frame = ValidatedFrame::from_bytes(held->get_bytes());
    const bool is_admitted = admit_frame(key, frame, held->enqueued_at);
    if (is_admitted && is_judged_at_release(*vm, frame)) {
      is_releasing_ = true;
      moves_.forwarder.deliver_released_frame(key.sender, key.vm, frame.bytes);
      is_releasing_ = false;
    } else if (is_admitted) {
      moves_.ports.deliver(*vm->port, moves_.ports.copy_frame(frame));
    }
    pool.free(held);
  }
  moves_.ports.flush();
}

void UnmanagedSenders::on_pulled(VmKey vm, protocol::Time time) {
  for (const InboundStreamKey& key : waiting_keys_) {
    if (Stream& stream = streams_.at(key);
        key.vm == vm && stream.phase == Phase::kPulling && stream.request_time <= time) {
      start_drain(key, *moves_.tables.find_vm(vm), stream);
    }
  }
}

void UnmanagedSenders::on_location_reply(wire::Ipv4Address sender, const wire::MoveMessage& reply) {
  for (const InboundStreamKey& key : waiting_keys_) {
    Stream& stream = streams_.at(key);
    if (key.vm == VmKey{reply.vni(), reply.vm().mac()} &&
        reply.location_reply().nonce() >= protocol::write_time(stream.request_time) &&
        stream.undrained_hosts.erase(sender) != 0 && stream.undrained_hosts.empty()) {
      stream.deadline = moves_.engine.now + kPathMargin;
    }
  }
}

void UnmanagedSenders::follow_tables() {
  protocol::RuntimeRecord& record = *moves_.engine.config.runtime_record;
  for (const auto& [key, value] : record.list_entries(protocol::RecordKind::kDirectFlood)) {
    // A starting process has no tables yet, and another worker's may be newer.
    if (protocol::to_version(moves_.tables.get_revision()) >= key.third &&
        !has_old_host(moves_.tables.find_vm(get_direct_stream_vm(key)))) {
      record.erase_entry(key);
    }
  }
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    auto& [key, stream] = *entry;
    if (const Vm* vm = moves_.tables.find_vm(key.vm); has_detour(vm)) {
      ++entry;
    } else {
      release_frames(key, vm, stream);
      moves_.shared.direct_senders.erase(key);
      entry = streams_.erase(entry);
    }
  }
}

void UnmanagedSenders::send_requests(const Vm& vm, Stream& stream) {
  if (stream.timer.poll(moves_.engine.now)) {
    if (stream.phase == Phase::kPulling) {
      wire::MoveMessage request = make_move_message(vm, nullptr, 0);
      request.set_pull_until(protocol::write_time(stream.request_time));
      moves_.send_message(moves_.get_address(), std::move(request));
    }
    for (const wire::Ipv4Address host : stream.undrained_hosts) {
      moves_.send_notice(vm, host, stream.timer.get_attempt());
    }
  }
  moves_.schedule_update(std::min(stream.timer.get_deadline(), stream.deadline));
}

void UnmanagedSenders::update_streams() {
  const protocol::Time now = moves_.engine.now;
  // release_frames() erases the key.
  for (const InboundStreamKey& key : std::vector(waiting_keys_.begin(), waiting_keys_.end())) {
    const Vm& vm = *moves_.tables.find_vm(key.vm);
    Stream& stream = streams_.at(key);
    if (now < stream.request_time) {
      moves_.schedule_update(stream.request_time);
      continue;
    }
    if (stream.phase == Phase::kPulling && !has_old_host(&vm)) {
      start_drain(key, vm, stream);
    }
    if (now >= stream.deadline) {
      release_frames(key, &vm, stream);
    } else {
      send_requests(vm, stream);
    }
  }
}

void UnmanagedSenders::save(state::Engine& saved) const {
  for (const auto& [key, stream] : streams_) {
    if (stream.phase == Phase::kOpen &&
        (key.way == InboundWay::kUnicast || key.way == InboundWay::kBroadcast)) {
      state::DirectSender& sender = *saved.add_direct_senders();
      write_vm_key(key.vm, *sender.mutable_key());
      sender.set_sender(key.sender);
      sender.set_is_broadcast(key.way == InboundWay::kBroadcast);
    }
    for (const HeldFrame* frame = stream.queue.front(); frame != nullptr; frame = frame->next) {
      state::UnmanagedFrame& saved_frame = *saved.add_unmanaged_frames();
      write_unmanaged_frame(key.vm, key.sender, frame->get_bytes(), saved_frame);
      saved_frame.set_is_relayed(key.way == InboundWay::kRelay);
    }
  }
}

void UnmanagedSenders::restore(const state::Engine& saved) {
  for (const auto* frames : {&saved.unmanaged_frames(), &saved.direct_frames()}) {
    for (const state::UnmanagedFrame& entry : *frames) {
      const ValidatedFrame frame = ValidatedFrame::from_bytes(read_unmanaged_frame(entry));
      if (const Vm* vm = moves_.tables.find_vm(read_vm_key(entry.destination()));
          vm != nullptr && vm->port != nullptr) {
        hold_frame(make_stream_key(vm->key, entry.sender(), frame, entry.is_relayed()), *vm, frame);
      }
    }
  }
  for (const state::DirectSender& sender : saved.direct_senders()) {
    const InboundStreamKey key = {
        read_vm_key(sender.key()), sender.sender(),
        sender.is_broadcast() ? InboundWay::kBroadcast : InboundWay::kUnicast};
    if (has_detour(moves_.tables.find_vm(key.vm)) && !streams_.contains(key)) {
      open_stream(key);
      moves_.shared.direct_senders.insert(key);
    }
  }
}

}  // namespace overlay::datapath
