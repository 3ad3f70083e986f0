// Kernel VXLAN gives the outer packet the mark of its frame, so the host's routing rules, firewall
// and IPsec policies see it. No path of overlayd does. A frame for another host is therefore
// dropped if one of those would discard or protect its packet because of the mark.
#pragma once

#include "bridge/classifier/owner_change.h"
#include "bridge/fast_path/eligibility_maps.h"

namespace overlay::bridge::bpf {

extern "C" {
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, MarkBlocks, 1, BPF_F_MMAPABLE> mark_map;
}

/// Returns null unless the frame has such a mark.
[[gnu::always_inline]] inline MarkBlocks* find_mark_block(const __sk_buff* skb) {
  const uint32_t mark = skb->mark;
  if (mark == 0 || mark == kNewPortMark || mark == kReleasedMark) {
    return nullptr;
  }
  MarkBlocks* blocks = find_value(mark_map, 0);
  if (blocks == nullptr) {
    return nullptr;
  }
#pragma nounroll
  for (const io::MarkTest& test : blocks->tests) {
    if (test.distinguishes(mark)) {
      return blocks;
    }
  }
  return nullptr;
}

}  // namespace overlay::bridge::bpf
