#pragma once

#include "datapath/arrival.h"
#include "datapath/departure.h"

namespace overlay::datapath {

/// The parts of moves that concern one local port. The worker that polls the port runs them.
class MovingPort {
 public:
  MovingPort(MoveContext& moves, Vm& vm)
      : moves_(moves), vm_(vm), incoming_(moves, vm), outgoing_(moves, vm) {}

  /// Call when a location or a VM of the network has changed.
  void follow_tables();
  /// The guest runs here. If the port is armed, that is its arrival.
  void on_guest_seen();
  /// Returns false if the frame may be sent.
  bool hold_frame(const Vm& destination, const ValidatedFrame& frame);
  void on_message(wire::Ipv4Address sender, const wire::MoveMessage& message);
  void update_moves();
  schema::MoveProgress get_progress() const;

  void save(state::MovingPort& saved, HeldFrameCodec& codec) const;
  void restore(const state::MovingPort& saved, HeldFrameCodec& codec);

 private:
  protocol::PortRole get_role() const { return vm_.placement.get_role(moves_.get_address()); }
  /// A host that has missed the guest's arrival elsewhere must neither send its old frames on a new
  /// route nor accept frames that nobody would pull.
  void request_confirmation();
  bool is_guest_confirmed() const;

  MoveContext& moves_;
  Vm& vm_;
  IncomingRoutes incoming_;
  OutgoingRoutes outgoing_;
  std::optional<Arrival> arrival_;
  std::optional<Departure> departure_;
  /// The last time at which the guest is known not to have arrived on another host.
  protocol::Time confirmed_at_ = protocol::kDistantPast;
  protocol::MoveTimer confirmation_timer_;
  bool has_unordered_arrival_ = false;
  schema::MoveProgress notified_progress_ = schema::MOVE_PROGRESS_NONE;
};

}  // namespace overlay::datapath
