#include "io/udp/unfinished_packets.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/io/tcp_packet.h"

namespace overlay::testing {
namespace {

using io::udp::Framing;

class UnfinishedPacketsTest : public ::testing::TestWithParam<wire::Format> {
 protected:
  static Buffer encapsulate_frame(const Buffer& frame) {
    Buffer datagram = GetParam() == wire::kVxlan
                          ? Buffer{0x08, 0, 0, 0, 0, 0, 100, 0}
                          : Buffer{2, 0, 0x65, 0x58, 0, 0, 100, 0, 0xFF, 0xF0, 1, 1, 0, 0, 0, 7};
    datagram.insert(datagram.end(), frame.begin(), frame.end());
    return datagram;
  }

  static std::vector<Buffer> encapsulate_frames(std::vector<Buffer> frames) {
    std::ranges::transform(frames, frames.begin(), encapsulate_frame);
    return frames;
  }

  /// The datagrams of the finished run. A `segment_size` of 0 stands for a single datagram.
  static std::vector<Buffer> finish_run(Buffer bytes, size_t segment_size = 0,
                                        Framing framing = Framing::kRun) {
    std::vector<Buffer> storage;
    auto [rest, size] = io::udp::finish_packets(
        {bytes, segment_size != 0 ? segment_size : bytes.size()}, GetParam(), framing, storage);
    std::vector<Buffer> datagrams;
    for (; !rest.empty(); rest = rest.subspan(datagrams.back().size())) {
      datagrams.push_back(to_buffer(rest.first(std::min(size, rest.size()))));
    }
    return datagrams;
  }

  static constexpr uint16_t kUdpOffset = wire::kEthernetHeaderSize + wire::kIpv4HeaderSize;

  static Buffer make_partial_udp_frame(size_t payload_size) {
    Buffer frame = PacketBuilder(payload_size).add_udp().add_ipv4().add_ethernet().build();
    wire::store_big_endian<uint16_t>(
        &frame[kUdpOffset + offload::kUdpChecksumOffset],
        ~wire::Checksum()
             .add_ipv4_pseudo_header(kSourceIpv4, kDestinationIpv4, wire::kProtocolUdp,
                                     frame.size() - kUdpOffset)
             .finish());
    return frame;
  }
};

TEST_P(UnfinishedPacketsTest, PartialChecksumIsCompletedAndWrongOneIsKept) {
  for (const bool is_ipv4 : {true, false}) {
    const TcpPacket packet(is_ipv4, 1400, 1400);
    EXPECT_EQ(finish_run(encapsulate_frame(packet.frame)),
              encapsulate_frames(segment_packet(packet.header, packet.frame)));
    Buffer corrupt_frame = segment_packet(packet.header, packet.frame)[0];
    ++corrupt_frame.back();
    EXPECT_EQ(finish_run(encapsulate_frame(corrupt_frame)), encapsulate_frames({corrupt_frame}));
  }
}

TEST_P(UnfinishedPacketsTest, TcpAggregateIsSplitAndCompleteJumboFrameIsNot) {
  for (const bool is_ipv4 : {true, false}) {
    const TcpPacket aggregate(is_ipv4, 60000,
                              1280 - (is_ipv4 ? 20 : 40) - TcpPacket::kTcpHeaderSize);
    EXPECT_EQ(finish_run(encapsulate_frame(aggregate.frame)),
              encapsulate_frames(segment_packet(aggregate.header, aggregate.frame)));

    // Its last word makes the complete checksum equal the partial one.
    TcpPacket jumbo(is_ipv4, 8000, 8000);
    uint8_t* last_word = &jumbo.frame[jumbo.frame.size() - 2];
    wire::store_big_endian<uint16_t>(last_word, 0);
    const wire::Bytes tcp = wire::Bytes(jumbo.frame).subspan(jumbo.header.checksum_start);
    wire::store_big_endian(last_word, jumbo.sum_pseudo_header(tcp.size()).add_bytes(tcp).finish());
    EXPECT_EQ(finish_run(encapsulate_frame(jumbo.frame)), encapsulate_frames({jumbo.frame}));
  }
}

TEST_P(UnfinishedPacketsTest, UdpAggregateIsSplitAtTheReportedSize) {
  const Buffer frame = make_partial_udp_frame(2500);
  const std::vector<Buffer> segments =
      segment_packet({.flags = offload::kNeedsChecksum,
                      .segmentation_type = offload::kSegmentationUdp,
                      .segment_size = 1000,
                      .checksum_start = kUdpOffset},
                     frame);
  ASSERT_EQ(segments.size(), 3);
  for (const Framing framing : {Framing::kOnePacket, Framing::kUnknown}) {
    EXPECT_EQ(finish_run(encapsulate_frame(frame), 1000, framing), encapsulate_frames(segments));
  }
}

TEST_P(UnfinishedPacketsTest, FrameWhoseLengthsCoverARunDoesNotTakeTheNextDatagram) {
  const Buffer second = encapsulate_frame(PacketBuilder(500).add_ethernet().build());
  Buffer run = encapsulate_frame(make_partial_udp_frame(1000 + second.size()));
  run.resize(run.size() - second.size());
  const Buffer first = run;
  run.insert(run.end(), second.begin(), second.end());
  EXPECT_EQ(finish_run(run, first.size(), Framing::kUnknown), (std::vector{first, second}));
  // Release 0.4.0 numbers its frames in this byte.
  for (const Framing framing : {Framing::kWirePackets, Framing::kRun}) {
    ++run[first.size() + 7];
    EXPECT_THAT(finish_run(run, first.size(), framing),
                ::testing::ElementsAre(first, ::testing::SizeIs(second.size())));
  }
}

TEST_P(UnfinishedPacketsTest, PayloadOfAKernelHostIsNeverSplitIntoDatagrams) {
  const Buffer datagram = encapsulate_frame(PacketBuilder(500).add_ethernet().build());
  Buffer bytes = datagram;
  bytes.insert(bytes.end(), datagram.begin(), datagram.end());
  EXPECT_EQ(finish_run(bytes, datagram.size(), Framing::kOnePacket),
            std::vector<Buffer>{{bytes[0]}});
}

INSTANTIATE_TEST_SUITE_P(Formats, UnfinishedPacketsTest, ::testing::ValuesIn(wire::kFormats));

}  // namespace
}  // namespace overlay::testing
