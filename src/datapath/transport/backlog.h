#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>

#include "datapath/context.h"
#include "protocol/transport/lane_table.h"
#include "protocol/transport/release_window.h"

namespace overlay::datapath {

/// The frames that wait for one peer, by lane and network, and the pace at which they may leave.
///
/// One frame leaves for each that is added, so a backlog never slows its guests. The rest leaves
/// through a protocol::ReleaseWindow, because it would overflow a link or a slower peer. Both take
/// small steps, between which the worker serves its ports and its other peers. Networks take turns.
class Backlog {
 public:
  /// The queue of one network in one lane.
  struct Turn {
    uint8_t lane;
    uint32_t vni;
  };

  explicit Backlog(Context& context) : context_(context) {}
  ~Backlog();

  bool has_frames(size_t lane) const;
  /// The earliest `enqueued_at` of the first frames of the lane's queues, or kNever.
  protocol::Time get_oldest_time(size_t lane) const;
  protocol::LaneSet get_holding_lanes() const;
  void visit_queues(size_t lane, const std::function<void(const HoldQueue&)>& visit) const;
  /// `edit` may add frames of any flow of the queue's network.
  void edit_queues(const std::function<void(HoldQueue&)>& edit);
  /// True if this backlog, with `added_bytes`, is one of those that nearly fill the pool.
  bool is_nearly_full(size_t added_bytes = 0) const {
    return context_.hold_pool.is_nearly_full(group_, added_bytes);
  }
  /// Lanes whose queues have had a frame that not every path carries.
  protocol::LaneSet get_large_frame_lanes() const { return large_frame_lanes_; }
  /// False if no frame of the flow waits, so that its next one may pass the lane's queues.
  bool may_hold_flow(size_t lane, VmKey source, uint32_t flow_hash) const;
  /// False if no frame from `source` waits in any lane.
  bool may_hold_frames_of(VmKey source) const;

  /// Returns true if that makes a step due.
  bool add_frame(size_t lane, HeldFrame* frame, uint32_t flow_hash);
  /// Moves `frames`, which may belong to any flows, behind the lane's other frames.
  void append_frames(size_t lane, HoldQueue& frames);
  /// Puts frames that a path has lost before the lane's other frames.
  void add_lost_frames(size_t lane, HoldQueue& frames);
  /// True if the lane holds a frame that was given to the peer up to `time`, or a lost one.
  bool holds_earlier_frame(size_t lane, protocol::Time time) const;
  bool is_lost_frame(size_t lane, const HeldFrame& frame) const {
    return frame.enqueued_at <= lanes_[lane].lost_before;
  }
  /// When a lost frame was last released.
  protocol::Time get_resent_at() const { return resent_at_; }

  /// Begins a step. Returns false if the uplink is stalled or the worker's ports come first.
  bool start_release(const protocol::PeerSession& session);
  /// One of the next network's queues in `lanes`. Empty if there is none, or the step is over.
  std::optional<Turn> select_turn(protocol::LaneSet lanes);
  /// Null if the queue is empty, or the step is over.
  const HeldFrame* get_first_frame(Turn turn);
  /// Call for a first frame whose lane can send. Returns false if it has to wait for the window.
  bool admit_frame(const HeldFrame& frame, const protocol::PeerSession& session);
  /// The caller passes the frame to HoldPool::free().
  HeldFrame* release_frame(Turn turn);
  /// Ends the step. Returns true if frames wait for a reply.
  bool finish_release();
  void on_frame_lost() { window_.on_frame_lost(); }
  /// When the next step is due.
  protocol::Time get_release_time() const;
  /// Lets the queues keep their frames for `timeout`, if that exceeds kMaxHoldTime. Call it again
  /// while frames wait.
  void set_timeout(protocol::Duration timeout);
  /// Keeps the pool large enough for the frames of a switch, until they have left.
  void reserve_switch_memory(protocol::LaneSet switching_lanes);

 private:
  struct NetworkQueue {
    HoldQueue queue;
    /// Bloom filters of the queued frames' flows and VMs.
    uint64_t flows = 0;
    uint64_t sources = 0;
  };
  struct LaneQueues {
    /// By VNI. The pool can empty a queue at any time, and the next step then removes it.
    std::map<uint32_t, NetworkQueue> networks;
    /// Frames that were queued before this time are lost ones.
    protocol::Time lost_before = protocol::kDistantPast;
  };
  /// Why the last step left frames that could have been sent.
  enum class Limit : uint8_t { kNone, kWindow, kStep };

  NetworkQueue& get_queue(size_t lane, uint32_t vni);
  /// How old the oldest first frame of a queue is at `time`. At least kMinPacedAge.
  protocol::Duration get_age(protocol::Time time) const;
  bool is_paced(const HeldFrame& frame) const;

  Context& context_;
  HoldGroup group_;
  /// Empty until the first frame.
  std::vector<LaneQueues> lanes_;
  protocol::ReleaseWindow window_;
  protocol::Time resent_at_ = protocol::kDistantPast;
  protocol::Time last_added_at_ = protocol::kDistantPast;
  /// Since when frames have waited for a stalled uplink.
  protocol::Time stalled_since_ = protocol::kNever;
  /// For HoldQueue::reachable_until.
  protocol::Time reachable_until_ = protocol::kDistantPast;
  /// Frames that were added since the last step, and so may leave outside the window.
  uint32_t added_count_ = 0;
  uint32_t step_budget_ = 0;
  uint32_t turn_count_ = 0;
  /// The networks of the last turn, and of the last one that released a frame.
  uint32_t last_vni_ = 0;
  uint32_t served_vni_ = 0;
  protocol::LaneSet large_frame_lanes_ = 0;
  /// Lanes whose queues began with a hold for a switch.
  protocol::LaneSet switch_lanes_ = 0;
  Limit limit_ = Limit::kNone;
  /// False for an unmanaged peer, which gets no windows.
  bool can_reply_ = true;
  /// False if no lane has a queue, which saves a step the look at all of them.
  bool has_queues_ = false;
};

}  // namespace overlay::datapath
