// Takes a frame through the egress filters and the qdisc of its VXLAN device, on its way to
// overlayd. No tc hook lies behind those. But the device loops a frame back to its own ingress,
// without encapsulating it, if the forwarding entry of the destination leads to a local address.
// So the frame crosses the device with kDetourMac, and its hash is the key to the real destination.
// An `external` device does encapsulate it, and gets it back through the loopback device.
#pragma once

#include "bridge/classifier/frames.h"
#include "bridge/fast_path/receive_packet.h"
#include "bridge/fast_path/transmit.h"

namespace overlay::bridge::bpf {

struct DetouredFrame {
  MacAddress destination;
  /// Of a broadcast, or 0.
  uint64_t annotation;
  uint64_t slot_index;
};

extern "C" {
/// A key has the frame's source address, and its hash in place of a slot.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_LRU_HASH, AddressKey, DetouredFrame, 8192, 0>
    detoured_map;
}

}  // namespace overlay::bridge::bpf

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

/// For a frame that has reached the VXLAN device, with or without a detour.
inline int pass_to_daemon(__sk_buff* skb, State& state, uint32_t vni, Slot& source,
                          const Addresses& addresses, uint64_t annotation) {
  if (!is_group_address(addresses.destination)) {
    return punt_frame(skb, state, vni, addresses, source.relay_ifindex);
  }
  record_class(skb, vni);
  if (annotation != 0) {
    annotate_frame(skb, annotation);
  }
  return send_to_relay(state, source);
}

inline bool has_detour_address(const __sk_buff* skb) {
  const MacAddress destination = load_addresses(skb).destination;
  return destination == kDetourMac || destination == kGroupDetourMac;
}

/// At the device's egress.
inline int begin_detour(__sk_buff* skb, const SteeringDevice& origin, const Addresses& addresses,
                        uint64_t annotation) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  uint64_t hash = origin.slot;
  for (const uint64_t word : {addresses.source, addresses.destination, annotation}) {
    hash = (hash ^ hash >> 32 ^ word) * kMultiplier;
  }
  // An entry is never replaced, because a frame with its hash may be in the qdisc.
  for (const uint64_t candidate : {hash >> 32, hash >> 8}) {
    // Linux takes a hash of 0 for none.
    const AddressKey key = {addresses.source, origin.vni, static_cast<uint32_t>(candidate) | 1};
    if (const DetouredFrame* entry = find_value(detoured_map, key); entry == nullptr) {
      insert_value(detoured_map, key, {addresses.destination, annotation, origin.slot});
    } else if (entry->destination != addresses.destination || entry->annotation != annotation ||
               entry->slot_index != origin.slot) {
      continue;
    }
    call_helper<BPF_FUNC_set_hash>(skb, key.slot);
    store_address(skb, 0, is_group_address(addresses.destination) ? kGroupDetourMac : kDetourMac);
    unshare_packet(skb);
    return kContinue;
  }
  return kDrop;
}

/// At its ingress.
inline int finish_detour(__sk_buff* skb, State& state, uint32_t vni) {
  const MacAddress source_mac = load_addresses(skb).source;
  const DetouredFrame* entry = find_value(detoured_map, {source_mac, vni, skb->hash});
  Slot* source = entry != nullptr ? find_value(slot_map, entry->slot_index) : nullptr;
  // The slot may have gone to another port since.
  if (source == nullptr || source->tunnel_ifindex != skb->ifindex ||
      !store_address(skb, 0, entry->destination)) {
    return count_drop(state, kNoPort);
  }
  skb->tc_index = 0;
  return pass_to_daemon(skb, state, vni, *source, {entry->destination, source_mac},
                        entry->annotation);
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
