// The maps through which the classifier takes part in an owner change. See owner_change.h.
#pragma once

#include "bridge/steering_maps.h"

namespace overlay::bridge {

/// A peer, or a network for the frames that its VXLAN device may send to any of its peers.
struct Destination {
  /// As SteeringState::gate. Only a peer's is ever closed.
  uint64_t gate;
  /// Of the frames that guests have sent since the owner change was prepared.
  uint64_t frame_count;
  uint64_t byte_count;
  /// By CLOCK_MONOTONIC.
  uint64_t last_frame_ns;
};

inline constexpr uint32_t kDestinationCount = 16384;
/// The destination of the frames in a network that destination_map lacks.
inline constexpr uint32_t kUnknownDestination = 0;
/// In a held packet's tag, the same index stands for SteeringState::gate.
inline constexpr uint32_t kHostHoldIndex = 0;

/// Stands for a multicast group of the underlay, whose packets wait for every peer.
inline constexpr wire::Ipv4Address kAllPeers = 0xffffffff;

/// destination_map has an index of gate_map for each remote address, and for these keys.
[[gnu::always_inline]] inline AddressKey make_network_key(uint32_t vni) {
  return {kMacMask, vni, 0};
}
[[gnu::always_inline]] inline AddressKey make_unlisted_address_key(uint32_t vni) {
  return {0, vni, 0};
}
[[gnu::always_inline]] inline AddressKey make_peer_key(wire::Ipv4Address peer) {
  return {peer, 0, 1};
}

}  // namespace overlay::bridge
