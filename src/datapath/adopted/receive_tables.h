// The memory layouts that the engine shares with the classifier's receive path. docs/fast-path.md
// has the rules. A change of a layout needs a new name for its map, because maps outlive processes.
#pragma once

#include <array>
#include <compare>
#include <cstdint>

#include "wire/format.h"

namespace overlay::datapath {

inline constexpr uint32_t kReceivePortCount = 2048;
inline constexpr uint32_t kReceivePeerCount = 4096;
inline constexpr uint32_t kFlowGroupCount = 16;
inline constexpr uint32_t kMaxOptionSize = wire::kMaxTunnelHeaderSize - 8;

/// A period's number is kept modulo this in a packet.
inline constexpr uint32_t kPeriodModulus = 32;

/// The classifier replaces the outer TTL of a counted punt with this plus the period. Every segment
/// of an aggregate inherits the TTL, and no UDP checksum covers it. No sender's default is near it.
inline constexpr uint8_t kFirstPuntTtl = 160;
/// Added if the packet is punted only because an earlier one of its group is outstanding.
inline constexpr uint8_t kFollowerTtlOffset = kPeriodModulus;

constexpr bool is_punt_ttl(uint8_t ttl) {
  return static_cast<uint8_t>(ttl - kFirstPuntTtl) < 2 * kPeriodModulus;
}

enum class Overload : uint32_t { kNone, kTcp, kAll };

/// The unicast frames to one local VM from the sources that select_flow_group() maps together. The
/// kernel and overlayd never both have frames of one group on their way.
///
/// Each count is of segments, and has one element for even and one for odd periods. A segment can
/// be dropped without notice, as by a full socket, so a count is reset when its period expires.
struct alignas(32) FlowGroup {
  /// Passed to overlayd, which has not yet given them to the bridge.
  std::array<uint32_t, 2> punted_counts;
  /// Passed to the VXLAN device, which has not yet given them to the bridge.
  std::array<int32_t, 2> admitted_counts;
  uint32_t last_punt_period;
  /// The group outruns overlayd, so these followers are dropped until its backlog is delivered.
  Overload overload;
  /// A period has expired with admitted packets, which may still be in the VXLAN device. Until this
  /// time, later ones take the same way.
  uint64_t stack_until_ns;
};

constexpr uint32_t select_flow_group(wire::MacAddress source) {
  return (source * 0x9E3779B97F4A7C15 >> 32) % kFlowGroupCount;
}

enum ReceiveCounter : uint32_t {
  /// Segments, by format.
  kKernelReceivedVxlan,
  kKernelReceivedGeneve,
  /// The same for those that the rules have denied, which the first two lack.
  kKernelDeniedVxlan,
  kKernelDeniedGeneve,
  kKernelReceivedBytes,
  kKernelClampedCount,
  kKernelOverloadDrops,
  kKernelFencedDrops,
  kReceiveCounterCount,
};

/// A local VM on a bridge.
struct alignas(64) ReceivePort {
  /// 0 in a free element.
  wire::MacAddress mac;
  uint32_t vni;
  /// The limit for clamping the MSS of a SYN, or 0.
  uint16_t max_frame_size;
  /// The classifier's cache of the guest port's slot.
  uint16_t slot;
  /// CLOCK_MONOTONIC. Until then, ARP and neighbor advertisements are punted, because overlayd
  /// awaits the answer to the guest's request.
  uint64_t neighbor_punt_end_ns;
  /// The engine takes them by exchange.
  std::array<uint64_t, kReceiveCounterCount> counts;
  std::array<FlowGroup, kFlowGroupCount> groups;
};

struct ReceivePeer {
  /// 0 in a free element.
  wire::Ipv4Address address;
  /// Whether VXLAN from other source ports than the lanes' is delivered.
  uint32_t accepts_kernel_ports;
  /// When such a packet last arrived, to within a millisecond.
  uint64_t kernel_packet_time_ns;
  /// Both are a protocol::PathSet for each of the peer's workers.
  std::array<uint32_t, wire::kMaxWorkerCount> granted_paths;
  /// The paths that have a PathDeliveries.
  std::array<uint32_t, wire::kMaxWorkerCount> recorded_paths;
};

struct DeliveryKey {
  wire::Ipv4Address peer;
  uint16_t sender_worker;
  uint16_t path;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
  auto operator<=>(const DeliveryKey&) const = default;
};

/// See OffloadedDeliveries. The last packet is recorded at the uplink, which has the wire's order.
struct PathDeliveries {
  /// The classifier raises `first_version` after it has written the `last_` fields, and
  /// `second_version` before, both by the packet's segments. A reader copies them in the order of
  /// their addresses.
  uint32_t first_version;
  uint32_t last_frame_size;
  uint64_t last_time_ns;
  std::array<uint8_t, 128> last_headers;
  uint32_t last_segment_count;
  uint32_t second_version;
  /// A later packet of the path has gone to overlayd.
  uint32_t has_later_punt;
  /// The classifier raises `started_count` before it tests the path's grant, and `packet_count`
  /// after `frame_count`.
  uint32_t packet_count;
  uint32_t frame_count;
  uint32_t started_count;
};

/// While packets are between the uplink and the VXLAN device, PathDeliveries has the last of them
/// but not their count, which their sender would take for a loss. This is its state before them.
/// It is in the same map, with kSettledPathFlag in the key's path.
struct SettledDeliveries {
  /// A reader uses a copy for this long. The classifier replaces one after twice that time even if
  /// the count has not caught up, because the packets may have been dropped.
  static constexpr uint32_t kLifetimeUs = 20'000;

  uint32_t first_version;
  uint32_t last_frame_size;
  uint64_t last_time_ns;
  std::array<uint8_t, 128> last_headers;
  uint32_t last_segment_count;
  uint32_t frame_count;
  /// The difference between the segments that were admitted and counted at the time of the copy.
  uint32_t dropped_count;
  uint32_t copied_at_us;
  uint32_t padding;
  uint32_t second_version;
};

inline constexpr uint16_t kSettledPathFlag = 0x100;
static_assert(sizeof(SettledDeliveries) == sizeof(PathDeliveries));

struct ReceiveTables {
  /// The classifier counts new packets in `period`. `oldest_period` is the same or one less.
  uint32_t period;
  uint32_t oldest_period;
  /// Packets are punted from this time on, because the tables may be outdated.
  uint64_t expiry_ns;
  /// A packet was counted since the engine has cleared this.
  uint32_t has_traffic;
  /// The initial value of a path's entry.
  PathDeliveries no_deliveries;
  std::array<ReceivePort, kReceivePortCount> ports;
  std::array<ReceivePeer, kReceivePeerCount> peers;
};

/// True unless the counts of `packet_period` have expired.
constexpr bool is_live_period(uint32_t packet_period, uint32_t oldest_period) {
  return (packet_period - oldest_period) % kPeriodModulus < 2;
}

struct EndpointKey {
  wire::MacAddress mac;
  uint32_t vni;
  uint32_t padding = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
  auto operator<=>(const EndpointKey&) const = default;
};

/// A VM on another host, by its primary address. It stays while the VM moves, because the rules
/// need its tags for the packets that have been admitted.
struct ReceiveSource {
  /// Linux can reuse a removed element for another key while the classifier reads it.
  EndpointKey key;
  /// Tells the tenants of a reused VNI apart. It must equal the destination's.
  uint64_t network_id;
  /// 0 unless the VM has settled.
  wire::Ipv4Address host;
  uint16_t peer_index;
  uint16_t option_size;
  /// The Geneve option with its tags, padded with zeros.
  std::array<uint64_t, kMaxOptionSize / 8> option;
  uint32_t tag_count;
  std::array<uint32_t, wire::kMaxTagCount> tags;

  bool operator==(const ReceiveSource&) const = default;
};

/// A local VM on a bridge, by its primary address.
struct ReceiveDestination {
  EndpointKey key;
  uint64_t network_id;
  uint32_t port_index;
  /// Its packets are punted unless the classifier has the rules of its network.
  uint16_t has_rules;
  /// Otherwise every packet is a counted punt.
  uint16_t is_open;

  bool operator==(const ReceiveDestination&) const = default;
};

}  // namespace overlay::datapath
