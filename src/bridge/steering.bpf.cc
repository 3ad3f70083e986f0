// The tc classifier of an adopted host. Guests stay on their bridges, so every frame crosses the
// bridge once, between the same two ports as before. While overlayd is the owner, it takes the
// place of the tunnel behind each VXLAN device:
//
//   guest -> bridge -> VXLAN device, egress -> the guest's relay -> overlayd
//   uplink (UDP port rewritten) -> overlayd -> relay -> VXLAN device, ingress -> bridge -> guest
//   guest -> bridge -> local guest, if the tag rules allow it
//   guest -> bridge -> the port of a guest that moves, egress -> the sender's relay -> overlayd
//
// While the gate is closed, VXLAN devices and uplinks divert tenant traffic to the hold queue.
#include <linux/bpf.h>
#include <linux/pkt_cls.h>

#include "bridge/bpf_fragments.h"
#include "bridge/bpf_support.h"
#include "bridge/steering_maps.h"
#include "wire/arrival_epoch.h"
#include "wire/directed_copy.h"
#include "wire/headers.h"
#include "wire/owner_change_frame.h"

using namespace overlay::bridge;
using namespace overlay::bridge::bpf;
using namespace overlay::wire;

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
/// The forwarder that has sent each peer's latest tenant packet.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_LRU_HASH, Ipv4Address, SteeringOwner, 32768, 0> peer_map;
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, ReceiverSets, 1, BPF_F_MMAPABLE>
    receiver_map;
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, PortHold, 1, BPF_F_MMAPABLE>
    port_gate_map;
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, NewPortGates, 1, BPF_F_MMAPABLE>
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
/// The destinations that replace_destination() has replaced. A key's `mac` is the address's index.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_LRU_HASH, AddressKey, MacAddress, 32768, 0> replaced_map;
}

// The kernel rejects the type information of a function with a reference parameter.
#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace {

/// Lets the device's other tc programs and filters run.
constexpr int kContinue = TC_ACT_UNSPEC;
constexpr int kDrop = TC_ACT_SHOT;

/// skb->mark of a packet that comes back from the hold queue.
constexpr uint32_t kReleasedMark = 0x4f564c5a;
/// skb->mark of a frame that returns to a new port.
constexpr uint32_t kNewPortMark = 0x4f564c4e;
/// skb->mark on the way through the segmenter, with the uplink's slot and these two flags.
constexpr uint32_t kSegmenterMark = 0x4f560000;
constexpr uint32_t kCountedFlag = 0x1000;
constexpr uint32_t kMergedFlag = 0x2000;
constexpr uint32_t kSlotMask = 0xfff;
/// skb->tc_index of a frame from overlayd, with its destination's slot. Unlike the mark, no
/// netfilter rule reads or writes it.
constexpr uint32_t kDeliveryFlag = 0x8000;
/// Beside kDeliveryFlag, with the index of a receiver set instead of a slot.
constexpr uint32_t kReceiverSetFlag = 0x1000;
/// Beside kDeliveryFlag, with the index of a replaced destination address instead of a slot.
constexpr uint32_t kReplacedDestinationFlag = 0x2000;
/// Both of those, with a slot, for a fragment whose identification is masked.
constexpr uint32_t kMaskedFragmentFlags = kReceiverSetFlag | kReplacedDestinationFlag;
/// Beside kDeliveryFlag, if the source address is XOR kSourceMask.
constexpr uint32_t kMaskedSourceFlag = 0x4000;
/// skb->priority of such a frame in its bridge, with its tc_index in bits 0-15.
constexpr uint32_t kSavedIndexPriority = 0x4f570000;
/// Keeps the address unicast.
constexpr MacAddress kSourceMask = 0x024f564c0000;
/// skb->tc_index of a frame from a guest, with its port's slot.
constexpr uint32_t kGuestFlag = 0x4000;
/// In the VLAN tag of a held frame that has crossed its bridge, beside its guest port's slot.
constexpr uint32_t kBridgedFlag = 0x2000;
/// The VLAN tag of a held packet that had kTransmitHoldMark.
constexpr uint32_t kTransmitTag = 0x4000;
/// Packets that have not left the segmenter after this time were dropped in it.
constexpr uint64_t kSegmenterTimeoutNs = 1'000'000'000;
/// A bridge gives frames to 01:80:c2:00:00:01-0f to the host's stack, on the port itself.
constexpr MacAddress kSpanningTreeGroup = 0x0180c2000000;

using State = volatile SteeringState;
using Slot = volatile SteeringSlot;

struct Addresses {
  MacAddress destination;
  MacAddress source;
};

Addresses load_addresses(const __sk_buff* skb) {
  alignas(8) uint8_t header[12];
  load_bytes(skb, 0, header, sizeof header);
  return {load_mac(header), load_mac(header + 6)};
}

/// True for IPv6 with an extension header that can precede or be a fragment header, except for the
/// hop-by-hop header of MLD.
bool may_be_ipv6_fragment(const __sk_buff* skb) {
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

bool is_group_address(MacAddress mac) { return (mac >> 40 & 1) != 0; }
bool is_link_local_group(MacAddress mac) { return mac - kSpanningTreeGroup - 1 < 15; }

int count_drop(State& state, SteeringCounter counter) {
  __sync_fetch_and_add(&state.drop_counts[counter], 1);
  return kDrop;
}

bool consume_released_mark(__sk_buff* skb) {
  if (skb->mark != kReleasedMark) {
    return false;
  }
  skb->mark = 0;
  return true;
}

bool consume_released_mark_on_ingress(__sk_buff* skb, State& state) {
  if (!consume_released_mark(skb)) {
    return false;
  }
  __sync_fetch_and_add(&state.gate, -kGateBacklogIncrement);
  return true;
}

/// If this returns true, the caller must call finish_hold().
bool begin_hold(volatile uint64_t& gate, uint64_t packet_count) {
  if ((__sync_fetch_and_add(&gate, packet_count * kGateIncrement + kGateBacklogIncrement) &
       kGateClosed) != 0) {
    return true;
  }
  __sync_fetch_and_add(&gate, -kGateBacklogIncrement);
  return false;
}

/// A hold queue has no qdisc, so it has every segment of the clone before the gate can open.
int finish_hold(__sk_buff* skb, volatile uint64_t& gate, uint32_t hold_ifindex, uint32_t tag) {
  if (push_vlan(skb, swap_big_endian(kEtherTypeVlan), tag) == 0) {
    send_clone(skb, hold_ifindex);
  }
  __sync_fetch_and_add(&gate, -kGateBacklogIncrement);
  return kDrop;
}

bool claim_hold(State& state, uint64_t packet_count) {
  return (state.gate & kGateClosed) != 0 && get_time_ns() < state.gate_deadline_ns &&
         begin_hold(state.gate, packet_count);
}

int hold_packet(__sk_buff* skb, State& state, uint32_t tag) {
  return finish_hold(skb, state.gate, state.hold_queue_ifindex, tag);
}

int return_to_device(uint32_t slot_index) {
  Slot* slot = find_value(slot_map, slot_index);
  return slot != nullptr ? redirect_packet(slot->ifindex, BPF_F_INGRESS) : kDrop;
}

int send_to_relay(State& state, Slot& source) {
  const uint32_t relay_ifindex = source.relay_ifindex;
  return relay_ifindex != 0 ? redirect_packet(relay_ifindex, 0) : count_drop(state, kNoPort);
}

/// For a packet whose device is about to get its clsact qdisc.
int hold_or_transmit(__sk_buff* skb, State& state) {
  const SteeringDevice* hold_queue = find_value(device_map, state.hold_queue_ifindex);
  if (hold_queue == nullptr) {
    return kDrop;
  }
  skb->mark = 0;
  return claim_hold(state, 1) ? hold_packet(skb, state, kTransmitTag)
                              : redirect_packet(hold_queue->tunnel_ifindex, 0);
}

int release_packet(__sk_buff* skb, State& state, const SteeringDevice& hold_queue) {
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
uint32_t find_hold_device(HoldDeviceIndex index) {
  const uint32_t* ifindex = find_value(hold_device_map, index);
  return ifindex != nullptr ? *ifindex : 0;
}

volatile uint64_t* find_new_port_gate(uint32_t slot_index) {
  NewPortGates* gates = find_value(new_port_map, 0);
  return gates != nullptr ? &gates->gates[slot_index & kSlotMask] : nullptr;
}

/// Pushes three VLAN tags. The caller pushes the upper half of `port_ifindex`.
bool push_inner_port_tags(__sk_buff* skb, uint32_t port_ifindex, uint32_t vni) {
  return push_vlan(skb, swap_big_endian(kEtherTypeVlan), vni & 0xffff) == 0 &&
         push_vlan(skb, swap_big_endian(kEtherTypeVlan), vni >> 16) == 0 &&
         push_vlan(skb, swap_big_endian(kEtherTypeVlan), port_ifindex & 0xffff) == 0;
}

/// Returns kContinue unless the frame has to wait for the identification of its port, or behind
/// those that do.
int hold_if_new_port(__sk_buff* skb, uint32_t slot_index, uint32_t vni) {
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
int return_to_held_port(__sk_buff* skb, uint32_t port_ifindex) {
  return skb->vlan_present != 0 && skb->vlan_tci == (port_ifindex & 0xffff) && pop_vlan(skb) == 0
             ? redirect_packet(port_ifindex, 0)
             : kDrop;
}

int return_to_new_port(__sk_buff* skb) {
  const uint32_t slot_index = skb->vlan_tci & kSlotMask;
  volatile uint64_t* gate = find_new_port_gate(slot_index);
  if (gate == nullptr || skb->vlan_present == 0 || pop_vlan(skb) != 0) {
    return kDrop;
  }
  skb->mark = kNewPortMark;
  __sync_fetch_and_add(gate, kGateBacklogIncrement);
  return return_to_device(slot_index);
}

bool has_segmenter_mark(const __sk_buff* skb) {
  return (skb->mark & ~(kCountedFlag | kMergedFlag | kSlotMask)) == kSegmenterMark;
}

/// True if GRO or a sender behind a veth pair has made one inner packet of several. The datagrams
/// of outer UDP segmentation each have their own inner header, and overlayd's socket splits those.
bool is_merged_inside_tunnel(const __sk_buff* skb, uint32_t frame_offset) {
  if (skb->gso_size == 0) {
    return false;
  }
  alignas(8) uint8_t frame[kEthernetHeaderSize + 6];
  load_bytes(skb, frame_offset, frame, sizeof frame);
  const uint8_t* ip = frame + kEthernetHeaderSize;
  const auto ether_type = load_big_endian<uint16_t>(ip - 2);
  const uint32_t ip_size = skb->len - frame_offset - kEthernetHeaderSize;
  if (ether_type == kEtherTypeIpv4) {
    return load_big_endian<uint16_t>(ip + 2) == ip_size;
  }
  return ether_type != kEtherTypeIpv6 ||
         load_big_endian<uint16_t>(ip + 4) + kIpv6HeaderSize == ip_size;
}

/// A UDP socket gets neither the segment size nor the unfinished checksum of an inner packet, so
/// those packets first cross the segmenter: a veth pair without offloads. An unmanaged peer's
/// checksum can be unfinished in any packet. A managed peer's packets follow a merged one to keep
/// the order.
uint32_t select_segmenter_mark(const __sk_buff* skb, State& state, uint16_t source_port,
                               uint32_t frame_offset, uint32_t packet_count) {
  const bool is_merged = is_merged_inside_tunnel(skb, frame_offset);
  const uint32_t mark = kSegmenterMark | (is_merged ? kMergedFlag : 0);
  if (!is_lane_port(source_port)) {
    return mark;
  }
  if (!is_merged && state.segmenter_packet_count <= 0) {
    return 0;
  }
  const uint64_t merged_packet_time_ns = state.merged_packet_time_ns;
  const uint64_t now = get_time_ns();
  if (now > merged_packet_time_ns + kSegmenterTimeoutNs) {
    state.segmenter_packet_count = 0;
  }
  if (is_merged) {
    state.merged_packet_time_ns = now;
  }
  __sync_fetch_and_add(&state.segmenter_packet_count, packet_count);
  return mark | kCountedFlag;
}

/// `tunnel` is a packet's UDP and VXLAN headers.
bool is_control_message(const uint8_t* tunnel) {
  return load_big_endian<uint32_t>(tunnel + 12) >> 8 == kManagementVni;
}

/// `ip` is the outer IPv4 header, and `tunnel` the UDP and VXLAN headers of a tenant packet.
void track_peer_owner(State& state, const uint8_t* ip, const uint8_t* tunnel) {
  // A kernel with a wide ip_local_port_range uses the lanes' ports too, but by default without DF.
  const bool is_from_daemon = is_lane_port(load_big_endian<uint16_t>(tunnel)) &&
                              (load_big_endian<uint16_t>(ip + 6) & kDontFragment) != 0;
  const SteeringOwner owner = is_from_daemon ? kOwnerDaemon : kOwnerKernel;
  const auto peer = load_big_endian<Ipv4Address>(ip + 12);
  const SteeringOwner* previous = find_value(peer_map, peer);
  if (previous != nullptr && *previous == owner) {
    return;
  }
  // A peer's first packet follows none, so it need not make the workers wait. The count is first,
  // so that a CPU that sees the new owner also sees the new epoch.
  if (previous != nullptr) {
    __sync_fetch_and_add(&state.peer_change_count, 1);
  }
  set_value(peer_map, peer, owner);
}

/// Writes the arrival epoch and overlayd's UDP port.
int send_to_daemon(__sk_buff* skb, State& state, uint32_t udp_offset, const uint8_t* ip,
                   const uint8_t* tunnel) {
  if (!is_control_message(tunnel)) {
    track_peer_owner(state, ip, tunnel);
  }
  const auto old_word = load_big_endian<uint32_t>(tunnel + kUdpHeaderSize);
  const auto word = swap_big_endian<uint32_t>((old_word & ~kArrivalEpochMask) |
                                              make_arrival_epoch(state.peer_change_count));
  replace_l4_checksum(skb, udp_offset + 6, swap_big_endian(old_word), word,
                      BPF_F_MARK_MANGLED_0 | sizeof word);
  store_bytes(skb, udp_offset + kUdpHeaderSize, &word, sizeof word, 0);
  const auto port = swap_big_endian<uint16_t>(state.receive_port);
  replace_l4_checksum(skb, udp_offset + 6, swap_big_endian(kVxlanUdpPort), port,
                      BPF_F_MARK_MANGLED_0 | sizeof port);
  store_bytes(skb, udp_offset + 2, &port, sizeof port, 0);
  return kContinue;
}

int receive_from_uplink(__sk_buff* skb, State& state, const SteeringDevice& device) {
  alignas(8) uint8_t ip[kIpv4HeaderSize];
  if (skb->protocol != swap_big_endian(kEtherTypeIpv4) ||
      load_bytes(skb, kEthernetHeaderSize, ip, sizeof ip) != 0 || ip[9] != kProtocolUdp ||
      load_big_endian<uint32_t>(ip + 16) != state.host_address ||
      (load_big_endian<uint16_t>(ip + 6) & kFragmentOffsetMask) != 0) {
    return kContinue;
  }
  const uint32_t udp_offset = kEthernetHeaderSize + (ip[0] & 0x0f) * 4;
  alignas(8) uint8_t tunnel[kUdpHeaderSize + 8];
  if (load_bytes(skb, udp_offset, tunnel, sizeof tunnel) != 0 ||
      load_big_endian<uint16_t>(tunnel + 2) != kVxlanUdpPort) {
    return kContinue;
  }
  if (has_segmenter_mark(skb)) {
    if ((skb->mark & kCountedFlag) != 0 && state.segmenter_packet_count > 0) {
      __sync_fetch_and_add(&state.segmenter_packet_count, -1);
    }
    // GRO has verified the outer checksums, and Linux 6.1 gives the segments wrong ones.
    if ((skb->mark & kMergedFlag) != 0) {
      const uint16_t no_checksum = 0;
      store_bytes(skb, udp_offset + 6, &no_checksum, sizeof no_checksum, 0);
    }
    skb->mark = 0;
    return send_to_daemon(skb, state, udp_offset, ip, tunnel);
  }
  // Control messages always reach overlayd: it may need a lease in order to flush its frames.
  const bool is_control = is_control_message(tunnel);
  const uint32_t packet_count = skb->gso_size != 0 && skb->gso_segs != 0 ? skb->gso_segs : 1;
  if (!is_control && !consume_released_mark_on_ingress(skb, state) &&
      claim_hold(state, packet_count)) {
    return hold_packet(skb, state, device.slot);
  }
  if (!is_control && state.owner == kOwnerKernel) {
    return kContinue;
  }
  if (const uint32_t mark = select_segmenter_mark(skb, state, load_big_endian<uint16_t>(tunnel),
                                                  udp_offset + sizeof tunnel, packet_count)) {
    skb->mark = mark | device.slot;
    return redirect_packet(state.segmenter_ifindex, 0);
  }
  return send_to_daemon(skb, state, udp_offset, ip, tunnel);
}

bool is_further_address(const SteeringDevice& device, Slot& slot, MacAddress mac) {
  return find_value(address_map, {mac, device.vni, device.slot}) != nullptr ||
         (slot.is_gateway != 0 && find_value(address_map, {mac, device.vni, 0}) == nullptr);
}

bool store_address(__sk_buff* skb, uint32_t offset, MacAddress mac) {
  alignas(8) uint8_t address[6];
  store_mac(address, mac);
  return store_bytes(skb, offset, address, sizeof address, 0) == 0;
}

void annotate_frame(__sk_buff* skb, uint64_t annotation) { store_address(skb, 6, annotation); }

/// Call for a frame from `mac` that enters the bridge through the port of `slot_index`.
void record_learned_port(uint32_t vni, MacAddress mac, uint32_t slot_index) {
  const AddressKey key = {mac, vni, 0};
  if (const uint32_t* owner = find_value(address_map, key); owner == nullptr || *owner != 0) {
    return;
  }
  if (const uint32_t* last = find_value(learned_map, key); last == nullptr || *last != slot_index) {
    set_value(learned_map, key, slot_index);
  }
}

/// The sender has chosen the guest of `relay` for a shared `destination`, but the bridge may have
/// learned that address on another port. The frame then crosses the bridge with the guest's primary
/// address. Returns the receiver's bits of tc_index.
uint32_t replace_destination(__sk_buff* skb, const SteeringDevice& relay, MacAddress destination) {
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

/// Undoes replace_destination(). Returns false if the frame is not for the guest of `port`.
bool restore_destination(__sk_buff* skb, const SteeringDevice& port) {
  Slot* slot = find_value(slot_map, port.slot);
  const MacAddress* destination =
      find_value(replaced_map, {skb->tc_index % kAddressIndexCount, port.vni, port.slot});
  return slot != nullptr && destination != nullptr &&
         load_addresses(skb).destination == slot->mac && store_address(skb, 0, *destination);
}

/// False if overlayd is down, or of release 0.3.0, which has no such device.
bool reads_dynamic_indexes() { return find_hold_device(kNewPortHoldDevice) != 0; }

/// Returns an index for the unlisted address `mac` of the gateway on `port`, or 0 if none is free.
/// An index gets another address only when no relay can have a frame with it any more.
uint64_t assign_dynamic_index(const SteeringDevice& port, MacAddress mac) {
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
uint64_t find_annotation(const SteeringDevice& origin, Slot& source, MacAddress mac) {
  if (mac == source.mac) {
    return make_annotation(0);
  }
  if (const uint32_t* index = find_value(address_map, {mac, origin.vni, origin.slot})) {
    return make_annotation(*index);
  }
  const uint64_t index =
      source.is_gateway != 0 && reads_dynamic_indexes() ? assign_dynamic_index(origin, mac) : 0;
  return index != 0 ? make_annotation(index) : 0;
}

/// A bridge silently drops a frame that exceeds the MTU of its VXLAN device, and Linux limits that
/// of a device with `dev`. overlayd gets a copy of such a frame only to signal it, unless it is for
/// one local guest. The frame itself goes on to the local guests.
void copy_if_oversize(__sk_buff* skb, const SteeringDevice& device, Slot& source,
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
bool may_be_from_host(const __sk_buff* skb, uint32_t vni, const Addresses& addresses) {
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

/// The source address is checked before the bridge learns it.
int receive_from_guest(__sk_buff* skb, State& state, const SteeringDevice& device) {
  // The previous classifier takes frames here. Later frames wait behind those that it has held.
  if (!consume_released_mark_on_ingress(skb, state) && state.holds_at_guest_ports &&
      claim_hold(state, 1)) {
    return hold_packet(skb, state, device.slot);
  }
  Slot* slot = find_value(slot_map, device.slot);
  if (slot == nullptr) {
    return kDrop;
  }
  const Addresses addresses = load_addresses(skb);
  const MacAddress mac = slot->mac;
  const bool is_own_address =
      mac != 0 && (addresses.source == mac || is_further_address(device, *slot, addresses.source));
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
    return count_drop(state, mac == 0 ? kNoPort : kSpoofedSource);
  }
  if (is_link_local_group(addresses.destination)) {
    return kDrop;
  }
  copy_if_oversize(skb, device, *slot, addresses);
  return kContinue;
}

bool is_bridged_to(const SteeringDevice& device, MacAddress source_mac) {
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
/// must the older frames that follow that guest itself after a move. overlayd of release 0.3.0
/// needs the latter, because it writes no owner change frame.
bool is_diverted_shared_source(const SteeringDevice& relay, MacAddress mac) {
  const uint32_t* learned = find_value(learned_map, {mac, relay.vni, 0});
  const uint32_t slot_index = learned != nullptr ? *learned : 0;
  if (slot_index == 0 || (slot_index == relay.slot && !reads_dynamic_indexes()) ||
      find_value(address_map, {mac, relay.vni, slot_index}) == nullptr) {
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
bool is_local_gateway_source(uint32_t vni, MacAddress mac) {
  const uint32_t* slot_index = find_value(address_map, {kGatewayKeyMac, vni, 0});
  Slot* gateway = slot_index != nullptr ? find_value(slot_map, *slot_index) : nullptr;
  return gateway != nullptr && gateway->location >= kArrived &&
         find_value(address_map, {mac, vni, 0}) == nullptr;
}

/// overlayd sends a too-big reply from the oversize frame's destination `mac`, which a local guest
/// may share. Returns true if such a reply would teach the bridge that `mac` is remote.
bool would_too_big_reply_move_address(const __sk_buff* skb, uint32_t vni, MacAddress mac) {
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

int receive_from_relay(__sk_buff* skb, State& state, const SteeringDevice& device) {
  if (state.owner == kOwnerPreviousClassifier) {
    return kContinue;
  }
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
    return redirect_packet(device.tunnel_ifindex, BPF_F_INGRESS);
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
  return redirect_packet(device.tunnel_ifindex, BPF_F_INGRESS);
}

/// The bridge passes a frame's copies to their ports in one run on one CPU. The ingress hook marks
/// the start of the next frame, unless a shaper lies between it and the bridge.
///
/// After conntrack has reassembled a datagram, each port gets all its fragments before the next
/// port gets any. They count as one frame.
CurrentFrame* get_current_frame(const __sk_buff* skb, State& state) {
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
bool claim_frame(const __sk_buff* skb, CurrentFrame& frame) {
  if (frame.claiming_ifindex == 0) {
    frame.claiming_ifindex = skb->ifindex;
  }
  return frame.claiming_ifindex == skb->ifindex;
}

/// The hold is here, after any shaper that has delayed the frame.
int send_to_tunnel(__sk_buff* skb, State& state, const SteeringDevice* origin) {
  Slot* source = origin != nullptr && origin->role == kRoleGuest
                     ? find_value(slot_map, origin->slot)
                     : nullptr;
  if (source != nullptr && !state.holds_at_guest_ports && claim_hold(state, 1)) {
    return hold_packet(skb, state, origin->slot | kBridgedFlag);
  }
  if (consume_released_mark(skb) || state.owner == kOwnerKernel) {
    return kContinue;
  }
  if (source == nullptr) {
    return kDrop;
  }
  CurrentFrame* frame = get_current_frame(skb, state);
  if (frame == nullptr) {
    return kDrop;
  }
  const Addresses addresses = load_addresses(skb);
  if (!is_group_address(addresses.destination)) {
    if (!claim_frame(skb, *frame)) {
      return kDrop;
    }
  } else if (const uint64_t annotation = find_annotation(*origin, *source, addresses.source)) {
    annotate_frame(skb, annotation | frame->generation);
  }
  return send_to_relay(state, *source);
}

/// Returns kContinue if the bridge delivers the frame itself.
int divert_if_moving(__sk_buff* skb, State& state, const SteeringDevice& device,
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
  if (!is_annotated && source.location >= kArrived && destination.location >= kArrived &&
      !reads_dynamic_indexes()) {
    return kContinue;
  }
  // overlayd needs only one copy of a unicast frame that the bridge floods.
  if (!is_broadcast && ((addresses.destination != destination.mac &&
                         !is_further_address(device, destination, addresses.destination)) ||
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
bool is_receiver(uint32_t tc_index, uint32_t slot_index) {
  if ((tc_index & kReceiverSetFlag) == 0) {
    return tc_index == (kDeliveryFlag | slot_index);
  }
  const volatile ReceiverSets* sets = find_value(receiver_map, 0);
  return sets != nullptr &&
         (sets->slots[tc_index % kReceiverSetCount][(slot_index & kSlotMask) / 64] >>
              slot_index % 64 &
          1) != 0;
}

/// Returns the device through which the frame has entered the bridge of `device`, or null.
///
/// After conntrack has reassembled an IPv6 datagram, its new fragments have no ingress_ifindex.
/// They keep tc_index, which an ingress qdisc may have overwritten with its class.
const SteeringDevice* find_origin(const __sk_buff* skb, const SteeringDevice& device) {
  uint32_t ifindex = skb->ingress_ifindex;
  if (ifindex == 0 && (skb->tc_index & kDeliveryFlag) == 0) {
    uint32_t slot_index = 0;
    if ((skb->tc_index & ~kSlotMask) == kGuestFlag) {
      slot_index = skb->tc_index & kSlotMask;
    } else if (may_be_ipv6_fragment(skb)) {
      const uint32_t* last = find_value(fragment_map, {load_addresses(skb).source, device.vni, 0});
      slot_index = last != nullptr ? *last : 0;
    }
    Slot* slot = find_value(slot_map, slot_index);
    ifindex = slot != nullptr ? slot->ifindex : 0;
  }
  // A port that has moved to another bridge has no origin until overlayd has identified it again.
  const SteeringDevice* origin = find_value(device_map, ifindex);
  return origin != nullptr && origin->vni == device.vni ? origin : nullptr;
}

/// A filter on a VXLAN device's ingress overwrites tc_index with its class, so a frame from
/// overlayd crosses the bridge with a copy in its priority.
void save_tc_index(__sk_buff* skb) {
  if ((skb->tc_index & kDeliveryFlag) != 0) {
    skb->priority = kSavedIndexPriority | skb->tc_index;
  }
}

void restore_tc_index(__sk_buff* skb) {
  if (skb->priority >> 16 == kSavedIndexPriority >> 16) {
    skb->tc_index = skb->priority & 0xffff;
    skb->priority = 0;
  }
}

int send_to_guest(__sk_buff* skb, State& state, const SteeringDevice& device,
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
  const bool is_denied =
      (destination->denied_sources[source_index / 64] >> source_index % 64 & 1) != 0;
  return is_denied ? count_drop(state, kDeniedByRules) : kContinue;
}

/// The hold follows the rules, so a released frame passes without them.
int send_or_hold_for_guest(__sk_buff* skb, State& state, const SteeringDevice& device,
                           const SteeringDevice* origin) {
  volatile PortHold* hold = find_value(port_gate_map, 0);
  if (hold == nullptr || hold->port_ifindex != skb->ifindex) {
    return send_to_guest(skb, state, device, origin);
  }
  if (const SteeringDevice* ingress = find_value(device_map, skb->ingress_ifindex);
      ingress != nullptr && ingress->role == kRolePortHold) {
    return kContinue;
  }
  const int action = send_to_guest(skb, state, device, origin);
  if (action != kContinue || (hold->gate & kGateClosed) == 0) {
    return action;
  }
  const uint32_t hold_ifindex = find_hold_device(kPortHoldDevice);
  if (hold_ifindex == 0 || !begin_hold(hold->gate, 1)) {
    return action;
  }
  // The gate may have closed for another port since the first check. It cannot from here on.
  if (hold->port_ifindex != skb->ifindex) {
    __sync_fetch_and_add(&hold->gate, -kGateBacklogIncrement);
    return action;
  }
  return finish_hold(skb, hold->gate, hold_ifindex, skb->ifindex & 0xffff);
}

/// An ifb device returns a frame to the egress whose filter has redirected it. That filter runs
/// after this program, which has therefore accepted the frame already.
bool is_from_shaper(const __sk_buff* skb) {
  const SteeringDevice* ingress = find_value(device_map, skb->ingress_ifindex);
  return ingress != nullptr && ingress->role == kRoleShaper;
}

/// True if the frame has entered the bridge through a port without the ingress program.
bool is_from_unattached_port(const __sk_buff* skb, State& state, const SteeringDevice* origin) {
  if (state.owner != kOwnerDaemon) {
    return false;
  }
  if (origin == nullptr) {
    return skb->ingress_ifindex != 0 && skb->mark != kReleasedMark &&
           find_value(device_map, skb->ingress_ifindex) == nullptr;
  }
  // A port gets its entry in device_map before its programs.
  Slot* source = origin->role == kRoleGuest ? find_value(slot_map, origin->slot) : nullptr;
  if (source == nullptr || source->mac != 0) {
    return false;
  }
  volatile uint64_t* gate = find_new_port_gate(origin->slot);
  return gate != nullptr && (*gate & kGateClosed) != 0;
}

/// Holds one of the bridge's copies.
int hold_unattached_port_frame(__sk_buff* skb, State& state, uint32_t vni) {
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

}  // namespace
#pragma clang attribute pop

extern "C" [[gnu::section("tc")]] int overlay_ingress(__sk_buff* skb) {
  State* state = find_value(state_map, 0);
  const SteeringDevice* device = find_value(device_map, skb->ifindex);
  if (state == nullptr || device == nullptr) {
    return kContinue;
  }
  switch (device->role) {
    case kRoleUplink:
      return receive_from_uplink(skb, *state, *device);
    case kRoleGuest:
      return receive_from_guest(skb, *state, *device);
    case kRoleRelay:
      return receive_from_relay(skb, *state, *device);
    case kRoleTunnel:
      save_tc_index(skb);
      return kContinue;
    case kRoleBridge:
      return state->owner == kOwnerKernel ? kContinue : kDrop;
    case kRoleHoldQueue:
      return release_packet(skb, *state, *device);
    case kRolePortHold:
      return return_to_held_port(skb, device->tunnel_ifindex);
    case kRoleNewPortHold:
      return return_to_new_port(skb);
    case kRoleSegmenter:
      return has_segmenter_mark(skb) ? return_to_device(skb->mark & kSlotMask) : kDrop;
    default:
      return kContinue;
  }
}

extern "C" [[gnu::section("tc")]] int overlay_egress(__sk_buff* skb) {
  State* state = find_value(state_map, 0);
  const SteeringDevice* device = find_value(device_map, skb->ifindex);
  if (state == nullptr || device == nullptr) {
    return kContinue;
  }
  if (device->role == kRoleSegmenter && skb->mark == kTransmitHoldMark) {
    return hold_or_transmit(skb, *state);
  }
  // At a guest's port, a frame from a macvlan device above the bridge would look like the reply of
  // a `reject` rule. Those replies and the bridge's own queries do not pass this hook.
  if (device->role == kRoleBridge) {
    // Ifindex 0 discards the frame. kDrop would also fail the sender's system call.
    return state->owner == kOwnerDaemon ? redirect_packet(0, 0) : kContinue;
  }
  restore_tc_index(skb);
  const SteeringDevice* origin = find_origin(skb, *device);
  if (device->role == kRoleGuest && origin == nullptr && is_from_shaper(skb)) {
    return kContinue;
  }
  if (device->role != kRoleSegmenter && is_from_unattached_port(skb, *state, origin)) {
    return hold_unattached_port_frame(skb, *state, device->vni);
  }
  switch (device->role) {
    case kRoleTunnel:
      return send_to_tunnel(skb, *state, origin);
    case kRoleGuest:
      return send_or_hold_for_guest(skb, *state, *device, origin);
    default:
      return kDrop;
  }
}
