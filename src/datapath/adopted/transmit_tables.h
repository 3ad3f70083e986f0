// The memory that workers share with the classifier that sends adopted guests' frames. Workers
// write it through a KernelSender, and the classifier follows transmit_admission.h. Zeroed tables
// admit nothing. They outlive overlayd, so granted lanes carry frames until their expiry.
#pragma once

#include <cstdint>

#include "protocol/time.h"
#include "wire/format.h"

namespace overlay::datapath {

/// The lower half of TransmitLane::word. The upper half counts the admitted frames.
struct LaneTerms {
  /// 0 unless the lane is granted.
  uint32_t max_outer_size : 14;
  uint32_t port_index : 4;
  uint32_t format : 1;
  uint32_t is_unleased : 1;
  /// Changes after anything that the classifier reads before it admits a frame.
  uint32_t version : 12;
};

inline constexpr int kLaneCountShift = 32;

struct TransmitLane {
  /// One compare-and-swap admits a packet, counts it and fixes its path.
  uint64_t word;
  int64_t expiry_ns;
  /// When the lane's bytes up to now would have been sent at the rate that PacketRing::byte_cost_ns
  /// allows for copies. TCP has its own, so that a bulk connection costs no other flow its copies.
  int64_t copy_time_ns;
  int64_t tcp_copy_time_ns;
};

/// One worker's lanes to one peer.
struct alignas(64) TransmitPeer {
  /// 0 in a free entry.
  wire::Ipv4Address address;
  alignas(64) TransmitLane lanes[wire::kLaneCount];
};

/// In TransmitSource::totals, below the count of frames.
inline constexpr int kSourceByteBits = 38;

/// A segment whose first 8 bytes equal one of these has the port 0, and is not returned.
enum ReturnState : uint64_t { kReturnRefused, kReturnClaimed, kReturnSent };

/// A local VM.
struct alignas(64) TransmitSource {
  /// 0 in a free entry. It also identifies the worker.
  uint32_t first_source_port;
  uint8_t header_sizes[wire::kFormatCount];
  /// The frames and bytes that the classifier has sent.
  uint64_t totals;
  /// The cost of a byte in 2^-16 ns, or 0 without a rate limit.
  uint64_t byte_cost;
  /// The limit admits a packet if it would not put `limit_time_ns` further ahead than this.
  int64_t limit_burst_ns;
  /// When the bytes up to now would have been sent at the limit.
  int64_t limit_time_ns;
  /// Until these times, followers wait for their route, and TCP aggregates or all of them are
  /// dropped. A follower is a packet that is punted only because its route is blocked.
  int64_t wait_until_ns;
  int64_t drop_tcp_until_ns;
  int64_t drop_all_until_ns;
  /// In frames.
  uint32_t follower_count;
  uint32_t overload_drop_count;
  uint64_t limit_drop_totals;
  /// The ports and the sequence number of the punted TCP aggregate that the worker is writing back
  /// to the relay, or a ReturnState.
  uint64_t returned_packet;
  uint64_t headers[wire::kFormatCount][wire::kMaxTunnelHeaderSize / 8];
};

struct RouteKey {
  /// Each has a MAC address, and above it one half of the VNI. `destination` is 0 in a free entry.
  uint64_t destination;
  uint64_t source;

  bool operator==(const RouteKey&) const = default;
};

/// TransmitRoute::state has the index of the source in bits 0-11, and that of the peer in 12-23.
inline constexpr int kRoutePeerShift = 12;
inline constexpr uint64_t kRouteValid = 1 << 24;
inline constexpr uint64_t kRouteIdentityMask = 2 * kRouteValid - 1;
/// The classifier sets it, and the worker removes a route that stays without it.
inline constexpr uint64_t kRouteUsed = 1 << 25;
/// Added for each packet that goes to the relay. A route is blocked unless their sum is 0, so that
/// no frame overtakes a punted one.
inline constexpr uint64_t kRoutePuntIncrement = uint64_t{1} << 32;

/// The frames from one local VM to one remote VM.
struct TransmitRoute {
  RouteKey key;
  uint64_t state;
};

struct alignas(64) RouteBucket {
  static constexpr int kRouteCount = 5;

  /// The packets with a key of this bucket that are on their way to a relay.
  uint64_t punting_count;
  TransmitRoute routes[kRouteCount];
};

struct TransmitSettings {
  wire::Ipv4Address host_address;
  uint16_t udp_ports[wire::kFormatCount];
  uint8_t time_to_live;
  /// By the index of the source port, without ECN.
  uint8_t traffic_classes[wire::kLaneCount];
  /// By the inner DSCP and the flow hash.
  uint8_t lanes[64][wire::kLaneCount];
};

/// Precedes the bytes of a frame in the ring. See OffloadedPacket.
struct PacketRecord {
  /// The record's position XOR PacketRing::key. It is written last.
  uint64_t tag;
  int64_t sent_at_ns;
  wire::Ipv4Address peer;
  uint32_t number;
  uint32_t vni;
  uint32_t frame_size;
  uint32_t byte_count;
  uint16_t source_port_base;
  uint16_t segment_count;
  /// The payload of an aggregate's segments.
  uint16_t segment_size;
  uint16_t outer_size;
  uint8_t lane;
};

/// The packets that all workers' lanes have sent to managed peers. New ones overwrite the oldest.
struct PacketRing {
  static constexpr uint64_t kSize = 4 << 20;
  static constexpr uint64_t kAlignment = 64;
  /// The bytes of a frame without a copy.
  static constexpr uint64_t kHeadersSize = 128;
  /// 20 MB/s.
  static constexpr int64_t kMinByteCostNs = 50;
  /// Other protocols than TCP do not repair a loss, so they get copies at this multiple of the
  /// rate.
  static constexpr int64_t kDatagramRateFactor = 10;
  static constexpr uint64_t kMaxByteCount = (64 << 10) + 64;

  static constexpr uint64_t get_record_size(uint64_t byte_count) {
    return (sizeof(PacketRecord) + byte_count + kAlignment - 1) & ~(kAlignment - 1);
  }

  alignas(64) uint64_t end_position;
  /// Random, so that no guest's bytes pass as a record.
  uint64_t key;
  /// A lane's records have whole frames while it sends less than a byte of TCP in this time.
  int64_t byte_cost_ns;
  /// A record that begins before kSize continues past it.
  alignas(64) uint8_t bytes[kSize + sizeof(PacketRecord) + kMaxByteCount];
};

/// What exceeds a capacity stays with overlayd.
struct TransmitTables {
  static constexpr uint32_t kSourceCount = 1024;
  static constexpr uint32_t kPeerCount = 2048;
  static constexpr uint32_t kBucketCount = 8192;

  /// The previous process's lanes may have carried frames until this time, unless it is 0.
  int64_t inherited_until_ns;
  TransmitSettings settings;
  TransmitSource sources[kSourceCount];
  TransmitPeer peers[kPeerCount];
  RouteBucket buckets[kBucketCount];
  PacketRing ring;
};

/// Revokes and frees everything that an earlier process has left. No worker may have `tables`.
void reset_transmit_tables(TransmitTables& tables, uint64_t ring_key, protocol::Time now);

}  // namespace overlay::datapath
