#include <gtest/gtest.h>

#include "tests/io/tcp_packet.h"

namespace overlay::testing {
namespace {

class OffloadTest : public ::testing::TestWithParam<bool> {
 protected:
  static std::vector<Buffer> make_segments(size_t payload_size, uint8_t flags = offload::kTcpAck) {
    const TcpPacket packet(GetParam(), payload_size, 1001, flags);
    return segment_packet(packet.header, packet.frame);
  }
};

TEST_P(OffloadTest, SegmentsHaveCorrectHeadersAndChecksums) {
  constexpr uint8_t kAck = offload::kTcpAck;
  const TcpPacket packet(GetParam(), 2500, 1001,
                         kAck | offload::kTcpPush | offload::kTcpFin | offload::kTcpWindowReduced);
  const std::vector<Buffer> frames = segment_packet(packet.header, packet.frame);
  const Buffer expected_flags = {kAck | offload::kTcpWindowReduced, kAck,
                                 kAck | offload::kTcpPush | offload::kTcpFin};
  ASSERT_EQ(frames.size(), 3);
  Buffer payload;
  for (size_t index = 0; index < frames.size(); ++index) {
    const wire::Bytes ip = wire::Bytes(frames[index]).subspan(wire::kEthernetHeaderSize);
    const wire::Bytes tcp = wire::Bytes(frames[index]).subspan(packet.header.checksum_start);
    if (packet.is_ipv4) {
      const auto header = wire::parse_ipv4_header(ip).value();
      EXPECT_EQ(header.total_size, ip.size());
      EXPECT_EQ(header.identification, 0x1234 + index);
    } else {
      EXPECT_EQ(wire::parse_ipv6_header(ip).value().payload_size, tcp.size());
    }
    EXPECT_EQ(packet.sum_pseudo_header(tcp.size()).add_bytes(tcp).finish(), 0);
    EXPECT_EQ(wire::load_big_endian<uint32_t>(&tcp[offload::kTcpSequenceOffset]),
              static_cast<uint32_t>(TcpPacket::kFirstSequenceNumber + payload.size()));
    EXPECT_EQ(tcp[offload::kTcpFlagsOffset], expected_flags[index]);
    payload.insert(payload.end(), tcp.begin() + TcpPacket::kTcpHeaderSize, tcp.end());
  }
  EXPECT_EQ(payload, PacketBuilder(2500).build());
}

TEST_P(OffloadTest, UdpSegmentsHaveCorrectLengthsAndChecksums) {
  const auto sum_pseudo_header = [](size_t size) {
    return GetParam() ? wire::Checksum().add_ipv4_pseudo_header(kSourceIpv4, kDestinationIpv4,
                                                                wire::kProtocolUdp, size)
                      : wire::Checksum()
                            .add_bytes(kSourceIpv6)
                            .add_ipv6_pseudo_header(kDestinationIpv6, wire::kProtocolUdp, size);
  };
  constexpr size_t kUdpSize = wire::kUdpHeaderSize + 2500;
  Buffer header(wire::kUdpHeaderSize);
  wire::store_big_endian<uint16_t>(&header[offload::kUdpSizeOffset], kUdpSize);
  wire::store_big_endian<uint16_t>(&header[offload::kUdpChecksumOffset],
                                   ~sum_pseudo_header(kUdpSize).finish());
  PacketBuilder builder(2500);
  builder.add_bytes(header);
  GetParam() ? builder.add_ipv4({.protocol = wire::kProtocolUdp})
             : builder.add_ipv6({.next_header = wire::kProtocolUdp});
  const Buffer packet = builder.add_ethernet().build();
  const auto udp_offset = static_cast<uint16_t>(packet.size() - kUdpSize);
  const std::vector<Buffer> frames =
      segment_packet({.flags = offload::kNeedsChecksum,
                      .segmentation_type = offload::kSegmentationUdp,
                      .segment_size = 1001,
                      .checksum_start = udp_offset,
                      .checksum_offset = offload::kUdpChecksumOffset},
                     packet);
  ASSERT_EQ(frames.size(), 3);
  Buffer payload;
  for (const Buffer& frame : frames) {
    const wire::Bytes udp = wire::Bytes(frame).subspan(udp_offset);
    EXPECT_EQ(wire::load_big_endian<uint16_t>(&udp[offload::kUdpSizeOffset]), udp.size());
    EXPECT_EQ(sum_pseudo_header(udp.size()).add_bytes(udp).finish(), 0);
    payload.insert(payload.end(), udp.begin() + wire::kUdpHeaderSize, udp.end());
  }
  EXPECT_EQ(payload, PacketBuilder(2500).build());
}

TEST_P(OffloadTest, SegmenterRefusesInconsistentHeaders) {
  const TcpPacket packet(GetParam(), 20000, 1000);
  using Change = void (*)(offload::OffloadHeader&);
  for (const Change change : std::initializer_list<Change>{
           [](auto& header) { header.segment_size = 0; },
           [](auto& header) { header.flags = 0; },
           [](auto& header) { header.checksum_start = 20; },
           [](auto& header) { header.checksum_start = 65535; },
           [](auto& header) { header.segmentation_type ^= 5; },
           [](auto& header) { header.segmentation_type = 3; },
       }) {
    offload::OffloadHeader header = packet.header;
    change(header);
    EXPECT_FALSE(offload::Segmenter::parse_packet(header, packet.frame));
  }
}

TEST_P(OffloadTest, CompletesAChecksumOnlyWithinTheFrame) {
  TcpPacket packet(GetParam(), 333, 0);
  ASSERT_TRUE(offload::complete_checksum(packet.header, packet.frame));
  const wire::Bytes tcp = wire::Bytes(packet.frame).subspan(packet.header.checksum_start);
  EXPECT_EQ(packet.sum_pseudo_header(tcp.size()).add_bytes(tcp).finish(), 0);
  packet.header.checksum_offset = tcp.size() - 1;
  EXPECT_FALSE(offload::complete_checksum(packet.header, packet.frame));
}

TEST_P(OffloadTest, CoalescingIsTheInverseOfSegmentation) {
  const std::vector<Buffer> frames = make_segments(60000, offload::kTcpAck | offload::kTcpPush);
  EXPECT_EQ(coalesce_and_segment(frames), frames);
}

TEST_P(OffloadTest, CoalescingStopsBeforeAnyChangedByte) {
  const std::vector<Buffer> frames = make_segments(4004);
  for (size_t offset = 0; offset < frames[2].size(); ++offset) {
    std::vector<Buffer> changed = frames;
    changed[2][offset] ^= 0x08;
    ASSERT_EQ(coalesce_and_segment(changed).size(), 2) << "offset " << offset;
  }
}

TEST_P(OffloadTest, CoalescingStopsAtAGapAndAtFin) {
  std::vector<Buffer> frames = make_segments(4004, offload::kTcpAck | offload::kTcpFin);
  EXPECT_EQ(coalesce_and_segment(frames).size(), 3);
  frames.erase(frames.begin() + 1);
  EXPECT_EQ(coalesce_and_segment(frames).size(), 0);
}

INSTANTIATE_TEST_SUITE_P(IpVersions, OffloadTest, ::testing::Bool(),
                         [](const auto& info) { return info.param ? "Ipv4" : "Ipv6"; });

}  // namespace
}  // namespace overlay::testing
