// The BPF helpers that change and forward packets.
#pragma once

#include "io/bpf/helpers.h"

namespace overlay::bridge::bpf {

using namespace io::bpf;

inline int redirect_packet(uint32_t ifindex, uint64_t flags) {
  return call_helper<BPF_FUNC_redirect, int>(ifindex, flags);
}

inline long send_clone(__sk_buff* skb, uint32_t ifindex) {
  return call_helper<BPF_FUNC_clone_redirect>(skb, ifindex, uint64_t{0});
}

inline long store_bytes(__sk_buff* skb, uint32_t offset, const void* input, uint32_t size,
                        uint64_t flags) {
  return call_helper<BPF_FUNC_skb_store_bytes>(skb, offset, input, size, flags);
}

inline long replace_l4_checksum(__sk_buff* skb, uint32_t offset, uint64_t old_value,
                                uint64_t new_value, uint64_t flags) {
  return call_helper<BPF_FUNC_l4_csum_replace>(skb, offset, old_value, new_value, flags);
}

/// False for a priority tag, whose packet Linux receives like an untagged one.
inline bool has_vlan_id(const __sk_buff* skb) {
  constexpr uint32_t kVlanIdMask = 0xfff;
  return skb->vlan_present != 0 && (skb->vlan_tci & kVlanIdMask) != 0;
}

inline long push_vlan(__sk_buff* skb, uint32_t protocol, uint32_t tag) {
  return call_helper<BPF_FUNC_skb_vlan_push>(skb, protocol, tag);
}

inline long pop_vlan(__sk_buff* skb) { return call_helper<BPF_FUNC_skb_vlan_pop>(skb); }

}  // namespace overlay::bridge::bpf
