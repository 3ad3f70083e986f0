// The origin and the annotations of a frame that crosses a bridge.
#pragma once

#include "bridge/bpf_fragments.h"
#include "bridge/classifier/holds.h"

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

inline bool is_secondary_address(const SteeringDevice& device, Slot& slot, MacAddress mac) {
  return find_value(address_map, {mac, device.vni, device.slot}) != nullptr ||
         (slot.is_gateway != 0 && find_value(address_map, {mac, device.vni, 0}) == nullptr);
}

inline void annotate_frame(__sk_buff* skb, uint64_t annotation) {
  store_address(skb, 6, annotation);
}

/// Call for a frame from `mac` that enters the bridge through the port of `slot_index`.
inline void record_learned_port(uint32_t vni, MacAddress mac, uint32_t slot_index) {
  const AddressKey key = {mac, vni, 0};
  if (const uint32_t* owner = find_value(address_map, key); owner == nullptr || *owner != 0) {
    return;
  }
  if (const uint32_t* last = find_value(learned_map, key); last == nullptr || *last != slot_index) {
    set_value(learned_map, key, slot_index);
  }
}

/// Returns an index for the unlisted address `mac` of the gateway on `port`, or 0 if none is free.
/// An index gets another address only when no relay can have a frame with it any more.
inline uint64_t assign_dynamic_index(const SteeringDevice& port, MacAddress mac) {
  constexpr uint64_t kIndexCount = kUnlistedAddressIndex - kFirstDynamicAddressIndex;
  constexpr uint64_t kProbeCount = 8;
  // In units of 2^30 ns.
  constexpr uint16_t kMinIdleTime = 60;
  const auto now = static_cast<uint16_t>(get_time_ns() >> 30);
  const uint64_t new_value = uint64_t{now} << 48 | mac;
  const uint64_t hash = mac * 0x9e3779b97f4a7c15 >> 32;
  for (uint64_t probe = 0; probe < kProbeCount; ++probe) {
    const AddressKey key = {kFirstDynamicAddressIndex + (hash + probe) % kIndexCount, port.vni,
                            port.slot};
    uint64_t* entry = find_value(unlisted_map, key);
    if (entry == nullptr) {
      if (insert_value(unlisted_map, key, new_value)) {
        return key.mac;
      }
      continue;
    }
    // Another CPU can have written a time that is one unit later than `now`.
    if (const uint64_t value = *entry;
        value == new_value || (((value & kMacMask) == mac ||
                                static_cast<uint16_t>(now + 1 - (value >> 48)) > kMinIdleTime) &&
                               __sync_val_compare_and_swap(entry, value, new_value) == value)) {
      return key.mac;
    }
  }
  return 0;
}

/// Returns the annotation's bits for the source `mac` of a frame from `origin`, or 0 if the address
/// has no index.
inline uint64_t find_annotation(const SteeringDevice& origin, Slot& source, MacAddress mac) {
  if (mac == source.mac) {
    return make_annotation(0);
  }
  if (const uint32_t* index = find_value(address_map, {mac, origin.vni, origin.slot})) {
    return make_annotation(*index);
  }
  const uint64_t index = source.is_gateway != 0 ? assign_dynamic_index(origin, mac) : 0;
  return index != 0 ? make_annotation(index) : 0;
}

/// The bridge passes a frame's copies to their ports in one run on one CPU. The ingress hook marks
/// the start of the next frame, unless a shaper lies between it and the bridge.
///
/// After conntrack has reassembled a datagram, each port gets all its fragments before the next
/// port gets any. They count as one frame.
inline CurrentFrame* get_current_frame(const __sk_buff* skb, State& state) {
  CurrentFrame* frame = find_value(frame_map, 0);
  if (frame == nullptr) {
    return nullptr;
  }
  uint64_t words[6];
  load_bytes(skb, 0, words, sizeof words - 8);
  load_bytes(skb, skb->len - 8, &words[5], 8);
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const Addresses addresses = load_addresses(skb);
  uint64_t flow_hash = skb->ingress_ifindex;
  for (const MacAddress mac : {addresses.destination, addresses.source}) {
    flow_hash = (flow_hash + mac) * kMultiplier;
  }
  const uint32_t ifindex = skb->ifindex;
  if (ifindex == frame->last_ifindex && flow_hash >> 32 == frame->fingerprint >> 32 &&
      parse_fragment(skb).is_later) {
    return frame;
  }
  uint64_t frame_hash = skb->len;
  for (const uint64_t word : words) {
    frame_hash = (frame_hash ^ frame_hash >> 32 ^ word) * kMultiplier;
  }
  const uint64_t fingerprint = flow_hash >> 32 << 32 | frame_hash >> 32;
  if (fingerprint != frame->fingerprint || ifindex == frame->first_ifindex ||
      ifindex == frame->last_ifindex) {
    *frame = {.fingerprint = fingerprint, .first_ifindex = ifindex, .generation = state.generation};
  }
  frame->last_ifindex = ifindex;
  return frame;
}

/// Returns false if another port has claimed the frame.
inline bool claim_frame(const __sk_buff* skb, CurrentFrame& frame) {
  if (frame.claiming_ifindex == 0) {
    frame.claiming_ifindex = skb->ifindex;
  }
  return frame.claiming_ifindex == skb->ifindex;
}

/// Returns the device through which the frame has entered the network `vni`, or null.
///
/// After conntrack has reassembled an IPv6 datagram, its new fragments have no ingress_ifindex.
/// They keep tc_index, which an ingress qdisc may have overwritten with its class.
inline const SteeringDevice* find_origin(const __sk_buff* skb, uint32_t vni) {
  uint32_t ifindex = skb->ingress_ifindex;
  if (ifindex == 0 && (skb->tc_index & kDeliveryFlag) == 0) {
    uint32_t slot_index = 0;
    if ((skb->tc_index & ~kSlotMask) == kGuestFlag) {
      slot_index = skb->tc_index & kSlotMask;
    } else if (may_be_ipv6_fragment(skb)) {
      const uint32_t* last = find_value(fragment_map, {load_addresses(skb).source, vni, 0});
      slot_index = last != nullptr ? *last : 0;
    }
    Slot* slot = find_value(slot_map, slot_index);
    ifindex = slot != nullptr ? slot->ifindex : 0;
  }
  // A port that has moved to another bridge has no origin until overlayd has identified it again.
  const SteeringDevice* origin = find_value(device_map, ifindex);
  return origin != nullptr && (origin->vni == vni || origin->vni == kAnyVni) ? origin : nullptr;
}

/// A filter on a VXLAN device's ingress overwrites tc_index with its class, so a frame from
/// overlayd crosses the bridge with a copy in its priority.
inline void save_tc_index(__sk_buff* skb) {
  if ((skb->tc_index & kDeliveryFlag) != 0) {
    skb->priority = kSavedIndexPriority | skb->tc_index;
  }
}

inline void restore_tc_index(__sk_buff* skb) {
  if (skb->priority >> 16 == kSavedIndexPriority >> 16) {
    skb->tc_index = skb->priority & 0xffff;
    skb->priority = 0;
  }
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
