#include "datapath/migration/moving_port.h"

#include "datapath/held_frame_codec.h"
#include "protocol/safeguard.h"

namespace overlay::datapath {

using protocol::PortRole;

namespace {

/// The frames of a guest on a bridge may end in a filter, or in a relay that no process reads.
constexpr protocol::Duration kArrivalPollInterval = std::chrono::milliseconds(50);

constexpr protocol::Duration kStallCheckInterval = std::chrono::milliseconds(10);
/// Less than a guest's downtime, the commit of its arrival and an agent's update take together.
constexpr protocol::Duration kMinStallDuration = 2 * kStallCheckInterval;
/// How long the guest's frames wait after a stall for a next host that does not answer.
constexpr protocol::Duration kStallReplyTimeout = std::chrono::milliseconds(200);

/// More than a port can queue: 8,192 packets of 64 segments.
constexpr size_t kMaxQueuedFrameCount = size_t{8192} * 64;

/// False while a reboot has left it unknown whether the guest has arrived on its next host.
bool may_have_guest(const Vm& vm) {
  return vm.port->has_had_guest || !vm.placement.get_current().is_in_doubt();
}

}  // namespace

void MovingPort::update_transfers() {
  if (arrival_ && (get_role() != PortRole::kCurrent || arrival_->is_finished())) {
    arrival_.reset();
  }
  if (!arrival_ && get_role() == PortRole::kCurrent &&
      vm_.placement.get_current().previous_host != 0) {
    arrival_.emplace(moves_, vm_, grants_, outgoing_);
  }
  if (get_role() != PortRole::kDeparted || moves_.get_old_host(vm_) != moves_.get_address()) {
    departure_.reset();
  } else if (!departure_) {
    departure_.emplace(moves_, vm_, outgoing_);
  }
}

void MovingPort::follow_tables() {
  update_transfers();
  // The departure passes these frames on. After a stall, it can begin before detect_stall() runs.
  if (departure_ && !departure_->has_started() &&
      vm_.port->device->get_guest_state() == GuestState::kUnknown) {
    take_back_frames();
  }
  if (!vm_.port->is_leaving) {
    moves_.engine.hold_pool.append_frames(moves_.released, deferred_frames_);
  }
  has_unordered_arrival_ &= vm_.placement.get_unordered_host() != 0;
  outgoing_.follow_tables();
}

void MovingPort::on_guest_seen() {
  // The guest wrote this frame here after `emptied_at_`, so it had not left by then.
  if (confirmed_at_ < emptied_at_) {
    confirmed_at_ = emptied_at_;
    moves_.schedule_update(moves_.engine.now);
  }
  if (get_role() == PortRole::kArmed) {
    moves_.publish_location(vm_.key, vm_.placement.get_next());
  } else if (vm_.placement.get_unordered_host() == moves_.get_address() &&
             !std::exchange(has_unordered_arrival_, true)) {
    moves_.schedule_update(moves_.engine.now);
  }
}

void MovingPort::detect_stall() {
  const protocol::Time now = moves_.engine.now;
  if (vm_.port->is_leaving && vm_.port->device->get_guest_state() == GuestState::kUnknown &&
      now - kMinStallDuration > std::exchange(stall_check_time_, now) &&
      has_unmanaged_member(*vm_.network)) {
    stall_end_time_ = now;
    take_back_frames();
    moves_.schedule_update(now);
  }
}

void MovingPort::take_back_frames() {
  HoldPool& pool = moves_.engine.hold_pool;
  moves_.tables.update_members(*vm_.network);
  // The list has one VM of each unmanaged host.
  for (const Vm* member : vm_.network->routed_vms) {
    if (!is_on_unmanaged_host(*member) || !member->peer->has_held_frames()) {
      continue;
    }
    HoldQueue frames;
    member->peer->take_frames([&](const HeldFrame& frame) { return frame.owner == vm_.key; },
                              frames);
    while (!frames.empty()) {
      HeldFrame* frame = pool.pop(frames);
      const ValidatedFrame original = ValidatedFrame::from_bytes(frame->get_bytes());
      if (wire::is_multicast(original.destination)) {
        HeldFrame* copy =
            pool.allocate_for(member->key.mac, original, frame->encapsulation, frame->enqueued_at);
        copy->broadcast_id = frame->broadcast_id;
        pool.free(std::exchange(frame, copy));
      }
      pool.push(deferred_frames_, frame);
    }
  }
}

bool MovingPort::is_awaiting_next_host() const {
  return vm_.port->is_leaving && confirmed_at_ < stall_end_time_ &&
         moves_.engine.now < stall_end_time_ + kStallReplyTimeout;
}

bool MovingPort::must_defer_frames() {
  detect_stall();
  return is_awaiting_next_host() || !deferred_frames_.empty();
}

bool MovingPort::hold_frame(const Vm& destination, const ValidatedFrame& frame) {
  if (get_role() == PortRole::kDeparted && (!departure_ || departure_->has_started() ||
                                            vm_.placement.get_current().previous_host == 0)) {
    ++moves_.engine.counters[kDropLateAfterMove];
    return true;
  }
  return outgoing_.hold_frame(destination, frame);
}

void MovingPort::on_message(wire::Ipv4Address sender, const wire::MoveMessage& message) {
  outgoing_.on_message(sender, message);
  // Worker 0 tells the sender if its location is outdated.
  if (message.vm().mac() != vm_.key.mac || !is_same_location(message.vm(), vm_)) {
    return;
  }
  if (message.has_requested_lanes() && get_role() == PortRole::kCurrent && may_have_guest(vm_)) {
    on_request(message);
  } else if (message.has_pull_until() && arrival_ && sender == moves_.get_address()) {
    if (!pending_pulls_.contains(message.pull_until())) {
      pending_pulls_[message.pull_until()] = arrival_->get_reader().request_sync();
    }
  } else if (message.has_chunk() && arrival_) {
    arrival_->on_chunk(message.chunk());
  } else if (message.has_pull_request() && departure_) {
    departure_->on_pull(message);
    location_timer_.restart(moves_.engine.now);
  } else if (message.has_location_reply() &&
             sender == (departure_ ? vm_.host : vm_.placement.get_next().host)) {
    location_timer_.restart(moves_.engine.now);
    const protocol::Time requested_at(protocol::Duration(message.location_reply().nonce()));
    protocol::advance_time(confirmed_at_,
                           requested_at <= moves_.engine.now ? requested_at : confirmed_at_);
  }
}

void MovingPort::locate_guest() {
  const bool awaits_guest =
      get_role() == PortRole::kArmed ||
      (vm_.placement.get_unordered_host() == moves_.get_address() && !has_unordered_arrival_);
  if (awaits_guest && vm_.port->has_bridge()) {
    if (vm_.port->device->bridge->has_arrived()) {
      on_guest_seen();
    }
    moves_.schedule_update(moves_.engine.now + kArrivalPollInterval);
  }
  const GuestState state = vm_.port->device->get_guest_state();
  const wire::Ipv4Address host = departure_ ? vm_.host : vm_.placement.get_next().host;
  if (state == GuestState::kAttached || (state == GuestState::kUnknown && host == 0)) {
    confirmed_at_ = moves_.engine.now;
  }
  if (state == GuestState::kUnknown && vm_.port->is_leaving) {
    detect_stall();
    // The frames that were read back from an exited hypervisor's device must expire too.
    if (!vm_.port->queue->empty()) {
      moves_.ports.schedule_retry();
    }
    moves_.schedule_update(moves_.engine.now + kStallCheckInterval);
  }
  if (state == GuestState::kAttached && !departure_) {
    on_guest_seen();
  } else if (host != 0 && host != moves_.get_address()) {
    if (location_timer_.poll(moves_.engine.now)) {
      moves_.send_notice(vm_, host, location_timer_.get_attempt());
    }
    moves_.schedule_update(location_timer_.get_deadline());
  }
  if (state == GuestState::kUnknown && get_role() == PortRole::kCurrent &&
      std::max(confirmed_at_, emptied_at_) < outgoing_.get_renewal_time() && !must_defer_frames()) {
    read_unconfirmed_frames();
  }
}

void MovingPort::read_unconfirmed_frames() {
  const protocol::Time start = moves_.engine.now;
  if (moves_.forwarder.read_port_empty(*vm_.port) ||
      (unconfirmed_read_count_ += kMaxPortReadCount) >= kMaxQueuedFrameCount) {
    emptied_at_ = start;
    unconfirmed_read_count_ = 0;
  }
}

bool MovingPort::may_be_of_earlier_boot(const wire::MoveMessage& request) const {
  const wire::MacAddress source = request.source().mac();
  return !request.is_previous_informed() && arrival_ && arrival_->is_sending(source) &&
         (request.requested_lanes() & grants_.get_lanes(vm_, source, 0)) != 0;
}

bool MovingPort::can_pull_again(wire::Ipv4Address host) const {
  const protocol::Placement& placement = vm_.placement;
  // The VM has been on no third host since it settled, and no reboot has erased a grant.
  return host != moves_.get_address() && !moves_.tables.predates_boot(placement.get_current()) &&
         (placement.get_former_hosts().empty() ? placement.get_listed().host == host
                                               : placement.get_former_hosts() == std::vector{host});
}

void MovingPort::on_request(const wire::MoveMessage& request) {
  const wire::MacAddress source = request.source().mac();
  if (!arrival_ && (request.requested_lanes() & grants_.get_lanes(vm_, source, 0)) != 0 &&
      can_pull_again(request.missed_host())) {
    arrival_.emplace(moves_, vm_, grants_, outgoing_, request.missed_host());
  }
  if (!arrival_ || (request.requested_lanes() & grants_.get_lanes(vm_, source, 0)) == 0 ||
      may_be_of_earlier_boot(request) || !is_enabled(protocol::Safeguard::kPullBeforeGrant)) {
    answer_request(request, request.requested_lanes());
    return;
  }
  PendingRequest& pending = pending_requests_[source];
  if (pending.message.source().version() != request.source().version() ||
      (request.is_previous_informed() && !pending.message.is_previous_informed()) ||
      (request.requested_lanes() & ~pending.message.requested_lanes()) != 0) {
    pending = {request, arrival_->get_reader().request_sync()};
  } else {
    // A retransmission keeps its sync, and is shown that this host is not silent.
    answer_request(request, 0);
  }
}

void MovingPort::answer_request(const wire::MoveMessage& request, wire::LaneSet lanes) {
  const Vm* source = moves_.tables.find_vm({vm_.key.vni, request.source().mac()});
  if (source != nullptr && is_same_location(request.vm(), vm_) &&
      is_same_location(request.source(), *source)) {
    grants_.grant_lanes(vm_, *source, may_be_of_earlier_boot(request) ? 0 : lanes,
                        request.attempt(), arrival_ && arrival_->is_sending(source->key.mac));
  }
}

void MovingPort::answer_pulls() {
  std::erase_if(pending_pulls_, [&](const auto& entry) {
    const auto& [time, sync_token] = entry;
    const bool is_synced = !arrival_ || arrival_->is_synced(sync_token);
    if (is_synced) {
      wire::MoveMessage reply = make_move_message(vm_, nullptr, 0);
      reply.set_pulled_until(time);
      moves_.send_message(moves_.get_address(), std::move(reply));
    }
    return is_synced;
  });
}

void MovingPort::update_moves() {
  update_transfers();
  locate_guest();
  if (!is_awaiting_next_host()) {
    moves_.engine.hold_pool.append_frames(moves_.released, deferred_frames_);
  }
  if (get_role() == PortRole::kCurrent && may_have_guest(vm_)) {
    outgoing_.update_routes(arrival_ ? arrival_->get_reader().get_status() : nullptr,
                            confirmed_at_);
  }
  std::erase_if(pending_requests_, [&](const auto& entry) {
    const auto& [request, sync_token] = entry.second;
    const bool is_synced = !arrival_ || arrival_->is_synced(sync_token);
    if (is_synced) {
      answer_request(request, request.requested_lanes());
    }
    return is_synced;
  });
  answer_pulls();
  if (arrival_) {
    arrival_->update_transfer();
  }
  if (departure_) {
    departure_->update_transfer();
  } else if (get_role() == PortRole::kDeparted &&
             moves_.shared.is_applied(moves_.shared.get_published_count())) {
    // Nobody will pull the queue, and this raises the events of its too-big replies.
    moves_.ports.clear_queue(*vm_.port, kDropLateAfterMove);
  }
  if (const schema::MoveProgress progress = get_progress();
      std::exchange(notified_progress_, progress) != progress) {
    moves_.observer.on_move_progress();
  }
}

schema::MoveProgress MovingPort::get_progress() const {
  const protocol::Placement& placement = vm_.placement;
  if (has_unordered_arrival_ || (arrival_ && !arrival_->is_repeated())) {
    return schema::MOVE_PROGRESS_ARRIVED;
  }
  if (get_role() != PortRole::kCurrent || placement.is_settled()) {
    return schema::MOVE_PROGRESS_NONE;
  }
  const auto is_granted = [&](const auto& entry) { return grants_.is_granted(vm_, *entry.second); };
  return placement.get_listed() == placement.get_current() && outgoing_.are_all_open() &&
                 std::ranges::all_of(vm_.network->vms, is_granted)
             ? schema::MOVE_PROGRESS_GRANTED
             : schema::MOVE_PROGRESS_RETIRED;
}

void MovingPort::save(state::MovingPort& saved, HeldFrameCodec& codec) {
  saved.set_has_unordered_arrival(has_unordered_arrival_);
  codec.save(deferred_frames_, *saved.mutable_held_frames());
  outgoing_.save(saved, codec);
  if (arrival_) {
    *saved.mutable_reader() = arrival_->get_reader().get_state();
  }
  if (departure_) {
    *saved.mutable_writer() = departure_->get_writer().get_state();
  }
}

void MovingPort::restore(const state::MovingPort& saved, HeldFrameCodec& codec) {
  has_unordered_arrival_ = saved.has_unordered_arrival();
  outgoing_.restore(saved, codec);
  if (arrival_ && saved.has_reader()) {
    arrival_->get_reader().restore(saved.reader());
  }
  if (departure_ && saved.has_writer()) {
    departure_->get_writer().restore(saved.writer());
  }
}

}  // namespace overlay::datapath
