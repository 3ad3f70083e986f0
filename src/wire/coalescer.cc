#include "wire/coalescer.h"

#include "wire/ip_size.h"

namespace overlay::wire::offload {
namespace {

using Headers = decltype(CoalescedPacket::headers);

constexpr size_t kIpOffset = kEthernetHeaderSize;
constexpr size_t kMaxPacketSize = 65535;

struct Layout {
  bool is_ipv4;
  size_t tcp_offset;
  size_t headers_size;
};

/// Empty unless `headers` starts a TCP segment without VLAN tags, IP options or fragmentation,
/// whose only flag is ACK.
std::optional<Layout> parse_layout(const Headers& headers) {
  const uint8_t* ip = &headers[kIpOffset];
  const auto ether_type = load_big_endian<uint16_t>(ip - 2);
  const bool is_ipv4 = ether_type == kEtherTypeIpv4 && ip[0] == 0x45 && ip[9] == kProtocolTcp &&
                       (load_big_endian<uint16_t>(ip + 6) & ~kDontFragment) == 0;
  const bool is_ipv6 = ether_type == kEtherTypeIpv6 && ip[0] >> 4 == 6 && ip[6] == kProtocolTcp;
  const size_t tcp_offset = kIpOffset + (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize);
  const size_t tcp_size = (headers[tcp_offset + kTcpDataOffsetOffset] >> 4) * 4;
  if ((!is_ipv4 && !is_ipv6) || tcp_size < kTcpHeaderSize ||
      headers[tcp_offset + kTcpFlagsOffset] != kTcpAck) {
    return std::nullopt;
  }
  return Layout{is_ipv4, tcp_offset, tcp_offset + tcp_size};
}

Checksum sum_pseudo_header(const Headers& headers, const Layout& layout, size_t frame_size) {
  // In both IP versions the two addresses end the header.
  const size_t addresses_size = layout.is_ipv4 ? 8 : 32;
  return Checksum()
      .add_bytes({&headers[layout.tcp_offset - addresses_size], addresses_size})
      .add_word(kProtocolTcp)
      .add_word(frame_size - layout.tcp_offset);
}

void store_frame_size(Headers& headers, const Layout& layout, size_t frame_size) {
  store_ip_size({&headers[kIpOffset], &headers[layout.tcp_offset]}, layout.is_ipv4,
                frame_size - kIpOffset);
}

/// Checks `frame` against the headers that the next segment must have, and advances them.
bool match_segment(Bytes frame, const Layout& layout, Headers& expected) {
  uint8_t* tcp = &expected[layout.tcp_offset];
  const uint8_t* frame_tcp = &frame[layout.tcp_offset];
  store_frame_size(expected, layout, frame.size());
  tcp[kTcpFlagsOffset] = kTcpAck | (frame_tcp[kTcpFlagsOffset] & kTcpPush);
  std::memcpy(tcp + kTcpChecksumOffset, frame_tcp + kTcpChecksumOffset, sizeof(uint16_t));
  // The guest will not verify the checksum of a coalesced packet.
  if (std::memcmp(expected.data(), frame.data(), layout.headers_size) != 0 ||
      sum_pseudo_header(expected, layout, frame.size())
              .add_bytes(frame.subspan(layout.tcp_offset))
              .finish() != 0) {
    return false;
  }
  store_big_endian<uint32_t>(
      tcp + kTcpSequenceOffset,
      load_big_endian<uint32_t>(tcp + kTcpSequenceOffset) + frame.size() - layout.headers_size);
  if (layout.is_ipv4) {
    uint8_t* identification = &expected[kIpOffset + kIpv4IdentificationOffset];
    store_big_endian<uint16_t>(identification, load_big_endian<uint16_t>(identification) + 1);
  }
  return true;
}

}  // namespace

size_t coalesce_frames(std::span<const Bytes> frames, CoalescedPacket& packet) {
  const Bytes first = frames[0];
  if (frames.size() < 2 || first.size() <= packet.headers.size()) {
    return 1;
  }
  // The frames may lie in memory that a guest is writing, so only this copy is parsed.
  std::memcpy(packet.headers.data(), first.data(), packet.headers.size());
  const std::optional<Layout> layout = parse_layout(packet.headers);
  if (!layout) {
    return 1;
  }
  uint8_t* tcp = &packet.headers[layout->tcp_offset];
  Headers expected = packet.headers;
  size_t packet_size = layout->headers_size;
  size_t count = 0;
  for (const Bytes frame : frames) {
    if (frame.size() <= layout->headers_size || frame.size() > first.size() ||
        packet_size + frame.size() - layout->headers_size > kMaxPacketSize ||
        !match_segment(frame, *layout, expected)) {
      break;
    }
    ++count;
    packet_size += frame.size() - layout->headers_size;
    tcp[kTcpFlagsOffset] = expected[layout->tcp_offset + kTcpFlagsOffset];
    if (frame.size() < first.size() || tcp[kTcpFlagsOffset] != kTcpAck) {
      break;
    }
  }
  store_frame_size(packet.headers, *layout, packet_size);
  store_big_endian<uint16_t>(tcp + kTcpChecksumOffset,
                             ~sum_pseudo_header(packet.headers, *layout, packet_size).finish());
  packet.offload = {
      .flags = kNeedsChecksum,
      .segmentation_type = layout->is_ipv4 ? kSegmentationTcpIpv4 : kSegmentationTcpIpv6,
      .header_size = static_cast<uint16_t>(layout->headers_size),
      .segment_size = static_cast<uint16_t>(first.size() - layout->headers_size),
      .checksum_start = static_cast<uint16_t>(layout->tcp_offset),
      .checksum_offset = kTcpChecksumOffset,
  };
  return std::max<size_t>(count, 1);
}

}  // namespace overlay::wire::offload
