// The ingress of an uplink, which gives tunnel packets to the fast path, overlayd or the kernel.
#pragma once

#include "bridge/classifier/owner_change.h"
#include "bridge/classifier/tunnel_features.h"
#include "bridge/fast_path/receive_admission.h"
#include "wire/arrival_phase.h"

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

inline bool has_segmenter_mark(const __sk_buff* skb) {
  return (skb->mark & ~(kCountedFlag | kMergedFlag | kOwnerChangeFlag | kSlotMask)) ==
         kSegmenterMark;
}

/// A UDP socket gets neither the segment size nor the unfinished checksum of an inner packet, so
/// those packets first cross the segmenter: a veth pair without offloads. An unmanaged peer's
/// checksum can be unfinished in any packet. A managed peer's packets follow one that has needed
/// the segmenter, to keep the order.
inline uint32_t select_segmenter_mark(__sk_buff* skb, State& state, const TunnelPacket& packet,
                                      uint32_t packet_count) {
  // The segmenter would remove the record of the decryption, which the IPsec policy then requires.
  if (bpf_xfrm_state association;
      call_helper<BPF_FUNC_skb_get_xfrm_state>(skb, uint32_t{0}, &association,
                                               uint32_t{sizeof association}, uint64_t{0}) == 0) {
    return 0;
  }
  const bool is_merged = is_merged_inside_tunnel(skb, packet.get_frame_offset());
  const uint32_t mark = kSegmenterMark | (is_merged ? kMergedFlag : 0);
  if (!is_lane_port(packet.get_source_port())) {
    return packet.is_geneve ? 0 : mark;
  }
  const bool needs_segmenter =
      is_merged || (!packet.has_checksum() && has_unfinished_checksum(skb, packet));
  if (!needs_segmenter && state.segmenter_packet_count <= 0) {
    return 0;
  }
  const uint64_t merged_packet_time_ns = state.merged_packet_time_ns;
  const uint64_t now = get_time_ns();
  if (now > merged_packet_time_ns + kSegmenterTimeoutNs) {
    state.segmenter_packet_count = 0;
  }
  if (needs_segmenter) {
    state.merged_packet_time_ns = now;
  }
  __sync_fetch_and_add(&state.segmenter_packet_count, packet_count);
  return mark | kCountedFlag;
}

/// Only a VXLAN packet whose source has reached overlayd before gets an arrival phase, because NAT
/// may give another to a different receiver. A peer's first packet follows none, so it needs no
/// phase.
inline int send_to_daemon(__sk_buff* skb, State& state, const TunnelPacket& packet) {
  skb->tc_index = kVerdictDaemon;
  const uint8_t* tunnel = packet.get_udp();
  const uint32_t udp_offset = packet.udp_offset;
  const Ipv4Address peer = packet.get_source();
  const SteeringOwner* previous = packet.is_geneve ? nullptr : find_value(peer_map, peer);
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
/// packets for another address of the host, and all while overlayd is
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

inline int punt_packet(__sk_buff* skb, State& state, const TunnelPacket& packet, bool is_run,
                       uint32_t slot_index) {
  if (is_run) {
    punt_datagram_run(skb, packet);
  }
  if (is_run || !is_control_message(packet.get_udp())) {
    record_punt(packet.get_source(), packet.get_source_port(), packet.is_geneve);
  }
  const uint32_t packet_count = skb->gso_size != 0 && skb->gso_segs != 0 ? skb->gso_segs : 1;
  const uint32_t mark = select_segmenter_mark(skb, state, packet, packet_count);
  record_detour(packet.get_ip(), mark);
  return mark != 0 ? send_to_segmenter(skb, state, mark | slot_index, packet_count)
                   : send_to_daemon(skb, state, packet);
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop

extern "C" [[gnu::noinline]] int overlay_punt_packet(__sk_buff* skb,
                                                     overlay::bridge::bpf::TunnelHeaders* packet,
                                                     uint32_t is_run, uint32_t slot_index) {
  using namespace overlay::bridge::bpf;
  State* state = find_value(state_map, 0);
  return state != nullptr && packet != nullptr
             ? punt_packet(skb, *state, *static_cast<TunnelPacket*>(packet), is_run != 0,
                           slot_index)
             : kDrop;
}

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

inline int receive_from_uplink(__sk_buff* skb, State& state, const SteeringDevice& device) {
  TunnelPacket packet;
  uint8_t* const ip = packet.headers;
  // A packet has a verdict if another uplink lies below this one.
  if (skb->tc_index == kVerdictDaemon || skb->tc_index == kVerdictKernel ||
      get_admitted_verdict(skb) != 0 || skb->protocol != swap_big_endian(kEtherTypeIpv4) ||
      load_bytes(skb, kEthernetHeaderSize, ip, kIpv4HeaderSize) != 0 || ip[9] != kProtocolUdp ||
      load_big_endian<uint32_t>(ip + 16) != state.host_address) {
    return kContinue;
  }
  if ((load_big_endian<uint16_t>(ip + 6) & kFragmentOffsetMask) != 0) {
    return follow_first_fragment(skb, state, device, ip);
  }
  packet.udp_offset = kEthernetHeaderSize + (ip[0] & 0x0f) * 4;
  uint8_t* const tunnel = ip + kIpv4HeaderSize;
  if (load_bytes(skb, packet.udp_offset, tunnel, kTunnelHeaderSize) != 0) {
    return kContinue;
  }
  packet.is_geneve = load_big_endian<uint16_t>(tunnel + 2) == kGeneveUdpPort;
  if (!packet.is_geneve && !is_vxlan_packet(tunnel, state.vxlan_port)) {
    return kContinue;
  }
  if (has_segmenter_mark(skb)) {
    count_segmenter_exit(skb, state);
    // GRO has verified the outer checksums, and Linux 6.1 gives the segments wrong ones.
    if ((skb->mark & kMergedFlag) != 0) {
      const uint16_t no_checksum = 0;
      store_bytes(skb, packet.udp_offset + 6, &no_checksum, sizeof no_checksum, 0);
    }
    skb->mark = 0;
    return send_to_daemon(skb, state, packet);
  }
  // Control messages always reach overlayd: it may need a lease in order to flush its frames.
  const bool is_control = is_control_message(tunnel);
  // Geneve is never the kernel's.
  const bool follows_owner = !is_control && !packet.is_geneve;
  const SteeringOwner owner = state.owner;
  if (follows_owner && hold_received_packet(skb, state, device.slot)) {
    record_detour(ip, kHoldDetour);
    return kDrop;
  }
  if (follows_owner && owner == kOwnerKernel) {
    record_detour(ip, 0);
    return send_to_kernel(skb);
  }
  const bool is_run = may_be_datagram_run(skb, packet);
  if (const int action = is_run ? kPunt : overlay_admit_packet(skb, &packet); action != kPunt) {
    record_detour(ip, 0);
    return action == kNeedsVerdict ? overlay_deliver_if_allowed(skb) : action;
  }
  return overlay_punt_packet(skb, &packet, is_run, device.slot);
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
