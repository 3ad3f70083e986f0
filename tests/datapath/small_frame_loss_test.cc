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
