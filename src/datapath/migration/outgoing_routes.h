#pragma once

#include "datapath/migration/move_context.h"
#include "protocol/migration/route.h"

namespace overlay::datapath {

/// True if the frames from `source` to `destination` need a grant.
inline bool needs_route(const Vm& source, const Vm& destination) {
  return source.is_routed || destination.needs_grants;
}

/// The routes from one local port, and the frames that wait for them.
class OutgoingRoutes {
 public:
  OutgoingRoutes(MoveContext& moves, Vm& source) : moves_(moves), source_(source) {}
  ~OutgoingRoutes() { take_frames(moves_.released); }

  /// Closes the routes of which an end has moved, and releases the frames of those that end.
  void follow_tables();
  /// Returns false if the frame's lane is open.
  bool hold_frame(const Vm& destination, const ValidatedFrame& frame);
  /// Appends all held frames to `output`.
  void take_frames(HoldQueue& output);

  void on_message(wire::Ipv4Address sender, const wire::MoveMessage& message);
  /// `status` is the latest from the source's previous host, or null. At `confirmed_at`, the
  /// guest had not arrived on another host.
  void update_routes(const wire::TransferStatus* status, protocol::Time confirmed_at);
  /// For a port whose guest has left: lists the routes whose frames may still be in flight.
  void report_drains(wire::TransferStatus& status);
  /// No lane opens until `confirmed_at` of update_routes() has reached this time.
  protocol::Time get_renewal_time() const { return renewed_at_; }
  bool are_all_open() const;
  bool is_open(wire::MacAddress destination) const {
    const auto entry = entries_.find(destination);
    return entry == entries_.end() ||
           (entry->second->open_lanes == wire::kAllLanes && entry->second->queue.empty());
  }
  /// True if no route waits for the source's previous host.
  bool is_source_drained() const;

  /// The next process opens the routes again.
  void save(state::MovingPort& saved, HeldFrameCodec& codec) const;
  void restore(const state::MovingPort& saved, HeldFrameCodec& codec);

 private:
  struct Entry {
    uint64_t source_version;
    uint64_t destination_version;
    /// False if the destination's host uses no routes.
    bool needs_grant;
    Flush previous_flush;
    Flush target_flush;
    protocol::Route route = {};
    wire::LaneSet open_lanes = 0;
    wire::LaneSet held_lanes = 0;
    /// A unicast frame has waited, so requests are repeated at the full rate.
    bool is_urgent = false;
    /// See MoveMessage.missed_host.
    wire::Ipv4Address missed_host = 0;
    HoldQueue queue = {};
  };

  /// Starts the route afresh unless `entry` has its present versions and `needs_grant`.
  void renew_entry(std::unique_ptr<Entry>& entry, const Vm& destination);
  /// The host of `destination` says that this host lacks the route's grant.
  void on_refusal(const Vm& destination, unsigned attempt);
  /// Returns the lanes to ask for, if a request is due.
  std::optional<wire::LaneSet> drain_route(Entry& entry, const Vm& destination,
                                           std::optional<wire::LaneSet> source_lanes,
                                           size_t closed_count);

  MoveContext& moves_;
  Vm& source_;
  /// By destination.
  std::map<wire::MacAddress, std::unique_ptr<Entry>> entries_;
  /// When the newest route was created.
  protocol::Time renewed_at_ = protocol::kDistantPast;
};

}  // namespace overlay::datapath
