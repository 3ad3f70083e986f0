#pragma once

#include "datapath/migration/arrival.h"
#include "datapath/migration/departure.h"

namespace overlay::datapath {

/// The parts of moves that concern one local port. The worker that polls the port runs them.
class MovingPort {
 public:
  MovingPort(MoveContext& moves, MoveGrants& grants, Vm& vm)
      : moves_(moves), grants_(grants), vm_(vm), outgoing_(moves, vm) {}
  ~MovingPort() { moves_.engine.hold_pool.append_frames(moves_.released, deferred_frames_); }

  /// Call when a location or a VM of the network has changed.
  void follow_tables();
  /// The guest runs here. If the port is armed, that is its arrival.
  void on_guest_seen();
  /// Call between reading the guest's frames and forwarding them. True if they must stay in the
  /// port, because the guest may have left during a stall of this worker. A kernel would learn this
  /// host from them again, and send newer frames here than to the new host.
  bool must_defer_frames();
  /// If the VM is leaving and this worker has stalled since the previous call, starts that
  /// deferral.
  void detect_stall();
  /// Returns false if the frame may be sent.
  bool hold_frame(const Vm& destination, const ValidatedFrame& frame);
  /// `message` is about a VM of the port's network.
  void on_message(wire::Ipv4Address sender, const wire::MoveMessage& message);
  void update_moves();
  schema::MoveProgress get_progress() const;
  /// The guest has left, and its new host takes no further frame of it from this one.
  bool has_passed_on_frames() const { return departure_ && departure_->has_started(); }
  const OutgoingRoutes& get_routes() const { return outgoing_; }

  void save(state::MovingPort& saved, HeldFrameCodec& codec);
  void restore(const state::MovingPort& saved, HeldFrameCodec& codec);

 private:
  struct PendingRequest {
    wire::MoveMessage message;
    uint64_t sync_token;
  };

  protocol::PortRole get_role() const { return vm_.placement.get_role(moves_.get_address()); }
  /// True from a stall until the next host has answered, or has timed out.
  bool is_awaiting_next_host() const;
  /// Moves the guest's frames that wait for unmanaged hosts to `deferred_frames_`.
  void take_back_frames();
  /// A port without its guest asks the VM's other host, which knows of its arrival and of this
  /// host's retirement.
  void locate_guest();
  /// Advances `emptied_at_`, so that the guest's next frame confirms the renewed routes.
  void read_unconfirmed_frames();
  /// True if the sender may have rebooted since `request`, and got a lease from the old host before
  /// that knew of the move. A grant would cut off the frames under that lease.
  bool may_be_of_earlier_boot(const wire::MoveMessage& request) const;
  /// Starts or ends `arrival_` and `departure_`.
  void update_transfers();
  /// True if the grants show which frames on the retired `host` newer ones have overtaken.
  bool can_pull_again(wire::Ipv4Address host) const;
  void answer_pulls();
  void on_request(const wire::MoveMessage& request);
  /// Grants `lanes`, unless the source may have moved or rebooted since `request`.
  void answer_request(const wire::MoveMessage& request, wire::LaneSet lanes);

  MoveContext& moves_;
  MoveGrants& grants_;
  Vm& vm_;
  OutgoingRoutes outgoing_;
  std::optional<Arrival> arrival_;
  std::optional<Departure> departure_;
  /// By source: the requests that wait for the old host's frames.
  std::map<wire::MacAddress, PendingRequest> pending_requests_;
  /// By `pull_until`: the sync tokens of the workers' requests.
  std::map<int64_t, uint64_t> pending_pulls_;
  /// The last time at which the guest is known not to have arrived on another host.
  protocol::Time confirmed_at_ = protocol::kDistantPast;
  /// Every frame that the guest had written before this time has been read.
  protocol::Time emptied_at_ = protocol::kDistantPast;
  /// The frames that read_unconfirmed_frames() has read since then.
  size_t unconfirmed_read_count_ = 0;
  protocol::Time stall_check_time_ = protocol::kDistantPast;
  protocol::Time stall_end_time_ = protocol::kDistantPast;
  /// Older than the frames in the port.
  HoldQueue deferred_frames_;
  protocol::MoveTimer location_timer_;
  bool has_unordered_arrival_ = false;
  schema::MoveProgress notified_progress_ = schema::MOVE_PROGRESS_NONE;
};

}  // namespace overlay::datapath
