#pragma once

#include "datapath/move_context.h"

namespace overlay::datapath {

/// The documented interval of `overlay-adopt sync`, and a second for it to run.
inline constexpr protocol::Duration kSyncTimeout = std::chrono::seconds(6);

/// An unmanaged host with `nolearning` sends to a moved VM's old host until its next `sync`,
/// however late that is. After kSyncTimeout, the old host relays those unicast frames to the new
/// one.
///
/// The old host may no longer have the network, so only the new host checks the source. Both MAC
/// addresses are masked: that marks the frame as relayed and names the unmanaged host, at no cost
/// in size. A release without this class drops the frame for its unknown source.
class StaleEntryRelay {
 public:
  struct RelayedFrame {
    const Vm* source;
    const Vm* destination;
  };

  explicit StaleEntryRelay(MoveContext& moves) : moves_(moves) {}

  /// True if no VM has moved from or to this host in a network with an unmanaged host.
  bool empty() const { return last_moves_.empty(); }
  /// `vm` is as it was before.
  void on_placement_changing(const Vm& vm, const protocol::Placement& placement);

  /// For a packet of an unmanaged host. Returns false unless `frame` is for a VM that has left this
  /// host, and that no pull would reach. `has_port` is true if the VM still has a port here.
  bool relay_frame(const InboundPacket& packet, uint32_t vni, wire::Bytes frame, bool has_port);
  /// Empty unless `sender` has relayed `frame` for a VM that has moved from there to this host.
  std::optional<RelayedFrame> decode_frame(wire::Ipv4Address sender, uint32_t vni,
                                           wire::Bytes frame) const;
  /// Applies the RelayFilter to an unmasked frame from the unmanaged host of `source`.
  bool admit_frame(const Vm& source, const Vm& destination, wire::Bytes frame, bool is_relayed);

 private:
  struct Move {
    wire::Ipv4Address old_host;
    wire::Ipv4Address new_host;
    uint64_t epoch;
    /// From then on, the new host may have made its last pull.
    protocol::Time sync_deadline = protocol::kNever;
  };

  MoveContext& moves_;
  /// An entry outlives its VM's removal from the tables.
  absl::btree_map<VmKey, Move> last_moves_;
};

}  // namespace overlay::datapath
