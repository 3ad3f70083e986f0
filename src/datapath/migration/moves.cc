#include "datapath/migration/moves.h"

#include <algorithm>

#include "datapath/migration/move_state_fields.h"
#include "protocol/safeguard.h"
#include "wire/directed_copy.h"

namespace overlay::datapath {
namespace {

using protocol::PortRole;
using protocol::RecordKind;

/// Bounds the time that a move's events make a flooded worker spend on its uplink.
constexpr protocol::Duration kMinBacklogReadInterval = std::chrono::milliseconds(100);
/// While the other workers read their part of the backlog.
constexpr protocol::Duration kBacklogPollInterval = std::chrono::microseconds(50);
/// While a stalled worker has this many events, messages are dropped. Their senders repeat them.
constexpr uint64_t kMaxQueuedEventCount = 16384;

wire::MoveMessage parse_entry(const std::string& value) {
  wire::MoveMessage message;
  return message.ParseFromString(value) ? message : wire::MoveMessage();
}

/// True if `host` has a VM of `network`, or has had one after `time`.
bool has_had_member(const Network& network, wire::Ipv4Address host, protocol::Time time) {
  const auto departure = network.departure_times.find(host);
  return (departure != network.departure_times.end() && departure->second > time) ||
         std::ranges::any_of(network.vms,
                             [&](const auto& entry) { return entry.second->host == host; });
}

/// True if a VM of another host may send from the further address `mac`.
bool has_remote_candidate(const Network& network, wire::MacAddress mac) {
  return std::ranges::any_of(network.extra_addresses.get_candidates(mac),
                             [](const Vm* vm) { return vm->peer != nullptr; });
}

/// True if the retired `old_host` may still have this worker's last frames for the moved VM.
bool may_have_taken_frames(const Peer& old_host, protocol::Time now) {
  const protocol::PeerSession& session = old_host.get_session();
  if (!old_host.has_recent_frames() && session.get_last_sent() <= now - kMaxHoldTime) {
    return false;
  }
  // The live move shows that the host has been adopted. Frames without a lease prove nothing else.
  if (old_host.is_unmanaged()) {
    return true;
  }
  // An old host that knows of the move answers no lease request before it has told the sender.
  const protocol::Time used_at = old_host.has_held_frames() ? now : session.get_last_sent();
  return session.get_newest_lease_reply() != protocol::kDistantPast &&
         session.get_newest_lease_reply() + kMissedHostTimeout > used_at;
}

/// Call before the live move of `vm` to `location` is applied. If its old host has been retired in
/// its silence, that host may have gone on to queue frames for the guest.
void record_missed_move(MoveContext& moves, const Vm& vm, const protocol::Location& location) {
  const protocol::Time now = moves.engine.now;
  std::erase_if(moves.missed_moves,
                [&](const auto& entry) { return entry.second.expires_at <= now; });
  if (location.previous_host != 0 || location.is_settled || !vm.placement.is_settled()) {
    return;
  }
  if (vm.host == moves.get_address() && vm.port != nullptr) {
    moves.missed_moves[vm.key] = {vm.host, location.version, now + kMaxHoldTime};
  } else if (vm.peer != nullptr && may_have_taken_frames(*vm.peer, now)) {
    moves.missed_moves[vm.key] = {vm.host, location.version, now + kMissedHostTimeout};
  }
}

}  // namespace

Moves::Moves(Context& context, Transmitter& transmitter, LocalPorts& ports, Tables& tables,
             EngineObserver& observer, MoveForwarder& forwarder)
    : moves_{context, tables, ports, observer, forwarder}, transmitter_(transmitter) {
  load_record();
}

Moves::~Moves() {
  ports_.clear();
  moves_.engine.hold_pool.clear(moves_.released, kDropUnknownDestination);
}

void Moves::on_placement_changing(Vm& vm, const protocol::Placement& placement) {
  relay_.on_placement_changing(vm, placement);
  const wire::Ipv4Address new_host = placement.get_current().host;
  // The VM may also have returned to its host, which then needs a grant as well.
  const bool has_new_route =
      placement.get_current().version != vm.placement.get_current().version &&
      !placement.is_settled();
  // After a cold move, the VM may have got the broadcasts for the other VMs of its new host. Those
  // that wait for its old host would repeat them, even if those VMs have left since.
  const bool has_shared_copies =
      vm.host != 0 && vm.host != new_host && placement.get_current().is_settled &&
      has_had_member(*vm.network, new_host, moves_.engine.now - kMaxHoldTime) &&
      is_enabled(protocol::Safeguard::kColdBroadcastDiscard);
  if (vm.host != 0 && vm.host != new_host) {
    vm.network->departure_times[vm.host] = moves_.engine.now;
    if (has_new_route) {
      record_missed_move(moves_, vm, placement.get_current());
    }
  }
  // With a live move before or after the cold one, that host is unknown.
  const protocol::Location& earlier = vm.placement.get_current();
  const bool discards_broadcasts =
      has_shared_copies || (vm.host != 0 && placement.get_current().has_restarted_since(earlier) &&
                            !(earlier.is_settled && placement.get_current().is_settled) &&
                            is_enabled(protocol::Safeguard::kColdBroadcastDiscard));
  if (!has_shared_copies && vm.host != 0 &&
      (vm.host != new_host || has_new_route || discards_broadcasts)) {
    // A shared broadcast could otherwise reach the VM on both hosts or on neither.
    moves_.direct_held_broadcasts(vm, vm.host);
    moves_.direct_held_broadcasts(vm, new_host);
    // A fence can return frames after their source has left. They follow `vm` through its old host.
    moves_.release_frames_for(vm, placement.get_current().previous_host == vm.host
                                      ? list_departed_sources()
                                      : std::set<VmKey>());
  }
  if (discards_broadcasts) {
    moves_.release_frames_for(vm);
    const auto is_broadcast_for_vm = [&](const HeldFrame& frame) {
      return wire::is_directed_copy(frame.get_bytes()) &&
             VmKey{frame.owner.vni, wire::get_addressed_vm(frame.get_bytes())} == vm.key;
    };
    // That includes the copies that wait for a route.
    moves_.engine.hold_pool.drop_if(is_broadcast_for_vm, kDropLateAfterMove);
  }
  const PortRole old_role = vm.placement.get_role(moves_.get_address());
  const PortRole role = placement.get_role(moves_.get_address());
  // If this host has missed the move, or may have while it was down, nobody will pull the queue.
  if (old_role == PortRole::kCurrent && role != old_role &&
      vm.placement.get_unordered_host() == 0 &&
      (placement.get_current().previous_host != moves_.get_address() || !vm.port->has_had_guest)) {
    reclaim_frames(vm, /*includes_broadcasts=*/!discards_broadcasts);
  }
  if (role == PortRole::kNone && old_role != role) {
    removed_ports_.retain_queue(vm, placement);
  }
  const bool is_new_port =
      role != old_role &&
      (old_role == PortRole::kDeparted || role == PortRole::kArmed || role == PortRole::kNone);
  if (is_new_port) {
    // What the earlier port left must not be sent or delivered after a return.
    if (ports_.erase(vm.key) != 0 && role != PortRole::kNone) {
      moves_.ports.clear_queue(*vm.port, kDropLateAfterMove);
    }
    moves_.engine.hold_pool.drop_if([&](const HeldFrame& frame) { return frame.owner == vm.key; },
                                    kDropLateAfterMove);
  }
  // Lagging tables can remove the port of a stay that has begun. Its senders keep their grants.
  const wire::Ipv4Address address = moves_.get_address();
  if (role == PortRole::kNone ? new_host != address && (role != old_role || vm.host == address)
                              : is_new_port) {
    grants_.prune_grants(&vm);
  }
  if (placement.is_moving()) {
    moving_vms_.insert(vm.key);
  }
  if (!empty()) {
    changed_vnis_.insert(vm.key.vni);
  }
  if (!placement.is_moving()) {
    moving_vms_.erase(vm.key);
  }
}

std::set<VmKey> Moves::list_departed_sources() const {
  std::set<VmKey> sources;
  for (const VmKey key : moving_vms_) {
    if (const auto port = ports_.find(key);
        port != ports_.end() && port->second.has_passed_on_frames()) {
      sources.insert(key);
    }
  }
  return sources;
}

void Moves::reclaim_frames(const Vm& vm, bool includes_broadcasts) {
  HoldPool& pool = moves_.engine.hold_pool;
  vm.port->queue->remove_frames([&](const ReceiveQueue::Frame& queued) {
    const ValidatedFrame frame = ValidatedFrame::from_bytes(queued.bytes);
    const Vm* source = moves_.tables.find_sender({vm.key.vni, frame.source}, moves_.get_address());
    // Unless the source runs here with a grant, more of its frames may follow from another host.
    if (source == nullptr || !ports_.contains(source->key) || queued.too_big_event ||
        (!includes_broadcasts && wire::is_multicast(frame.destination)) ||
        source->host != moves_.get_address() ||
        (frame.source != source->key.mac && has_remote_candidate(*vm.network, frame.source)) ||
        (source->is_routed && !grants_.is_granted(vm, *source))) {
      return false;
    }
    pool.push(moves_.released, pool.allocate_for(vm.key.mac, direct_shared_frame(vm, frame),
                                                 source->encapsulation, moves_.engine.now));
    return true;
  });
}

void Moves::on_vm_removed(Vm& vm) {
  // If the VM is added again, nothing orders the frames that wait for this host before newer ones.
  if (vm.peer != nullptr && vm.peer->has_held_frames() &&
      is_enabled(protocol::Safeguard::kRemovalRelease)) {
    moves_.release_frames_for(vm);
  }
  vm.network->departure_times[vm.host] = moves_.engine.now;
  if (!empty()) {
    changed_vnis_.insert(vm.key.vni);
  }
  relay_.on_vm_removed(vm);
  ports_.erase(vm.key);
  moving_vms_.erase(vm.key);
}

void Moves::restore_retirement(const schema::MoveReport& move) {
  const Vm* vm = moves_.tables.find_vm({move.vm().vni(), move.vm().mac()});
  if (vm == nullptr) {
    return;
  }
  for (protocol::Location location : {vm->placement.get_current(), vm->placement.get_next()}) {
    if (location.version == move.location_version() && location.host == moves_.get_address()) {
      location.previous_host = 0;
      learn_location(vm->key, location);
    }
  }
}

void Moves::apply_tables(const schema::TableUpdate& update) {
  if (moves_.engine.config.worker_index == 0) {
    cold_transfers_.start_pulls(update);
  }
  moves_.tables.apply(update, *this);
  for (const schema::MoveReport& move : update.retired_moves()) {
    restore_retirement(move);
  }
  has_snapshot_ |= update.is_snapshot();
  if (has_snapshot_) {
    grants_.prune_grants(nullptr);
    protocol::RuntimeRecord& record = *moves_.engine.config.runtime_record;
    for (const auto& [key, value] : record.list_entries(RecordKind::kMove)) {
      const wire::MoveMessage entry = parse_entry(value);
      if (!moves_.tables.is_plausible({entry.vni(), entry.vm().mac()},
                                      protocol::Location::from_message(entry.vm()))) {
        record.erase_entry(key);
      }
    }
  }
  // A host that is no longer unmanaged must grant its routes.
  for (const VmKey key : update.hosts().empty() ? std::set<VmKey>() : moving_vms_) {
    changed_vnis_.insert(key.vni);
  }
  follow_tables();
}

void Moves::follow_tables() {
  const auto is_polled = [](const LocalPort* port) {
    return port != nullptr && port->vm != nullptr && port->device != nullptr && port->is_polled;
  };
  std::erase_if(ports_,
                [&](const auto& entry) { return !is_polled(moves_.ports.find(entry.first)); });
  for (const auto& [key, port] : moves_.ports.get_all()) {
    if (is_polled(port.get())) {
      const auto [entry, is_new] = ports_.try_emplace(key, moves_, grants_, *port->vm);
      if ((is_new && !empty()) || changed_vnis_.contains(key.vni)) {
        entry->second.follow_tables();
        request_update();
      }
    }
  }
  unmanaged_senders_.follow_tables();
  if (!std::exchange(changed_vnis_, {}).empty()) {
    notices_.follow_tables(moving_vms_);
    request_update();
  }
  forward_released_frames();
}

void Moves::forward_released_frames() {
  for (size_t count = 1; !moves_.released.empty(); ++count) {
    HoldPool& pool = moves_.engine.hold_pool;
    HeldFrame* frame = pool.pop(moves_.released);
    pool.original_held_at = frame->first_held_at;
    moves_.forwarder.forward_held_frame(*frame);
    pool.original_held_at = protocol::kNever;
    transmitter_.free_after_flush(frame);
    // Forwarding copies the frame, and both count against the pool until the flush.
    if (count % kBatchSize == 0) {
      transmitter_.flush();
    }
  }
}

void Moves::on_guest_frames(const Vm& source) {
  if (const auto port = ports_.find(source.key); port != ports_.end()) {
    port->second.on_guest_seen();
  }
}

bool Moves::must_defer_frames(const Vm& source) {
  const auto port = ports_.find(source.key);
  return port != ports_.end() && port->second.must_defer_frames();
}

void Moves::detect_stalls() {
  for (const VmKey key : moving_vms_) {
    if (const auto port = ports_.find(key); port != ports_.end()) {
      port->second.detect_stall();
    }
  }
}

bool Moves::hold_frame(const Vm& source, const Vm& destination, const ValidatedFrame& frame) {
  const auto port = ports_.find(source.key);
  if (port == ports_.end()) {
    ++moves_.engine.counters[kDropUnknownSource];
    return true;
  }
  return port->second.hold_frame(destination, frame);
}

void Moves::on_misdirected_frame(wire::Ipv4Address sender, const Vm* vm) {
  if (vm != nullptr) {
    notices_.report_refusal(sender, *vm, nullptr);
  }
}

bool Moves::admit_frame(wire::Ipv4Address sender, const Vm& source, const Vm& destination,
                        wire::Bytes frame, bool is_shared) {
  if (grants_.admits_frame(sender, source, destination, frame, is_shared)) {
    // A live move's routes teach the arrival first. A cold move to the same host has no routes.
    if (sender == source.placement.get_next().host) {
      notices_.report_refusal(sender, source, nullptr);
    }
    return true;
  }
  // A shared broadcast is not meant for a port whose VM is elsewhere.
  const wire::Ipv4Address address = moves_.get_address();
  if (sender != address && (!is_shared || destination.host == address)) {
    notices_.report_refusal(sender, destination, &source);
  }
  return false;
}

void Moves::on_message(Peer& peer, const InboundPacket& /*packet*/,
                       const wire::ControlMessage& message) {
  wire::MoveBatch batch;
  if (!batch.ParseFromArray(message.payload.data(), static_cast<int>(message.payload.size()))) {
    ++moves_.engine.counters[kDropControlInvalid];
    return;
  }
  if (!moves_.shared.is_applied(
          std::max(moves_.shared.get_published_count(), kMaxQueuedEventCount) -
          kMaxQueuedEventCount)) {
    return;
  }
  for (wire::MoveMessage& item : *batch.mutable_messages()) {
    moves_.publish_event(peer.get_address(), std::move(item));
  }
}

void Moves::load_record() {
  const EngineConfig& config = moves_.engine.config;
  moves_.shared.add_worker(config.worker_index, config.incarnation);
  moves_.shared.broadcast_copies.load_copies(*config.runtime_record);
  for (const RecordKind kind : {RecordKind::kMove, RecordKind::kMoveRoute}) {
    for (const auto& [key, value] : config.runtime_record->list_entries(kind)) {
      apply_event({0, std::make_shared<wire::MoveMessage>(parse_entry(value))});
    }
  }
  follow_tables();
}

void Moves::apply_event(const MoveEvent& event) {
  const wire::MoveMessage& message = *event.message;
  if (event.sender == 0 && message.has_grant()) {
    grants_.apply_grant(message);
    return;
  }
  for (const wire::VmLocation* announced : {&message.vm(), &message.source()}) {
    learn_location({message.vni(), announced->mac()}, protocol::Location::from_message(*announced));
  }
}

void Moves::learn_location(VmKey key, const protocol::Location& location) {
  if (moves_.tables.is_new_location(key, location)) {
    // Each version has its own entry, so a slower worker cannot overwrite a newer one.
    moves_.engine.config.runtime_record->put_entry(
        {RecordKind::kMove, key.vni, key.mac, location.get_version()},
        make_location_message(key, location).SerializeAsString());
    moves_.tables.learn_location(key, location, *this);
    has_learned_location_ = true;
  }
}

std::vector<MoveEvent> Moves::apply_events() {
  for (const MoveEvent& event : events_) {
    apply_event(event);
  }
  if (!changed_vnis_.empty()) {
    follow_tables();
  }
  if (std::exchange(has_learned_location_, false)) {
    moves_.forwarder.on_locations_learned();
  }
  moves_.ports.flush();
  moves_.shared.on_events_applied(moves_.engine.config.worker_index, events_.size(),
                                  moves_.observer);
  return std::exchange(events_, {});
}

void Moves::answer_location(wire::Ipv4Address sender, const wire::MoveMessage& message,
                            const wire::VmLocation& location) {
  const Vm* vm = moves_.tables.find_vm({message.vni(), location.mac()});
  const bool is_outdated =
      vm != nullptr && vm->placement.get_current().version > location.version();
  if (!is_outdated && !message.has_location_nonce()) {
    return;
  }
  wire::MoveMessage reply;
  reply.set_vni(message.vni());
  *reply.mutable_vm() = vm != nullptr && vm->placement.get_current().version >= location.version()
                            ? vm->placement.get_current().to_message(location.mac())
                            : location;
  reply.set_attempt(message.attempt());
  const std::vector<uint64_t> incarnations = moves_.shared.get_incarnations();
  reply.mutable_location_reply()->mutable_incarnations()->Add(incarnations.begin(),
                                                              incarnations.end());
  reply.mutable_location_reply()->set_nonce(message.location_nonce());
  moves_.send_reply(sender, std::move(reply));
}

void Moves::dispatch_message(wire::Ipv4Address sender, const wire::MoveMessage& message) {
  if (message.is_for_connections()) {
    if (moves_.engine.config.worker_index == 0) {
      cold_transfers_.on_message(sender, message);
    }
    return;
  }
  if (message.has_pulled_until() && sender == moves_.get_address()) {
    unmanaged_senders_.on_pulled({message.vni(), message.vm().mac()},
                                 protocol::read_time(message.pulled_until()));
    return;
  }
  if (message.has_location_reply()) {
    notices_.on_reply(sender, message);
    unmanaged_senders_.on_location_reply(sender, message);
    // The guest has not arrived on its next host, so it has not run elsewhere since it ran here.
    const Vm* vm = moves_.tables.find_vm({message.vni(), message.vm().mac()});
    if (vm != nullptr && vm->host == moves_.get_address() &&
        vm->placement.get_next().host == sender) {
      vm->port->has_had_guest = true;
    }
  } else if (moves_.engine.config.worker_index == 0) {
    answer_location(sender, message, message.vm());
    if (message.has_source()) {
      answer_location(sender, message, message.source());
    }
    if (message.has_pull_request()) {
      removed_ports_.answer_pull(sender, message);
    }
  }
  for (auto port = ports_.lower_bound({message.vni(), 0});
       port != ports_.end() && port->first.vni == message.vni(); ++port) {
    port->second.on_message(sender, message);
  }
}

bool Moves::has_unmanaged_drain() {
  bool has_drain = false;
  for (const auto& [sender, message] : events_) {
    const Vm* vm = moves_.tables.find_vm({message->vni(), message->vm().mac()});
    if (vm != nullptr && message->has_pull_request()) {
      const uint64_t sync_id = message->pull_request().sync_id();
      has_drain |=
          std::exchange(sync_id_, sync_id) != sync_id && has_unmanaged_member(*vm->network);
    } else if (vm != nullptr && message->has_location_nonce()) {
      has_drain |= vm->placement.has_relay_host(moves_.get_address());
    }
  }
  return has_drain;
}

void Moves::update_moves() {
  Context& engine = moves_.engine;
  moves_.deadline = protocol::kNever;
  if (!backlog_token_) {
    moves_.shared.take_events(engine.config.worker_index, events_);
  }
  // After a pause, the events may give up frames that are still in this worker's sockets.
  if (backlog_token_ || has_unmanaged_drain() ||
      (!events_.empty() && engine.now - backlog_read_at_ > kMinBacklogReadInterval)) {
    if (!moves_.forwarder.read_uplink_backlog(backlog_token_)) {
      moves_.schedule_update(engine.now + kBacklogPollInterval);
      return;
    }
    backlog_read_at_ = engine.now;
  }
  const std::vector<MoveEvent> events = apply_events();
  moves_.deadline = protocol::kNever;
  moves_.is_draining = false;
  for (const auto& [sender, message] : events) {
    if (sender != 0) {
      dispatch_message(sender, *message);
    }
  }
  forward_released_frames();
  if (engine.config.worker_index == 0) {
    notices_.send_notices();
  }
  unmanaged_senders_.update_streams();
  removed_ports_.expire_frames();
  cold_transfers_.update_transfers();
  for (auto& [key, port] : ports_) {
    port.update_moves();
  }
  forward_released_frames();
  moves_.flush_messages();
}

std::vector<schema::MoveReport> Moves::get_reports() const {
  std::vector<schema::MoveReport> reports;
  for (const auto& [key, port] : ports_) {
    if (const schema::MoveProgress progress = port.get_progress()) {
      schema::MoveReport& report = reports.emplace_back();
      report.mutable_vm()->set_vni(key.vni);
      report.mutable_vm()->set_mac(key.mac);
      report.set_progress(progress);
      report.set_location_version(moves_.tables.find_vm(key)->placement.get_current().version);
    }
  }
  return reports;
}

void Moves::save(state::Engine& saved, HeldFrameCodec& codec) {
  // The next process starts from the record, which must be as new as the saved frames.
  moves_.shared.take_events(moves_.engine.config.worker_index, events_);
  apply_events();
  backlog_token_.reset();
  request_update();
  unmanaged_senders_.save(saved);
  removed_ports_.save(saved);
  for (const auto& [key, move] : moves_.missed_moves) {
    state::MissedMove& saved_move = *saved.add_missed_moves();
    write_vm_key(key, *saved_move.mutable_key());
    saved_move.set_old_host(move.old_host);
    saved_move.set_version(move.version);
    saved_move.set_expires_at(protocol::write_time(move.expires_at));
  }
  for (const auto& [vni, network] : moves_.tables.get_networks()) {
    for (const auto& [host, time] : network->departure_times) {
      if (time > moves_.engine.now - kMaxHoldTime) {
        (*saved.mutable_departure_times())[uint64_t{vni} << 32 | host] = protocol::write_time(time);
      }
    }
  }
  for (auto& [key, port] : ports_) {
    if (!empty()) {
      state::MovingPort& saved_port = *saved.add_moving_ports();
      saved_port.mutable_key()->set_vni(key.vni);
      saved_port.mutable_key()->set_mac(key.mac);
      port.save(saved_port, codec);
    }
  }
}

void Moves::restore(const state::Engine& saved, HeldFrameCodec& codec) {
  load_record();
  unmanaged_senders_.restore(saved);
  removed_ports_.restore(saved);
  for (const state::MissedMove& move : saved.missed_moves()) {
    const VmKey key = read_vm_key(move.key());
    moves_.missed_moves[key] = {move.old_host(), move.version(),
                                protocol::read_time(move.expires_at())};
    // This starts the departure, whose writer is restored below.
    if (const auto port = ports_.find(key); port != ports_.end()) {
      port->second.follow_tables();
    }
  }
  for (const auto& [key, time] : saved.departure_times()) {
    if (Network* network = moves_.tables.find_network(key >> 32)) {
      network->departure_times[static_cast<wire::Ipv4Address>(key)] = protocol::read_time(time);
    }
  }
  // A guest that has just stopped did run under the previous process.
  for (const auto& [key, port] : moves_.ports.get_all()) {
    port->has_had_guest = true;
  }
  for (const state::MovingPort& saved_port : saved.moving_ports()) {
    const auto port = ports_.find({saved_port.key().vni(), saved_port.key().mac()});
    if (port != ports_.end()) {
      port->second.restore(saved_port, codec);
    }
  }
  // Every route is closed, so nothing is sent.
  forward_released_frames();
}

}  // namespace overlay::datapath
