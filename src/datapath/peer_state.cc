// Peer's part of a handover.
#include "datapath/held_frame_codec.h"
#include "datapath/peer.h"

namespace overlay::datapath {

bool Peer::has_state() const {
  const auto is_recent = [&](protocol::Time time) {
    return context_.now - time < protocol::kFormatCloseDelay;
  };
  const auto has_recent_request = [&](const protocol::InboundLanes& lanes) {
    return std::ranges::any_of(lanes.last_heard, is_recent);
  };
  return has_held_frames() || is_recent(session_.get_last_sent()) ||
         std::ranges::any_of(inbound_.workers, has_recent_request);
}

void Peer::save(state::Peer& saved, HeldFrameCodec& codec) const {
  saved.set_address(address_);
  saved.set_created_at(protocol::write_time(created_at_));
  saved.set_heartbeat_countdown(heartbeat_countdown_);
  session_.save(*saved.mutable_session());
  inbound_.save(saved);
  for (const LaneState& state : lanes_) {
    if (state.lane.has_state() || !state.queue.empty()) {
      state::Lane& saved_lane = *saved.add_lanes();
      state.lane.save(saved_lane);
      state.header_log.save(saved_lane);
      codec.save(state.queue, *saved_lane.mutable_frames());
    }
  }
}

void Peer::restore(const state::Peer& saved, HeldFrameCodec& codec) {
  reset_lanes(protocol::read_time(saved.created_at()));
  session_.restore(saved.session());
  inbound_.restore(saved);
  heartbeat_countdown_ = std::clamp<uint32_t>(saved.heartbeat_countdown(), 1, heartbeat_countdown_);
  bool needs_service = saved.session().has_detection();
  for (const state::Lane& saved_lane : saved.lanes()) {
    protocol::check_state(saved_lane.index() < wire::kLaneCount, "lane index");
    LaneState& state = lanes_[saved_lane.index()];
    state.lane.restore(saved_lane, context_.get_link_mtu());
    state.header_log.restore(context_.header_records, saved_lane);
    codec.restore(saved_lane.frames(), state.queue);
    if (!state.header_log.empty() &&
        context_.now - state.header_log.get_oldest_time() > protocol::kSilenceDuration) {
      // The predecessor was measuring a slow path, and only that keeps the records.
      state.lane.start_mtu_check(state.lane.get_format());
    }
    needs_service |= !state.queue.empty() || !state.header_log.empty();
  }
  apply_policy();
  if (needs_service) {
    schedule_now();
  }
}

}  // namespace overlay::datapath
