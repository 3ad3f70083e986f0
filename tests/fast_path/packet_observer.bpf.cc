#include "packet_observer.h"

#include <linux/pkt_cls.h>

#include "bridge/fast_path/transmit_encapsulation.h"

using namespace overlay::bridge::bpf;

extern "C" {
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_RINGBUF, uint8_t[0], uint8_t[0], 1 << 20, 0> ring_map;
}

extern "C" [[gnu::section("tc")]] int observe_packet(__sk_buff* skb) {
  Observation observation = {
      .protocol = overlay::wire::swap_big_endian<uint16_t>(skb->protocol),
      .vlan_tag = skb->vlan_present != 0 ? static_cast<int32_t>(skb->vlan_tci) : -1,
      .priority = skb->priority,
      .mark = skb->mark,
      .hash = call_helper<BPF_FUNC_get_hash_recalc, uint32_t>(skb),
      .is_encapsulated = add_outer_room(skb, 0) == -EALREADY,
      .segment_size = skb->gso_size};
  load_bytes(skb, 0, observation.headers, sizeof observation.headers);
  call_helper<BPF_FUNC_ringbuf_output>(&ring_map, &observation, sizeof observation, uint64_t{0});
  return TC_ACT_UNSPEC;
}
