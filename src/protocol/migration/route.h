// A route is the frames from one VM's port to another's, while either is unsettled. Each of its
// lanes has one owner: the host from which the receiver takes frames on it.
//
// The ordering invariant: a lane carries a frame only under a grant, and the receiver grants a lane
// only when the route's earlier frames on it are in the port's queue or will be discarded.
#pragma once

#include <optional>

#include "protocol/migration/move_timer.h"
#include "protocol/migration/placement.h"

namespace overlay::protocol {

/// The sender's end, for one pair of versions.
class Route {
 public:
  /// The lanes on which no earlier frame is left.
  struct Drains {
    /// In or from the source's previous host. Empty until that has passed on its unsent frames.
    std::optional<wire::LaneSet> source_lanes;
    /// From this host to the destination's previous host, and to its current one.
    wire::LaneSet previous_lanes = 0;
    wire::LaneSet target_lanes = 0;
  };

  Route() = default;
  /// Continues a route of an earlier process or version, whose timer had counted `waited`.
  explicit Route(Duration waited)
      : timer_(waited), answered_after_(waited), source_reported_after_(Duration{}) {}

  /// The destination has moved since `earlier`, whose wait for the source's previous host goes on.
  void continue_source_wait(const Route& earlier);

  /// Returns the lanes to ask for, if a request is due. `vm_count` is that of MoveTimer::poll().
  std::optional<wire::LaneSet> poll_request(const Drains& drains, Time now, size_t vm_count);
  void on_grant(wire::LaneSet lanes, bool is_previous_informed = false);
  /// The receiver may have lost its grant, so it is asked again.
  void forget_grant() { granted_lanes_ = 0; }

  wire::LaneSet get_drained_lanes() const { return drained_lanes_; }
  wire::LaneSet get_open_lanes() const { return granted_lanes_ & source_lanes_; }
  /// The source's previous host has nothing left that the route would wait for.
  bool is_source_drained() const { return source_lanes_ == wire::kAllLanes; }
  /// The destination's previous host knows of the move, so it withholds leases from a later boot.
  bool is_previous_informed() const { return is_previous_informed_; }
  Duration get_receiver_silence() const { return timer_.get_waited() - answered_after_; }
  const MoveTimer& get_timer() const { return timer_; }

 private:
  MoveTimer timer_;
  /// A reading of `timer_`.
  Duration answered_after_{};
  /// What earlier routes have waited for the source's previous host. The next member includes it.
  Duration earlier_source_wait_{};
  std::optional<Duration> source_reported_after_;
  wire::LaneSet source_lanes_ = 0;
  wire::LaneSet drained_lanes_ = 0;
  wire::LaneSet granted_lanes_ = 0;
  /// Those of the latest request, or 0 if it must be repeated at once.
  wire::LaneSet requested_lanes_ = 0;
  bool is_previous_informed_ = false;
};

/// For `host` 0, the lanes that have no owner.
wire::LaneSet get_owned_lanes(const wire::Grant& grant, wire::Ipv4Address host);
void assign_lanes(wire::Grant& grant, wire::LaneSet lanes, wire::Ipv4Address host);

}  // namespace overlay::protocol
