// Where a report puts the last delivered frame, among equal frames and within aggregates.
#include "datapath/transport/delivery_report.h"

#include "tests/datapath/pair_test.h"
#include "wire/checksum.h"

namespace overlay::testing {
namespace {

constexpr size_t kTcpHeadersSize = 14 + 20 + 20;

Buffer make_tcp_frame(uint32_t sequence_number, size_t payload_size) {
  Buffer frame(kTcpHeadersSize + payload_size, 0x5A);
  uint8_t* packet = wire::write_ethernet_header(frame.data(), 1, 2, wire::kEtherTypeIpv4);
  uint8_t* tcp =
      wire::write_ipv4_header(packet, {.source = 3,
                                       .destination = 4,
                                       .protocol = wire::kProtocolTcp,
                                       .total_size = static_cast<uint16_t>(frame.size() - 14)});
  wire::store_big_endian(tcp + 4, sequence_number);
  tcp[12] = 5 << 4;
  return frame;
}

class AggregateReport : public ::testing::Test {
 protected:
  /// Two packets of ten segments of 1,000 bytes, the last of which has 10.
  AggregateReport() {
    for (const uint32_t sequence_number : {0, 9010}) {
      const Buffer frame = make_tcp_frame(sequence_number, 9010);
      store.add_packet(ring, {.frame_size = static_cast<uint32_t>(frame.size()), .frame_count = 10},
                       datapath::ValidatedFrame::from_bytes(wire::get_recorded_headers(frame)));
    }
  }
  ~AggregateReport() override { store.free_packets(ring, nullptr); }

  static paths::LastFrame make_report(uint32_t sequence_number, size_t payload_size) {
    const Buffer frame = make_tcp_frame(sequence_number, payload_size);
    paths::LastFrame report;
    report.set_tcp_end_key(wire::find_tcp_range(frame, frame.size()).value().end_key);
    return report;
  }

  datapath::Counters counters = {};
  datapath::SentPacketStore store{counters, nullptr};
  datapath::SentRing ring;
};

TEST_F(AggregateReport, EachSegmentHasItsPosition) {
  for (uint32_t segment = 0; segment < 10; ++segment) {
    const paths::LastFrame report = make_report(9010 + segment * 1000, segment == 9 ? 10 : 1000);
    const auto position =
        datapath::DeliveryReport(report).find_newest_match(ring, protocol::kNever);
    EXPECT_EQ(position.value_or(datapath::DeliveryReport::Position{}).ring_frame_count,
              11 + segment);
  }
}

TEST(PartialChecksum, IsCompletedAndACompleteOneIsKept) {
  Buffer frame = make_tcp_frame(7, 333);
  const wire::Checksum pseudo_header =
      wire::Checksum().add_ipv4_pseudo_header(3, 4, wire::kProtocolTcp, 20 + 333);
  wire::store_big_endian<uint16_t>(&frame[14 + 20 + 16], ~pseudo_header.finish());
  const uint32_t header_hash = wire::hash_headers(wire::get_recorded_headers(frame), frame.size());
  for (int count = 0; count < 2; ++count) {
    wire::complete_partial_checksum(frame);
    EXPECT_EQ(wire::Checksum(pseudo_header).add_bytes(wire::Bytes(frame).subspan(34)).finish(), 0);
  }
  EXPECT_EQ(wire::hash_headers(wire::get_recorded_headers(frame), frame.size()), header_hash);
}

class EqualFrames : public PairTest<STAGE_SWITCHED> {
 protected:
  /// Sends one frame for each letter, and drops the capital ones. Returns what the guest gets.
  std::string send_letters(const std::string& letters) {
    send_stream(100ms, 1ms);
    fleet.advance(1s);
    receiver.received_frames.clear();
    for (const char letter : letters) {
      forward_link.blocked_formats = std::isupper(letter) != 0 ? wire::kAllFormats : 0;
      fleet.send_frame(sender, sender.make_frame(receiver.mac, 200, std::tolower(letter)));
    }
    forward_link.blocked_formats = 0;
    fleet.advance(3s);
    std::string received;
    for (const Buffer& frame : receiver.received_frames) {
      received.push_back(static_cast<char>(frame.at(34)));
    }
    return received;
  }
};

TEST_F(EqualFrames, LossBeforeThemRepeatsNone) {
  EXPECT_EQ(send_letters("Xaa"), "aa");
  EXPECT_EQ(send_letters("aXaa"), "aaa");
  EXPECT_EQ(send_letters("aBAbab"), "abab");
  EXPECT_EQ(send_letters("XYaba"), "aba");
}

TEST_F(EqualFrames, LostLastOnesAreSentAgain) {
  EXPECT_EQ(send_letters("xaaAA"), "xaaaa");
  EXPECT_EQ(send_letters("XabC"), "abc");
}

}  // namespace
}  // namespace overlay::testing
