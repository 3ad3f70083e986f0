// What a sender may conclude from replies that are late, missing, or name an unknown frame.
#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

class UnknownFingerprint : public PairTest<STAGE_SWITCHED> {
 protected:
  /// Sends a frame whose payload the underlay alters, so that it matches no copy of the sender's.
  void send_altered_frame(bool drops_path) {
    // Until then, an unknown frame may be one of the sender's previous process.
    send_stream(7s, 100ms);
    forward_link.filter = [this, drops_path](Datagram& datagram) {
      if (!altered_port && datagram.is_tenant_frame()) {
        altered_port = datagram.source_port;
        for (auto byte = datagram.payload.end() - 80; byte != datagram.payload.end(); ++byte) {
          *byte ^= 0xFF;
        }
        return true;
      }
      return !drops_path || altered_port != datagram.source_port;
    };
    send_frame();
  }

  void expect_no_repetition() {
    fleet.advance(5s);
    EXPECT_EQ(fleet.get_counter(0, datapath::kResent), 0);
    ASSERT_THAT(receiver.received_frames, SizeIs(sent_frames.size()));
    EXPECT_NE(receiver.received_frames.back(), sent_frames.back());
  }

  std::optional<uint16_t> altered_port;
};

TEST_F(UnknownFingerprint, ProvesNoLossInAMarkerReply) {
  send_altered_frame(/*drops_path=*/false);
  expect_no_repetition();
}

TEST_F(UnknownFingerprint, ProvesNoLossInAFenceReply) {
  send_altered_frame(/*drops_path=*/true);
  fleet.set_stage(0, STAGE_LEGACY);
  fleet.advance(1ms);
  // This frame needs the dead path drained.
  const Buffer altered_frame = sent_frames.back();
  send_frame();
  fleet.advance(5s);
  EXPECT_GT(fleet.get_counter(0, datapath::kFences), 0);
  ASSERT_THAT(receiver.received_frames, SizeIs(sent_frames.size()));
  EXPECT_THAT(receiver.received_frames, ::testing::Not(::testing::Contains(altered_frame)));
}

using UnfinishedSearch = PairTest<STAGE_SWITCHED>;

TEST_F(UnfinishedSearch, AFrameThatTimesOutGetsASuspectedEventAndNoIcmpError) {
  forward_link.mtu = 1555;
  forward_link.delays = return_link.delays = {20ms, 20ms};
  // Each search finds that 1,555 bytes pass. The probes that would confirm it alternate with ones
  // of 1,556 bytes, and are lost.
  forward_link.filter = [&](const Datagram& datagram) {
    const auto is_above_mtu = [](const Datagram& sent) {
      return sent.payload.size() + wire::kOuterHeaderSize == 1556;
    };
    return datagram.payload.size() + wire::kOuterHeaderSize != 1555 ||
           std::none_of(fleet.sent_datagrams.end() - 2, fleet.sent_datagrams.end(), is_above_mtu);
  };
  send_frame(1450);
  fleet.advance(7s);
  ASSERT_THAT(fleet.get_host(0).too_big_events, SizeIs(1));
  EXPECT_TRUE(fleet.get_host(0).too_big_events[0].is_suspected);
  EXPECT_THAT(sender.received_frames, IsEmpty());

  // The search continues with the next frame.
  forward_link.filter = nullptr;
  send_frame(1450);
  fleet.advance(5s);
  ASSERT_THAT(sender.received_frames, SizeIs(1));
  EXPECT_EQ(wire::load_big_endian<uint16_t>(&sender.received_frames[0].at(40)), 1441);
}

using LateGrant = PairTest<STAGE_SWITCHED>;

// A small stream pauses soon after the peer falls silent, so the grant must arrive shortly before
// the lease ends.
TEST_F(LateGrant, ASmallStreamsLeaseCountsFromTheRequest) {
  const Time request_time = fleet.now();
  return_link.delays = {2950ms, 2950ms};
  send_frame();
  fleet.advance(150us);
  return_link.blocked_formats = wire::kAllFormats;
  send_stream(5s, 10ms);
  const std::vector<Datagram> frames = find_tenant_frames(kGeneve);
  ASSERT_THAT(frames, ::testing::Not(IsEmpty()));
  EXPECT_GT(frames.back().sent_at, request_time + 2950ms);
  EXPECT_LE(frames.back().sent_at, request_time + protocol::kLeaseDuration);
}

}  // namespace
}  // namespace overlay::testing
