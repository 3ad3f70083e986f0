// The ingress of an uplink, which gives VXLAN packets to overlayd or to the kernel.
#pragma once

#include "bridge/classifier/owner_change.h"
#include "bridge/uplink_verdict.h"
#include "wire/arrival_phase.h"

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

inline bool has_segmenter_mark(const __sk_buff* skb) {
  return (skb->mark & ~(kCountedFlag | kMergedFlag | kOwnerChangeFlag | kSlotMask)) ==
         kSegmenterMark;
}

/// True if GRO or a sender behind a veth pair has made one inner packet of several. The datagrams
/// of outer UDP segmentation each have their own inner header, and overlayd's socket splits those.
inline bool is_merged_inside_tunnel(const __sk_buff* skb, uint32_t frame_offset) {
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
inline uint32_t select_segmenter_mark(const __sk_buff* skb, State& state, uint16_t source_port,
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

/// `ip` is the outer IPv4 header, and `tunnel` the UDP and VXLAN headers. Only a packet whose
/// source has reached overlayd before gets an arrival phase, because NAT may give another to a
/// different receiver. A peer's first packet follows none, so it needs no phase.
inline int send_to_daemon(__sk_buff* skb, State& state, uint32_t udp_offset, const uint8_t* ip,
                          const uint8_t* tunnel) {
  skb->tc_index = kVerdictDaemon;
  const auto peer = load_big_endian<Ipv4Address>(ip + 12);
  const SteeringOwner* previous = find_value(peer_map, peer);
  if (previous == nullptr) {
    return kContinue;
  }
  if (const SteeringOwner owner = get_sending_owner(tunnel);
      owner != *previous && !is_control_message(tunnel)) {
    // The count is first, so that a CPU that sees the new owner also sees the new phase.
    __sync_fetch_and_add(&state.peer_change_count, 1);
    set_value(peer_map, peer, owner);
  }
  const auto old_word = load_big_endian<uint32_t>(tunnel + kUdpHeaderSize);
  const auto word = swap_big_endian<uint32_t>((old_word & ~kArrivalPhaseMask) |
                                              make_arrival_phase(state.peer_change_count));
  replace_l4_checksum(skb, udp_offset + 6, swap_big_endian(old_word), word,
                      BPF_F_MARK_MANGLED_0 | sizeof word);
  store_bytes(skb, udp_offset + kUdpHeaderSize, &word, sizeof word, 0);
  return kContinue;
}

inline int send_to_kernel(__sk_buff* skb) {
  skb->tc_index = kVerdictKernel;
  return kContinue;
}

/// For the ingress of a VXLAN device. While overlayd is the owner, the device still gets the
/// packets for a multicast group or for another address of the host, and all while overlayd is
/// down. No rule has been applied to those.
inline int check_decapsulated_frame(__sk_buff* skb, State& state) {
  if (skb->tc_index == kVerdictKernel) {
    skb->tc_index = 0;
    return kContinue;
  }
  if ((skb->tc_index & kDeliveryFlag) != 0 || state.owner != kOwnerDaemon) {
    return kContinue;
  }
  if (uint64_t* count = find_value(kernel_drop_map, 0)) {
    __sync_fetch_and_add(count, 1);
  }
  return kDrop;
}

/// A value of detour_map. The others are the segmenter's marks, and 0 for no detour.
inline constexpr uint32_t kHoldDetour = 1;

inline uint64_t make_datagram_key(const uint8_t* ip) {
  return uint64_t{load_big_endian<Ipv4Address>(ip + 12)} << 16 | load_big_endian<uint16_t>(ip + 4);
}

inline void record_detour(const uint8_t* ip, uint32_t detour) {
  if ((load_big_endian<uint16_t>(ip + 6) & kMoreFragments) != 0) {
    set_value(detour_map, make_datagram_key(ip), detour);
  }
}

inline int send_to_segmenter(__sk_buff* skb, State& state, uint32_t mark, uint32_t packet_count) {
  skb->mark = mark;
  if (find_owner_hold_device() != 0) {
    skb->mark |= kOwnerChangeFlag;
    count_segmenter_packets(packet_count);
  }
  return redirect_packet(state.segmenter_ifindex, 0);
}

inline void count_segmenter_exit(const __sk_buff* skb, State& state) {
  if ((skb->mark & kOwnerChangeFlag) != 0) {
    count_segmenter_packets(-1);
  }
  if ((skb->mark & kCountedFlag) != 0 && state.segmenter_packet_count > 0) {
    __sync_fetch_and_add(&state.segmenter_packet_count, -1);
  }
}

/// Linux discards a datagram if over 64 fragments from its source arrive between two of its own
/// (ipfrag_max_dist). So a later fragment takes the detour of the first one, whose verdict the
/// reassembled packet keeps.
inline int follow_first_fragment(__sk_buff* skb, State& state, const SteeringDevice& device,
                                 const uint8_t* ip) {
  if (has_segmenter_mark(skb)) {
    count_segmenter_exit(skb, state);
    skb->mark = 0;
    skb->tc_index = kVerdictDaemon;
    return kContinue;
  }
  const uint32_t* entry = find_value(detour_map, make_datagram_key(ip));
  const uint32_t detour = entry != nullptr ? *entry : 0;
  if ((detour == kHoldDetour || skb->mark == kReleasedMark) &&
      hold_received_packet(skb, state, device.slot)) {
    return kDrop;
  }
  if (detour == 0 || detour == kHoldDetour) {
    return kContinue;
  }
  if ((detour & kCountedFlag) != 0) {
    __sync_fetch_and_add(&state.segmenter_packet_count, 1);
  }
  return send_to_segmenter(skb, state, detour | device.slot, 1);
}

inline int receive_from_uplink(__sk_buff* skb, State& state, const SteeringDevice& device) {
  alignas(8) uint8_t ip[kIpv4HeaderSize];
  // A packet has a verdict if another uplink lies below this one.
  if (skb->tc_index == kVerdictDaemon || skb->tc_index == kVerdictKernel ||
      skb->protocol != swap_big_endian(kEtherTypeIpv4) ||
      load_bytes(skb, kEthernetHeaderSize, ip, sizeof ip) != 0 || ip[9] != kProtocolUdp ||
      load_big_endian<uint32_t>(ip + 16) != state.host_address) {
    return kContinue;
  }
  if ((load_big_endian<uint16_t>(ip + 6) & kFragmentOffsetMask) != 0) {
    return follow_first_fragment(skb, state, device, ip);
  }
  const uint32_t udp_offset = kEthernetHeaderSize + (ip[0] & 0x0f) * 4;
  alignas(8) uint8_t tunnel[kTunnelHeaderSize];
  if (load_bytes(skb, udp_offset, tunnel, sizeof tunnel) != 0 ||
      !is_vxlan_packet(tunnel, state.vxlan_port)) {
    return kContinue;
  }
  if (has_segmenter_mark(skb)) {
    count_segmenter_exit(skb, state);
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
  const SteeringOwner owner = state.owner;
  if (!is_control && hold_received_packet(skb, state, device.slot)) {
    record_detour(ip, kHoldDetour);
    return kDrop;
  }
  if (!is_control && owner == kOwnerKernel) {
    record_detour(ip, 0);
    return send_to_kernel(skb);
  }
  const uint32_t mark = select_segmenter_mark(skb, state, load_big_endian<uint16_t>(tunnel),
                                              udp_offset + sizeof tunnel, packet_count);
  record_detour(ip, mark);
  if (mark != 0) {
    return send_to_segmenter(skb, state, mark | device.slot, packet_count);
  }
  return send_to_daemon(skb, state, udp_offset, ip, tunnel);
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
