#pragma once

#include "datapath/move_context.h"
#include "protocol/transfer.h"

namespace overlay::datapath {

/// True if the frames from `source` to `destination` need a grant.
inline bool needs_route(const Vm& source, const Vm& destination) {
  return source.is_routed || destination.needs_grants;
}

/// The routes from one local port, and the frames that wait for them.
class OutgoingRoutes {
 public:
  OutgoingRoutes(MoveContext& moves, Vm& source) : moves_(moves), source_(source) {}
  ~OutgoingRoutes();

  /// Closes the routes of which an end has moved, and releases the frames of those that end.
  void follow_tables();
  /// Returns false if the frame's lane is open.
  bool hold_frame(const Vm& destination, const ValidatedFrame& frame);
  /// Appends all held frames to `output`.
  void take_frames(HoldQueue& output);

  /// `message` is about a route from this port.
  void on_message(const wire::MoveMessage& message);
  /// `reader` is null unless the port still pulls from its previous host. At `confirmed_at`, the
  /// guest had not arrived on another host.
  void update_routes(const protocol::TransferReader* reader, protocol::Time confirmed_at);
  bool are_all_confirmed() const;
  bool are_all_granted() const;

  /// The next process opens the routes again.
  void save(state::MovingPort& saved, HeldFrameCodec& codec) const;

 private:
  struct Entry {
    /// The two epochs, and whether the destination's host uses routes.
    using Identity = std::tuple<uint64_t, uint64_t, bool>;

    Identity identity;
    protocol::Route route;
    Flush previous_flush;
    Flush target_flush;
    wire::LaneSet open_lanes = 0;
    wire::LaneSet held_lanes = 0;
    HoldQueue queue = {};
  };

  Entry::Identity get_identity(const Vm& destination) const;
  /// Starts the route afresh unless it exists with the same identity.
  Entry& get_entry(const Vm& destination);
  /// Returns the lanes that are open afterward.
  wire::LaneSet advance_route(Entry& entry, const Vm& destination, wire::LaneSet source_lanes);

  MoveContext& moves_;
  Vm& source_;
  /// By destination.
  std::map<wire::MacAddress, std::unique_ptr<Entry>> entries_;
};

}  // namespace overlay::datapath
