// The gates that divert packets to hold devices, and the return of those packets.
#pragma once

#include "bridge/classifier/common.h"

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

/// If this returns true, the caller must call finish_hold().
inline bool begin_hold(volatile uint64_t& gate) {
  if ((__sync_fetch_and_add(&gate, kHoldIncrement + kHoldBacklogIncrement) & kHoldActive) != 0) {
    return true;
  }
  __sync_fetch_and_add(&gate, -kHoldBacklogIncrement);
  return false;
}

/// A hold queue has no qdisc, so it has every segment of the clone before the gate can open.
inline int finish_hold(__sk_buff* skb, volatile uint64_t& gate, uint32_t hold_ifindex,
                       uint32_t tag) {
  if (push_vlan(skb, swap_big_endian(kEtherTypeVlan), tag) == 0) {
    send_clone(skb, hold_ifindex);
  }
  __sync_fetch_and_add(&gate, -kHoldBacklogIncrement);
  return kDrop;
}

/// Returns 0 if no process has the device.
inline uint32_t find_hold_device(HoldDeviceIndex index) {
  const uint32_t* ifindex = find_value(hold_device_map, index);
  return ifindex != nullptr ? *ifindex : 0;
}

inline volatile uint64_t* find_new_port_hold(uint32_t slot_index) {
  NewPortHolds* gates = find_value(new_port_map, 0);
  return gates != nullptr ? &gates->gates[slot_index & kSlotMask] : nullptr;
}

/// Pushes three VLAN tags. The caller pushes the upper half of `port_ifindex`.
inline bool push_inner_port_tags(__sk_buff* skb, uint32_t port_ifindex, uint32_t vni) {
  return push_vlan(skb, swap_big_endian(kEtherTypeVlan), vni & 0xffff) == 0 &&
         push_vlan(skb, swap_big_endian(kEtherTypeVlan), vni >> 16) == 0 &&
         push_vlan(skb, swap_big_endian(kEtherTypeVlan), port_ifindex & 0xffff) == 0;
}

/// Returns kContinue unless the frame has to wait for the identification of its port, or behind
/// those that do.
inline int hold_if_new_port(__sk_buff* skb, uint32_t slot_index, uint32_t vni) {
  volatile uint64_t* gate = find_new_port_hold(slot_index);
  if (gate == nullptr) {
    return kContinue;
  }
  if (skb->mark == kNewPortMark) {
    skb->mark = 0;
    if (*gate >= kHoldBacklogIncrement) {
      __sync_fetch_and_add(gate, -kHoldBacklogIncrement);
    }
    return kContinue;
  }
  const uint32_t hold_ifindex =
      (*gate & kHoldActive) != 0 ? find_hold_device(kNewPortHoldDevice) : 0;
  if (hold_ifindex == 0 || !begin_hold(*gate)) {
    return kContinue;
  }
  return finish_hold(skb, *gate, push_inner_port_tags(skb, skb->ifindex, vni) ? hold_ifindex : 0,
                     skb->ifindex >> 16);
}

/// The tag of a held frame has the lower half of its port's ifindex.
inline int return_to_held_port(__sk_buff* skb, uint32_t port_ifindex) {
  return skb->vlan_present != 0 && skb->vlan_tci == (port_ifindex & 0xffff) && pop_vlan(skb) == 0
             ? redirect_packet(port_ifindex, 0)
             : kDrop;
}

inline int return_to_new_port(__sk_buff* skb) {
  const uint32_t slot_index = skb->vlan_tci & kSlotMask;
  volatile uint64_t* gate = find_new_port_hold(slot_index);
  if (gate == nullptr || skb->vlan_present == 0 || pop_vlan(skb) != 0) {
    return kDrop;
  }
  skb->mark = kNewPortMark;
  __sync_fetch_and_add(gate, kHoldBacklogIncrement);
  return return_to_device(slot_index);
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
