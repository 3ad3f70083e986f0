// The two ends of a route: the frames from one VM's port to another's, while either is unsettled.
//
// The ordering invariant: a lane carries a frame only under a grant, and the receiver grants a lane
// only when the route's earlier frames on it are in the port's queue or will be discarded.
#pragma once

#include <optional>

#include "protocol/move_timer.h"
#include "protocol/placement.h"

namespace overlay::protocol {

/// The sender's end, for one pair of epochs.
class Route {
 public:
  /// What is proven so far. It may shrink between calls, and the route keeps the most.
  struct Drains {
    /// Lanes on which the source's previous host has no frame left.
    wire::LaneSet source_lanes = 0;
    /// Lanes on which this host has none in flight to the destination's previous host.
    wire::LaneSet previous_lanes = 0;
    bool is_target_drained = false;
  };

  /// `is_return` is true if that of either VM's location is.
  Route(bool is_return, MoveTimer timer, Time now)
      : created_at_(now), timer_(timer), is_return_(is_return) {}

  /// Returns the request that is due, if any. Call until is_granted(). `vm_count` is the network's.
  std::optional<wire::OpenRequest> poll_request(const Drains& drains, Time now, size_t vm_count);
  void on_reply(const wire::OpenReply& reply);
  /// The receiver has lost its grant. The lanes stay open.
  void on_prompt();
  /// At `time`, the source's guest had not arrived on another host.
  void on_source_confirmed(Time time) { is_confirmed_ |= time >= created_at_; }

  wire::LaneSet get_open_lanes() const { return is_confirmed_ ? granted_lanes_ : 0; }
  bool awaits_previous_host() const { return drains_.previous_lanes != wire::kAllLanes; }
  bool is_granted() const { return is_granted_; }
  bool is_confirmed() const { return is_confirmed_; }
  const MoveTimer& get_timer() const { return timer_; }

 private:
  Time created_at_;
  MoveTimer timer_;
  Drains drains_;
  std::string last_request_;
  wire::LaneSet granted_lanes_ = 0;
  bool is_return_;
  bool is_granted_ = false;
  bool is_confirmed_ = false;
};

/// The receiver's end. It outlives a crash.
struct Grant {
  /// `source` has sent `request`, and its earlier frames on those lanes are in the port's queue.
  void extend(const Location& source, const wire::OpenRequest& request);
  bool is_complete(const Location& source) const {
    return source_epoch == source.epoch && is_fenced && is_cut && is_drained;
  }
  bool operator==(const Grant&) const = default;

  uint64_t source_epoch = 0;
  wire::Ipv4Address source_host = 0;
  /// Frames from the previous host of `source_epoch` are discarded.
  bool is_fenced = false;
  /// So are those that the port still pulls from its own previous host.
  bool is_cut = false;
  /// No broadcast that was also sent to the port's previous host is still in flight.
  bool is_drained = false;
};

/// True if a frame of the VM `source` may come from the host `sender`. `grant` may be null.
bool admits_sender(const Placement& source, wire::Ipv4Address sender, const Grant* grant);

/// True if the port of `destination` on `host` takes a frame. `is_shared` is true for a broadcast
/// that is addressed to the whole host.
bool admits_to_port(const Placement& destination, wire::Ipv4Address host, bool is_shared,
                    const Grant* grant);

}  // namespace overlay::protocol
