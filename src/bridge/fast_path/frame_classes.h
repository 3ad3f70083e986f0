// An operator's rules can give a guest's frame a priority and a mark for the uplink's qdisc. Kernel
// VXLAN and the classifier keep both, but a relay does not. So the classifier records them for each
// flow that it punts, and lane_packets.bpf.cc gives them to overlayd's packets of that flow.
#pragma once

#include "bridge/fast_path/inner_frame.h"

namespace overlay::bridge::bpf {

/// skb->tc_index of a packet that the classifier sends with its frame's own priority and mark.
inline constexpr uint32_t kOwnClassIndex = 0x0400;

struct FrameClass {
  uint32_t priority;
  uint32_t mark;
};

extern "C" {
/// By hash_frame_flow(). It has no entry with two zeros.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_LRU_HASH, uint64_t, FrameClass, 16384, 0> class_map;
}

/// All frames between two addresses that the fast path does not support count as one flow.
[[gnu::always_inline]] inline uint64_t hash_frame_flow(const InnerFrame& frame, bool is_supported,
                                                       uint32_t vni) {
  using wire::mix_bits;
  const uint64_t flow =
      is_supported ? uint64_t{frame.flow_hash} << 8 | frame.traffic_class >> 2 : 0;
  return mix_bits(mix_bits(mix_bits(flow << 24 | vni) ^ frame.source) ^ frame.destination);
}

/// For a frame on its way to a relay.
[[gnu::always_inline]] inline void record_class(const __sk_buff* skb, uint32_t vni) {
  InnerFrame frame = {};
  const bool is_parsed = parse_inner_frame(skb, 0, frame);
  const uint64_t key = hash_frame_flow(frame, is_parsed && skb->vlan_present == 0, vni);
  const FrameClass current = {skb->priority, skb->mark};
  const bool has_class = current.priority != 0 || current.mark != 0;
  if (FrameClass* recorded = find_value(class_map, key); recorded == nullptr) {
    if (has_class) {
      set_value(class_map, key, current);
    }
  } else if (has_class) {
    *recorded = current;
  } else {
    call_helper<BPF_FUNC_map_delete_elem>(&class_map, &key);
  }
}

}  // namespace overlay::bridge::bpf
