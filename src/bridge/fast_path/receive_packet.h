// The outer headers of a received tunnel packet, and the changes that the classifier makes to them.
#pragma once

#include "bridge/fast_path/checksums.h"
#include "bridge/fast_path/eligibility_maps.h"
#include "bridge/fast_path/receive_maps.h"
#include "bridge/fast_path/transmit_encapsulation.h"

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

inline constexpr uint32_t kVxlanFirstWord = 0x08000000;
/// Without the option length.
inline constexpr uint32_t kGeneveFirstWord = 0x00006558;
inline constexpr uint32_t kGeneveOptionLengthMask = 0x3f000000;

/// A global function's parameter cannot have methods.
struct TunnelHeaders {
  /// The IPv4 header without its options, and then the UDP and tunnel headers.
  alignas(8) uint8_t headers[kIpv4HeaderSize + kTunnelHeaderSize];
  uint32_t udp_offset;
  bool is_geneve;
};

struct TunnelPacket : TunnelHeaders {
  const uint8_t* get_ip() const { return headers; }
  const uint8_t* get_udp() const { return headers + kIpv4HeaderSize; }
  uint32_t get_ip_size() const { return load_big_endian<uint16_t>(headers + 2); }
  bool is_fragment() const {
    return (load_big_endian<uint16_t>(headers + 6) & kMoreFragments) != 0;
  }
  uint8_t get_ecn() const { return headers[1] & kEcnMask; }
  Ipv4Address get_source() const { return load_big_endian<Ipv4Address>(headers + 12); }
  uint16_t get_source_port() const { return load_big_endian<uint16_t>(get_udp()); }
  uint32_t get_udp_size() const { return load_big_endian<uint16_t>(get_udp() + 4); }
  bool has_checksum() const { return load_big_endian<uint16_t>(get_udp() + 6) != 0; }
  uint32_t get_first_word() const { return load_big_endian<uint32_t>(get_udp() + 8); }
  uint32_t get_vni() const { return load_big_endian<uint32_t>(get_udp() + 12) >> 8; }
  uint32_t get_option_size() const { return is_geneve ? (get_udp()[8] & 0x3f) * 4 : 0; }
  uint32_t get_frame_offset() const { return udp_offset + kTunnelHeaderSize + get_option_size(); }
  bool has_ip_options() const { return udp_offset != kEthernetHeaderSize + kIpv4HeaderSize; }
  bool has_valid_ip_checksum() const {
    return fold_sum(sum_words<kIpv4HeaderSize>(headers)) == 0xffff;
  }

  /// True if no flag or reserved bit is set. Linux drops a VXLAN packet with one.
  bool has_plain_header() const {
    return get_udp()[15] == 0 &&
           (is_geneve ? (get_first_word() & ~kGeneveOptionLengthMask) == kGeneveFirstWord
                      : get_first_word() == kVxlanFirstWord);
  }
};

/// True if `skb` may be a run of whole datagrams, as UDP segmentation offload and UDP GRO make
/// them. Each has its own tunnel header, and may be another tenant's. Both features need a
/// checksum. The first inner header proves nothing, because a guest chooses its lengths.
inline bool may_be_datagram_run(const __sk_buff* skb, const TunnelPacket& packet) {
  alignas(4) uint8_t second[4];
  if (skb->gso_size == 0 || !packet.has_checksum() || !is_lane_port(packet.get_source_port()) ||
      load_bytes(skb, packet.udp_offset + kUdpHeaderSize + skb->gso_size, second, sizeof second) !=
          0) {
    return false;
  }
  // Release 0.4.0 has a number in the second byte.
  const uint32_t word = load_big_endian<uint32_t>(second) & 0xff00ffff;
  return packet.is_geneve ? (word & ~kGeneveOptionLengthMask) == kGeneveFirstWord
                          : word == kVxlanFirstWord;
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

/// True if a sender behind a veth pair has left the outer or the inner checksum to an offload.
inline bool has_unfinished_checksum(__sk_buff* skb, const TunnelPacket& packet) {
  return has_checksum_offload(skb, packet.udp_offset + 6,
                              swap_big_endian(load_big_endian<uint16_t>(packet.get_udp() + 6)));
}

inline void set_outer_ttl(__sk_buff* skb, const TunnelPacket& packet, uint8_t ttl) {
  constexpr uint32_t kTtlOffset = 8;
  const auto old_word = swap_big_endian(load_big_endian<uint16_t>(packet.get_ip() + kTtlOffset));
  const auto word = swap_big_endian<uint16_t>(ttl << 8 | kProtocolUdp);
  store_bytes(skb, kEthernetHeaderSize + kTtlOffset, &word, sizeof word, 0);
  call_helper<BPF_FUNC_l3_csum_replace>(skb, kEthernetHeaderSize + kTtlOffset + 2,
                                        uint64_t{old_word}, uint64_t{word}, sizeof word);
}

/// A VXLAN device queues a packet whose data has another owner apart from the others, and so lets
/// it overtake them. That owner can be a capture, or the TCP socket of a sender behind a veth pair.
inline void unshare_packet(__sk_buff* skb) {
  call_helper<BPF_FUNC_skb_change_head>(skb, 0, uint64_t{0});
}

inline long shrink_packet(__sk_buff* skb, uint32_t size, bpf_adj_room_mode mode, uint64_t flags) {
  return call_helper<BPF_FUNC_skb_adjust_room>(skb, -static_cast<int32_t>(size), mode,
                                               flags | BPF_F_ADJ_ROOM_FIXED_GSO);
}

/// Makes VXLAN of a Geneve packet without IP options. `option_sum` is sum_words() of its option.
/// Both checksums change by the difference, so the IP stack still detects a corrupted packet.
inline bool convert_to_vxlan(__sk_buff* skb, TunnelPacket& packet, uint64_t option_sum,
                             uint16_t vxlan_port) {
  const uint32_t option_size = packet.get_option_size();
  // Linux would no longer find an unfinished checksum, and the packet has crossed no wire.
  if (packet.has_checksum() && has_unfinished_checksum(skb, packet)) {
    store_big_endian<uint16_t>(packet.headers + kIpv4HeaderSize + 6, 0);
  }
  if (option_size != 0 &&
      shrink_packet(skb, option_size, BPF_ADJ_ROOM_NET, BPF_F_ADJ_ROOM_NO_CSUM_RESET) != 0) {
    return false;
  }
  uint8_t* ip = packet.headers;
  uint8_t* udp = ip + kIpv4HeaderSize;
  const auto add_to_checksum =
      [](uint8_t * field, uint64_t removed_sum, uint64_t added_sum) __attribute__((always_inline)) {
    auto* checksum = reinterpret_cast<uint16_t*>(field);
    *checksum = fold_sum(*checksum + removed_sum + (fold_sum(added_sum) ^ 0xffff));
  };
  const uint64_t size_change = swap_big_endian<uint16_t>(option_size);
  store_big_endian<uint16_t>(ip + 2, packet.get_ip_size() - option_size);
  add_to_checksum(ip + 10, size_change, 0);
  const uint64_t old_sum = sum_words<kTunnelHeaderSize>(udp);
  store_big_endian<uint16_t>(udp + 2, vxlan_port);
  store_big_endian<uint16_t>(udp + 4, packet.get_udp_size() - option_size);
  store_big_endian<uint32_t>(udp + kUdpHeaderSize, kVxlanFirstWord);
  if (packet.has_checksum()) {
    // The pseudo-header has the length too. A folded sum is never 0.
    add_to_checksum(udp + 6, old_sum + option_sum + size_change, sum_words<kTunnelHeaderSize>(udp));
  }
  return store_bytes(skb, kEthernetHeaderSize, packet.headers, sizeof packet.headers,
                     BPF_F_RECOMPUTE_CSUM) == 0;
}

/// Returns the flags for decapsulate_packet(), or -1 if the frame would keep skb->encapsulation. A
/// veth pair and some NICs set that bit, and only a kernel with BPF_F_ADJ_ROOM_DECAP_L4_UDP clears
/// it. A router or a tunnel device behind the guest's port would use the stale inner offsets.
inline int64_t select_decapsulation_flags(__sk_buff* skb) {
  // Debian 12's headers lack the flag.
  constexpr uint64_t kDecapsulateUdp = 1 << 10;
  // Linux refuses an unknown flag with EINVAL before it refuses this size with EFAULT.
  constexpr uint32_t kInvalidSize = 0x1000;
  if (shrink_packet(skb, kInvalidSize, BPF_ADJ_ROOM_MAC, kDecapsulateUdp) == -EFAULT) {
    return kDecapsulateUdp;
  }
  return can_encapsulate(skb) ? 0 : -1;
}

/// Leaves only the inner `frame`, which must not be an aggregate, with the protocol, the hash and
/// the queue that it has behind a VXLAN device.
inline bool decapsulate_packet(__sk_buff* skb, const TunnelPacket& packet, const InnerFrame& frame,
                               uint64_t flags) {
  uint32_t outer_size = packet.get_frame_offset();
  // Linux 6.1 lacks BPF_F_ADJ_ROOM_DECAP_L3_IPV6. This helper also enlarges the outer IP header.
  if (frame.ether_type == kEtherTypeIpv6) {
    if (call_helper<BPF_FUNC_skb_change_proto>(skb, uint32_t{swap_big_endian(kEtherTypeIpv6)},
                                               uint64_t{0}) != 0) {
      return false;
    }
    outer_size += kIpv6HeaderSize - kIpv4HeaderSize;
  }
  call_helper<BPF_FUNC_set_hash_invalid>(skb);
  skb->queue_mapping = 0;
  alignas(8) uint8_t header[kEthernetHeaderSize];
  write_ethernet_header(header, frame.destination, frame.source, frame.ether_type);
  return shrink_packet(skb, outer_size, BPF_ADJ_ROOM_MAC, flags) == 0 &&
         store_bytes(skb, 0, header, sizeof header, 0) == 0;
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
