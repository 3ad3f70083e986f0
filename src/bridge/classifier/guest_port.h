// The ingress and the egress of a guest's port.
#pragma once

#include "bridge/classifier/frames.h"
#include "bridge/classifier/owner_change.h"
#include "bridge/fast_path/policy_verdict.h"
#include "bridge/fast_path/transmit.h"

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

/// Undoes replace_destination(). Returns false if the frame is not for the guest of `port`.
inline bool restore_destination(__sk_buff* skb, const SteeringDevice& port) {
  Slot* slot = find_value(slot_map, port.slot);
  const MacAddress* destination =
      find_value(replaced_map, {skb->tc_index % kAddressIndexCount, port.vni, port.slot});
  return slot != nullptr && destination != nullptr &&
         load_addresses(skb).destination == slot->mac && store_address(skb, 0, *destination);
}

/// A bridge silently drops a frame that exceeds the MTU of its VXLAN device, and Linux limits that
/// of a device with `dev`. overlayd gets a copy of such a frame only to signal it, unless it is for
/// one local guest. The frame itself goes on to the local guests.
inline void copy_if_oversize(__sk_buff* skb, const SteeringDevice& device, Slot& source,
                             const Addresses& addresses) {
  // The bridge allows for one VLAN tag.
  constexpr uint32_t kLinkHeaderSize = kEthernetHeaderSize + 4;
  constexpr uint32_t kMinMtu = 1280;
  if (skb->len <= kMinMtu + kLinkHeaderSize || skb->gso_size != 0) {
    return;
  }
  const SteeringDevice* tunnel = find_value(device_map, source.tunnel_ifindex);
  const uint32_t mtu = tunnel != nullptr ? tunnel->tunnel_ifindex : 0;
  if (mtu == 0 || skb->len <= mtu + kLinkHeaderSize) {
    return;
  }
  if (!is_group_address(addresses.destination)) {
    const uint32_t* owner = find_value(address_map, {addresses.destination, device.vni, 0});
    if (owner != nullptr ? *owner != 0
                         : find_value(address_map, {kGatewayKeyMac, device.vni, 0}) != nullptr) {
      return;
    }
  }
  const uint64_t annotation = find_annotation(device, source, addresses.source);
  alignas(8) uint8_t payload[6];
  if (load_bytes(skb, kUnlistedAddressOffset, payload, sizeof payload) != 0 ||
      !store_address(skb, kUnlistedAddressOffset, addresses.source)) {
    return;
  }
  annotate_frame(skb, (annotation != 0 ? annotation : make_annotation(kUnlistedAddressIndex)) |
                          kDivertedFlag | kOversizeSlot << 24 | mtu);
  send_clone(skb, source.relay_ifindex);
  store_address(skb, 6, addresses.source);
  store_bytes(skb, kUnlistedAddressOffset, payload, sizeof payload, 0);
}

/// True for multicast from an unlisted address of a gateway, other than
/// wire::is_address_resolution(). The host's own stack sends that through a firewall bridge before
/// the guest arrives.
inline bool may_be_from_host(const __sk_buff* skb, uint32_t vni, const Addresses& addresses) {
  constexpr uint16_t kEtherTypeRarp = 0x8035;
  constexpr uint8_t kNeighborSolicitation = 135;
  if (!is_group_address(addresses.destination) ||
      find_value(address_map, {addresses.source, vni, 0}) != nullptr ||
      skb->protocol == swap_big_endian(kEtherTypeArp) ||
      skb->protocol == swap_big_endian(kEtherTypeRarp)) {
    return false;
  }
  alignas(8) uint8_t ip[kIpv6HeaderSize + 1];
  return skb->protocol != swap_big_endian(kEtherTypeIpv6) ||
         load_bytes(skb, kEthernetHeaderSize, ip, sizeof ip) != 0 || ip[6] != kProtocolIcmpv6 ||
         ip[kIpv6HeaderSize] != kNeighborSolicitation ||
         (load_big_endian<uint64_t>(ip + 8) | load_big_endian<uint64_t>(ip + 16)) == 0;
}

/// Sends a frame with a route past the bridge. Returns kContinue for any other. A tagged frame can
/// be for a VLAN device above the port, even for one of another network namespace.
inline int bypass_bridge(__sk_buff* skb, State& state, uint32_t slot_index, uint32_t vni) {
  Slot* slot = find_value(slot_map, slot_index);
  const volatile uint64_t* gate = find_new_port_hold(slot_index);
  if (slot == nullptr || gate == nullptr || state.owner != kOwnerDaemon ||
      (*gate & kHoldActive) != 0 || skb->mark == kNewPortMark || slot->is_confirmed == 0 ||
      skb->vlan_present != 0 || !is_bypassing(get_port_mode(slot_index))) {
    return kContinue;
  }
  return transmit_frame(skb, state, vni, *slot, kSentByBypass);
}

/// The source address is checked before the bridge learns it.
inline int receive_from_guest(__sk_buff* skb, State& state, const SteeringDevice& device) {
  Slot* slot = find_value(slot_map, device.slot);
  if (slot == nullptr) {
    return kDrop;
  }
  const Addresses addresses = load_addresses(skb);
  const MacAddress mac = slot->mac;
  const bool is_own_address = mac != 0 && (addresses.source == mac ||
                                           is_secondary_address(device, *slot, addresses.source));
  if (!is_own_address) {
    if (mac != 0 || find_value(address_map, {addresses.source, device.vni, 0}) != nullptr ||
        find_value(address_map, {slot->claimed_mac, device.vni, 0}) == nullptr) {
      slot->claimed_mac = addresses.source;
    }
  }
  if (state.owner == kOwnerDaemon && hold_if_new_port(skb, device.slot, device.vni) != kContinue) {
    return kDrop;
  }
  if (is_own_address &&
      (slot->location == kArriving
           ? addresses.source == mac || !may_be_from_host(skb, device.vni, addresses)
           : slot->is_confirmed == 0)) {
    slot->is_confirmed = 1;
    __sync_val_compare_and_swap(reinterpret_cast<volatile uint32_t*>(&slot->location), kArriving,
                                kArrived);
  }
  if (CurrentFrame* frame = find_value(frame_map, 0)) {
    frame->fingerprint = 0;
  }
  skb->tc_index = kGuestFlag | device.slot;
  if (is_own_address && addresses.source != mac) {
    record_learned_port(device.vni, addresses.source, device.slot);
  }
  if ((is_own_address || state.owner != kOwnerDaemon) && may_be_ipv6_fragment(skb)) {
    const AddressKey key = {addresses.source, device.vni, 0};
    if (const uint32_t* last = find_value(fragment_map, key);
        last == nullptr || *last != device.slot) {
      set_value(fragment_map, key, device.slot);
    }
  }
  if (state.owner != kOwnerDaemon) {
    return kContinue;
  }
  if (!is_own_address) {
    return count_guest_drop(state, mac == 0 ? kNoPort : kSpoofedSource, device.vni, *slot,
                            &GuestDrops::sent_count);
  }
  if (is_link_local_group(addresses.destination)) {
    return kDrop;
  }
  copy_if_oversize(skb, device, *slot, addresses);
  return kContinue;
}

/// Returns kContinue if the bridge delivers the frame itself.
inline int divert_if_moving(__sk_buff* skb, State& state, const SteeringDevice& device,
                            const SteeringDevice& origin, Slot& source, Slot& destination) {
  CurrentFrame* frame = get_current_frame(skb, state);
  if (frame == nullptr) {
    return kDrop;
  }
  const Addresses addresses = load_addresses(skb);
  const bool is_broadcast = is_group_address(addresses.destination);
  if (is_broadcast &&
      !(was_resident(source, frame->generation) && was_resident(destination, frame->generation))) {
    return kDrop;
  }
  if (is_bridged(source, destination, source.diversion)) {
    // If the bridge floods this frame, the tunnel's copy could follow the gateway to its next host.
    if (!is_broadcast && destination.is_gateway != 0 &&
        find_value(address_map, {addresses.destination, device.vni, 0}) == nullptr) {
      claim_frame(skb, *frame);
    }
    return kContinue;
  }
  const uint64_t annotation = find_annotation(origin, source, addresses.source);
  const bool is_annotated = annotation != 0;
  // overlayd needs only one copy of a unicast frame that the bridge floods.
  if (!is_broadcast && ((addresses.destination != destination.mac &&
                         !is_secondary_address(device, destination, addresses.destination)) ||
                        !claim_frame(skb, *frame))) {
    return kDrop;
  }
  // overlayd cannot count a frame without an annotation, so the diversion outlasts its round.
  const uint64_t diversion = __sync_fetch_and_add(&source.diversion, kDivertedIncrement);
  if (is_bridged(source, destination, diversion)) {
    return kContinue;
  }
  if (is_annotated) {
    annotate_frame(skb, annotation | make_diversion_bits(diversion, device.slot));
  } else if (is_broadcast) {
    // overlayd delivers the tunnel's copy.
    return kDrop;
  }
  return send_to_relay(state, source);
}

/// `tc_index` is that of a frame from overlayd.
inline bool is_receiver(uint32_t tc_index, uint32_t slot_index) {
  if ((tc_index & kReceiverSetFlag) == 0) {
    return tc_index == (kDeliveryFlag | slot_index);
  }
  const volatile ReceiverSets* sets = find_value(receiver_map, 0);
  return sets != nullptr &&
         (sets->slots[tc_index % kReceiverSetCount][(slot_index & kSlotMask) / 64] >>
              slot_index % 64 &
          1) != 0;
}

/// With the sender's slot, in place of a tc action: the frame needs judge_local_frame(), for which
/// the caller's stack frame leaves no room.
inline constexpr int kLocalFrameFlag = 1 << 16;

inline int send_to_guest(__sk_buff* skb, State& state, const SteeringDevice& device,
                         const SteeringDevice* origin) {
  // The bridge may flood a frame from overlayd to guests that it is not for.
  const bool has_no_ingress = skb->ingress_ifindex == 0;
  if ((skb->tc_index & kDeliveryFlag) != 0 &&
      (has_no_ingress || (origin != nullptr && origin->role == kRoleTunnel))) {
    if ((skb->tc_index & kMaskedSourceFlag) != 0) {
      skb->tc_index &= ~kMaskedSourceFlag;
      store_address(skb, 6, load_addresses(skb).source ^ kSourceMask);
    }
    if ((skb->tc_index & kMaskedFragmentFlags) == kMaskedFragmentFlags) {
      if ((skb->tc_index & kSlotMask) != device.slot) {
        return kDrop;
      }
      skb->tc_index &= ~kMaskedFragmentFlags;
      toggle_identification_mask(skb, device.slot);
    }
    if ((skb->tc_index & kReplacedDestinationFlag) != 0) {
      return restore_destination(skb, device) ? kContinue : kDrop;
    }
    return is_receiver(skb->tc_index, device.slot) ? kContinue : kDrop;
  }
  // The host's own frames include the replies of `reject` rules.
  if (state.owner != kOwnerDaemon ||
      (has_no_ingress && origin == nullptr && !may_be_ipv6_fragment(skb))) {
    return kContinue;
  }
  if (origin == nullptr || origin->role != kRoleGuest) {
    return kDrop;
  }
  const uint32_t source_index = origin->slot & kSlotMask;
  Slot* source = find_value(slot_map, source_index);
  Slot* destination = find_value(slot_map, device.slot);
  if (source == nullptr || destination == nullptr || destination->mac == 0) {
    return kDrop;
  }
  if (const int action = divert_if_moving(skb, state, device, *origin, *source, *destination);
      action != kContinue) {
    return action;
  }
  return kLocalFrameFlag | source_index;
}

/// For a frame that may go to the guest. Returns kContinue unless its port is held.
inline int hold_for_guest(__sk_buff* skb) {
  volatile PortHold* hold = find_value(port_hold_map, 0);
  if (hold == nullptr || hold->port_ifindex != skb->ifindex || (hold->gate & kHoldActive) == 0) {
    return kContinue;
  }
  const uint32_t hold_ifindex = find_hold_device(kPortHoldDevice);
  if (hold_ifindex == 0 || !begin_hold(hold->gate)) {
    return kContinue;
  }
  // The gate may have closed for another port since the first check. It cannot from here on.
  if (hold->port_ifindex != skb->ifindex) {
    __sync_fetch_and_add(&hold->gate, -kHoldBacklogIncrement);
    return kContinue;
  }
  return finish_hold(skb, hold->gate, hold_ifindex, skb->ifindex & 0xffff);
}

/// The hold follows the rules, so a released frame passes without them.
inline int send_or_hold_for_guest(__sk_buff* skb, State& state, const SteeringDevice& device,
                                  const SteeringDevice* origin) {
  volatile PortHold* hold = find_value(port_hold_map, 0);
  if (hold != nullptr && hold->port_ifindex == skb->ifindex) {
    if (const SteeringDevice* ingress = find_value(device_map, skb->ingress_ifindex);
        ingress != nullptr && ingress->role == kRolePortHold) {
      return kContinue;
    }
  }
  const int action = send_to_guest(skb, state, device, origin);
  return action == kContinue ? hold_for_guest(skb) : action;
}

/// True for a unicast frame that only the bridge's flooding has brought to the guest of `port`.
inline bool is_for_other_vm(__sk_buff* skb, const SteeringDevice& port, Slot& guest) {
  const MacAddress mac = load_addresses(skb).destination;
  return mac != guest.mac && !is_group_address(mac) && !is_secondary_address(port, guest, mac);
}

/// The rest of send_to_guest(), for a frame from the guest of `source_index`.
inline int judge_local_frame(__sk_buff* skb, uint32_t source_index) {
  State* state = find_value(state_map, 0);
  const SteeringDevice* device = find_value(device_map, skb->ifindex);
  Slot* source = find_value(slot_map, source_index);
  Slot* destination = device != nullptr ? find_value(slot_map, device->slot) : nullptr;
  if (state == nullptr || source == nullptr || destination == nullptr) {
    return kDrop;
  }
  const uint32_t vni = device->vni;
  const bool is_flooded = is_for_other_vm(skb, *device, *destination);
  const int verdict = overlay_judge_frame(skb, vni, source->mac, destination->mac,
                                          is_flooded ? kFromBridgeFlood : kFromLocalPeer);
  const bool is_denied =
      verdict == kNoRules
          ? (destination->denied_sources[source_index / 64] >> source_index % 64 & 1) != 0
          : verdict == kRulesDeny;
  if (is_denied && is_flooded) {
    return kDrop;
  }
  return is_denied ? count_guest_drop(*state, kDeniedByRules, vni, *destination,
                                      &GuestDrops::received_count)
                   : hold_for_guest(skb);
}

/// An ifb device returns a frame to the egress whose filter has redirected it. That filter runs
/// after this program, which has therefore accepted the frame already.
inline bool is_from_shaper(const __sk_buff* skb) {
  const SteeringDevice* ingress = find_value(device_map, skb->ingress_ifindex);
  return ingress != nullptr && ingress->role == kRoleShaper;
}

/// True if the frame has entered the bridge through a port without the ingress program.
inline bool is_from_unattached_port(const __sk_buff* skb, State& state,
                                    const SteeringDevice* origin) {
  if (state.owner != kOwnerDaemon) {
    return false;
  }
  if (origin == nullptr) {
    const SteeringDevice* ingress = find_value(device_map, skb->ingress_ifindex);
    return skb->ingress_ifindex != 0 && skb->mark != kReleasedMark &&
           (ingress == nullptr || ingress->role == kRoleOtherPort);
  }
  // A port gets its entry in device_map before its programs.
  Slot* source = origin->role == kRoleGuest ? find_value(slot_map, origin->slot) : nullptr;
  if (source == nullptr || source->mac != 0) {
    return false;
  }
  volatile uint64_t* gate = find_new_port_hold(origin->slot);
  return gate != nullptr && (*gate & kHoldActive) != 0;
}

/// Holds one of the bridge's copies.
inline int hold_unattached_port_frame(__sk_buff* skb, State& state, uint32_t vni) {
  const AddressKey key = {load_addresses(skb).source, vni, 0};
  if (const uint32_t* owner = find_value(address_map, key); owner != nullptr && *owner == 0) {
    if (const uint32_t* last = find_value(early_map, key);
        last == nullptr || *last != skb->ingress_ifindex) {
      set_value(early_map, key, skb->ingress_ifindex);
    }
  }
  CurrentFrame* frame = get_current_frame(skb, state);
  const uint32_t hold_ifindex = find_hold_device(kNewPortHoldDevice);
  return hold_ifindex != 0 && frame != nullptr && claim_frame(skb, *frame) &&
                 push_inner_port_tags(skb, skb->ingress_ifindex, vni) &&
                 push_vlan(skb, swap_big_endian(kEtherTypeVlan), skb->ingress_ifindex >> 16) == 0
             ? redirect_packet(hold_ifindex, 0)
             : kDrop;
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
