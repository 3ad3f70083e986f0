#include "datapath/transport/offloaded_lanes.h"

#include "wire/sequence_number.h"

namespace overlay::datapath {

using protocol::LaneSet;
using protocol::visit_lanes;
using wire::get_sequence_distance;

void OffloadedLanes::grant_lane(uint8_t lane, const LaneGrant& grant, protocol::Time now) {
  LaneState& state = lanes_[lane];
  if (protocol::has_lane(granted_lanes_, lane) && state.grant == grant) {
    return;
  }
  if (!protocol::has_lane(counted_lanes_, lane)) {
    state.covered_count = state.gap_end = offload_.get_sent_count(peer_, lane);
    collected_until_ = counted_lanes_ == 0 ? now : collected_until_;
  }
  state.grant = grant;
  granted_lanes_ |= 1U << lane;
  counted_lanes_ |= 1U << lane;
  offload_.grant_lane(peer_, lane, grant);
}

void OffloadedLanes::revoke_lanes(LaneSet lanes) {
  visit_lanes(lanes & granted_lanes_, [&](uint8_t lane) { offload_.revoke_lane(peer_, lane); });
  granted_lanes_ &= ~lanes;
}

void OffloadedLanes::collect_frames(protocol::Time now, const GapHandler& on_gap) {
  if (counted_lanes_ == 0) {
    return;
  }
  // A record follows its admission, so the counts are read first.
  std::array<uint32_t, wire::kLaneCount> sent_counts = {};
  visit_lanes(counted_lanes_,
              [&](uint8_t lane) { sent_counts[lane] = offload_.get_sent_count(peer_, lane); });
  offload_.collect_packets();
  visit_lanes(counted_lanes_, [&](uint8_t lane) {
    LaneState& state = lanes_[lane];
    if (const int32_t count = get_sequence_distance(state.covered_count, sent_counts[lane]);
        count > 0) {
      state.covered_count = state.gap_end = sent_counts[lane];
      on_gap(lane, count);
    }
  });
  counted_lanes_ = granted_lanes_;
  collected_until_ = now;
}

bool OffloadedLanes::add_packet(const OffloadedPacket& packet) {
  LaneState& state = lanes_[packet.lane];
  if (!protocol::has_lane(counted_lanes_, packet.lane) ||
      get_sequence_distance(state.gap_end, packet.number) < 0) {
    return false;
  }
  state.covered_count += packet.segment_count;
  // This keeps the distance within its range on a lane without gaps.
  constexpr uint32_t kMaxGapDistance = 1 << 30;
  state.gap_end = packet.number - std::min(packet.number - state.gap_end, kMaxGapDistance);
  return true;
}

}  // namespace overlay::datapath
