// The maps in which overlayd tells the classifier where the fast path may be used. Zeroed maps
// select the slow path for everything.
#pragma once

#include <array>
#include <cstdint>

#include "bridge/steering_maps.h"
#include "io/mark_test.h"

namespace overlay::bridge {

/// The path of a guest port's frames to and from other hosts.
enum FastPathMode : uint8_t {
  /// Through the bridge, a relay and overlayd.
  kSlowPath,
  /// Through the bridge. The classifier takes the place of the VXLAN device's tunnel.
  kBridgedPath,
  /// Directly between the port and the uplink.
  kBypassPath,
};

/// What the classifier may do with the packets of one format that arrive on an uplink.
enum ReceiveMode : uint8_t {
  /// Leave them to overlayd's socket.
  kReceiveSlow,
  /// Pass them to the uplink's other filters and the IP stack, as VXLAN for the kernel's device.
  kReceiveStack,
  /// The same, or decapsulate them at the uplink.
  kReceiveDirect,
};

/// In FastPathModes::bypass_end_ns while overlayd has not read a change of the rules for tunnel
/// packets. The classifier then sends nothing, and leaves Geneve to overlayd.
inline constexpr uint64_t kHostRulesUnread = 1;

struct FastPathModes {
  /// CLOCK_MONOTONIC. Only overlayd notices a new filter or a port's move to another bridge, so
  /// kBypassPath counts as kBridgedPath from this time on, and once overlayd's process has ended.
  /// The filters of change_filter.h lower it.
  uint64_t bypass_end_ns;
  ReceiveMode vxlan_receive_mode;
  ReceiveMode geneve_receive_mode;
  FastPathMode port_modes[kSlotCount];
  /// By slot. See classifier/tunnel_detour.h.
  bool has_detour[kSlotCount];
};

/// See classifier/fragment_blocks.h.
struct FragmentBlocks {
  uint64_t drop_count;
  /// By slot.
  bool is_blocked[kSlotCount];
};

/// See classifier/mark_blocks.h.
struct MarkBlocks {
  uint64_t drop_count;
  /// An unused one is zeroed.
  io::MarkTest tests[16];
};

inline constexpr wire::MacAddress kDetourMac = 0x024f564c4454;
inline constexpr wire::MacAddress kGroupDetourMac = 0x034f564c4454;

struct NextHop {
  /// 0 if the next hop depends on the ports. The peer then has PortNextHops.
  uint32_t ifindex;
  /// Of that device. Routes has that of the route instead.
  uint32_t mtu;
  /// The gateway, or the peer itself. These two have the layout of bpf_redir_neigh.
  uint32_t family;
  std::array<uint32_t, 4> address;

  bool operator==(const NextHop&) const = default;
};

inline constexpr uint16_t kGeneveUdpPort = wire::kFormatHistory[1].udp_port;
inline constexpr uint32_t kLanePortCount = wire::kMaxWorkerCount * wire::kLaneCount;
inline constexpr uint32_t kMaxPeerHopCount = 16;

struct PortNextHops {
  /// For each lane port in VXLAN, and then in Geneve: 1 plus the index into `hops`, or 0 for none.
  uint8_t hop_numbers[2 * kLanePortCount];
  NextHop hops[kMaxPeerHopCount];

  bool operator==(const PortNextHops&) const = default;
};

enum FastPathCounter : uint32_t {
  kSentByBridge,
  kSentByBypass,
  kReceivedByBridge,
  kReceivedByBypass,
  kFastPathCounterCount,
};

/// In segments.
struct FastPathCounts {
  uint64_t counts[kFastPathCounterCount];
};

}  // namespace overlay::bridge
