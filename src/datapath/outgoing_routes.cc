#include "datapath/outgoing_routes.h"

#include "datapath/held_frame_codec.h"

namespace overlay::datapath {

using wire::kAllLanes;

OutgoingRoutes::~OutgoingRoutes() { take_frames(moves_.released); }

OutgoingRoutes::Entry::Identity OutgoingRoutes::get_identity(const Vm& destination) const {
  return {source_.placement.get_current().epoch, destination.placement.get_current().epoch,
          moves_.uses_routes(destination.host)};
}

OutgoingRoutes::Entry& OutgoingRoutes::get_entry(const Vm& destination) {
  std::unique_ptr<Entry>& entry = entries_[destination.key.mac];
  if (entry && entry->identity == get_identity(destination)) {
    return *entry;
  }
  if (entry) {
    moves_.engine.hold_pool.append_frames(moves_.released, entry->queue);
  }
  const protocol::Time now = moves_.engine.now;
  const bool is_return =
      source_.placement.get_current().is_return || destination.placement.get_current().is_return;
  entry.reset(new Entry{
      get_identity(destination),
      protocol::Route(is_return, moves_.restore_timer(destination, MoveWait::kRouteDrain), now),
      {now},
      {now}});
  moves_.schedule_update(now);
  return *entry;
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
      get_entry(*destination);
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
  entry.held_lanes |= lanes;
  Context& engine = moves_.engine;
  ++engine.counters[kHeld];
  // The frame's hold timeout starts once the move's own could have passed.
  engine.hold_pool.push(
      entry.queue, engine.hold_pool.allocate_for(destination.key.mac, frame, source_.encapsulation,
                                                 engine.now + protocol::kMoveTimeout));
  return true;
}

void OutgoingRoutes::take_frames(HoldQueue& output) {
  for (const auto& [mac, entry] : entries_) {
    moves_.engine.hold_pool.append_frames(output, entry->queue);
  }
}

void OutgoingRoutes::on_message(const wire::MoveMessage& message) {
  const Vm* destination = moves_.tables.find_vm({source_.key.vni, message.vm().mac()});
  if (destination == nullptr || !is_same_location(message.vm(), *destination) ||
      !is_same_location(message.source(), source_)) {
    return;
  }
  const auto entry = entries_.find(destination->key.mac);
  if (entry != entries_.end() && message.has_open_reply()) {
    entry->second->route.on_reply(message.open_reply());
  } else if (entry != entries_.end()) {
    entry->second->route.on_prompt();
  } else if (message.has_open_prompt()) {
    // The route has settled, and the receiver's tables lag.
    wire::MoveMessage request = make_move_message(*destination, &source_, message.attempt() / 2);
    request.mutable_open_request()->set_lanes(kAllLanes);
    request.mutable_open_request()->set_is_source_drained(true);
    request.mutable_open_request()->set_is_target_drained(true);
    moves_.send_message(destination->host, std::move(request));
  }
}

bool OutgoingRoutes::are_all_confirmed() const {
  return std::ranges::all_of(entries_,
                             [](const auto& entry) { return entry.second->route.is_confirmed(); });
}

wire::LaneSet OutgoingRoutes::advance_route(Entry& entry, const Vm& destination,
                                            wire::LaneSet source_lanes) {
  protocol::Route& route = entry.route;
  if (!std::get<bool>(entry.identity)) {
    return source_lanes;
  }
  if (route.is_granted()) {
    return route.get_open_lanes();
  }
  const protocol::Route::Drains drains = {
      .source_lanes = source_lanes,
      .previous_lanes = moves_.advance_flush(destination.placement.get_current().previous_host,
                                             entry.previous_flush),
      .is_target_drained =
          (destination.placement.is_settled() && !source_.placement.get_current().is_return) ||
          moves_.advance_flush(destination.host, entry.target_flush) == kAllLanes};
  if (auto request = route.poll_request(drains, moves_.engine.now, source_.network->vms.size())) {
    wire::MoveMessage message =
        make_move_message(destination, &source_, route.get_timer().get_attempt());
    *message.mutable_open_request() = std::move(*request);
    if (!route.get_timer().has_timed_out()) {
      moves_.record_timer(
          destination, MoveWait::kRouteDrain,
          route.awaits_previous_host() ? route.get_timer().get_waited() : protocol::Duration{});
    }
    moves_.send_message(destination.host, std::move(message));
  }
  moves_.is_draining |= !route.get_timer().has_timed_out();
  moves_.schedule_update(route.get_timer().get_deadline());
  return route.get_open_lanes();
}

void OutgoingRoutes::update_routes(const protocol::TransferReader* reader,
                                   protocol::Time confirmed_at) {
  // A peer's capabilities can change a route's identity at any time.
  for (const auto& [mac, entry] : entries_) {
    get_entry(*source_.network->vms.at(mac));
  }
  for (const auto& [mac, entry] : entries_) {
    entry->route.on_source_confirmed(confirmed_at);
    const wire::LaneSet lanes =
        advance_route(*entry, *source_.network->vms.at(mac),
                      reader == nullptr ? kAllLanes : reader->get_drained_lanes(mac));
    if ((lanes & ~entry->open_lanes) != 0) {
      entry->open_lanes |= lanes;
      moves_.engine.hold_pool.append_frames(moves_.released, entry->queue);
    }
  }
}

void OutgoingRoutes::save(state::MovingPort& saved, HeldFrameCodec& codec) const {
  for (const auto& [mac, entry] : entries_) {
    codec.save(entry->queue, *saved.mutable_held_frames());
  }
}

bool OutgoingRoutes::are_all_granted() const {
  return std::ranges::all_of(entries_, [](const auto& entry) {
    return entry.second->route.is_granted() || !std::get<bool>(entry.second->identity);
  });
}

}  // namespace overlay::datapath
