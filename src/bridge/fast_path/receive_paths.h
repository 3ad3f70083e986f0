// What has arrived on each path of a managed peer.
#pragma once

#include "bridge/bpf_support.h"
#include "datapath/adopted/receive_tables.h"

namespace overlay::bridge::bpf {

using namespace wire;

extern "C" {
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_HASH, datapath::DeliveryKey, datapath::PathDeliveries,
                              1 << 16, BPF_F_NO_PREALLOC>
    delivery_map;
}

}  // namespace overlay::bridge::bpf

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

/// Reads shared memory exactly once.
template <typename Value>
Value load_once(const Value& value) {
  return *static_cast<const volatile Value*>(&value);
}

/// The verifier must see the mask on the register that becomes the offset.
template <typename Element, size_t kCount>
Element& get_element(std::array<Element, kCount>& elements, uint64_t index) {
  static_assert((kCount & (kCount - 1)) == 0);
  asm volatile("" : "+r"(index));
  return elements[index & (kCount - 1)];
}

/// The outer source port and the format of a packet.
struct ReceivePath {
  /// The format in bit 7, and the low bits of the source port.
  uint32_t bits;

  static ReceivePath from_port(uint16_t source_port, bool is_geneve) {
    static_assert(kMaxWorkerCount * kLaneCount == 128 && kFirstLanePort % 128 == 0);
    return {(is_geneve ? 128U : 0U) | source_port % 128};
  }
  uint32_t get_format() const { return bits >> 7 & 1; }
  uint16_t get_worker() const { return bits % 128 / kLaneCount; }
  /// The protocol::PathId.
  uint16_t get_id() const { return get_format() * kLaneCount + bits % kLaneCount; }
  bool is_in(std::array<uint32_t, kMaxWorkerCount>& path_sets) const {
    return (load_once(get_element(path_sets, get_worker())) >> get_id() & 1) != 0;
  }
};

/// Returns null for a source port that is no lane's, and before the path's first admission.
inline datapath::PathDeliveries* find_deliveries(Ipv4Address peer, uint16_t source_port,
                                                 bool is_geneve) {
  const auto path = ReceivePath::from_port(source_port, is_geneve);
  return is_lane_port(source_port)
             ? find_value(delivery_map, {peer, path.get_worker(), path.get_id()})
             : nullptr;
}

/// For every tenant packet that goes to overlayd.
inline void record_punt(Ipv4Address peer, uint16_t source_port, bool is_geneve) {
  if (datapath::PathDeliveries* deliveries = find_deliveries(peer, source_port, is_geneve)) {
    deliveries->has_later_punt = 1;
  }
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
