#include "datapath/departure.h"

#include "protocol/state_fields.h"

namespace overlay::datapath {
namespace {

/// Further sync requests are ignored, and the new host repeats them.
constexpr size_t kMaxPendingRecordCount = 16384;

}  // namespace

Departure::Departure(MoveContext& moves, Vm& vm, OutgoingRoutes& outgoing)
    : moves_(moves),
      vm_(vm),
      outgoing_(outgoing),
      log_((moves.engine.config.incarnation + protocol::write_time(moves.engine.now)) | 1) {}

void Departure::on_message(const wire::MoveMessage& message) {
  if (message.has_pull_request()) {
    pull_attempt_ = message.attempt();
    if (!has_started()) {
      moves_.forwarder.read_port_empty(*vm_.port);
    }
    if (log_.on_pull(message.pull_request())) {
      session_.reset();
    }
    return;
  }
  if (pending_records_.size() >= kMaxPendingRecordCount) {
    return;
  }
  const Vm* source = moves_.tables.find_vm({vm_.key.vni, message.source().mac()});
  if (message.sync_request().is_last() && source != nullptr &&
      is_same_location(message.source(), *source)) {
    switched_sources_.insert(source->key.mac);
  }
  PendingRecord& pending = pending_records_.emplace_back(PendingRecord{moves_.publish_event({})});
  pending.record.mutable_synced()->set_source_mac(message.source().mac());
  pending.record.mutable_synced()->set_id(message.sync_request().id());
}

// The log may hold a source's frames from its new host, so the new host must refuse its old one.
void Departure::log_locations() {
  wire::TransferRecord record;
  for (const auto& [mac, vm] : vm_.network->vms) {
    if (!vm->placement.is_settled()) {
      *record.mutable_locations()->add_locations() = vm->placement.get_current().to_message(mac);
    }
  }
  log_.prepend_record(std::move(record));
}

void Departure::log_unsent_frames() {
  HoldQueue frames;
  for (const auto& [address, peer] : moves_.tables.get_peers()) {
    if (!peer->is_unmanaged() && peer->has_held_frames()) {
      moves_.direct_held_broadcasts(vm_, address);
      peer->take_frames([&](const HeldFrame& frame) { return frame.owner == vm_.key; }, frames);
    }
  }
  outgoing_.take_frames(frames);
  while (!frames.empty()) {
    HeldFrame* frame = moves_.engine.hold_pool.pop(frames);
    wire::TransferRecord record;
    record.set_unsent_frame(frame->data(), frame->size);
    log_.append_record(std::move(record));
    moves_.engine.hold_pool.free(frame);
    ++moves_.engine.counters[kRelayed];
  }
}

void Departure::log_received_frames() {
  for (const ReceiveQueue::Frame& frame : moves_.ports.take_queued_frames(*vm_.port)) {
    wire::TransferRecord record;
    (frame.too_big_event ? record.mutable_signal() : record.mutable_received_frame())
        ->assign(frame.bytes.begin(), frame.bytes.end());
    log_.append_record(std::move(record));
    ++moves_.engine.counters[kRelayed];
  }
}

void Departure::log_drains(Session& session) {
  session.drain_timer.poll(moves_.engine.now);
  std::map<wire::Ipv4Address, wire::LaneSet> lanes_by_host;
  const auto get_lanes = [&](wire::Ipv4Address host) {
    const auto [entry, is_new] = lanes_by_host.try_emplace(host, wire::kAllLanes);
    if (is_new && !session.drain_timer.has_timed_out()) {
      entry->second = moves_.advance_flush(
          host, session.flushes.try_emplace(host, Flush{session.started_at}).first->second);
    }
    return entry->second;
  };
  wire::TransferRecord record;
  wire::TransferRecord::Drains& drains = *record.mutable_drains();
  drains.set_reader_id(log_.get_reader_id());
  session.is_drained = true;
  // The VM itself is listed too, so that the first record is never empty.
  for (const auto& [mac, destination] : vm_.network->vms) {
    const protocol::Location& location = destination->placement.get_current();
    const auto [entry, is_new] = session.reported_lanes.try_emplace(mac, 0);
    const wire::LaneSet lanes =
        entry->second == wire::kAllLanes || destination.get() == &vm_
            ? wire::kAllLanes
            : entry->second | (get_lanes(location.host) & get_lanes(location.previous_host));
    if (std::exchange(entry->second, lanes) != lanes || is_new) {
      wire::TransferRecord::Drains::Route& route = *drains.add_routes();
      route.set_destination_mac(mac);
      route.set_lanes(lanes);
    }
    session.is_drained &= lanes == wire::kAllLanes;
  }
  if (!drains.routes().empty()) {
    log_.append_record(std::move(record));
  }
  moves_.record_timer(vm_, MoveWait::kDepartureDrain,
                      session.is_drained && !session.drain_timer.has_timed_out()
                          ? protocol::Duration{}
                          : session.drain_timer.get_waited());
  if (!session.is_drained) {
    moves_.is_draining = true;
    moves_.schedule_update(session.drain_timer.get_deadline());
  }
}

bool Departure::close_gate() {
  std::vector<wire::Ipv4Address> peers;
  for (const auto& [mac, source] : vm_.network->vms) {
    if (!moves_.uses_routes(source->host)) {
      // Such a host follows the tables.
      if (vm_.placement.get_listed().host != vm_.host) {
        return false;
      }
    } else if (source.get() != &vm_ && !switched_sources_.contains(mac)) {
      std::ranges::copy(source->placement.list_hosts(), std::back_inserter(peers));
    }
  }
  // This host's own senders know of the move, but their frames may be staged on another worker.
  std::erase(peers, moves_.get_address());
  return moves_.shared.close_gate(vm_.key, peers, moves_.engine.now);
}

void Departure::update_transfer() {
  Context& engine = moves_.engine;
  if (has_started() && !session_) {
    session_ = Session{engine.now, moves_.restore_timer(vm_, MoveWait::kDepartureDrain)};
    log_locations();
    log_unsent_frames();
  }
  if (session_ && !session_->is_drained) {
    log_drains(*session_);
  }
  if (session_ && session_->is_drained && !session_->has_ended && close_gate()) {
    session_->has_ended = true;
    pending_records_.emplace_back(PendingRecord{moves_.publish_event({})}).record.mutable_end();
  }
  // Frames that the log has no room for stay in the port's queue, which is bounded.
  if (session_ && log_.get_unsent_size() < engine.config.hold_capacity_bytes) {
    const auto first_waiting = std::ranges::find_if_not(
        pending_records_,
        [&](const PendingRecord& pending) { return moves_.is_applied(pending.sequence); });
    log_received_frames();
    for (auto pending = pending_records_.begin(); pending != first_waiting; ++pending) {
      log_.append_record(std::move(pending->record));
    }
    pending_records_.erase(pending_records_.begin(), first_waiting);
  }
  const protocol::Duration resend_interval =
      moves_.tables.get_or_add_peer(vm_.host).get_session().get_round_trip().get_timeout(
          0, engine.now);
  for (wire::TransferChunk& chunk : log_.poll_chunks(resend_interval, engine.now)) {
    wire::MoveMessage message = make_move_message(vm_, nullptr, pull_attempt_ / 2);
    *message.mutable_chunk() = std::move(chunk);
    moves_.send_message(vm_.host, std::move(message));
  }
}

}  // namespace overlay::datapath
