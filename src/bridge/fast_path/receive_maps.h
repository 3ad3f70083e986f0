// The maps of the receive path, and what its two hooks share.
#pragma once

#include "bridge/classifier/common.h"
#include "bridge/fast_path/inner_frame.h"
#include "bridge/fast_path/receive_paths.h"
#include "bridge/uplink_verdict.h"
#include "datapath/adopted/receive_tables.h"

namespace overlay::bridge::bpf {

extern "C" {
[[gnu::section(
    ".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, datapath::ReceiveTables, 1, BPF_F_MMAPABLE>
    receive_map;
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_HASH, datapath::EndpointKey, datapath::ReceiveSource,
                              1 << 16, BPF_F_NO_PREALLOC>
    source_map;
[[gnu::section(
    ".maps")]] Map<BPF_MAP_TYPE_HASH, datapath::EndpointKey, datapath::ReceiveDestination,
                   datapath::kReceivePortCount, BPF_F_NO_PREALLOC>
    local_vm_map;
}

}  // namespace overlay::bridge::bpf

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

/// What the uplink's hook tells the VXLAN device's hook about a packet that it has admitted.
///
/// Its flags are in both skb->tc_index and skb->priority, because a tc filter can overwrite the
/// first and a VLAN device the second. The indexes are in skb->hash, which also keeps GRO from
/// merging packets with different admissions.
struct Admission {
  uint32_t port_index;
  uint32_t peer_index;
  ReceivePath path;
  uint32_t period;
  /// The packet is from a lane's source port, so its path has a grant and counts.
  bool is_leased;

  static constexpr uint32_t kLeasedFlag = datapath::kPeriodModulus;

  void write_to(__sk_buff* skb) const {
    static_assert(datapath::kReceivePortCount == 1 << 11 && datapath::kReceivePeerCount == 1 << 12);
    const uint32_t verdict =
        kVerdictAdmitted | (is_leased ? kLeasedFlag : 0) | period % datapath::kPeriodModulus;
    skb->tc_index = verdict;
    skb->priority = kAdmittedPriority | verdict;
    call_helper<BPF_FUNC_set_hash>(skb, 1U << 31 | port_index << 20 | peer_index << 8 | path.bits);
  }

  /// Also restores those fields.
  static Admission take_from(__sk_buff* skb) {
    const uint32_t verdict = get_admitted_verdict(skb);
    const uint32_t hash = skb->hash;
    skb->priority = 0;
    call_helper<BPF_FUNC_set_hash_invalid>(skb);
    return {hash >> 20,
            hash >> 8,
            {hash & 0xff},
            verdict % datapath::kPeriodModulus,
            (verdict & kLeasedFlag) != 0};
  }
};

/// Returns the result of parse_inner_frame(), and sets the sizes and counts for any other frame.
inline bool parse_received_frame(const __sk_buff* skb, uint32_t offset, InnerFrame& frame) {
  if (parse_inner_frame(skb, offset, frame)) {
    return true;
  }
  const uint32_t gso_size = skb->gso_size;
  frame.segment_count = gso_size != 0 && skb->gso_segs != 0 ? skb->gso_segs : 1;
  frame.max_segment_size = gso_size != 0 ? gso_size : skb->len - offset;
  frame.header_size = frame.traffic_class = frame.protocol = 0;
  if (frame.ether_type == 0) {
    alignas(8) uint8_t header[kEthernetHeaderSize];
    load_bytes(skb, offset, header, sizeof header);
    frame.destination = load_mac(header);
    frame.source = load_mac(header + 6);
    frame.ether_type = load_big_endian<uint16_t>(header + 12);
  }
  return false;
}

inline void note_traffic(datapath::ReceiveTables& tables) {
  if (load_once(tables.has_traffic) == 0) {
    tables.has_traffic = 1;
  }
}

inline void count_for_port(datapath::ReceivePort& port, uint32_t counter, uint64_t count) {
  __sync_fetch_and_add(&port.counts[counter], count);
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
