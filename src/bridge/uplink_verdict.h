// What the classifier on an uplink has decided about a VXLAN packet. socket_redirect.bpf.cc carries
// it out. It is in skb->tc_index, which no netfilter rule reads or writes.
#pragma once

#include <linux/bpf.h>

#include <cstdint>

#include "bridge/steering_maps.h"
#include "wire/headers.h"

namespace overlay::bridge {

inline constexpr uint32_t kVerdictDaemon = 0x3f44;
inline constexpr uint32_t kVerdictKernel = 0x3f4b;
/// For the kernel's VXLAN device, with the bits of fast_path/receive_maps.h in the low byte.
inline constexpr uint32_t kVerdictAdmitted = 0x3e00;
/// skb->priority of such a packet, with a copy of its verdict.
inline constexpr uint32_t kAdmittedPriority = 0x4f580000;
/// skb->priority of a frame that an uplink's hook has decapsulated, with its VNI.
inline constexpr uint32_t kBypassPriority = 0x4e000000;

/// Returns 0 unless the fast path has admitted the packet.
[[gnu::always_inline]] inline uint32_t get_admitted_verdict(const __sk_buff* skb) {
  if (const uint32_t verdict = skb->tc_index; verdict >> 8 == kVerdictAdmitted >> 8) {
    return verdict;
  }
  const uint32_t priority = skb->priority;
  return priority >> 8 == (kAdmittedPriority | kVerdictAdmitted) >> 8 ? priority & 0xffff : 0;
}

/// The UDP and VXLAN headers of a packet.
inline constexpr uint32_t kTunnelHeaderSize = wire::kUdpHeaderSize + 8;

[[gnu::always_inline]] inline bool is_vxlan_packet(const uint8_t* tunnel, uint16_t vxlan_port) {
  constexpr uint8_t kValidVniFlag = 0x08;
  return wire::load_big_endian<uint16_t>(tunnel + 2) == vxlan_port &&
         (tunnel[wire::kUdpHeaderSize] & kValidVniFlag) != 0;
}

[[gnu::always_inline]] inline bool is_control_message(const uint8_t* tunnel) {
  return wire::load_big_endian<uint32_t>(tunnel + 12) >> 8 == wire::kManagementVni;
}

/// The forwarder that has sent a packet. overlayd sets no DF for a host that it takes as unmanaged,
/// so only the source port tells.
[[gnu::always_inline]] inline SteeringOwner get_sending_owner(const uint8_t* tunnel) {
  return wire::is_lane_port(wire::load_big_endian<uint16_t>(tunnel)) ? kOwnerDaemon : kOwnerKernel;
}

}  // namespace overlay::bridge
