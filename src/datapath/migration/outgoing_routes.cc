#include "datapath/migration/outgoing_routes.h"

#include "datapath/held_frame_codec.h"

namespace overlay::datapath {
namespace {

using wire::kAllLanes;

std::optional<wire::LaneSet> get_source_lanes(const wire::TransferStatus* status,
                                              wire::MacAddress destination) {
  if (status == nullptr) {
    return std::nullopt;
  }
  const auto& routes = status->undrained_routes();
  const auto route = std::partition_point(routes.begin(), routes.end(), [&](const auto& other) {
    return other.destination_mac() < destination;
  });
  return route != routes.end() && route->destination_mac() == destination ? route->drained_lanes()
                                                                          : kAllLanes;
}

}  // namespace

void OutgoingRoutes::renew_entry(std::unique_ptr<Entry>& entry, const Vm& destination) {
  const uint64_t source_version = source_.placement.get_current().version;
  const uint64_t version = destination.placement.get_current().version;
  const bool needs_grant = uses_routes(destination.peer);
  if (entry && entry->source_version == source_version && entry->destination_version == version &&
      entry->needs_grant == needs_grant) {
    return;
  }
  const protocol::Time now = moves_.engine.now;
  const auto earlier = std::exchange(
      entry, std::unique_ptr<Entry>(new Entry{source_version, version, needs_grant, {now}, {now}}));
  if (earlier) {
    moves_.engine.hold_pool.append_frames(moves_.released, earlier->queue);
  }
  // When the source leaves, the wait for the destination's previous host does not begin again.
  if (earlier && earlier->destination_version == version && source_.host != moves_.get_address()) {
    entry->previous_flush.flushed_lanes = earlier->open_lanes;
    entry->route = protocol::Route(earlier->route.get_timer().get_waited());
  } else if (earlier && earlier->source_version == source_version &&
             !earlier->route.is_source_drained()) {
    entry->route.continue_source_wait(earlier->route);
  }
  if (const wire::Ipv4Address old_host = moves_.get_old_host(destination);
      old_host != destination.placement.get_current().previous_host &&
      old_host != moves_.get_address()) {
    entry->missed_host = old_host;
  }
  entry->queue.can_expire = false;
  // Otherwise the receiver can tell this host's earlier frames from those under the new grant.
  if (destination.placement.is_settled() && !source_.placement.has_left(moves_.get_address())) {
    entry->target_flush.flushed_lanes = kAllLanes;
  }
  renewed_at_ = now;
  moves_.schedule_update(now);
}

void OutgoingRoutes::follow_tables() {
  std::erase_if(entries_, [&](const auto& entry) {
    const Vm* destination = moves_.tables.find_vm({source_.key.vni, entry.first});
    if (destination != nullptr && needs_route(source_, *destination)) {
      return false;
    }
    moves_.engine.hold_pool.append_frames(moves_.released, entry.second->queue);
    return true;
  });
  for (const auto& [mac, destination] : source_.network->vms) {
    if (destination.get() != &source_ && needs_route(source_, *destination)) {
      renew_entry(entries_[mac], *destination);
    }
  }
}

bool OutgoingRoutes::hold_frame(const Vm& destination, const ValidatedFrame& frame) {
  Entry& entry = *entries_.at(destination.key.mac);
  if (entry.queue.empty()) {
    if (entry.open_lanes == kAllLanes) {
      return false;
    }
    entry.held_lanes = 0;
  }
  const wire::LaneSet lanes = Peer::get_possible_lanes(frame.bytes);
  if ((lanes & (entry.held_lanes | ~entry.open_lanes)) == 0) {
    return false;
  }
  Context& engine = moves_.engine;
  entry.held_lanes |= lanes;
  if (!wire::is_multicast(frame.destination) && !std::exchange(entry.is_urgent, true)) {
    moves_.schedule_update(engine.now);
  }
  ++engine.counters[kHeld];
  engine.hold_pool.push(
      entry.queue,
      engine.hold_pool.allocate_for(destination.key.mac, frame, source_.encapsulation, engine.now));
  return true;
}

void OutgoingRoutes::take_frames(HoldQueue& output) {
  for (const auto& [mac, entry] : entries_) {
    moves_.engine.hold_pool.append_frames(output, entry->queue);
  }
}

void OutgoingRoutes::on_refusal(const Vm& destination, unsigned attempt) {
  if (source_.host != moves_.get_address()) {
    return;
  }
  if (const auto entry = entries_.find(destination.key.mac); entry != entries_.end()) {
    entry->second->route.forget_grant();
    return;
  }
  // Both VMs are settled here, so nothing needs a drain. The receiver's tables lag, as after a cold
  // move of the source, and its next refusal repeats this request.
  wire::MoveMessage request = make_move_message(destination, &source_, attempt);
  request.set_requested_lanes(kAllLanes);
  moves_.send_message(destination.host, std::move(request));
}

void OutgoingRoutes::on_message(wire::Ipv4Address sender, const wire::MoveMessage& message) {
  const Vm* vm = moves_.tables.find_vm({source_.key.vni, message.vm().mac()});
  if (vm == nullptr || !is_same_location(message.vm(), *vm) ||
      (message.has_source() && (message.source().mac() != source_.key.mac ||
                                !is_same_location(message.source(), source_)))) {
    return;
  }
  if (message.has_source() && message.has_location_nonce() && sender == vm->host) {
    on_refusal(*vm, message.attempt());
    return;
  }
  const auto entry = entries_.find(message.vm().mac());
  if (entry == entries_.end()) {
    return;
  }
  if (message.has_grant() && message.has_source()) {
    entry->second->route.on_grant(protocol::get_owned_lanes(message.grant(), source_.host),
                                  message.is_previous_informed());
  } else if (message.has_location_nonce() && sender == vm->host) {
    // A new host repeats its notice after a reboot.
    entry->second->route.forget_grant();
    // An old host may have rebooted again, now without the guest. Only the next host would know.
    if (vm->placement.get_current().is_in_doubt() && entry->second->open_lanes != 0 &&
        vm->placement.get_next().host != moves_.get_address()) {
      moves_.release_frames_for(*vm);
      entry->second->destination_version = 0;  // Differs from every version in doubt.
      renew_entry(entry->second, *vm);
    }
  }
}

std::optional<wire::LaneSet> OutgoingRoutes::drain_route(Entry& entry, const Vm& destination,
                                                         std::optional<wire::LaneSet> source_lanes,
                                                         size_t closed_count) {
  // A moved destination gets a request from every VM of its network, and all take its host's link.
  const size_t request_count =
      destination.placement.is_settled() ? closed_count : source_.network->vms.size();
  const size_t vm_count = entry.is_urgent ? 0 : request_count;
  const std::optional<wire::LaneSet> lanes = entry.route.poll_request(
      {source_lanes, moves_.advance_flush(moves_.get_old_host(destination), entry.previous_flush),
       moves_.advance_flush(destination.host, entry.target_flush)},
      moves_.engine.now, vm_count);
  moves_.schedule_update(entry.route.get_timer().get_deadline(vm_count));
  return lanes;
}

void OutgoingRoutes::report_drains(wire::TransferStatus& status) {
  for (const auto& [mac, entry] : entries_) {
    if (entry->route.get_drained_lanes() != kAllLanes) {
      drain_route(*entry, *source_.network->vms.at(mac), kAllLanes, entries_.size());
    }
    if (entry->route.get_drained_lanes() != kAllLanes) {
      wire::TransferStatus::UndrainedRoute& route = *status.add_undrained_routes();
      route.set_destination_mac(mac);
      route.set_drained_lanes(entry->route.get_drained_lanes());
    }
  }
}

void OutgoingRoutes::update_routes(const wire::TransferStatus* status,
                                   protocol::Time confirmed_at) {
  const bool is_retired = source_.placement.get_current().previous_host == 0;
  const size_t closed_count = std::ranges::count_if(entries_, [](const auto& entry) {
    return entry.second->route.get_open_lanes() != kAllLanes;
  });
  for (auto& [mac, entry] : entries_) {
    if (entry->route.get_open_lanes() == kAllLanes ||
        (!entry->is_urgent && !moves_.may_send_paced_request())) {
      continue;
    }
    const Vm& destination = *moves_.tables.find_vm({source_.key.vni, mac});
    // The peer may turn out to use no routes.
    renew_entry(entry, destination);
    protocol::Route& route = entry->route;
    const auto lanes = drain_route(
        *entry, destination, is_retired ? kAllLanes : get_source_lanes(status, mac), closed_count);
    if (!entry->needs_grant) {
      route.on_grant(kAllLanes);
    } else if (lanes) {
      wire::MoveMessage request =
          make_move_message(destination, &source_, route.get_timer().get_attempt());
      request.set_requested_lanes(*lanes);
      request.set_missed_host(entry->missed_host);
      request.set_is_previous_informed(route.is_previous_informed());
      moves_.send_message(destination.host, std::move(request));
      moves_.on_paced_request();
    }
    // A move's own waits are bounded, so its frames time out only as those for a silent peer do.
    entry->queue.can_expire = route.get_receiver_silence() > kMaxHoldTime;
  }
  // A host that has missed the guest's arrival elsewhere must not send old frames on a new route.
  if (confirmed_at < renewed_at_) {
    for (const auto& [mac, entry] : entries_) {
      entry->queue.can_expire |= moves_.engine.now - renewed_at_ > kMaxHoldTime;
    }
    return;
  }
  for (const auto& [mac, entry] : entries_) {
    if ((entry->route.get_open_lanes() & ~entry->open_lanes) != 0) {
      entry->open_lanes |= entry->route.get_open_lanes();
      moves_.engine.hold_pool.append_frames(moves_.released, entry->queue);
    }
  }
}

bool OutgoingRoutes::are_all_open() const {
  return std::ranges::all_of(entries_, [](const auto& entry) {
    return entry.second->route.get_open_lanes() == kAllLanes;
  });
}

bool OutgoingRoutes::is_source_drained() const {
  return std::ranges::all_of(
      entries_, [](const auto& entry) { return entry.second->route.is_source_drained(); });
}

void OutgoingRoutes::save(state::MovingPort& saved, HeldFrameCodec& codec) const {
  for (const auto& [mac, entry] : entries_) {
    codec.save(entry->queue, *saved.mutable_held_frames());
    (*saved.mutable_route_waits_ns())[mac] = entry->route.get_timer().get_waited().count();
  }
}

void OutgoingRoutes::restore(const state::MovingPort& saved, HeldFrameCodec& codec) {
  for (const auto& [mac, waited_ns] : saved.route_waits_ns()) {
    if (const auto entry = entries_.find(mac); entry != entries_.end()) {
      entry->second->route =
          protocol::Route(std::clamp(protocol::Duration(waited_ns), {}, kMaxHoldTime * 2));
    }
  }
  codec.restore(saved.held_frames(), moves_.released);
}

}  // namespace overlay::datapath
