// The classifier's part in an owner change, and the ingress of its hold device. A held packet has
// two VLAN tags: the index of its gate, and then where it returns to.
#pragma once

#include "bridge/classifier/holds.h"
#include "bridge/owner_change_maps.h"

extern "C" {
/// Linux removes the entry with the device, so no gate holds a packet once overlayd has ended.
[[gnu::section(".maps")]] overlay::bridge::bpf::Map<BPF_MAP_TYPE_DEVMAP, uint32_t, uint32_t, 1, 0>
    owner_hold_map;
[[gnu::section(".maps")]] overlay::bridge::bpf::Map<BPF_MAP_TYPE_HASH, overlay::bridge::AddressKey,
                                                    uint32_t, 131072, BPF_F_NO_PREALLOC>
    destination_map;
[[gnu::section(
    ".maps")]] overlay::bridge::bpf::Map<BPF_MAP_TYPE_ARRAY, uint32_t, overlay::bridge::Destination,
                                         overlay::bridge::kDestinationCount, BPF_F_MMAPABLE>
    gate_map;
}

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

/// skb->mark of a packet that returns from the hold device.
inline constexpr uint32_t kReleasedMark = 0x4f564c5a;
/// skb->tc_index of a frame that the kernel encapsulates during a hand-back. No port has that slot.
inline constexpr uint32_t kHandBackIndex = kGuestFlag | kSlotCount;
/// The inner tag has a slot and one of these. Without one, the packet returns to the ingress of the
/// slot's uplink.
inline constexpr uint32_t kToUplinkEgressFlag = 0x1000;
inline constexpr uint32_t kToTunnelFlag = 0x2000;
/// For a packet that had kTransmitHoldMark.
inline constexpr uint32_t kToNewQdiscFlag = 0x4000;

/// Beside kSegmenterMark, if count_segmenter_packets() has counted the packet.
inline constexpr uint32_t kOwnerChangeFlag = 0x8000;

/// A hand-back must not flush overlayd while packets for it are in the segmenter. Their count is in
/// the gate of kUnknownDestination, in units of kHoldIncrement, so that gate never closes.
inline void count_segmenter_packets(int64_t packet_count) {
  if (volatile Destination* entry = find_value(gate_map, kUnknownDestination)) {
    __sync_fetch_and_add(&entry->gate, packet_count * kHoldIncrement);
  }
}

/// Returns 0 unless an owner change is under way.
inline uint32_t find_owner_hold_device() {
  const uint32_t* ifindex = find_value(owner_hold_map, 0);
  return ifindex != nullptr ? *ifindex : 0;
}

/// Returns true if the hold device has got a copy of the packet, which the caller must drop.
inline bool hold_if_closed(__sk_buff* skb, volatile uint64_t& gate, uint32_t gate_index,
                           uint32_t return_tag) {
  const uint32_t hold_ifindex = (gate & kHoldActive) != 0 ? find_owner_hold_device() : 0;
  if (hold_ifindex == 0 || !begin_hold(gate)) {
    return false;
  }
  finish_hold(skb, gate,
              push_vlan(skb, swap_big_endian(kEtherTypeVlan), return_tag) == 0 ? hold_ifindex : 0,
              gate_index);
  return true;
}

inline bool consume_released_mark(__sk_buff* skb) {
  if (skb->mark != kReleasedMark) {
    return false;
  }
  skb->mark = 0;
  return true;
}

/// For a tenant's packet at the ingress of the uplink of `slot_index`. Read the owner before this
/// call: the gate closes before the owner changes.
inline bool hold_received_packet(__sk_buff* skb, State& state, uint32_t slot_index) {
  if (consume_released_mark(skb)) {
    __sync_fetch_and_add(&state.gate, -kHoldBacklogIncrement);
    return false;
  }
  return hold_if_closed(skb, state.gate, kHostHoldIndex, slot_index);
}

inline uint32_t find_destination(uint32_t vni, MacAddress mac) {
  const uint32_t* index = nullptr;
  if (!is_group_address(mac)) {
    index = find_value(destination_map, {mac, vni, 0});
    if (index == nullptr) {
      index = find_value(destination_map, make_unlisted_address_key(vni));
    }
  }
  if (index == nullptr) {
    index = find_value(destination_map, make_network_key(vni));
  }
  return index != nullptr ? *index : kUnknownDestination;
}

/// For a guest's frame at the egress of its VXLAN device. Returns the owner that gets the frame, or
/// sets `is_held`. A frame for one peer is held here, where a large TCP segment is still one
/// packet. The copies of any other are held by owner_change.bpf.cc. So is every frame of an
/// `external` device, which would discard one that returns without its metadata.
inline SteeringOwner select_sender(__sk_buff* skb, State& state, const SteeringDevice& origin,
                                   bool& is_held) {
  const SteeringOwner earlier_owner = state.owner;
  if (find_owner_hold_device() == 0) {
    return earlier_owner;
  }
  const uint32_t index = find_destination(origin.vni, load_addresses(skb).destination);
  volatile Destination* destination = find_value(gate_map, index);
  if (destination == nullptr) {
    return earlier_owner;
  }
  // The atomic operations order the record before the next read, so it covers every frame that the
  // old owner gets.
  destination->last_frame_ns = get_time_ns();
  __sync_fetch_and_add(&destination->frame_count, 1);
  __sync_fetch_and_add(&destination->byte_count, skb->len);
  if (state.owner != kOwnerKernel) {
    return kOwnerDaemon;
  }
  const SteeringDevice* tunnel = find_value(device_map, skb->ifindex);
  is_held = tunnel != nullptr && tunnel->vni != kAnyVni &&
            hold_if_closed(skb, destination->gate, index, kToTunnelFlag | origin.slot);
  skb->tc_index = kHandBackIndex;
  return kOwnerKernel;
}

/// For a packet whose device is about to get its clsact qdisc.
inline int hold_or_transmit(__sk_buff* skb, State& state) {
  const SteeringDevice* hold_device = find_value(device_map, find_owner_hold_device());
  if (hold_device == nullptr) {
    return kDrop;
  }
  skb->mark = 0;
  return hold_if_closed(skb, state.gate, kHostHoldIndex, kToNewQdiscFlag)
             ? kDrop
             : redirect_packet(hold_device->tunnel_ifindex, 0);
}

inline int release_packet(__sk_buff* skb, State& state, const SteeringDevice& hold_device) {
  if (skb->vlan_present == 0 || pop_vlan(skb) != 0) {
    return kDrop;
  }
  const uint32_t tag = skb->vlan_tci;
  Slot* slot = find_value(slot_map, tag & kSlotMask);
  if (slot == nullptr || skb->vlan_present == 0 || pop_vlan(skb) != 0) {
    return kDrop;
  }
  if ((tag & kToNewQdiscFlag) != 0) {
    return redirect_packet(hold_device.tunnel_ifindex, 0);
  }
  if ((tag & kToUplinkEgressFlag) != 0) {
    return redirect_packet(slot->ifindex, 0);
  }
  skb->mark = kReleasedMark;
  if ((tag & kToTunnelFlag) != 0) {
    return redirect_packet(slot->tunnel_ifindex, 0);
  }
  __sync_fetch_and_add(&state.gate, kHoldBacklogIncrement);
  return redirect_packet(slot->ifindex, BPF_F_INGRESS);
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
