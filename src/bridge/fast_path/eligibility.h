// The classifier's side of eligibility_maps.h. Any result can change between two packets.
#pragma once

#include "bridge/classifier/maps.h"
#include "bridge/fast_path/eligibility_maps.h"

namespace overlay::bridge::bpf {

extern "C" {
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, FastPathModes, 1, BPF_F_MMAPABLE>
    mode_map;
[[gnu::section(
    ".maps")]] Map<BPF_MAP_TYPE_HASH, wire::Ipv4Address, NextHop, 8192, BPF_F_NO_PREALLOC>
    next_hop_map;
[[gnu::section(
    ".maps")]] Map<BPF_MAP_TYPE_HASH, wire::Ipv4Address, PortNextHops, 8192, BPF_F_NO_PREALLOC>
    port_hop_map;
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, FastPathCounts, 1, 0>
    path_count_map;
}

}  // namespace overlay::bridge::bpf

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

/// The mode that overlayd has selected, even if its bypass has ended.
inline FastPathMode read_port_mode(uint32_t slot_index) {
  const volatile FastPathModes* modes = find_value(mode_map, 0);
  uint64_t index = slot_index;
  // The verifier must see the comparison on the register that becomes the offset.
  asm volatile("" : "+r"(index));
  return modes != nullptr && index < kSlotCount ? modes->port_modes[index] : kSlowPath;
}

inline bool has_bypass_ended() {
  const volatile FastPathModes* modes = find_value(mode_map, 0);
  return modes == nullptr ||
         call_helper<BPF_FUNC_ktime_get_coarse_ns, uint64_t>() >= modes->bypass_end_ns ||
         find_value(hold_device_map, kNewPortHoldDevice) == nullptr;
}

inline FastPathMode get_port_mode(uint32_t slot_index) {
  const FastPathMode mode = read_port_mode(slot_index);
  return mode == kBypassPath && has_bypass_ended() ? kBridgedPath : mode;
}

inline bool has_detour(uint32_t slot_index) {
  const volatile FastPathModes* modes = find_value(mode_map, 0);
  uint64_t index = slot_index;
  asm volatile("" : "+r"(index));
  return modes != nullptr && index < kSlotCount && modes->has_detour[index];
}

inline ReceiveMode get_receive_mode(bool is_geneve) {
  const volatile FastPathModes* modes = find_value(mode_map, 0);
  if (modes == nullptr) {
    return kReceiveSlow;
  }
  if (!is_geneve) {
    return modes->vxlan_receive_mode;
  }
  return modes->bypass_end_ns != kHostRulesUnread ? modes->geneve_receive_mode : kReceiveSlow;
}

/// Returns null if only overlayd may send these packets. The arguments are in host byte order,
/// and `source_port` is a lane's.
inline const NextHop* find_next_hop(wire::Ipv4Address peer, uint16_t source_port,
                                    uint16_t destination_port) {
  if (const volatile FastPathModes* modes = find_value(mode_map, 0);
      modes == nullptr || modes->bypass_end_ns == kHostRulesUnread) {
    return nullptr;
  }
  const NextHop* hop = find_value(next_hop_map, peer);
  if (hop == nullptr || hop->ifindex != 0) {
    return hop;
  }
  const PortNextHops* table = find_value(port_hop_map, peer);
  if (table == nullptr) {
    return nullptr;
  }
  uint64_t index =
      source_port % kLanePortCount + (destination_port == kGeneveUdpPort ? kLanePortCount : 0);
  // Linux 6.1 knows the range of the sum only from a later mask.
  asm volatile("" : "+r"(index));
  const uint32_t number = table->hop_numbers[index % (2 * kLanePortCount)];
  return number != 0 ? &table->hops[(number - 1) % kMaxPeerHopCount] : nullptr;
}

/// `skb` is an IPv4 packet behind any Ethernet header with a unicast destination. Linux replaces
/// that header through its neighbor table, and so keeps the entry fresh.
inline int redirect_to_next_hop(__sk_buff* skb, const NextHop& hop) {
  // Otherwise the TAP device's receive queue selects the uplink's transmit queue.
  skb->queue_mapping = 0;
  return call_helper<BPF_FUNC_redirect_neigh, int>(hop.ifindex, &hop.family,
                                                   int{sizeof(bpf_redir_neigh)}, uint64_t{0});
}

inline void count_kernel_frames(FastPathCounter counter, uint32_t segment_count) {
  if (FastPathCounts* value = find_value(path_count_map, 0);
      value != nullptr && counter < kFastPathCounterCount) {
    value->counts[counter] += segment_count;
  }
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
