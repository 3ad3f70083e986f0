// The maps that steering.bpf.cc shares with overlayd and overlay-adopt.
#pragma once

#include <compare>
#include <cstdint>

#include "wire/format.h"

namespace overlay::bridge {

/// The layout of these maps. They stay in the kernel while the programs are upgraded.
inline constexpr uint32_t kSteeringVersion = 4;

/// Each uplink and guest port has a slot. A held packet carries its slot as a VLAN ID.
inline constexpr uint32_t kSlotCount = 4095;
inline constexpr uint32_t kFirstUplinkSlot = 1;
inline constexpr uint32_t kFirstGuestSlot = 17;

/// Bit 0 of SteeringState::gate.
inline constexpr uint64_t kHoldActive = 1;
/// Added to SteeringState::gate for each held packet.
inline constexpr uint64_t kHoldIncrement = 2;
/// Added to SteeringState::gate while a released packet is on its way back to its device's ingress.
/// With receive packet steering, it waits in another CPU's backlog. Also added while a packet is on
/// its way to a hold queue, which can get it as any number of segments.
inline constexpr uint64_t kHoldBacklogIncrement = uint64_t{1} << 40;

/// skb->mark of a packet that nftables forwards to the segmenter. See clsact_qdisc.h.
inline constexpr uint32_t kTransmitHoldMark = 0x4f564c54;

/// The forwarder that gets the host's tunnel traffic.
enum SteeringOwner : uint32_t {
  kOwnerKernel,
  kOwnerDaemon,
};

enum SteeringRole : uint32_t {
  kRoleUplink,
  kRoleGuest,
  /// A VXLAN device.
  kRoleTunnel,
  kRoleBridge,
  kRoleRelay,
  kRoleHoldQueue,
  kRoleSegmenter,
  /// See port_queues.h.
  kRolePortHold,
  /// See new_port_hold.h.
  kRoleNewPortHold,
  /// An ifb device.
  kRoleShaper,
  /// A port without the programs that is known to have no adopted VM. See other_bridges.h.
  kRoleOtherPort,
};

/// The keys of hold_device_map.
enum HoldDeviceIndex : uint32_t { kPortHoldDevice, kNewPortHoldDevice, kHoldDeviceCount };

/// SteeringDevice::vni of a bridge and of its VXLAN device if each of their VLANs is a network.
inline constexpr uint32_t kAnyVni = 1 << 24;

/// SteeringDevice::slot of a bridge whose VXLAN port has `neigh_suppress`.
inline constexpr uint32_t kLearnsNeighbors = 1;

struct SteeringDevice {
  SteeringRole role;
  /// Of an uplink or a guest port. A relay has that of its guest port, or 0. A bridge has
  /// kLearnsNeighbors or 0.
  uint32_t slot;
  uint32_t vni;
  /// Of a relay or a bridge: the VXLAN device of its network, or 0. Of kRolePortHold: the port.
  /// Of a VXLAN device: its MTU if a lower device limits that, or 0.
  /// Of kRoleHoldQueue: the device for the packets with kTransmitHoldMark.
  /// Of kRoleOtherPort: its bridge.
  /// Of a guest port: get_carrier_id() when its identity was last checked, or 0.
  uint32_t tunnel_ifindex;
  /// Of a VXLAN device whose MTU was raised.
  uint32_t original_mtu;

  bool operator==(const SteeringDevice&) const = default;
};

/// Only residents exchange frames through the bridge. All other frames pass through overlayd.
enum GuestLocation : uint32_t {
  kRemote,
  /// The guest runs on the other host of its move. A frame from it means that it has arrived.
  kArriving,
  /// overlayd is about to write the guest's forwarding entry.
  kArrived,
  kLocal,
};

/// SteeringSlot::diversion has a generation in bits 0-31, a round in 32-39, and then a count.
inline constexpr uint64_t kRoundIncrement = uint64_t{1} << 32;
inline constexpr uint64_t kDivertedIncrement = uint64_t{1} << 40;

/// One bit for each slot.
inline constexpr uint32_t kSlotWordCount = (kSlotCount + 63) / 64;

struct SteeringSlot {
  /// The VM's address, or 0 while the port is not identified.
  uint64_t mac;
  /// The last source address other than `mac`. An unidentified port prefers that of a VM.
  uint64_t claimed_mac;
  /// Frames to and from guests that have moved here after this generation are diverted to the
  /// relay. The count of those packets is in the same word, so that a compare-and-swap advances the
  /// generation only if overlayd has delivered them all. A new round resets the count.
  uint64_t diversion;
  /// The half-open interval of SteeringState::generation in which the guest is a resident. It
  /// begins at 0 unless the guest has moved here.
  uint32_t first_generation;
  uint32_t end_generation;
  /// 0 in a free slot.
  uint32_t ifindex;
  uint32_t relay_ifindex;
  /// The VXLAN device of the port's bridge.
  uint32_t tunnel_ifindex;
  /// The guest may send from any address that no VM of its network has.
  uint32_t is_gateway;
  GuestLocation location;
  /// The guest has sent a frame from `mac`.
  uint32_t is_confirmed;
  /// One bit for each slot of which the rules deny some frames to this one. It applies while the
  /// network is not in the PolicyDirectory, and in the programs of release 0.4.0.
  uint64_t denied_sources[kSlotWordCount];
};

[[gnu::always_inline]] inline bool was_resident(const volatile SteeringSlot& slot,
                                                uint32_t generation) {
  return generation < slot.end_generation && generation >= slot.first_generation;
}

/// `diversion` is a value of that field of `source`.
[[gnu::always_inline]] inline bool is_bridged(const volatile SteeringSlot& source,
                                              const volatile SteeringSlot& destination,
                                              uint64_t diversion) {
  const auto generation = static_cast<uint32_t>(diversion);
  return source.location == kLocal && destination.location == kLocal &&
         generation >= source.first_generation && generation >= destination.first_generation;
}

/// An annotation replaces the source of a frame in a relay, unless its address has no index. That
/// of the tunnel's copy of a broadcast has the generation whose residents got a copy from the
/// bridge.
inline constexpr uint64_t kAnnotationFlag = uint64_t{1} << 40;
/// That of a diverted frame has the round in bits 0-7, the count in 8-23 and the destination's
/// slot.
inline constexpr uint64_t kDivertedFlag = uint64_t{1} << 41;

/// In place of that slot, if the frame exceeds the VXLAN device's MTU, which is in bits 0-23.
inline constexpr uint64_t kOversizeSlot = kSlotCount;

/// Bits 36-39 and 42-47 have the index of the replaced address, which is 0 for the primary one.
inline constexpr uint32_t kAddressIndexCount = 1024;
/// In an oversize frame, for an address without an index. The address is then at
/// kUnlistedAddressOffset, behind the bytes that a signal quotes.
inline constexpr uint32_t kUnlistedAddressIndex = kAddressIndexCount - 1;
inline constexpr uint32_t kUnlistedAddressOffset = 1290;
/// The classifier gives a gateway's unlisted addresses the indexes from here to
/// kUnlistedAddressIndex. A VM's old and new `extra_macs` together take at most 512.
inline constexpr uint32_t kFirstDynamicAddressIndex = 576;
/// A value of unlisted_map has an address in bits 0-47, and above them the time of its last use.
inline constexpr uint64_t kMacMask = 0xffffffffffff;

[[gnu::always_inline]] inline uint64_t make_annotation(uint64_t address_index) {
  return kAnnotationFlag | (address_index & 0xf) << 36 | address_index >> 4 << 42;
}
[[gnu::always_inline]] inline uint64_t make_diversion_bits(uint64_t diversion, uint64_t slot) {
  return kDivertedFlag | slot << 24 | (diversion >> 32 & 0xffffff);
}
inline uint32_t get_annotated_slot(uint64_t annotation) { return annotation >> 24 & 0xfff; }
inline uint32_t get_address_index(uint64_t annotation) {
  return (annotation >> 36 & 0xf) | annotation >> 42 << 4;
}

/// With `slot` 0, the key of an address that a VM has. Its value is the slot of the only port that
/// may use it, or 0. With a port's slot, the key of a further address of that port. Its value is
/// the address's index.
struct AddressKey {
  uint64_t mac;
  uint32_t vni;
  uint32_t slot;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
  auto operator<=>(const AddressKey&) const = default;
};

/// The address of a key with slot 0 that exists if a local guest is a gateway of the network. Its
/// value is the slot of that guest's port, or 0.
inline constexpr uint64_t kGatewayKeyMac = 0xffffffffffff;

/// A bridge floods a group-addressed frame, so overlayd writes one copy for several guests. That
/// copy has the group bit in its source address, and the index of their set in a VLAN tag.
inline constexpr uint32_t kReceiverSetCount = 1024;

struct ReceiverSets {
  /// The sets are a ring, and this is the number of the next one to be written.
  uint64_t next_number;
  uint64_t slots[kReceiverSetCount][kSlotWordCount];
};

/// The guest port whose frames go to a device with kRolePortHold.
struct PortHold {
  /// As SteeringState::gate.
  uint64_t gate;
  uint32_t port_ifindex;
};

/// By slot, as SteeringState::gate. A closed one holds the frames from the port, each with the
/// port's ifindex in two VLAN tags.
struct NewPortHolds {
  uint64_t gates[kSlotCount + 1];
};

enum SteeringCounter : uint32_t { kSpoofedSource, kDeniedByRules, kNoPort, kSteeringCounterCount };

/// A value of guest_drop_map, whose keys are the VMs' primary addresses with slot 0.
struct GuestDrops {
  uint64_t sent_count;
  uint64_t received_count;

  bool operator==(const GuestDrops&) const = default;
};

inline constexpr uint32_t kBacklogCountSize = 8;

struct SteeringState {
  uint32_t version;
  SteeringOwner owner;
  /// Holds the received packets of an owner change, or those for a device that gets its qdisc. It
  /// has kHoldActive and the two counts of packets in one word, so that a compare-and-swap opens it
  /// only if no packet was held since the last one was released.
  uint64_t gate;
  /// See datapath::BridgePort::get_backlog_count(). They start at any value.
  uint32_t backlog_counts[kBacklogCountSize];
  /// Packets of managed peers that are in the segmenter, and when a merged one last entered it.
  int64_t segmenter_packet_count;
  uint64_t merged_packet_time_ns;
  uint64_t drop_counts[kSteeringCounterCount];
  /// Counts the changes of the set of residents.
  uint32_t generation;
  /// See wire/arrival_phase.h.
  uint32_t peer_change_count;
  uint32_t unused_ifindex;
  uint32_t segmenter_ifindex;
  wire::Ipv4Address host_address;
  /// The UDP port on which overlayd receives VXLAN.
  uint16_t receive_port;
  /// A HookType.
  uint8_t hook_type;
  uint8_t unused_byte;
  /// A hand-back is detaching the classifier, so overlayd must not attach it.
  bool is_being_removed;
  /// The UDP port of the kernel's VXLAN devices. Release 0.4.0 leaves it 0.
  uint16_t vxlan_port;
  /// Identifies the programs that every device has.
  uint32_t program_checksum;
};

static_assert(sizeof(SteeringState) == 120, "new programs reuse the maps of kSteeringVersion");

}  // namespace overlay::bridge
