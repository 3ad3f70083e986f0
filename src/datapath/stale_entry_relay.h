#pragma once

#include "datapath/move_context.h"
#include "protocol/move_timer.h"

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
///
/// The first direct frames would overtake the last relayed ones, so they wait for a round trip to
/// the old host.
class StaleEntryRelay {
 public:
  struct RelayedFrame {
    const Vm* source;
    const Vm* destination;
  };

  explicit StaleEntryRelay(MoveContext& moves) : moves_(moves) {}
  ~StaleEntryRelay();

  /// True if no VM has moved from or to this host in a network with an unmanaged host.
  bool empty() const { return last_moves_.empty(); }
  /// `vm` is as it was before.
  void on_placement_changing(const Vm& vm, const protocol::Placement& placement);

  /// For a packet of an unmanaged or unlisted host. Returns false unless `frame` is for a VM that
  /// has left this host, and that no pull would reach. `has_port` is true if the VM still has a
  /// port here.
  bool relay_frame(const InboundPacket& packet, uint32_t vni, wire::Bytes frame, bool has_port);
  /// Empty unless `sender` has relayed `frame` for a VM that has moved from there to this host.
  std::optional<RelayedFrame> decode_frame(wire::Ipv4Address sender, uint32_t vni,
                                           wire::Bytes frame) const;
  /// Applies the RelayFilter to an unmasked frame from the unmanaged host of `source`.
  bool admit_frame(const Vm& source, const Vm& destination, wire::Bytes frame, bool is_relayed);
  /// Where an admitted direct frame must wait, or null.
  HoldQueue* find_hold_queue(const RelayFilter::Key& key);
  void on_location_reply(wire::Ipv4Address sender, const wire::MoveMessage& reply);
  /// Delivers the held frames of the relays that have ended.
  void release_direct_frames();

  void save(state::Engine& saved) const;
  void restore(const state::Engine& saved);

 private:
  struct Move {
    wire::Ipv4Address old_host;
    wire::Ipv4Address new_host;
    uint64_t epoch;
    /// From then on, the new host may have made its last pull.
    protocol::Time sync_deadline = protocol::kNever;
    /// Those of the network at the move. A later snapshot may lack them and the move's other host.
    std::set<wire::Ipv4Address> unmanaged_hosts = {};
    protocol::Time announced_at = protocol::kDistantPast;
  };

  struct Drain {
    protocol::Time started_at;
    protocol::MoveTimer timer;
    HoldQueue direct_frames;
  };

  Drain& get_or_add_drain(const RelayFilter::Key& key);

  MoveContext& moves_;
  std::map<RelayFilter::Key, Drain> drains_;
  /// An entry outlives its VM's removal from the tables.
  absl::btree_map<VmKey, Move> last_moves_;
};

}  // namespace overlay::datapath
