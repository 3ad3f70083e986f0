// An operator's rules can give a guest's frame a priority and a mark for the uplink's qdisc. Kernel
// VXLAN and the classifier keep both, but a relay does not. So the classifier records them for each
// flow that it punts, and lane_packets.bpf.cc gives them to overlayd's packets of that flow.
#pragma once

#include "bridge/bpf_support.h"
#include "wire/flow_hash.h"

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

[[gnu::always_inline]] inline uint64_t hash_vlan_tag(uint16_t tag) {
  return wire::mix_bits(tag + 1);
}

/// Hashes what tells the frame at `offset` from other flows, and what neither segmentation nor
/// overlayd changes. `key` has the VNI, and the sum of hash_vlan_tag() for `tag_count` tags that
/// the frame's bytes lack.
[[gnu::always_inline]] inline uint64_t hash_frame_flow(const __sk_buff* skb, uint32_t offset,
                                                       uint64_t key, uint32_t tag_count) {
  using namespace wire;
  // This takes little stack, and adds nothing for bytes behind the frame's end.
  const auto load_word = [&](uint32_t word_offset) __attribute__((always_inline)) {
    uint32_t word;
    load_bytes(skb, offset + word_offset, &word, sizeof word);
    return swap_big_endian(word);
  };
  uint64_t hash = 0;
  const auto add_words = [&](uint32_t start, uint32_t end) __attribute__((always_inline)) {
#pragma unroll
    for (uint32_t word_offset = start; word_offset < end; word_offset += 4) {
      hash = mix_bits(hash) + load_word(word_offset);
    }
  };
  add_words(0, 12);
  offset += 12;
  uint32_t word = load_word(0);
#pragma unroll
  for (uint32_t index = 0; index < kMaxVlanTagCount; ++index) {
    if (index >= tag_count &&
        (word >> 16 == kEtherTypeVlan || word >> 16 == kEtherTypeServiceVlan)) {
      key += hash_vlan_tag(word);
      offset += kVlanTagSize;
      word = load_word(0);
    }
  }
  offset += 2;
  uint32_t protocol = 0;
  if (word >> 16 == kEtherTypeIpv4) {
    hash += uint64_t{word & ~0xf03U} << 32;
    add_words(12, kIpv4HeaderSize);
    protocol = load_word(8) >> 16 & 0xff;
    // A later fragment has its datagram's identification in place of the ports.
    if (const uint32_t fragment_word = load_word(4); (fragment_word & kFragmentOffsetMask) != 0) {
      return mix_bits(mix_bits(key) ^ hash) + ((fragment_word & 0xffff0000) | protocol);
    }
    offset += (word >> 8 & 0xf) * 4;
  } else if (word >> 16 == kEtherTypeIpv6) {
    hash += uint64_t{word & ~0x3fU} << 32;
    add_words(8, kIpv6HeaderSize);
    protocol = load_word(4) >> 8 & 0xff;
    offset += kIpv6HeaderSize;
    constexpr uint32_t kHopByHop = 0, kRouting = 43, kFragment = 44, kDestinationOptions = 60;
    // This covers a fragment's identification, and the ports behind a header of 8 bytes.
    if (protocol == kHopByHop || protocol == kRouting || protocol == kFragment ||
        protocol == kDestinationOptions) {
      add_words(0, 12);
    }
  } else {
    hash += uint64_t{word >> 16} << 32;
  }
  constexpr uint32_t kProtocolSctp = 132;
  if (protocol == kProtocolTcp || protocol == kProtocolUdp || protocol == kProtocolSctp) {
    add_words(0, 4);
  }
  return mix_bits(mix_bits(key) ^ hash) + protocol;
}

/// For a frame on its way to a relay.
[[gnu::always_inline]] inline void record_class(const __sk_buff* skb, uint32_t vni) {
  const uint32_t tag_count = skb->vlan_present != 0 ? 1 : 0;
  const uint64_t key =
      hash_frame_flow(skb, 0, vni + tag_count * hash_vlan_tag(skb->vlan_tci), tag_count);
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
