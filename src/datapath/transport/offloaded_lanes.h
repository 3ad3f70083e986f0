#pragma once

#include <array>
#include <functional>

#include "common/prefetch.h"
#include "datapath/transport/offload.h"
#include "protocol/transport/lane_table.h"

namespace overlay::datapath {

/// The lanes toward one peer that a classifier may send on, and the frames that it has sent. The
/// grants outlast this object, so that frames pass during a restart.
class OffloadedLanes {
 public:
  /// Takes a lane and a count of frames without a record.
  using GapHandler = std::function<void(uint8_t, uint32_t)>;

  OffloadedLanes(SendOffload& offload, wire::Ipv4Address peer) : offload_(offload), peer_(peer) {}

  protocol::LaneSet get_granted_lanes() const { return granted_lanes_; }
  /// The lane's present or last grant.
  const LaneGrant& get_grant(uint8_t lane) const { return lanes_[lane].grant; }
  /// A granted lane must be revoked before it gets another path.
  void grant_lane(uint8_t lane, const LaneGrant& grant, protocol::Time now);
  /// Call collect_frames() next.
  void revoke_lanes(protocol::LaneSet lanes);

  /// Has the classifier's new records passed to their peers, and reports the frames without one.
  void collect_frames(protocol::Time now, const GapHandler& on_gap);
  /// Returns false if collect_frames() has already reported the packet's frames.
  bool add_packet(const OffloadedPacket& packet);
  /// Starts loading what add_packet() reads.
  void prefetch_lane(uint8_t lane) const {
    common::prefetch_line(&counted_lanes_);
    common::prefetch_object(&lanes_[lane]);
  }
  /// The frames that collect_frames() has not seen were admitted after this time.
  protocol::Time get_collected_until() const { return collected_until_; }

 private:
  struct LaneState {
    LaneGrant grant;
    /// The part of the lane's sent count that records and gaps have covered.
    uint32_t covered_count = 0;
    /// The sent count at the last gap. Records of earlier frames are late.
    uint32_t gap_end = 0;
  };

  SendOffload& offload_;
  wire::Ipv4Address peer_;
  protocol::LaneSet granted_lanes_ = 0;
  /// The granted lanes, and those that were revoked since collect_frames().
  protocol::LaneSet counted_lanes_ = 0;
  protocol::Time collected_until_ = protocol::kDistantPast;
  std::array<LaneState, wire::kLaneCount> lanes_;
};

}  // namespace overlay::datapath
