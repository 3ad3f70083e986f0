#pragma once

#include "tests/wire/packet_builder.h"
#include "wire/coalescer.h"
#include "wire/inner_frame.h"
#include "wire/segmenter.h"

namespace overlay::testing {

namespace offload = wire::offload;

inline std::vector<Buffer> segment_packet(const offload::OffloadHeader& header,
                                          wire::Bytes packet) {
  std::vector<Buffer> frames;
  const auto segmenter = offload::Segmenter::parse_packet(header, packet);
  for (size_t index = 0; segmenter && index < segmenter->get_segment_count(); ++index) {
    Buffer frame(wire::kMaxFrameSize);
    frames.push_back(to_buffer({frame.data(), segmenter->write_segment(index, frame.data())}));
  }
  return frames;
}

/// Coalesces a prefix of `frames` and segments the result. Empty if nothing is coalesced.
inline std::vector<Buffer> coalesce_and_segment(const std::vector<Buffer>& frames) {
  offload::CoalescedPacket coalesced;
  const size_t count =
      offload::coalesce_frames(std::vector<wire::Bytes>(frames.begin(), frames.end()), coalesced);
  if (count == 1) {
    return {};
  }
  const size_t header_size = coalesced.offload.header_size;
  Buffer packet = to_buffer({coalesced.headers.data(), header_size});
  for (const Buffer& frame : std::span(frames).first(count)) {
    packet.insert(packet.end(), frame.begin() + header_size, frame.end());
  }
  return segment_packet(coalesced.offload, packet);
}

/// A TCP packet as Linux hands it to a device with segmentation offload.
struct TcpPacket {
  static constexpr uint32_t kFirstSequenceNumber = 0xFFFFFF00;
  static constexpr uint16_t kTcpHeaderSize = 32;

  TcpPacket(bool is_ipv4, size_t payload_size, uint16_t segment_size,
            uint8_t flags = offload::kTcpAck)
      : is_ipv4(is_ipv4) {
    Buffer tcp(kTcpHeaderSize);
    wire::store_big_endian(&tcp[offload::kTcpSequenceOffset], kFirstSequenceNumber);
    tcp[offload::kTcpDataOffsetOffset] = kTcpHeaderSize / 4 << 4;
    tcp[offload::kTcpFlagsOffset] = flags;
    wire::store_big_endian<uint16_t>(&tcp[offload::kTcpChecksumOffset],
                                     ~sum_pseudo_header(kTcpHeaderSize + payload_size).finish());
    PacketBuilder builder(payload_size);
    builder.add_bytes(tcp);
    is_ipv4 ? builder.add_ipv4({.protocol = wire::kProtocolTcp})
            : builder.add_ipv6({.next_header = wire::kProtocolTcp});
    frame = builder.add_ethernet().build();
    header = {.flags = offload::kNeedsChecksum,
              .segmentation_type =
                  is_ipv4 ? offload::kSegmentationTcpIpv4 : offload::kSegmentationTcpIpv6,
              .segment_size = segment_size,
              .checksum_start = static_cast<uint16_t>(frame.size() - payload_size - kTcpHeaderSize),
              .checksum_offset = offload::kTcpChecksumOffset};
  }

  wire::Checksum sum_pseudo_header(size_t tcp_size) const {
    wire::Checksum checksum;
    return is_ipv4 ? checksum.add_ipv4_pseudo_header(kSourceIpv4, kDestinationIpv4,
                                                     wire::kProtocolTcp, tcp_size)
                   : checksum.add_bytes(kSourceIpv6)
                         .add_ipv6_pseudo_header(kDestinationIpv6, wire::kProtocolTcp, tcp_size);
  }

  bool is_ipv4;
  Buffer frame;
  offload::OffloadHeader header;
};

}  // namespace overlay::testing
