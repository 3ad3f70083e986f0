// Drops the fragments that have crossed a bridge whose network has a risk of fragment_risks.h.
// Linux fragments a datagram that it has reassembled again before a port's egress.
#pragma once

#include "bridge/bpf_fragments.h"
#include "bridge/classifier/maps.h"
#include "bridge/fast_path/eligibility_maps.h"

namespace overlay::bridge::bpf {

extern "C" {
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, FragmentBlocks, 1, BPF_F_MMAPABLE>
    block_map;
}

/// `slot_index` is that of the frame's sender or receiver. Counts the frame if it returns true.
[[gnu::always_inline]] inline bool is_blocked_fragment(const __sk_buff* skb, uint32_t slot_index) {
  FragmentBlocks* blocks = find_value(block_map, 0);
  uint64_t index = slot_index;
  // The verifier must see the comparison on the register that becomes the offset.
  asm volatile("" : "+r"(index));
  if (blocks == nullptr || index >= kSlotCount || !blocks->is_blocked[index] ||
      parse_fragment(skb).identification_offset == 0) {
    return false;
  }
  __sync_fetch_and_add(&blocks->drop_count, 1);
  return true;
}

}  // namespace overlay::bridge::bpf
