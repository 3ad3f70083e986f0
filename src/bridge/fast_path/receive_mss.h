// The classifier's wire::clamp_tcp_mss(), for a decapsulated frame.
#pragma once

#include "bridge/classifier/common.h"

namespace overlay::bridge::bpf {

inline constexpr uint32_t kMinTcpHeaderSize = 20;
inline constexpr uint32_t kTcpFlagsOffset = 13;
inline constexpr uint8_t kTcpSynFlag = 0x02;

}  // namespace overlay::bridge::bpf

/// One step of the search for the MSS option. Bits 0-15 of `position` are the next option's offset,
/// which is 0 at the end. The other bits are the offset of a value that may be changed, or 0.
///
/// The verifier knows nothing about a global function's result. Otherwise it would follow each
/// sequence of option sizes.
extern "C" [[gnu::noinline]] uint32_t overlay_read_tcp_option(__sk_buff* skb, uint32_t position,
                                                              uint32_t end_offset) {
  enum : uint8_t { kEndOfList = 0, kNoOperation = 1, kMss = 2, kAuthentication = 29 };
  const uint32_t offset = position & 0xffff;
  alignas(2) uint8_t option[2];
  if (offset + sizeof option > end_offset ||
      overlay::io::bpf::load_bytes(skb, offset, option, sizeof option) != 0) {
    return position - offset;
  }
  if (option[0] == kAuthentication) {
    return 0;
  }
  const uint32_t size = option[0] == kNoOperation ? 1 : option[1];
  if (option[0] == kEndOfList || size == 0 || offset + size > end_offset) {
    return position - offset;
  }
  return option[0] == kMss && size == 4 ? (offset + 2) << 16 | (offset + size) : position + size;
}

/// Returns 1 if it has changed the frame.
extern "C" [[gnu::noinline]] int overlay_clamp_mss(__sk_buff* skb, uint32_t max_frame_size) {
  using namespace overlay::bridge::bpf;
  constexpr uint32_t kChecksumOffset = 16;
  // Linux has removed the outer VLAN tag from the data.
  uint32_t ip_offset = kEthernetHeaderSize;
  uint16_t ether_type = skb->protocol;
  if (ether_type == swap_big_endian(kEtherTypeVlan) ||
      ether_type == swap_big_endian(kEtherTypeServiceVlan)) {
    ip_offset += kVlanTagSize;
    load_bytes(skb, ip_offset - sizeof ether_type, &ether_type, sizeof ether_type);
  }
  alignas(8) uint8_t header[kMinTcpHeaderSize];
  load_bytes(skb, ip_offset, header, kIpv4HeaderSize);
  uint32_t overhead = ip_offset + (skb->vlan_present != 0 ? kVlanTagSize : 0) + kMinTcpHeaderSize;
  uint32_t tcp_offset = ip_offset;
  if (ether_type == swap_big_endian(kEtherTypeIpv4) && header[9] == kProtocolTcp &&
      (load_big_endian<uint16_t>(header + 6) & kFragmentOffsetMask) == 0) {
    const uint32_t ip_header_size = (header[0] & 0x0f) * 4;
    tcp_offset += ip_header_size > kIpv4HeaderSize ? ip_header_size : kIpv4HeaderSize;
    overhead += kIpv4HeaderSize;
  } else if (ether_type == swap_big_endian(kEtherTypeIpv6) && header[6] == kProtocolTcp) {
    tcp_offset += kIpv6HeaderSize;
    overhead += kIpv6HeaderSize;
  } else {
    return 0;
  }
  if (load_bytes(skb, tcp_offset, header, sizeof header) != 0 ||
      (header[kTcpFlagsOffset] & kTcpSynFlag) == 0 || max_frame_size <= overhead) {
    return 0;
  }
  constexpr int kMaxOptionCount = 40;
  uint32_t position = tcp_offset + kMinTcpHeaderSize;
#pragma nounroll
  for (int count = 0; count < kMaxOptionCount && (position & 0xffff) != 0; ++count) {
    position = overlay_read_tcp_option(skb, position, tcp_offset + (header[12] >> 4) * 4);
  }
  const uint32_t value_offset = position >> 16;
  uint16_t old_value = 0;
  if (value_offset == 0 || load_bytes(skb, value_offset, &old_value, sizeof old_value) != 0 ||
      swap_big_endian(old_value) <= max_frame_size - overhead) {
    return 0;
  }
  const auto new_value = swap_big_endian<uint16_t>(max_frame_size - overhead);
  store_bytes(skb, value_offset, &new_value, sizeof new_value, 0);
  // A value at an odd offset enters the checksum with its bytes swapped.
  const bool is_odd = (value_offset - tcp_offset) % 2 != 0;
  replace_l4_checksum(skb, tcp_offset + kChecksumOffset,
                      is_odd ? __builtin_bswap16(old_value) : old_value,
                      is_odd ? __builtin_bswap16(new_value) : new_value, sizeof new_value);
  return 1;
}
