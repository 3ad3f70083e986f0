#include "datapath/moving_port.h"

#include "datapath/held_frame_codec.h"
#include "protocol/state_fields.h"

namespace overlay::datapath {

using protocol::PortRole;

void MovingPort::follow_tables() {
  const wire::Ipv4Address previous_host = vm_.placement.get_current().previous_host;
  if (get_role() != PortRole::kCurrent || previous_host == 0) {
    arrival_.reset();
  } else if (!arrival_) {
    arrival_.emplace(moves_, vm_, incoming_, outgoing_);
  }
  if (get_role() != PortRole::kDeparted || previous_host != moves_.get_address()) {
    departure_.reset();
  } else if (!departure_) {
    departure_.emplace(moves_, vm_, outgoing_);
  }
  has_unordered_arrival_ &= vm_.placement.get_unordered_host() != 0;
  incoming_.follow_tables();
  outgoing_.follow_tables();
}

void MovingPort::on_guest_seen() {
  if (get_role() == PortRole::kArmed) {
    moves_.publish_location(vm_.key.vni, vm_.placement.get_next().to_message(vm_.key.mac));
  } else if (vm_.placement.get_unordered_host() == moves_.get_address() &&
             !std::exchange(has_unordered_arrival_, true)) {
    moves_.schedule_update(moves_.engine.now);
  }
}

bool MovingPort::hold_frame(const Vm& destination, const ValidatedFrame& frame) {
  if (get_role() == PortRole::kDeparted && (!departure_ || departure_->has_started())) {
    ++moves_.engine.counters[kDropLateAfterMove];
    return true;
  }
  return outgoing_.hold_frame(destination, frame);
}

void MovingPort::on_message(wire::Ipv4Address sender, const wire::MoveMessage& message) {
  const bool is_current = get_role() == PortRole::kCurrent;
  if (message.has_open_prompt() || message.has_open_reply()) {
    if (is_current) {
      outgoing_.on_message(message);
    }
  } else if (!is_same_location(message.vm(), vm_)) {
    // Worker 0 tells the sender if its location is outdated.
  } else if (message.has_open_request() && is_current) {
    if (sender != moves_.get_address() || is_guest_confirmed()) {
      incoming_.on_request(message);
    }
  } else if (message.has_chunk() && arrival_) {
    arrival_->on_chunk(message.chunk());
  } else if ((message.has_pull_request() || message.has_sync_request()) && departure_) {
    departure_->on_message(message);
  } else if (message.location_reply().has_nonce() && sender == vm_.placement.get_next().host &&
             message.location_reply().nonce() <= protocol::write_time(moves_.engine.now)) {
    confirmed_at_ = std::max(confirmed_at_,
                             protocol::Time(protocol::Duration(message.location_reply().nonce())));
  }
}

bool MovingPort::is_guest_confirmed() const {
  return vm_.placement.get_next().host == 0 || confirmed_at_ != protocol::kDistantPast ||
         confirmation_timer_.has_timed_out();
}

void MovingPort::request_confirmation() {
  const wire::Ipv4Address next_host = vm_.placement.get_next().host;
  if (next_host == 0 ||
      (confirmed_at_ != protocol::kDistantPast && outgoing_.are_all_confirmed())) {
    confirmation_timer_ = protocol::MoveTimer();
    return;
  }
  if (confirmation_timer_.poll(moves_.engine.now)) {
    wire::MoveMessage message = make_move_message(vm_, nullptr, confirmation_timer_.get_attempt());
    message.mutable_location_request()->set_nonce(protocol::write_time(moves_.engine.now));
    moves_.send_message(next_host, std::move(message));
  }
  moves_.schedule_update(confirmation_timer_.get_deadline());
}

void MovingPort::update_moves() {
  if (vm_.is_moving && vm_.port->device->get_guest_state() == GuestState::kAttached) {
    on_guest_seen();
  }
  if (arrival_) {
    arrival_->update_transfer();
  }
  if (departure_) {
    departure_->update_transfer();
  }
  if (get_role() == PortRole::kCurrent) {
    const GuestState state = vm_.port->device->get_guest_state();
    if (state == GuestState::kAttached ||
        (state == GuestState::kUnknown && vm_.placement.get_next().host == 0)) {
      confirmed_at_ = moves_.engine.now;
    }
    incoming_.update_routes();
    outgoing_.update_routes(arrival_ ? &arrival_->get_reader() : nullptr, confirmed_at_);
    request_confirmation();
  }
  if (const schema::MoveProgress progress = get_progress();
      std::exchange(notified_progress_, progress) != progress) {
    moves_.observer.on_move_progress();
  }
}

schema::MoveProgress MovingPort::get_progress() const {
  const protocol::Placement& placement = vm_.placement;
  if (has_unordered_arrival_ || arrival_) {
    return schema::MOVE_PROGRESS_ARRIVED;
  }
  if (get_role() != PortRole::kCurrent || placement.is_settled()) {
    return schema::MOVE_PROGRESS_NONE;
  }
  return placement.get_listed() == placement.get_current() && outgoing_.are_all_granted() &&
                 incoming_.are_all_granted()
             ? schema::MOVE_PROGRESS_GRANTED
             : schema::MOVE_PROGRESS_RETIRED;
}

void MovingPort::save(state::MovingPort& saved, HeldFrameCodec& codec) const {
  saved.set_has_unordered_arrival(has_unordered_arrival_);
  outgoing_.save(saved, codec);
  if (arrival_) {
    arrival_->save(saved, codec);
  }
  if (departure_) {
    departure_->save(saved);
  }
}

void MovingPort::restore(const state::MovingPort& saved, HeldFrameCodec& codec) {
  has_unordered_arrival_ = saved.has_unordered_arrival();
  if (arrival_ && saved.has_reader()) {
    arrival_->restore(saved, codec);
  } else {
    codec.restore(saved.unsent_frames(), moves_.released);
  }
  if (departure_ && saved.has_log()) {
    departure_->restore(saved);
  }
  codec.restore(saved.held_frames(), moves_.released);
}

}  // namespace overlay::datapath
