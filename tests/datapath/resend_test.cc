// Frames that a path delays or loses, at rates and with contents that strain their copies.
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

class ResendTest : public ::testing::Test {
 protected:
  explicit ResendTest(size_t hold_capacity_bytes = 1 << 20)
      : fleet(3, STAGE_LEGACY, hold_capacity_bytes) {}

  /// Frames differ only in their last bytes, and not at all if `are_frames_equal`.
  Buffer make_frame(const TestVm& destination, size_t index) const {
    Buffer frame = sender.make_frame(destination.mac, packet_size);
    wire::store_big_endian<uint32_t>(&frame[frame.size() - 4], are_frames_equal ? 0 : index);
    return frame;
  }

  void send_stream(Duration duration, size_t frames_per_millisecond) {
    for (const Time end = fleet.now() + duration; fleet.now() < end; advance(1ms)) {
      for (size_t count = 0; count < frames_per_millisecond; ++count) {
        sender.queued_frames.push_back(make_frame(receiver, sent_count++));
      }
      while (!sender.queued_frames.empty()) {
        fleet.get_engine(0).poll_port(sender.port_id);
      }
    }
  }

  /// Checks and forgets what has arrived.
  void advance(Duration duration) {
    fleet.advance(duration);
    for (const Datagram& datagram : std::exchange(fleet.sent_datagrams, {})) {
      port = datagram.destination == 1 && datagram.is_tenant_frame() ? datagram.source_port : port;
    }
    for (const Buffer& frame : std::exchange(receiver.received_frames, {})) {
      unexpected_count += frame != make_frame(receiver, received_count++);
    }
  }

  void delay_path(Duration delay) {
    link.extra_lane_delays[kVxlan][port % wire::kLaneCount] = delay;
  }
  void drop_path() {
    link.filter = [dead_port = port](const Datagram& datagram) {
      return datagram.source_port != dead_port;
    };
  }

  void expect_all_delivered() {
    advance(4s);
    EXPECT_EQ(received_count, sent_count);
    EXPECT_EQ(unexpected_count, 0);
  }

  TestFleet fleet;
  TestVm& sender = fleet.add_vm(0);
  TestVm& receiver = fleet.add_vm(1);
  TestLink& link = fleet.get_link(0, 1);
  size_t packet_size = 100;
  bool are_frames_equal = false;
  uint16_t port = 0;
  size_t sent_count = 0;
  size_t received_count = 0;
  size_t unexpected_count = 0;
};

TEST_F(ResendTest, SlowPathLosesNoFrameOfABulkStream) {
  packet_size = 1400;
  send_stream(2200ms, 2);
  send_stream(100ms, 100);
  delay_path(350ms);
  send_stream(200ms, 100);
  expect_all_delivered();
}

TEST_F(ResendTest, SlowPathLosesNoFrameAtAHighRate) {
  send_stream(2200ms, 2);
  send_stream(250ms, 400);
  delay_path(350ms);
  send_stream(500ms, 400);
  expect_all_delivered();
  EXPECT_LE(fleet.get_counter(1, Counter::kDropFenced), fleet.get_counter(0, Counter::kResent));
}

TEST_F(ResendTest, DeadPathIsLeftAtAHighRateWithLittleHoldMemory) {
  send_stream(2200ms, 2);
  send_stream(250ms, 400);
  drop_path();
  send_stream(20ms, 400);
  send_stream(2500ms, 1);
  received_count = sent_count;
  unexpected_count = 0;
  send_stream(10ms, 1);
  EXPECT_EQ(received_count, sent_count);
  EXPECT_EQ(unexpected_count, 0);
}

class ResendWithDefaultMemory : public ResendTest {
 protected:
  ResendWithDefaultMemory() : ResendTest(datapath::EngineConfig().hold_capacity_bytes) {}
};

TEST_F(ResendWithDefaultMemory, DeadPathLosesNoFrameAtAHighRate) {
  send_stream(2200ms, 2);
  send_stream(250ms, 400);
  drop_path();
  send_stream(300ms, 400);
  expect_all_delivered();
}

TEST_F(ResendTest, PartitionThatFillsTheHoldPoolLosesNoFrame) {
  packet_size = 400;
  send_stream(500ms, 1);
  link.blocked_formats = wire::kAllFormats;
  send_stream(2s, 1);
  link.blocked_formats = 0;
  send_stream(500ms, 1);
  expect_all_delivered();
}

TEST_F(ResendTest, PauseThatOutlastsTheLeaseLosesNoFrame) {
  packet_size = 400;
  for (TestLink* blocked_link : {&link, &fleet.get_link(1, 0)}) {
    send_stream(500ms, 1);
    blocked_link->blocked_formats = wire::kAllFormats;
    send_stream(5500ms, 1);
    blocked_link->blocked_formats = 0;
    send_stream(500ms, 1);
    expect_all_delivered();
  }
}

TEST_F(ResendTest, LongPartitionLosesOnlyFramesThatAreCounted) {
  packet_size = 400;
  send_stream(500ms, 1);
  link.blocked_formats = wire::kAllFormats;
  send_stream(4s, 1);
  link.blocked_formats = 0;
  advance(4s);
  EXPECT_GT(received_count, sent_count / 2);
  EXPECT_EQ(received_count + fleet.get_counter(0, Counter::kDropHoldOverflow), sent_count);
}

TEST_F(ResendTest, BacklogForADeadHostEndsNoPauseOfAnotherPair) {
  const Buffer bulk_frame = sender.make_frame(fleet.add_vm(2).mac, 1100);
  fleet.get_link(0, 2).blocked_formats = wire::kAllFormats;
  for (int count = 0; count < 600; ++count) {
    fleet.send_frame(sender, bulk_frame);
  }
  send_stream(500ms, 1);
  link.blocked_formats = wire::kAllFormats;
  send_stream(500ms, 1);
  link.blocked_formats = 0;
  send_stream(500ms, 1);
  expect_all_delivered();
}

TEST_F(ResendTest, BulkStreamToADeadHostDisplacesNoCopyOfAnotherPair) {
  const Buffer bulk_frame = sender.make_frame(fleet.add_vm(2).mac, 1100);
  fleet.send_frame(sender, bulk_frame);
  send_stream(100ms, 1);
  fleet.get_link(0, 2).blocked_formats = wire::kAllFormats;
  drop_path();
  for (int millisecond = 0; millisecond < 200; ++millisecond) {
    for (int count = 0; count < 200; ++count) {
      fleet.send_frame(sender, bulk_frame);
    }
    send_stream(1ms, 1);
  }
  expect_all_delivered();
}

TEST_F(ResendTest, HandoverKeepsTheCopiesOfADeadPath) {
  send_stream(100ms, 1);
  drop_path();
  send_stream(20ms, 1);
  fleet.hand_over(0);
  send_stream(300ms, 1);
  EXPECT_EQ(received_count, sent_count);
  expect_all_delivered();
}

TEST_F(ResendTest, FramesThatDifferOnlyAtTheirEndAreSentAgain) {
  packet_size = 400;
  send_stream(100ms, 5);
  drop_path();
  send_stream(300ms, 5);
  expect_all_delivered();
}

TEST_F(ResendTest, EqualFramesAreSentAgainExactlyOnce) {
  are_frames_equal = true;
  link.delays = {5ms, 5ms};
  send_stream(100ms, 5);
  fleet.hand_over(1);
  send_stream(100ms, 5);
  drop_path();
  send_stream(300ms, 5);
  expect_all_delivered();
}

TEST_F(ResendTest, EqualFramesAreNotRepeatedAfterTheReceiversRestart) {
  are_frames_equal = true;
  send_stream(15ms, 5);
  fleet.restart_host(1);
  fleet.set_stage(1, STAGE_LEGACY);
  send_stream(10ms, 5);
  drop_path();
  send_stream(300ms, 5);
  advance(4s);
  EXPECT_LE(received_count, sent_count);
}

TEST_F(ResendTest, LossOfABurstsLastFramesIsNoticedIfTheyAreEqual) {
  are_frames_equal = true;
  send_stream(100ms, 1);
  drop_path();
  send_stream(1ms, 3);
  expect_all_delivered();
}

TEST_F(ResendTest, FramesAreSentAgainIfTheFencesReplyTakesSeconds) {
  send_stream(100ms, 1);
  drop_path();
  send_stream(100ms, 1);
  fleet.get_link(1, 0).delays = {3500ms, 3500ms};
  send_stream(1s, 1);
  fleet.get_link(1, 0).delays = {100us, 100us};
  expect_all_delivered();
}

TEST_F(ResendTest, FramesThatAMarkerOvertakesOnAShorterRouteArriveOnce) {
  for (const size_t size : {100, 1400}) {
    for (const Duration detour_delay : {20ms, 50ms, 80ms, 100ms}) {
      packet_size = size;
      send_stream(100ms, 1);
      advance(1s);
      link.delays[kVxlan] = detour_delay;
      send_stream(1ms, 3);
      link.delays[kVxlan] = 100us;
      link.last_arrivals = {};
      expect_all_delivered();
    }
  }
  EXPECT_EQ(fleet.get_counter(0, Counter::kResent), 0);
}

TEST_F(ResendTest, FramesOnAMuchLongerRouteThatWasInUseArriveOnce) {
  for (const size_t size : {100, 1000, 1400}) {
    for (const Duration detour_delay : {150ms, 300ms, 900ms}) {
      packet_size = size;
      link.delays = {detour_delay, detour_delay};
      send_stream(10s, 1);
      link.delays = {100us, 100us};
      link.last_arrivals = {};
      expect_all_delivered();
      ASSERT_FALSE(HasFailure()) << "size " << size << ", delay " << detour_delay / 1ms << " ms";
    }
  }
}

TEST_F(ResendTest, SmallFrameDoesNotWaitBehindOneThatExceededTheMtu) {
  packet_size = 1400;
  send_stream(100ms, 1);
  advance(1s);
  link.mtu = 1300;
  send_stream(1ms, 1);
  advance(40ms);
  packet_size = 100;
  const size_t earlier_count = received_count;
  send_stream(2ms, 1);
  EXPECT_EQ(received_count, earlier_count + 2);
}

TEST_F(ResendTest, LostFramesBeforeAMarkerAreSentAgainWithFewMarkers) {
  send_stream(100ms, 1);
  advance(1s);
  size_t datagram_count = 0;
  link.filter = [&](const Datagram& /*datagram*/) { return false; };
  send_stream(1ms, 3);
  link.filter = [&](const Datagram& /*datagram*/) { return ++datagram_count != 0; };
  advance(120ms);
  EXPECT_EQ(received_count, sent_count);
  EXPECT_LT(datagram_count, 40);
  expect_all_delivered();
}

}  // namespace
}  // namespace overlay::testing
