#pragma once

#include <array>

#include "datapath/context.h"
#include "protocol/lane_table.h"

namespace overlay::datapath {

/// The frames that wait for one peer, by lane, and the pace at which they may leave.
///
/// A backlog leaves in windows, each with the frames held since the last one, and waits for a reply
/// between them. Sent at once, it would overflow a slower peer. A window leaves in small steps,
/// between which the worker serves its ports and its other peers, also on a congested uplink.
class Backlog {
 public:
  explicit Backlog(Context& context);
  ~Backlog();

  const HoldQueue& get_queue(size_t lane) const { return lanes_[lane].queue; }
  /// A frame that is added through this may belong to any flow.
  HoldQueue& edit_queue(size_t lane);
  protocol::LaneSet get_holding_lanes() const;
  /// True if this backlog, with `added_bytes`, is one of those that nearly fill the pool.
  bool is_nearly_full(size_t added_bytes = 0) const {
    return context_.hold_pool.is_nearly_full(group_, added_bytes);
  }
  /// Lanes whose queue has had a frame that not every path carries.
  protocol::LaneSet get_large_frame_lanes() const { return large_frame_lanes_; }
  /// False if no frame of the flow waits, so that its next one may pass the lane's queue.
  bool may_hold_flow(size_t lane, VmKey source, uint32_t flow_hash) const;

  void add_frame(size_t lane, HeldFrame* frame, uint32_t flow_hash);
  /// Puts frames that a path has lost before the lane's other frames.
  void add_lost_frames(size_t lane, HoldQueue& frames);
  /// True if the lane holds a frame that was given to the peer up to `time`, or a lost one.
  bool holds_earlier_frame(size_t lane, protocol::Time time) const;
  /// When a lost frame was last released.
  protocol::Time get_resent_at() const { return resent_at_; }

  /// Begins a step. Returns false if the next window waits for a reply, or the uplink is stalled.
  bool start_release(protocol::Time answered_until);
  bool has_release_budget() const { return step_budget_ != 0; }
  /// The caller passes the frame to HoldPool::free().
  HeldFrame* release_frame(size_t lane);
  /// Ends the step. Returns true if a window is complete, and the next one needs a reply.
  bool finish_release(bool can_reply);
  /// When the next step is due.
  protocol::Time get_release_time(protocol::Time answered_until) const;
  /// Lets the queues keep their frames for `timeout`, if that exceeds kMaxHoldTime. Call it again
  /// while frames wait.
  void set_timeout(protocol::Duration timeout);
  /// Keeps the pool large enough for the frames of a switch, until they have left.
  void reserve_switch_memory(protocol::LaneSet switching_lanes);

 private:
  struct LaneQueue {
    HoldQueue queue;
    /// Bloom filters of the queued frames' flows and VMs.
    uint64_t flows = 0;
    uint64_t sources = 0;
    /// Frames that were queued before this time are lost ones.
    protocol::Time lost_before = protocol::kDistantPast;
  };

  Context& context_;
  HoldGroup group_;
  std::array<LaneQueue, wire::kLaneCount> lanes_;
  protocol::Time paused_at_ = protocol::kDistantPast;
  protocol::Time resent_at_ = protocol::kDistantPast;
  /// Since when frames have waited for a stalled uplink.
  protocol::Time stalled_since_ = protocol::kNever;
  /// Frames that were added since the last step.
  uint32_t added_count_ = 0;
  uint32_t window_budget_ = 0;
  uint32_t step_budget_ = 0;
  protocol::LaneSet large_frame_lanes_ = 0;
  /// Lanes whose queue began with a hold for a switch.
  protocol::LaneSet switch_lanes_ = 0;
  /// The last step ended because of its budget.
  bool is_releasing_ = false;
  /// As given to the last finish_release().
  bool can_reply_ = true;
};

}  // namespace overlay::datapath
