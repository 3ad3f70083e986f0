#include "wire/coalescer.h"

#include <algorithm>

#include "wire/ip_size.h"
#include "wire/wide_checksum.h"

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

/// A quick test of the second frame, which saves the first one's checksum between different
/// streams.
bool may_continue(const Headers& first, const Layout& layout, size_t first_size, Bytes second) {
  const size_t offset = layout.tcp_offset + kTcpSequenceOffset;
  return second.size() > layout.headers_size &&
         load_big_endian<uint32_t>(&second[offset]) - load_big_endian<uint32_t>(&first[offset]) ==
             first_size - layout.headers_size;
}

/// Compares frames with the segments that follow from the headers of the first.
class SegmentMatcher {
 public:
  SegmentMatcher(const Headers& first, const Layout& layout)
      : first_(first),
        layout_(layout),
        pseudo_header_sum_(sum_pseudo_header(first, layout, layout.tcp_offset)),
        sequence_number_(load_big_endian<uint32_t>(&first[layout.tcp_offset + kTcpSequenceOffset])),
        identification_(load_big_endian<uint16_t>(&first[kIpOffset + kIpv4IdentificationOffset])) {
    constant_bits_.fill(UINT8_MAX);
    const auto exclude_field = [&](size_t offset, size_t size) {
      std::fill_n(&constant_bits_[offset], size, 0);
    };
    if (layout.is_ipv4) {
      for (const size_t offset :
           {kIpv4SizeOffset, kIpv4IdentificationOffset, kIpv4ChecksumOffset}) {
        exclude_field(kIpOffset + offset, sizeof(uint16_t));
      }
    } else {
      exclude_field(kIpOffset + kIpv6SizeOffset, sizeof(uint16_t));
    }
    exclude_field(layout.tcp_offset + kTcpSequenceOffset, sizeof(uint32_t));
    exclude_field(layout.tcp_offset + kTcpChecksumOffset, sizeof(uint16_t));
    constant_bits_[layout.tcp_offset + kTcpFlagsOffset] &= ~kTcpPush;
  }

  /// True if `frame`, which is longer than the headers, is the next segment. It then advances.
  bool match_segment(Bytes frame) {
    const uint8_t* tcp = &frame[layout_.tcp_offset];
    // The guest will not verify the checksum of a coalesced packet.
    if (!has_constant_fields(frame.data()) || !has_expected_ip_fields(frame) ||
        load_big_endian<uint32_t>(tcp + kTcpSequenceOffset) != sequence_number_ ||
        Checksum(pseudo_header_sum_)
                .add_word(frame.size() - layout_.tcp_offset)
                .add_word(sum_bytes(frame.subspan(layout_.tcp_offset)))
                .finish() != 0) {
      return false;
    }
    sequence_number_ += frame.size() - layout_.headers_size;
    ++identification_;
    return true;
  }

 private:
  bool has_constant_fields(const uint8_t* frame) const {
    const auto compare_word = [&](size_t offset) {
      return (load_word(frame + offset) ^ load_word(&first_[offset])) &
             load_word(&constant_bits_[offset]);
    };
    const size_t last_offset = layout_.headers_size - sizeof(uint64_t);
    uint64_t difference = compare_word(last_offset);
    for (size_t offset = 0; offset < last_offset; offset += sizeof(uint64_t)) {
      difference |= compare_word(offset);
    }
    return difference == 0;
  }

  bool has_expected_ip_fields(Bytes frame) const {
    const uint8_t* ip = &frame[kIpOffset];
    const size_t ip_size = frame.size() - kIpOffset;
    if (!layout_.is_ipv4) {
      return load_big_endian<uint16_t>(ip + kIpv6SizeOffset) == ip_size - kIpv6HeaderSize;
    }
    return load_big_endian<uint16_t>(ip + kIpv4SizeOffset) == ip_size &&
           load_big_endian<uint16_t>(ip + kIpv4IdentificationOffset) == identification_ &&
           // 0xFFFF also verifies, but segmentation would write it as 0.
           load_big_endian<uint16_t>(ip + kIpv4ChecksumOffset) != 0xFFFF &&
           compute_checksum({ip, kIpv4HeaderSize}) == 0;
  }

  static uint64_t load_word(const uint8_t* source) {
    uint64_t word = 0;
    std::memcpy(&word, source, sizeof(word));
    return word;
  }

  const Headers& first_;
  Layout layout_;
  Headers constant_bits_;
  /// Without the length.
  Checksum pseudo_header_sum_;
  uint32_t sequence_number_;
  uint16_t identification_;
};

}  // namespace

size_t coalesce_frames(std::span<const Bytes> frames, CoalescedPacket& packet) {
  const Bytes first = frames[0];
  if (frames.size() < 2 || first.size() <= packet.headers.size()) {
    return 1;
  }
  // The frames may lie in memory that a guest is writing, so only this copy is parsed.
  std::memcpy(packet.headers.data(), first.data(), packet.headers.size());
  const std::optional<Layout> layout = parse_layout(packet.headers);
  if (!layout || !may_continue(packet.headers, *layout, first.size(), frames[1])) {
    return 1;
  }
  uint8_t* tcp = &packet.headers[layout->tcp_offset];
  SegmentMatcher matcher(packet.headers, *layout);
  uint8_t push_flag = 0;
  size_t packet_size = layout->headers_size;
  size_t count = 0;
  for (const Bytes frame : frames) {
    if (frame.size() <= layout->headers_size || frame.size() > first.size() ||
        packet_size + frame.size() - layout->headers_size > kMaxPacketSize ||
        !matcher.match_segment(frame)) {
      break;
    }
    ++count;
    packet_size += frame.size() - layout->headers_size;
    push_flag = frame[layout->tcp_offset + kTcpFlagsOffset] & kTcpPush;
    if (frame.size() < first.size() || push_flag != 0) {
      break;
    }
  }
  if (count < 2) {
    return 1;
  }
  tcp[kTcpFlagsOffset] |= push_flag;
  store_ip_size({&packet.headers[kIpOffset], tcp}, layout->is_ipv4, packet_size - kIpOffset);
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
  return count;
}

}  // namespace overlay::wire::offload
