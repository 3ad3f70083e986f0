// How two hosts name a frame to each other, although it has no number. Each keeps some of its bytes
// as they are, and hashes them only for a report. Every frame has at least kEthernetHeaderSize
// bytes.
#pragma once

#include <array>
#include <cstring>
#include <optional>

#include "wire/headers.h"

namespace overlay::wire {

/// The `headers` of a frame are this many of its first bytes, or all of a shorter frame.
inline constexpr size_t kRecordedHeadersSize = 128;

inline Bytes get_recorded_headers(Bytes frame) {
  return frame.first(std::min(frame.size(), kRecordedHeadersSize));
}

struct TransportHeader {
  LinkHeader link;
  /// It can exceed the frame's size. For a frame that is not IP, it is the link header's size.
  size_t offset;
  /// 0 for a fragment, and for a frame that is not IP.
  uint8_t protocol;
};

inline TransportHeader find_transport_header(Bytes frame) {
  const LinkHeader link = parse_link_header(frame);
  const Bytes packet = frame.subspan(link.size);
  if (link.ether_type == kEtherTypeIpv4 && packet.size() >= kIpv4HeaderSize) {
    const bool is_fragment =
        (load_big_endian<uint16_t>(&packet[6]) & (kMoreFragments | kFragmentOffsetMask)) != 0;
    return {link, link.size + (packet[0] & 0x0FU) * size_t{4},
            is_fragment ? uint8_t{0} : packet[9]};
  }
  if (link.ether_type == kEtherTypeIpv6 && packet.size() >= kIpv6HeaderSize) {
    return {link, link.size + kIpv6HeaderSize, packet[6]};
  }
  return {link, link.size, 0};
}

/// The bytes that usually tell a frame from its neighbors. They include no TCP or UDP checksum,
/// because a sender's record may precede its computation.
using FrameSample = std::array<uint8_t, 16>;

/// `frame` has at least kRecordedHeadersSize bytes.
inline FrameSample get_frame_sample(Bytes frame) {
  const TransportHeader transport = find_transport_header(frame);
  FrameSample sample;
  std::memcpy(sample.data(), &frame[transport.offset], 4);
  std::memcpy(&sample[4], &frame[transport.offset + (transport.protocol == kProtocolUdp ? 8 : 4)],
              sample.size() - 4);
  return sample;
}

uint32_t hash_sample(const FrameSample& sample, size_t frame_size);

/// Never 0. It leaves out the ECN field and the checksums, which a classifier may see before or
/// after they change.
uint32_t hash_headers(Bytes headers, size_t frame_size);
/// Never 0. It covers the bytes behind the headers.
uint32_t hash_body(Bytes frame);

/// The payload of a TCP segment, or of an aggregate of segments, within its flow.
struct TcpRange {
  /// A hash of the flow plus the sequence number after the payload. Segmentation and GRO keep it
  /// for a packet's last segment.
  uint32_t end_key;
  uint32_t payload_size;
};

/// Empty unless the frame is TCP and has a payload.
std::optional<TcpRange> find_tcp_range(Bytes headers, size_t frame_size);

/// `headers` are those of a UDP aggregate of `datagram_count` datagrams, and the last one has
/// `frame_size` bytes. Gives them that one's sizes and identification. Returns false, and changes
/// nothing, for another protocol.
bool select_last_datagram(MutableBytes headers, size_t frame_size, size_t datagram_count);

/// The TCP or UDP header and payload, if the checksum field holds only the sum of the pseudo
/// header. Otherwise empty.
Bytes find_partial_checksum_range(Bytes frame);

/// Computes a TCP or UDP checksum whose field holds only the sum of the pseudo header.
void complete_partial_checksum(MutableBytes frame);

}  // namespace overlay::wire
