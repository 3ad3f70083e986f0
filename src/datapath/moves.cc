#include "datapath/moves.h"

#include "datapath/held_frame_codec.h"
#include "datapath/move_record.h"
#include "protocol/state_fields.h"
#include "wire/directed_copy.h"

namespace overlay::datapath {
namespace {

using protocol::PortRole;

/// Bounds the time that a move's events make a flooded worker spend on its uplink.
constexpr protocol::Duration kMinBacklogReadInterval = std::chrono::milliseconds(100);
/// While the other workers read their part of the backlog.
constexpr protocol::Duration kBacklogPollInterval = std::chrono::microseconds(50);

}  // namespace

Moves::Moves(Context& context, Transmitter& transmitter, LocalPorts& ports, Tables& tables,
             EngineObserver& observer, MoveForwarder& forwarder)
    : moves_(context, tables, ports, observer, forwarder),
      transmitter_(transmitter),
      notices_(moves_) {
  moves_.shared.add_worker(context.config.worker_index, context.config.incarnation, context.now);
  apply_events(read_move_entries(*context.config.runtime_record));
}

Moves::~Moves() {
  ports_.clear();
  moves_.engine.hold_pool.clear(moves_.released, kDropUnknownDestination);
}

void Moves::on_placement_changing(Vm& vm, const protocol::Placement& placement) {
  const wire::Ipv4Address new_host = placement.get_current().host;
  if (vm.host != 0 && vm.host != new_host) {
    // A shared broadcast could otherwise reach the VM on both hosts or on neither.
    moves_.direct_held_broadcasts(vm, vm.host);
    moves_.direct_held_broadcasts(vm, new_host);
    if (vm.peer != nullptr) {
      vm.peer->take_frames(
          [&](const HeldFrame& frame) {
            return moves_.tables.has_address(
                vm, {frame.owner.vni, wire::get_addressed_vm(frame.get_bytes())});
          },
          moves_.released);
    }
  }
  if ((vm.host == moves_.get_address()) != (new_host == moves_.get_address()) &&
      !placement.is_settled()) {
    moves_.shared.use_gate(
        vm.key, [&](protocol::MoveGate& gate) { gate.on_move(placement.get_current().epoch); });
  }
  const PortRole old_role = vm.placement.get_role(moves_.get_address());
  const PortRole role = placement.get_role(moves_.get_address());
  if (role != old_role &&
      (old_role == PortRole::kDeparted || role == PortRole::kArmed || role == PortRole::kNone)) {
    // What the earlier port left must not be sent or delivered after a return.
    if (ports_.erase(vm.key) != 0) {
      moves_.ports.clear_queue(*vm.port, kDropLateAfterMove);
    }
    moves_.engine.hold_pool.drop_if([&](const HeldFrame& frame) { return frame.owner == vm.key; },
                                    kDropLateAfterMove);
    erase_grants([&](VmKey destination, wire::MacAddress) { return destination == vm.key; });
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

void Moves::on_vm_removed(Vm& vm) {
  if (!empty()) {
    changed_vnis_.insert(vm.key.vni);
  }
  ports_.erase(vm.key);
  moving_vms_.erase(vm.key);
}

void Moves::apply_tables(const schema::TableUpdate& update) {
  moves_.tables.apply(update, *this);
  has_snapshot_ |= update.is_snapshot();
  if (has_snapshot_) {
    prune_record();
  }
  // A host that is no longer unmanaged must grant its routes.
  for (const VmKey key : update.hosts().empty() ? std::set<VmKey>() : moving_vms_) {
    changed_vnis_.insert(key.vni);
  }
  follow_tables();
}

void Moves::erase_grants(const std::function<bool(VmKey, wire::MacAddress)>& predicate) {
  absl::erase_if(moves_.grants, [&](const auto& entry) {
    const auto& [destination, source] = entry.first;
    const bool is_erased = predicate(destination, source);
    if (is_erased) {
      erase_grant(*moves_.engine.config.runtime_record, destination, source);
    }
    return is_erased;
  });
}

void Moves::prune_record() {
  for (const auto& [vm, location] : moves_.tables.take_outdated_locations()) {
    moves_.shared.forget_location({vm, location}, *moves_.engine.config.runtime_record);
  }
  erase_grants([&](VmKey destination, wire::MacAddress source) {
    const Vm* vm = moves_.tables.find_vm(destination);
    return vm == nullptr || vm->port == nullptr || !vm->network->vms.contains(source);
  });
}

void Moves::follow_tables() {
  const auto is_polled = [](const LocalPort* port) {
    return port != nullptr && port->vm != nullptr && port->device != nullptr && port->is_polled;
  };
  std::erase_if(ports_,
                [&](const auto& entry) { return !is_polled(moves_.ports.find(entry.first)); });
  for (const auto& [key, port] : moves_.ports.get_all()) {
    if (is_polled(port.get())) {
      const auto [entry, is_new] = ports_.try_emplace(key, moves_, *port->vm);
      if ((is_new && !empty()) || changed_vnis_.contains(key.vni)) {
        entry->second.follow_tables();
        request_update();
      }
    }
  }
  if (!std::exchange(changed_vnis_, {}).empty()) {
    notices_.follow_tables(moving_vms_);
    request_update();
  }
  forward_released_frames();
}

void Moves::forward_released_frames() {
  for (size_t count = 1; !moves_.released.empty(); ++count) {
    HeldFrame* frame = moves_.engine.hold_pool.pop(moves_.released);
    moves_.forwarder.forward_held_frame(*frame);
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

bool Moves::hold_frame(const Vm& source, const Vm& destination, const ValidatedFrame& frame) {
  const auto port = ports_.find(source.key);
  if (port == ports_.end()) {
    ++moves_.engine.counters[kDropUnknownSource];
    return true;
  }
  return port->second.hold_frame(destination, frame);
}

bool Moves::admits_frame(wire::Ipv4Address sender, const Vm& source, const Vm& destination,
                         bool is_shared) const {
  const wire::Ipv4Address address = moves_.get_address();
  const protocol::Placement& placement = destination.placement;
  if (is_shared && placement.get_unordered_host() != 0 && destination.port->device != nullptr &&
      destination.port->device->get_guest_state() == GuestState::kDetached) {
    return false;
  }
  const bool is_current = placement.get_role(address) == PortRole::kCurrent;
  if (sender == address) {
    // Every other VM gets a copy of its own.
    return is_current && !destination.needs_grants;
  }
  const protocol::Grant* grant = moves_.find_grant(destination, source.key.mac);
  const protocol::Grant implied = {.source_host = sender, .is_cut = true, .is_drained = true};
  if (!moves_.uses_routes(sender)) {
    grant = &implied;
  }
  return protocol::admits_sender(source.placement, sender, grant) &&
         protocol::admits_to_port(placement, address, is_shared, grant) &&
         (grant != &implied || !is_shared || is_current);
}

void Moves::on_misdirected_frame(wire::Ipv4Address sender, const Vm* vm) {
  if (vm != nullptr && moves_.uses_routes(sender) && misdirection_timer_.poll(moves_.engine.now)) {
    wire::MoveMessage request = make_move_message(*vm, nullptr, misdirection_timer_.get_attempt());
    request.mutable_location_request();
    moves_.send_message(sender, std::move(request));
    request_update();
  }
}

void Moves::on_message(Peer& peer, const InboundPacket& /*packet*/,
                       const wire::ControlMessage& message) {
  wire::MoveBatch batch;
  if (!batch.ParseFromArray(message.payload.data(), static_cast<int>(message.payload.size()))) {
    ++moves_.engine.counters[kDropControlInvalid];
    return;
  }
  for (wire::MoveMessage& item : *batch.mutable_messages()) {
    moves_.publish_location(item.vni(), item.vm());
    moves_.publish_location(item.vni(), item.source());
    moves_.publish_event(
        MessageEvent{peer.get_address(), std::make_shared<wire::MoveMessage>(std::move(item))});
  }
}

void Moves::apply_events(const std::vector<MoveEvent>& events) {
  for (const MoveEvent& event : events) {
    if (const auto* location = std::get_if<LocationEvent>(&event)) {
      moves_.tables.learn_location(location->vm, location->location, *this);
    } else if (const auto* grant = std::get_if<GrantEvent>(&event)) {
      moves_.grants[{grant->destination, grant->source}] = grant->grant;
    }
  }
  if (!changed_vnis_.empty()) {
    follow_tables();
  }
}

void Moves::answer_location(wire::Ipv4Address sender, const wire::MoveMessage& message,
                            const wire::VmLocation& location) {
  const Vm* vm = moves_.tables.find_vm({message.vni(), location.mac()});
  const bool is_outdated = vm != nullptr && vm->placement.get_current().is_newer_than(
                                                protocol::Location::from_message(location));
  if (!is_outdated && !message.has_location_request()) {
    return;
  }
  wire::MoveMessage reply;
  reply.set_vni(message.vni());
  *reply.mutable_vm() =
      is_outdated ? vm->placement.get_current().to_message(location.mac()) : location;
  reply.set_attempt(message.attempt() / 2);
  const std::vector<uint64_t> incarnations = moves_.shared.get_incarnations();
  reply.mutable_location_reply()->mutable_incarnations()->Add(incarnations.begin(),
                                                              incarnations.end());
  if (message.has_location_request()) {
    reply.mutable_location_reply()->set_nonce(message.location_request().nonce());
  }
  moves_.send_reply(sender, std::move(reply));
}

void Moves::dispatch_message(wire::Ipv4Address sender, const wire::MoveMessage& message) {
  if (moves_.engine.config.worker_index == 0 && message.has_location_reply()) {
    notices_.on_reply(sender, message);
  } else if (moves_.engine.config.worker_index == 0) {
    answer_location(sender, message, message.vm());
    if (message.has_source()) {
      answer_location(sender, message, message.source());
    }
  }
  const bool is_for_source = message.has_open_prompt() || message.has_open_reply();
  const auto port =
      ports_.find({message.vni(), is_for_source ? message.source().mac() : message.vm().mac()});
  if (port != ports_.end()) {
    port->second.on_message(sender, message);
  }
}

void Moves::update_moves() {
  Context& engine = moves_.engine;
  if (!pending_events_) {
    pending_events_ = moves_.shared.take_events(engine.config.worker_index);
    // After a pause, the events may give up frames that are still in this worker's sockets.
    if (!pending_events_->events.empty() &&
        engine.now - backlog_read_at_ > kMinBacklogReadInterval) {
      backlog_read_at_ = engine.now;
      backlog_token_ = moves_.forwarder.mark_uplink_backlog();
    }
  }
  if (backlog_token_ && !moves_.forwarder.read_uplink_backlog(*backlog_token_)) {
    moves_.deadline = engine.now + kBacklogPollInterval;
    return;
  }
  backlog_token_.reset();
  const auto [events, sequence] = *std::exchange(pending_events_, std::nullopt);
  apply_events(events);
  moves_.ports.flush();
  moves_.shared.on_events_applied(engine.config.worker_index, sequence, moves_.observer);

  moves_.deadline = protocol::kNever;
  moves_.is_draining = false;
  for (const MoveEvent& event : events) {
    if (const auto* message = std::get_if<MessageEvent>(&event)) {
      dispatch_message(message->sender, *message->message);
    }
  }
  forward_released_frames();
  for (auto& [key, port] : ports_) {
    port.update_moves();
  }
  if (engine.config.worker_index == 0) {
    notices_.send_notices();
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
    }
  }
  return reports;
}

void Moves::save(state::Engine& saved, HeldFrameCodec& codec) {
  // The next process starts from the record, which these events are already in.
  if (pending_events_) {
    apply_events(std::exchange(pending_events_, std::nullopt)->events);
  }
  apply_events(moves_.shared.take_events(moves_.engine.config.worker_index).events);
  moves_.publish_event({});
  for (const auto& [key, port] : ports_) {
    if (!empty()) {
      state::MovingPort& saved_port = *saved.add_moving_ports();
      saved_port.mutable_key()->set_vni(key.vni);
      saved_port.mutable_key()->set_mac(key.mac);
      port.save(saved_port, codec);
    }
  }
}

void Moves::restore(const state::Engine& saved, HeldFrameCodec& codec) {
  if (!saved.relayed_moves().empty()) {
    throw std::runtime_error(
        "a VM move of release 0.2.0 is under way in one of this host's networks; hand over after "
        "'overlayctl wait --moves'");
  }
  Context& engine = moves_.engine;
  moves_.shared.add_worker(engine.config.worker_index, engine.config.incarnation, engine.now);
  apply_events(read_move_entries(*engine.config.runtime_record));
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
