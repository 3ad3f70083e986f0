// The classifier's access to the fragment fields of a tenant's IPv4 or IPv6 packet.
#pragma once

#include "bridge/bpf_support.h"
#include "wire/headers.h"

namespace overlay::bridge::bpf {

struct Fragment {
  /// Of the identification's first 16 bits in the frame. 0 if the frame is no fragment.
  uint32_t identification_offset;
  bool is_later;
};

[[gnu::always_inline]] inline Fragment parse_fragment(const __sk_buff* skb) {
  using namespace wire;
  constexpr uint8_t kHopByHop = 0, kRouting = 43, kFragment = 44, kDestinationOptions = 60;
  constexpr int kMaxExtensionHeaderCount = 5;
  alignas(8) uint8_t header[8];
  uint32_t offset = kEthernetHeaderSize;
  load_bytes(skb, offset, header, sizeof header);
  if (skb->protocol == swap_big_endian(kEtherTypeIpv4)) {
    const auto field = load_big_endian<uint16_t>(header + 6);
    return {(field & (kMoreFragments | kFragmentOffsetMask)) != 0 ? offset + 4 : 0,
            (field & kFragmentOffsetMask) != 0};
  }
  if (skb->protocol != swap_big_endian(kEtherTypeIpv6)) {
    return {};
  }
  uint8_t type = header[6];
  offset += kIpv6HeaderSize;
  for (int count = 0; count < kMaxExtensionHeaderCount; ++count) {
    if ((type != kHopByHop && type != kRouting && type != kFragment &&
         type != kDestinationOptions) ||
        load_bytes(skb, offset, header, sizeof header) != 0) {
      break;
    }
    if (type == kFragment) {
      return {offset + 4, load_big_endian<uint16_t>(header + 2) >> 3 != 0};
    }
    type = header[0];
    offset += (header[1] + 1) * 8;
  }
  return {};
}

/// XORs a fragment's identification with a value that differs for each `slot_index`, so a second
/// call restores it. Returns false if the frame is unchanged.
[[gnu::always_inline]] inline bool toggle_identification_mask(__sk_buff* skb, uint32_t slot_index) {
  using namespace wire;
  // Spreads the masks, because a sender's IPv4 identifications are often consecutive.
  constexpr uint32_t kMultiplier = 0x9e37;
  const uint32_t offset = parse_fragment(skb).identification_offset;
  uint16_t old_value = 0;
  if (offset == 0 || load_bytes(skb, offset, &old_value, sizeof old_value) != 0) {
    return false;
  }
  const uint16_t new_value = old_value ^ swap_big_endian<uint16_t>(slot_index * kMultiplier);
  if (skb->protocol == swap_big_endian(kEtherTypeIpv4) &&
      call_helper<BPF_FUNC_l3_csum_replace>(skb, uint64_t{kEthernetHeaderSize + 10},
                                            uint64_t{old_value}, uint64_t{new_value},
                                            sizeof new_value) != 0) {
    return false;
  }
  return store_bytes(skb, offset, &new_value, sizeof new_value, 0) == 0;
}

}  // namespace overlay::bridge::bpf
