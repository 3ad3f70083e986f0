// The constants and functions that all roles of the classifier use.
#pragma once

#include <linux/pkt_cls.h>

#include "bridge/classifier/maps.h"
#include "wire/headers.h"

// The kernel rejects the type information of a function with a reference parameter.
#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

/// Lets the device's other tc programs and filters run.
inline constexpr int kContinue = TC_ACT_UNSPEC;
inline constexpr int kDrop = TC_ACT_SHOT;

/// skb->mark of a frame that returns to a new port.
inline constexpr uint32_t kNewPortMark = 0x4f564c4e;
/// skb->mark on the way through the segmenter, with the uplink's slot and these two flags.
inline constexpr uint32_t kSegmenterMark = 0x4f560000;
inline constexpr uint32_t kCountedFlag = 0x1000;
inline constexpr uint32_t kMergedFlag = 0x2000;
inline constexpr uint32_t kSlotMask = 0xfff;
/// skb->tc_index of a frame from overlayd, with its destination's slot. Unlike the mark, no
/// netfilter rule reads or writes it.
inline constexpr uint32_t kDeliveryFlag = 0x8000;
/// Beside kDeliveryFlag, with the index of a receiver set instead of a slot.
inline constexpr uint32_t kReceiverSetFlag = 0x1000;
/// Beside kDeliveryFlag, with the index of a replaced destination address instead of a slot.
inline constexpr uint32_t kReplacedDestinationFlag = 0x2000;
/// Both of those, with a slot, for a fragment whose identification is masked.
inline constexpr uint32_t kMaskedFragmentFlags = kReceiverSetFlag | kReplacedDestinationFlag;
/// Beside kDeliveryFlag, if the source address is XOR kSourceMask.
inline constexpr uint32_t kMaskedSourceFlag = 0x4000;
/// skb->priority of such a frame in its bridge, with its tc_index in bits 0-15.
inline constexpr uint32_t kSavedIndexPriority = 0x4f570000;
/// Keeps the address unicast.
inline constexpr MacAddress kSourceMask = 0x024f564c0000;
/// skb->tc_index of a frame from a guest, with its port's slot.
inline constexpr uint32_t kGuestFlag = 0x4000;
/// Packets that have not left the segmenter after this time were dropped in it.
inline constexpr uint64_t kSegmenterTimeoutNs = 1'000'000'000;
/// A bridge gives frames to 01:80:c2:00:00:01-0f to the host's stack, on the port itself.
inline constexpr MacAddress kSpanningTreeGroup = 0x0180c2000000;

using State = volatile SteeringState;
using Slot = volatile SteeringSlot;

struct Addresses {
  MacAddress destination;
  MacAddress source;
};

inline Addresses load_addresses(const __sk_buff* skb) {
  alignas(8) uint8_t header[12];
  load_bytes(skb, 0, header, sizeof header);
  return {load_mac(header), load_mac(header + 6)};
}

/// True for IPv6 with an extension header that can precede or be a fragment header, except for the
/// hop-by-hop header of MLD.
inline bool may_be_ipv6_fragment(const __sk_buff* skb) {
  constexpr uint8_t kHopByHop = 0, kRouting = 43, kFragment = 44, kDestinationOptions = 60;
  if (skb->protocol != swap_big_endian(kEtherTypeIpv6)) {
    return false;
  }
  uint8_t type;
  load_bytes(skb, kEthernetHeaderSize + 6, &type, 1);
  if (type == kHopByHop) {
    load_bytes(skb, kEthernetHeaderSize + kIpv6HeaderSize, &type, 1);
  }
  return type == kRouting || type == kFragment || type == kDestinationOptions;
}

inline bool is_group_address(MacAddress mac) { return (mac >> 40 & 1) != 0; }
inline bool is_link_local_group(MacAddress mac) { return mac - kSpanningTreeGroup - 1 < 15; }

inline int count_drop(State& state, SteeringCounter counter) {
  __sync_fetch_and_add(&state.drop_counts[counter], 1);
  return kDrop;
}

/// Also counts it for the VM of `slot`, in the field `count`.
inline int count_guest_drop(State& state, SteeringCounter counter, uint32_t vni, Slot& slot,
                            uint64_t GuestDrops::*count) {
  const AddressKey key = {slot.mac, vni, 0};
  if (GuestDrops* drops = find_value(guest_drop_map, key)) {
    __sync_fetch_and_add(&(drops->*count), 1);
  }
  return count_drop(state, counter);
}

inline int return_to_device(uint32_t slot_index) {
  Slot* slot = find_value(slot_map, slot_index);
  return slot != nullptr ? redirect_packet(slot->ifindex, BPF_F_INGRESS) : kDrop;
}

inline int send_to_relay(State& state, Slot& source) {
  const uint32_t relay_ifindex = source.relay_ifindex;
  return relay_ifindex != 0 ? redirect_packet(relay_ifindex, 0) : count_drop(state, kNoPort);
}

inline bool store_address(__sk_buff* skb, uint32_t offset, MacAddress mac) {
  alignas(8) uint8_t address[6];
  store_mac(address, mac);
  return store_bytes(skb, offset, address, sizeof address, 0) == 0;
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
