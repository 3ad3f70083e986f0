// The maximum segment size (MSS) option of TCP, RFC 9293 section 3.7.1.
#pragma once

#include <algorithm>

#include "wire/headers.h"

namespace overlay::wire {

/// The offset of the TCP header if `frame` is a SYN or a SYN-ACK, else 0. TCP behind an IPv6
/// extension header is not recognized.
[[gnu::always_inline]] inline size_t find_tcp_syn(Bytes frame) {
  constexpr size_t kMinTcpHeaderSize = 20;
  constexpr size_t kFlagsOffset = 13;
  constexpr uint8_t kSyn = 0x02;
  const LinkHeader link = parse_link_header(frame);
  if (frame.size() < link.size + kIpv4HeaderSize + kMinTcpHeaderSize) {
    return 0;
  }
  const uint8_t* packet = frame.data() + link.size;
  size_t offset = link.size;
  if (link.ether_type == kEtherTypeIpv4 && packet[9] == kProtocolTcp &&
      (load_big_endian<uint16_t>(packet + 6) & kFragmentOffsetMask) == 0) {
    offset += std::max<size_t>((packet[0] & 0x0F) * 4, kIpv4HeaderSize);
  } else if (link.ether_type == kEtherTypeIpv6 && packet[6] == kProtocolTcp) {
    offset += kIpv6HeaderSize;
  } else {
    return 0;
  }
  return offset + kMinTcpHeaderSize <= frame.size() && (frame[offset + kFlagsOffset] & kSyn) != 0
             ? offset
             : 0;
}

/// Lowers the MSS option of a SYN or a SYN-ACK so that the segments that answer it are at most
/// `max_frame_size` bytes long, and updates the checksum. Returns false, with `frame` unchanged, if
/// there is no such option, if it is small enough, or if TCP-AO (RFC 5925) authenticates it.
bool clamp_tcp_mss(MutableBytes frame, size_t max_frame_size);

}  // namespace overlay::wire
