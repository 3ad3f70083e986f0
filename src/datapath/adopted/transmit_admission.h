// The classifier's steps on TransmitTables. The BPF program and the tests' model of it share them.
//
// A packet is sent after find_route(), select_lane() and admit_packet(). Everything that it needs
// is read between the two reads of its lane's word, and a worker changes that word after any such
// field. So a packet either follows the new fields, or is in the count that the worker then reads.
//
// Any other packet enters the relay between begin_punt() and finish_punt(). A worker reopens the
// route only if it has found the relay empty while no punt was under way and none has begun.
// Meanwhile it can return the relay's oldest packet, which the classifier sends on the blocked
// route.
#pragma once

#include "datapath/adopted/transmit_tables.h"
#include "wire/flow_hash.h"

#define OVERLAY_SHARED_STEP [[gnu::always_inline]] inline

namespace overlay::datapath {

/// Keeps the loads before it ahead of the loads after it, and the same for stores.
OVERLAY_SHARED_STEP void order_accesses() {
#ifdef __x86_64__
  asm volatile("" ::: "memory");
#else
  uint64_t word = 0;
  __sync_lock_test_and_set(&word, 1);
#endif
}

template <typename Value>
OVERLAY_SHARED_STEP Value load_shared(const Value& value) {
  return *static_cast<const volatile Value*>(&value);
}

OVERLAY_SHARED_STEP RouteKey make_route_key(uint32_t vni, wire::MacAddress source,
                                            wire::MacAddress destination) {
  return {destination | uint64_t{vni >> 16 | 0x8000} << 48, source | uint64_t{vni} << 48};
}

OVERLAY_SHARED_STEP RouteBucket& get_bucket(TransmitTables& tables, const RouteKey& key) {
  return tables.buckets[(wire::mix_bits(key.destination + key.source * 0xC2B2AE3D27D4EB4F) >> 32) %
                        TransmitTables::kBucketCount];
}

OVERLAY_SHARED_STEP bool has_key(const TransmitRoute& route, const RouteKey& key) {
  return load_shared(route.key.destination) == key.destination &&
         load_shared(route.key.source) == key.source;
}

OVERLAY_SHARED_STEP TransmitRoute* find_route(RouteBucket& bucket, const RouteKey& key) {
  for (TransmitRoute& route : bucket.routes) {
    if (has_key(route, key)) {
      return &route;
    }
  }
  return nullptr;
}

OVERLAY_SHARED_STEP TransmitSource& get_source(TransmitTables& tables, uint64_t route_state) {
  return tables.sources[route_state % TransmitTables::kSourceCount];
}

OVERLAY_SHARED_STEP bool is_blocked(uint64_t route_state) {
  return route_state >= kRoutePuntIncrement;
}

struct PacketSummary {
  uint32_t flow_hash;
  uint8_t dscp;
  uint32_t max_segment_size;
};

struct LaneChoice {
  TransmitSource* source;
  TransmitLane* lane;
  uint64_t word;
  uint64_t route_state;
  wire::Ipv4Address peer;
  uint32_t lane_index;
  uint32_t header_size;
  uint32_t outer_size;

  [[gnu::always_inline]] LaneTerms get_terms() const {
    return __builtin_bit_cast(LaneTerms, static_cast<uint32_t>(word));
  }
};

/// Returns false unless the packet's lane may send it. The route can still be blocked.
OVERLAY_SHARED_STEP bool select_lane(TransmitTables& tables, const TransmitRoute& route,
                                     const RouteKey& key, const PacketSummary& packet,
                                     int64_t now_ns, LaneChoice& choice) {
  const uint64_t state = load_shared(route.state);
  TransmitPeer& peer = tables.peers[(state >> kRoutePeerShift) % TransmitTables::kPeerCount];
  choice.source = &get_source(tables, state);
  choice.lane_index =
      tables.settings.lanes[packet.dscp % 64U][packet.flow_hash % wire::kLaneCount] %
      wire::kLaneCount;
  choice.lane = &peer.lanes[choice.lane_index];
  choice.word = load_shared(choice.lane->word);
  order_accesses();
  choice.route_state = load_shared(route.state);
  choice.peer = load_shared(peer.address);
  choice.header_size = choice.source->header_sizes[choice.get_terms().format];
  choice.outer_size = wire::kOuterHeaderSize + choice.header_size + packet.max_segment_size;
  return (choice.route_state & kRouteIdentityMask) ==
             ((state & kRouteIdentityMask) | kRouteValid) &&
         has_key(route, key) && choice.outer_size <= choice.get_terms().max_outer_size &&
         now_ns < load_shared(choice.lane->expiry_ns);
}

/// Returns false if the lane has changed since select_lane(), or is contended. Otherwise
/// `choice.word` has the count before this packet.
OVERLAY_SHARED_STEP bool admit_packet(LaneChoice& choice, uint32_t frame_count) {
  constexpr int kMaxAttemptCount = 12;
  uint64_t word = choice.word;
  // Linux 6.1 rejects the loop unless it is unrolled.
#pragma GCC unroll 12
  for (int count = 0; count < kMaxAttemptCount; ++count) {
    const uint64_t previous = __sync_val_compare_and_swap(
        &choice.lane->word, word, word + (uint64_t{frame_count} << kLaneCountShift));
    if (previous == word) {
      choice.word = word;
      return true;
    }
    if (static_cast<uint32_t>(previous ^ word) != 0) {
      break;
    }
    word = previous;
  }
  return false;
}

OVERLAY_SHARED_STEP uint64_t make_totals(uint64_t frame_count, uint64_t byte_count) {
  return (frame_count << kSourceByteBits) + byte_count;
}

/// Returns false if `byte_count` more bytes would exceed the rate limit of `source`.
OVERLAY_SHARED_STEP bool is_within_limit(const TransmitSource& source, uint64_t byte_count,
                                         int64_t now_ns) {
  const auto cost = static_cast<int64_t>(load_shared(source.byte_cost) * byte_count >> 16);
  return cost == 0 ||
         load_shared(source.limit_time_ns) + cost - now_ns <= load_shared(source.limit_burst_ns);
}

OVERLAY_SHARED_STEP void charge_limit(TransmitSource& source, uint64_t byte_count, int64_t now_ns) {
  const auto cost = static_cast<int64_t>(load_shared(source.byte_cost) * byte_count >> 16);
  if (cost == 0) {
    return;
  }
  if (const int64_t time = load_shared(source.limit_time_ns); time < now_ns) {
    __sync_val_compare_and_swap(&source.limit_time_ns, time, now_ns);
  }
  __sync_fetch_and_add(&source.limit_time_ns, cost);
}

/// Call for an admitted packet.
OVERLAY_SHARED_STEP void count_packet(TransmitRoute& route, const LaneChoice& choice,
                                      uint32_t frame_count, uint64_t byte_count, int64_t now_ns) {
  if ((choice.route_state & kRouteUsed) == 0) {
    __sync_fetch_and_or(&route.state, kRouteUsed);
  }
  __sync_fetch_and_add(&choice.source->totals, make_totals(frame_count, byte_count));
  charge_limit(*choice.source, byte_count, now_ns);
}

/// Call for a packet that only its blocked route keeps from being sent. Returns false if it must
/// be dropped.
OVERLAY_SHARED_STEP bool admit_follower(TransmitSource& source, uint32_t frame_count, bool is_tcp,
                                        int64_t now_ns) {
  if (now_ns < load_shared(source.drop_all_until_ns) ||
      (is_tcp && frame_count > 1 && now_ns < load_shared(source.drop_tcp_until_ns))) {
    __sync_fetch_and_add(&source.overload_drop_count, frame_count);
    return false;
  }
  __sync_fetch_and_add(&source.follower_count, frame_count);
  return true;
}

OVERLAY_SHARED_STEP void begin_punt(RouteBucket& bucket, const RouteKey& key) {
  // The exchange is a barrier, which BPF's plain atomic addition is not on every processor.
  [[maybe_unused]] volatile uint64_t count = __sync_fetch_and_add(&bucket.punting_count, 1);
  if (TransmitRoute* route = find_route(bucket, key)) {
    count = __sync_fetch_and_add(&route->state, kRoutePuntIncrement);
  }
}

OVERLAY_SHARED_STEP void finish_punt(RouteBucket& bucket) {
  order_accesses();
  __sync_fetch_and_add(&bucket.punting_count, -1);
}

/// Returns how many bytes of an admitted packet to record. Only a frame with a copy is sent again
/// after a fence, but copies of bulk traffic cost more than that is worth. Two CPUs
/// can overwrite each other's charge, which only allows more copies.
OVERLAY_SHARED_STEP uint64_t select_record_size(const PacketRing& ring, TransmitLane& lane,
                                                uint64_t frame_size, bool is_tcp, int64_t now_ns) {
  constexpr int64_t kBurstNs = 10'000'000;
  if (frame_size <= PacketRing::kHeadersSize) {
    return frame_size;
  }
  int64_t& copy_time_ns = is_tcp ? lane.tcp_copy_time_ns : lane.copy_time_ns;
  const int64_t lead_ns = std::max<int64_t>(copy_time_ns - now_ns, 0);
  const uint64_t tcp_cost_ns = frame_size * ring.byte_cost_ns;
  const auto cost_ns =
      static_cast<int64_t>(is_tcp ? tcp_cost_ns : tcp_cost_ns / PacketRing::kDatagramRateFactor);
  copy_time_ns = now_ns + std::min(lead_ns + cost_ns, 2 * kBurstNs);
  return lead_ns <= kBurstNs && frame_size <= PacketRing::kMaxByteCount ? frame_size
                                                                        : PacketRing::kHeadersSize;
}

/// Returns the space for a record with `byte_count` bytes. The caller fills it, and then passes
/// `position` to commit_record().
OVERLAY_SHARED_STEP PacketRecord& reserve_record(PacketRing& ring, uint64_t byte_count,
                                                 uint64_t& position) {
  position = __sync_fetch_and_add(&ring.end_position, PacketRing::get_record_size(byte_count));
  return *reinterpret_cast<PacketRecord*>(
      &ring.bytes[position & (PacketRing::kSize - PacketRing::kAlignment)]);
}

OVERLAY_SHARED_STEP void commit_record(const PacketRing& ring, PacketRecord& record,
                                       uint64_t position) {
  order_accesses();
  *static_cast<volatile uint64_t*>(&record.tag) = position ^ ring.key;
}

}  // namespace overlay::datapath

#undef OVERLAY_SHARED_STEP
