// The egress of a VXLAN device and the ingress of a relay.
#pragma once

#include "bridge/classifier/frames.h"
#include "bridge/classifier/owner_change.h"
#include "bridge/classifier/shared_tunnel.h"
#include "bridge/classifier/tunnel_detour.h"
#include "bridge/classifier/tunnel_features.h"
#include "bridge/fast_path/transmit.h"
#include "wire/directed_copy.h"
#include "wire/owner_change_frame.h"

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

/// The sender has chosen the guest of `relay` for a shared `destination`, but the bridge may have
/// learned that address on another port. The frame then crosses the bridge with the guest's primary
/// address. Returns the receiver's bits of tc_index.
inline uint32_t replace_destination(__sk_buff* skb, const SteeringDevice& relay,
                                    MacAddress destination) {
  Slot* slot = find_value(slot_map, relay.slot);
  if (slot == nullptr || destination == slot->mac) {
    return relay.slot;
  }
  const uint32_t* learned = find_value(learned_map, {destination, relay.vni, 0});
  if (learned == nullptr || *learned == relay.slot) {
    return relay.slot;
  }
  const uint32_t* index = find_value(address_map, {destination, relay.vni, relay.slot});
  if (index == nullptr) {
    return relay.slot;
  }
  const AddressKey key = {*index, relay.vni, relay.slot};
  if (const MacAddress* last = find_value(replaced_map, key);
      last == nullptr || *last != destination) {
    set_value(replaced_map, key, destination);
  }
  return store_address(skb, 0, slot->mac) ? kReplacedDestinationFlag | key.mac : relay.slot;
}

inline bool is_bridged_to(const SteeringDevice& device, MacAddress source_mac) {
  const uint32_t* slot_index = find_value(address_map, {source_mac, device.vni, 0});
  Slot* source = slot_index != nullptr ? find_value(slot_map, *slot_index) : nullptr;
  if (source == nullptr) {
    return false;
  }
  Slot* destination = find_value(slot_map, device.slot);
  return destination != nullptr && is_bridged(*source, *destination, source->diversion);
}

/// True if the bridge has learned the shared address `mac` on the port of a guest whose frames for
/// the guest of `relay` pass through overlayd. Those must not move it to the VXLAN device, nor
/// must the older frames that follow that guest itself after a move.
inline bool is_diverted_shared_source(const SteeringDevice& relay, MacAddress mac) {
  const uint32_t* learned = find_value(learned_map, {mac, relay.vni, 0});
  const uint32_t slot_index = learned != nullptr ? *learned : 0;
  if (slot_index == 0 || find_value(address_map, {mac, relay.vni, slot_index}) == nullptr) {
    return false;
  }
  Slot* source = find_value(slot_map, slot_index);
  if (source == nullptr || source->location < kArrived) {
    return false;
  }
  Slot* destination = find_value(slot_map, relay.slot);
  return destination != nullptr && !is_bridged(*source, *destination, source->diversion);
}

/// True if `mac` is an unlisted address of a gateway that runs on this host. Its earlier frames can
/// return with a guest that moves here.
inline bool is_local_gateway_source(uint32_t vni, MacAddress mac) {
  const uint32_t* slot_index = find_value(address_map, {kGatewayKeyMac, vni, 0});
  Slot* gateway = slot_index != nullptr ? find_value(slot_map, *slot_index) : nullptr;
  return gateway != nullptr && gateway->location >= kArrived &&
         find_value(address_map, {mac, vni, 0}) == nullptr;
}

/// overlayd sends a too-big reply from the oversize frame's destination `mac`, which a local guest
/// may share. Returns true if such a reply would teach the bridge that `mac` is remote.
inline bool would_too_big_reply_move_address(const __sk_buff* skb, uint32_t vni, MacAddress mac) {
  constexpr int kMaxInnerTagCount = 8;
  constexpr uint32_t kVlanTagSize = 4;
  // Linux has removed only the outer VLAN tag.
  uint16_t protocol = skb->protocol;
  uint32_t offset = kEthernetHeaderSize;
  for (int count = 0;
       count < kMaxInnerTagCount && (protocol == swap_big_endian(kEtherTypeVlan) ||
                                     protocol == swap_big_endian(kEtherTypeServiceVlan));
       ++count) {
    offset += kVlanTagSize;
    load_bytes(skb, offset - sizeof protocol, &protocol, sizeof protocol);
  }
  alignas(8) uint8_t ip[kIpv6HeaderSize + kIcmpHeaderSize];
  if (load_bytes(skb, offset, ip, sizeof ip) != 0) {
    return false;
  }
  const bool is_reply = protocol == swap_big_endian(kEtherTypeIpv4)
                            ? ip[9] == kProtocolIcmp && ip[kIpv4HeaderSize] == kIcmpUnreachable &&
                                  ip[kIpv4HeaderSize + 1] == kIcmpCodeFragmentationNeeded
                            : protocol == swap_big_endian(kEtherTypeIpv6) &&
                                  ip[6] == kProtocolIcmpv6 &&
                                  ip[kIpv6HeaderSize] == kIcmpv6PacketTooBig;
  if (!is_reply) {
    return false;
  }
  const AddressKey key = {mac, vni, 0};
  if (const uint32_t* owner = find_value(address_map, key); owner == nullptr || *owner != 0) {
    return false;
  }
  const uint32_t* learned = find_value(learned_map, key);
  return learned == nullptr || *learned != 0;
}

inline int receive_from_relay(__sk_buff* skb, State& state, const SteeringDevice& device) {
  if (device.slot == 0 || device.tunnel_ifindex == 0) {
    return count_drop(state, kNoPort);
  }
  // The bridge has delivered such a frame already, or newer ones.
  const Addresses addresses = load_addresses(skb);
  if (is_bridged_to(device, addresses.source) || is_link_local_group(addresses.destination)) {
    return kDrop;
  }
  if (addresses.destination == kOwnerChangeDestination) {
    // No guest has slot 0, so only the bridge sees this frame.
    record_learned_port(device.vni, addresses.source, 0);
    skb->tc_index = kDeliveryFlag;
    return redirect_to_tunnel_ingress(skb, device);
  }
  uint32_t receivers = 0;
  if (is_group_address(addresses.source)) {
    receivers = kReceiverSetFlag | skb->vlan_tci % kReceiverSetCount;
    const uint8_t first_byte = addresses.source >> 40 & ~1;
    if (skb->vlan_present == 0 || pop_vlan(skb) != 0 ||
        store_bytes(skb, 6, &first_byte, sizeof first_byte, 0) != 0) {
      return kDrop;
    }
  } else if (is_group_address(addresses.destination) &&
             toggle_identification_mask(skb, device.slot)) {
    // Conntrack would put the copies for different guests into one reassembly queue.
    receivers = kMaskedFragmentFlags | device.slot;
  } else {
    receivers = replace_destination(skb, device, addresses.destination);
  }
  if (const MacAddress source = addresses.source & ~kGroupBit;
      (is_diverted_shared_source(device, source) || is_local_gateway_source(device.vni, source) ||
       would_too_big_reply_move_address(skb, device.vni, source)) &&
      store_address(skb, 6, source ^ kSourceMask)) {
    receivers |= kMaskedSourceFlag;
  } else {
    record_learned_port(device.vni, source, 0);
  }
  skb->tc_index = kDeliveryFlag | receivers;
  return redirect_to_tunnel_ingress(skb, device);
}

/// The hold is here, after any shaper that has delayed the frame.
inline int send_to_tunnel(__sk_buff* skb, State& state, const SteeringDevice* origin) {
  Slot* source = origin != nullptr && origin->role == kRoleGuest
                     ? find_value(slot_map, origin->slot)
                     : nullptr;
  if (consume_released_mark(skb)) {
    return kContinue;
  }
  if (source == nullptr) {
    return state.owner == kOwnerKernel ? kContinue : kDrop;
  }
  if (bool is_held = false; select_sender(skb, state, *origin, is_held) == kOwnerKernel) {
    return is_held ? kDrop : kContinue;
  }
  copy_request_to_proxy(skb, *origin);
  if (const FastPathMode mode = get_port_mode(origin->slot);
      mode != kSlowPath && !is_bypassing(mode)) {
    if (const int action = transmit_frame(skb, state, origin->vni, *source, kSentByBridge);
        action != kContinue) {
      return action;
    }
  }
  CurrentFrame* frame = get_current_frame(skb, state);
  if (frame == nullptr) {
    return kDrop;
  }
  const Addresses addresses = load_addresses(skb);
  const bool is_broadcast = is_group_address(addresses.destination);
  if (!is_broadcast && !claim_frame(skb, *frame)) {
    return kDrop;
  }
  uint64_t annotation = is_broadcast ? find_annotation(*origin, *source, addresses.source) : 0;
  annotation |= annotation != 0 ? frame->generation : 0;
  return has_detour(origin->slot)
             ? begin_detour(skb, *origin, addresses, annotation)
             : pass_to_daemon(skb, state, origin->vni, *source, addresses, annotation);
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
