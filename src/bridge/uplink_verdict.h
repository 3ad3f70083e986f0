// What the classifier on an uplink has decided about a VXLAN packet. socket_redirect.bpf.cc carries
// it out. It is in skb->tc_index, which no netfilter rule reads or writes.
#pragma once

#include <cstdint>

#include "bridge/steering_maps.h"
#include "wire/headers.h"

namespace overlay::bridge {

inline constexpr uint32_t kVerdictDaemon = 0x3f44;
inline constexpr uint32_t kVerdictKernel = 0x3f4b;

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
