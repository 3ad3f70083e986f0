// Adds the outer headers to a guest's packet, and records it for its worker.
#pragma once

#include <asm-generic/errno-base.h>

#include "bridge/fast_path/inner_frame.h"
#include "datapath/adopted/transmit_admission.h"

namespace overlay::bridge::bpf {

/// The headers from the outer IP header to the inner Ethernet header.
struct OuterHeaders {
  uint32_t padding;
  uint32_t words[wire::kOuterHeaderSize / 4];
  /// The Ethernet header follows the tunnel header's last option.
  alignas(8) uint32_t tunnel[(wire::kMaxTunnelHeaderSize + 16) / 4];
};

extern "C" {
/// The stack has no room for it.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, OuterHeaders, 1, 0> header_map;
}

}  // namespace overlay::bridge::bpf

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

/// The segments of an aggregate keep their size, and Linux repeats the outer headers for each.
inline constexpr uint64_t kEncapsulationFlags =
    BPF_F_ADJ_ROOM_FIXED_GSO | BPF_F_ADJ_ROOM_ENCAP_L3_IPV4 | BPF_F_ADJ_ROOM_ENCAP_L4_UDP |
    BPF_F_ADJ_ROOM_ENCAP_L2_ETH | BPF_F_ADJ_ROOM_ENCAP_L2(wire::kEthernetHeaderSize);

inline long add_outer_room(__sk_buff* skb, uint32_t size) {
  return call_helper<BPF_FUNC_skb_adjust_room>(skb, size, uint32_t{BPF_ADJ_ROOM_MAC},
                                               kEncapsulationFlags);
}

/// False for a frame with a VLAN tag, which would stay on the outer packet, for one that Linux
/// takes for a tunnel packet with offloads, and for UDP fragmentation offload. Linux checks the
/// last two before it refuses a room that is too small for the inner Ethernet header.
inline bool can_encapsulate(__sk_buff* skb) {
  return skb->vlan_present == 0 && add_outer_room(skb, 0) == -EINVAL;
}

/// Returns `size` if it is from 1 to `max_size`, or 0, in a form whose range Linux 6.1 verifies.
inline uint64_t check_size(uint64_t size, uint64_t max_size) {
  --size;
  asm volatile("" : "+r"(size));
  if (size >= max_size) {
    return 0;
  }
  asm volatile("" : "+r"(size));
  return size + 1;
}

/// Call before admit_packet(), because the worker may reuse the source's entry right after that.
inline void copy_tunnel_header(const datapath::LaneChoice& choice, OuterHeaders& headers) {
  const uint64_t* words = choice.source->headers[choice.get_terms().format];
#pragma unroll
  for (size_t index = 0; index < wire::kMaxTunnelHeaderSize / 8; ++index) {
    __builtin_memcpy(&headers.tunnel[2 * index], &words[index], 8);
  }
}

inline void record_packet(const __sk_buff* skb, datapath::PacketRing& ring,
                          const datapath::LaneChoice& choice, const InnerFrame& frame, uint32_t vni,
                          uint16_t source_port, int64_t now_ns) {
  const datapath::LaneTerms terms = choice.get_terms();
  const uint64_t byte_count =
      check_size(select_record_size(ring, *choice.lane, skb->len,
                                    frame.protocol == wire::kProtocolTcp, now_ns),
                 datapath::PacketRing::kMaxByteCount);
  if (byte_count == 0) {
    return;
  }
  uint64_t position;
  datapath::PacketRecord& record = reserve_record(ring, byte_count, position);
  record.sent_at_ns = now_ns;
  record.peer = choice.peer;
  record.number = choice.word >> datapath::kLaneCountShift;
  record.vni = vni;
  record.frame_size = skb->len;
  record.source_port_base = source_port - terms.port_index;
  record.segment_count = frame.segment_count;
  record.segment_size = frame.max_segment_size - frame.header_size;
  record.outer_size = choice.outer_size;
  record.byte_count = byte_count;
  record.lane = choice.lane_index;
  call_helper<BPF_FUNC_skb_load_bytes>(skb, uint32_t{0}, &record + 1, byte_count);
  commit_record(ring, record, position);
}

/// `headers` has the tunnel header. The frame's Ethernet header also stays in front of the packet.
inline bool encapsulate_packet(__sk_buff* skb, const datapath::TransmitSettings& settings,
                               const datapath::LaneChoice& choice, const InnerFrame& frame,
                               uint16_t source_port, uint16_t destination_port,
                               OuterHeaders& headers) {
  using namespace wire;
  const datapath::LaneTerms terms = choice.get_terms();
  const uint64_t word_count = check_size(choice.header_size / 4, kMaxTunnelHeaderSize / 4);
  const uint64_t size = kOuterHeaderSize + 4 * word_count + kEthernetHeaderSize;
  if (word_count == 0 || add_outer_room(skb, size) != 0) {
    return false;
  }
  // Segmentation rewrites both sizes, so an aggregate over 65,535 bytes can have 0 in them.
  const uint32_t ip_size = skb->len - kEthernetHeaderSize;
  const uint32_t size_mask = ip_size <= UINT16_MAX ? UINT16_MAX : 0;
  const uint32_t traffic_class =
      settings.traffic_classes[terms.port_index] | (frame.traffic_class & kEcnMask);
  // Segmentation counts up from it. lane_packets.bpf.cc replaces that of a packet without DF.
  const uint32_t identification =
      (choice.word >> datapath::kLaneCountShift) + (choice.lane_index << 12) + (source_port << 5);
  const uint32_t first_word = 0x45000000 | traffic_class << 16 | (ip_size & size_mask);
  // As in the worker's packets, routers may fragment those that no probe has measured.
  const uint32_t second_word = identification << 16 | (terms.is_unleased ? 0 : kDontFragment);
  const uint32_t third_word = uint32_t{settings.time_to_live} << 24 | kProtocolUdp << 16;
  const uint32_t host_address = settings.host_address;
  uint64_t sum = uint64_t{first_word} + second_word + third_word + host_address + choice.peer;
  sum = (sum & UINT16_MAX) + (sum >> 16);
  sum = (sum & UINT16_MAX) + (sum >> 16);
  sum += sum >> 16;
  headers.words[0] = swap_big_endian(first_word);
  headers.words[1] = swap_big_endian(second_word);
  headers.words[2] = swap_big_endian<uint32_t>(third_word | (~sum & UINT16_MAX));
  headers.words[3] = swap_big_endian(host_address);
  headers.words[4] = swap_big_endian(choice.peer);
  headers.words[5] = swap_big_endian(uint32_t{source_port} << 16 | destination_port);
  headers.words[6] = swap_big_endian<uint32_t>(((ip_size - kIpv4HeaderSize) & size_mask) << 16);
  uint32_t* link_header = headers.tunnel + word_count;
  link_header[0] = swap_big_endian<uint32_t>(frame.destination >> 16);
  link_header[1] = swap_big_endian<uint32_t>(frame.destination << 16 | frame.source >> 32);
  link_header[2] = swap_big_endian<uint32_t>(frame.source);
  link_header[3] = swap_big_endian(uint32_t{frame.ether_type} << 16);
  return call_helper<BPF_FUNC_skb_store_bytes>(skb, uint32_t{kEthernetHeaderSize}, headers.words,
                                               size, uint64_t{0}) == 0;
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
