#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

class SmallFrameLoss : public PairTest<STAGE_SWITCHED> {
 protected:
  SmallFrameLoss() {
    send_frame(1000);
    fleet.advance(100ms);
    receiver.received_frames.clear();
  }
};

TEST_F(SmallFrameLoss, LastingFallSignalsEveryFrameAmongManySizes) {
  forward_link.mtu = 700;
  // The smallest dropped size comes last.
  for (size_t packet_size = 1000; packet_size > 500; packet_size -= 2) {
    send_frame(packet_size);
  }
  send_frame(100);
  fleet.advance(5s);
  EXPECT_GT(sender.received_frames.size(), 64);
  EXPECT_EQ(sender.received_frames.size() + receiver.received_frames.size(), 251);
}

TEST_F(SmallFrameLoss, FallBesideAnotherLossSignalsEveryFrame) {
  forward_link.mtu = 700;
  forward_link.filter = [&](const Datagram& datagram) {
    return !datagram.is_tenant_frame() || datagram.decode_header().frame.size() != 14 + 101;
  };
  for (int index = 0; index < 10; ++index) {
    send_frame(1000);
    send_frame(101);
    send_frame(100);
  }
  fleet.advance(2s);
  EXPECT_THAT(sender.received_frames, SizeIs(10));
}

TEST_F(SmallFrameLoss, AnotherLossAloneSignalsNothing) {
  forward_link.filter = [&](const Datagram& datagram) {
    return !datagram.is_tenant_frame() || datagram.decode_header().frame.size() != 14 + 101;
  };
  send_frame(1000);
  send_frame(101);
  send_frame(100);
  fleet.advance(2s);
  EXPECT_THAT(sender.received_frames, IsEmpty());
  EXPECT_THAT(fleet.get_host(0).too_big_events, IsEmpty());
}

TEST_F(SmallFrameLoss, HandoverDuringTheMeasurementKeepsTheSignal) {
  forward_link.mtu = 700;
  send_frame(1000);
  send_frame(100);
  fleet.sent_datagrams.clear();
  for (int step = 0; step < 10'000 && find_messages(MessageType::kMarker).empty(); ++step) {
    fleet.advance(100us);
  }
  ASSERT_THAT(sender.received_frames, IsEmpty());
  fleet.hand_over(0);
  fleet.advance(2s);
  EXPECT_THAT(sender.received_frames, SizeIs(1));
}

TEST_F(SmallFrameLoss, DipThatEndsBeforeTheAcknowledgementGivesSuspectedEvents) {
  // A retransmission is dropped too.
  forward_link.filter = [&](Datagram& datagram) {
    if (!datagram.is_tenant_frame()) {
      return true;
    }
    const wire::Bytes frame = datagram.decode_header().frame;
    return frame.size() != 14 + 1001;
  };
  std::vector<Buffer> expected_headers;
  for (int index = 0; index < 3; ++index) {
    const Buffer frame = send_frame(1001);
    expected_headers.emplace_back(frame.begin(), frame.begin() + 128);
    send_frame(100);
  }
  send_frame(1002);
  send_frame(100);
  fleet.advance(3s);
  std::vector<Buffer> headers;
  for (const TestFleet::TooBigEvent& event : fleet.get_host(0).too_big_events) {
    EXPECT_TRUE(event.is_suspected);
    headers.push_back(event.headers);
  }
  EXPECT_EQ(headers, expected_headers);
  EXPECT_THAT(sender.received_frames, IsEmpty());
}

}  // namespace
}  // namespace overlay::testing
