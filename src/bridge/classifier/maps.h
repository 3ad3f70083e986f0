// The definitions of the classifier's maps.
#pragma once

#include "bridge/bpf_support.h"
#include "bridge/steering_maps.h"

namespace overlay::bridge::bpf {

using namespace wire;

/// The frame whose copies the bridge is passing to its ports on this CPU.
struct CurrentFrame {
  /// Bits 32-63 cover the ingress device and the addresses, and bits 0-31 the first fragment.
  uint64_t fingerprint;
  uint32_t first_ifindex;
  uint32_t last_ifindex;
  /// Read once, so that all copies are judged by the same residents.
  uint32_t generation;
  /// The port whose copy of a unicast frame counts, or 0.
  uint32_t claiming_ifindex;
};

extern "C" {
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, CurrentFrame, 1, 0> frame_map;
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, SteeringState, 1, BPF_F_MMAPABLE>
    state_map;
[[gnu::section(
    ".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, SteeringSlot, kSlotCount, BPF_F_MMAPABLE>
    slot_map;
[[gnu::section(
    ".maps")]] Map<BPF_MAP_TYPE_HASH, uint32_t, SteeringDevice, 8 * kSlotCount, BPF_F_NO_PREALLOC>
    device_map;
[[gnu::section(
    ".maps")]] Map<BPF_MAP_TYPE_HASH, AddressKey, uint32_t, 64 * kSlotCount, BPF_F_NO_PREALLOC>
    address_map;
/// The forwarder that has sent each peer's latest tenant packet. socket_redirect.bpf.cc adds the
/// entries.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_LRU_HASH, Ipv4Address, SteeringOwner, 32768, 0> peer_map;
/// The detour of the first fragment of a VXLAN packet, by its source and IP identification.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_LRU_HASH, uint64_t, uint32_t, 32768, 0> detour_map;
/// See Steering::get_kernel_frame_count().
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, uint64_t, 1, 0> kernel_drop_map;
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, ReceiverSets, 1, BPF_F_MMAPABLE>
    receiver_map;
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, PortHold, 1, BPF_F_MMAPABLE>
    port_hold_map;
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, NewPortHolds, 1, BPF_F_MMAPABLE>
    new_port_map;
/// Linux removes an entry with its device, which vanishes with overlayd's process.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_DEVMAP, HoldDeviceIndex, uint32_t, kHoldDeviceCount, 0>
    hold_device_map;
/// The slot that has last sent an IPv6 fragment from an address. The keys have slot 0.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_LRU_HASH, AddressKey, uint32_t, 32768, 0> fragment_map;
/// The slot on whose port a bridge has last learned an address without a static entry, or 0 for its
/// VXLAN device. The keys have slot 0.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_LRU_HASH, AddressKey, uint32_t, 32768, 0> learned_map;
/// The gateways' unlisted addresses. A key's `mac` is the address's index.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_LRU_HASH, AddressKey, uint64_t, 32768, 0> unlisted_map;
/// The unattached port that has last sent from the address of a VM without a port. The keys have
/// slot 0.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_LRU_HASH, AddressKey, uint32_t, 4096, 0> early_map;
/// overlayd adds and removes an entry with its VM.
[[gnu::section(
    ".maps")]] Map<BPF_MAP_TYPE_HASH, AddressKey, GuestDrops, 8 * kSlotCount, BPF_F_NO_PREALLOC>
    guest_drop_map;
/// The destinations that replace_destination() has replaced. A key's `mac` is the address's index.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_LRU_HASH, AddressKey, MacAddress, 32768, 0> replaced_map;
}

}  // namespace overlay::bridge::bpf
