#pragma once

#include "datapath/migration/move_context.h"

namespace overlay::datapath {

/// The receiver's end of the routes to this host's ports. The worker that polls a port grants its
/// routes, and every worker has a copy.
class MoveGrants {
 public:
  explicit MoveGrants(MoveContext& moves) : moves_(moves) {}

  /// The lanes of the route on which `host` may send. For `host` 0, those without an owner.
  wire::LaneSet get_lanes(const Vm& destination, wire::MacAddress source,
                          wire::Ipv4Address host) const;
  /// True if the host of `source` has every lane, or needs none.
  bool is_granted(const Vm& destination, const Vm& source) const;
  /// For a frame from the host `sender` of which either VM is moving. `is_shared` is true for a
  /// broadcast that is addressed to the whole host.
  bool admits_frame(wire::Ipv4Address sender, const Vm& source, const Vm& destination,
                    wire::Bytes frame, bool is_shared) const;

  /// Gives `lanes` to the host of `source`, and replies with the route's grant.
  void grant_lanes(const Vm& destination, const Vm& source, wire::LaneSet lanes, unsigned attempt,
                   bool is_previous_informed);
  void apply_grant(const wire::MoveMessage& message);
  /// Erases the grants of `cleared_port`, which may be null, and those that the tables have ended.
  void prune_grants(const Vm* cleared_port);

 private:
  const wire::Grant& get_grant(const Vm& destination, wire::MacAddress source) const;

  MoveContext& moves_;
  /// By destination and source.
  absl::btree_map<std::pair<VmKey, wire::MacAddress>, wire::Grant> grants_;
};

}  // namespace overlay::datapath
