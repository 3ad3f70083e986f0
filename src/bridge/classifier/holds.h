// The gates that divert packets to hold devices, and the return of those packets.
#pragma once

#include "bridge/classifier/common.h"

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

inline bool consume_released_mark(__sk_buff* skb) {
  if (skb->mark != kReleasedMark) {
    return false;
  }
  skb->mark = 0;
  return true;
}

inline bool consume_released_mark_on_ingress(__sk_buff* skb, State& state) {
  if (!consume_released_mark(skb)) {
    return false;
  }
  __sync_fetch_and_add(&state.gate, -kGateBacklogIncrement);
  return true;
}

/// If this returns true, the caller must call finish_hold().
inline bool begin_hold(volatile uint64_t& gate, uint64_t packet_count) {
  if ((__sync_fetch_and_add(&gate, packet_count * kGateIncrement + kGateBacklogIncrement) &
       kGateClosed) != 0) {
    return true;
  }
  __sync_fetch_and_add(&gate, -kGateBacklogIncrement);
  return false;
}

/// A hold queue has no qdisc, so it has every segment of the clone before the gate can open.
inline int finish_hold(__sk_buff* skb, volatile uint64_t& gate, uint32_t hold_ifindex,
                       uint32_t tag) {
  if (push_vlan(skb, swap_big_endian(kEtherTypeVlan), tag) == 0) {
    send_clone(skb, hold_ifindex);
  }
  __sync_fetch_and_add(&gate, -kGateBacklogIncrement);
  return kDrop;
}

inline bool claim_hold(State& state, uint64_t packet_count) {
  return (state.gate & kGateClosed) != 0 && get_time_ns() < state.gate_deadline_ns &&
         begin_hold(state.gate, packet_count);
}

inline int hold_packet(__sk_buff* skb, State& state, uint32_t tag) {
  return finish_hold(skb, state.gate, state.hold_queue_ifindex, tag);
}

/// For a packet whose device is about to get its clsact qdisc.
inline int hold_or_transmit(__sk_buff* skb, State& state) {
  const SteeringDevice* hold_queue = find_value(device_map, state.hold_queue_ifindex);
  if (hold_queue == nullptr) {
    return kDrop;
  }
  skb->mark = 0;
  return claim_hold(state, 1) ? hold_packet(skb, state, kTransmitTag)
                              : redirect_packet(hold_queue->tunnel_ifindex, 0);
}

inline int release_packet(__sk_buff* skb, State& state, const SteeringDevice& hold_queue) {
  const uint32_t tag = skb->vlan_tci;
  Slot* slot = find_value(slot_map, tag & kSlotMask);
  if (slot == nullptr || skb->vlan_present == 0 || pop_vlan(skb) != 0) {
    return kDrop;
  }
  if (tag == kTransmitTag) {
    return redirect_packet(hold_queue.tunnel_ifindex, 0);
  }
  if ((tag & kBridgedFlag) != 0 && state.owner != kOwnerKernel) {
    return send_to_relay(state, *slot);
  }
  skb->mark = kReleasedMark;
  if ((tag & kBridgedFlag) != 0) {
    return redirect_packet(slot->tunnel_ifindex, 0);
  }
  __sync_fetch_and_add(&state.gate, kGateBacklogIncrement);
  return redirect_packet(slot->ifindex, BPF_F_INGRESS);
}

/// Returns 0 if no process has the device.
inline uint32_t find_hold_device(HoldDeviceIndex index) {
  const uint32_t* ifindex = find_value(hold_device_map, index);
  return ifindex != nullptr ? *ifindex : 0;
}

inline volatile uint64_t* find_new_port_gate(uint32_t slot_index) {
  NewPortGates* gates = find_value(new_port_map, 0);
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
  volatile uint64_t* gate = find_new_port_gate(slot_index);
  if (gate == nullptr) {
    return kContinue;
  }
  if (skb->mark == kNewPortMark) {
    skb->mark = 0;
    if (*gate >= kGateBacklogIncrement) {
      __sync_fetch_and_add(gate, -kGateBacklogIncrement);
    }
    return kContinue;
  }
  const uint32_t hold_ifindex =
      (*gate & kGateClosed) != 0 ? find_hold_device(kNewPortHoldDevice) : 0;
  if (hold_ifindex == 0 || !begin_hold(*gate, 1)) {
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
  volatile uint64_t* gate = find_new_port_gate(slot_index);
  if (gate == nullptr || skb->vlan_present == 0 || pop_vlan(skb) != 0) {
    return kDrop;
  }
  skb->mark = kNewPortMark;
  __sync_fetch_and_add(gate, kGateBacklogIncrement);
  return return_to_device(slot_index);
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
