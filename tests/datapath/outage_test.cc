// Outages and falls of the MTU that end before a fence, or that need none.
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

/// The parameters are the outage's milliseconds and the packet size.
class PartitionTest : public PairTest<STAGE_SWITCHED>,
                      public ::testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  void set_partitioned(bool is_partitioned) {
    forward_link.blocked_formats = return_link.blocked_formats =
        is_partitioned ? wire::kAllFormats : 0;
  }

  const Duration outage = std::get<0>(GetParam()) * 1ms;
  const size_t packet_size = std::get<1>(GetParam());
};

TEST_P(PartitionTest, StreamLosesNoFrame) {
  send_stream(1s, 10ms, packet_size);
  set_partitioned(true);
  send_stream(outage, 10ms, packet_size);
  set_partitioned(false);
  send_stream(1s, 10ms, packet_size);
  expect_all_delivered();
  EXPECT_THAT(fleet.get_host(0).too_big_events, IsEmpty());
}

TEST_P(PartitionTest, LastFramesOfABurstAreSentAgain) {
  send_stream(1s, 10ms, packet_size);
  set_partitioned(true);
  send_stream(30ms, 10ms, packet_size);
  fleet.advance(outage);
  set_partitioned(false);
  expect_all_delivered();
}

TEST_P(PartitionTest, ReorderingJustBeforeItCostsNoLaterFrame) {
  send_stream(1s, 10ms, packet_size);
  forward_link.blocked_formats = wire::kAllFormats;
  send_frame(packet_size);
  const Datagram late_datagram = find_tenant_frames(kGeneve).back();
  forward_link.blocked_formats = 0;
  send_frame(packet_size);
  set_partitioned(true);
  fleet.advance(200us);
  fleet.inject_datagram(late_datagram);
  std::swap(sent_frames.back(), sent_frames.end()[-2]);
  fleet.advance(5ms);
  send_stream(outage, 10ms, packet_size);
  set_partitioned(false);
  expect_all_delivered();
}

INSTANTIATE_TEST_SUITE_P(Outages, PartitionTest,
                         ::testing::Combine(::testing::Values(200, 500, 1000, 2000, 2900, 4500),
                                            ::testing::Values(100, 1400)));

using DeadPeerTest = PairTest<STAGE_SWITCHED>;

TEST_F(DeadPeerTest, ItsBacklogCostsAnotherPeerNoFrameOfAPartition) {
  fleet.set_network(kVni + 1);
  TestVm& bulk_sender = fleet.add_vm(0, {}, kVni + 1);
  const Buffer bulk_frame = bulk_sender.make_frame(fleet.add_vm(2, {}, kVni + 1).mac, 1400);
  // The backlog reaches 8 MiB, which is half of the extended capacity, after 4.5 s.
  const auto send_both_streams = [&](Duration duration) {
    for (const Time end = fleet.now() + duration; fleet.now() < end; fleet.advance(5ms)) {
      for (int count = 0; count < 6; ++count) {
        fleet.send_frame(bulk_sender, bulk_frame);
      }
      send_frame();
    }
  };
  send_both_streams(500ms);
  fleet.get_link(0, 2).blocked_formats = fleet.get_link(2, 0).blocked_formats = wire::kAllFormats;
  send_both_streams(5s);
  forward_link.blocked_formats = return_link.blocked_formats = wire::kAllFormats;
  send_both_streams(1s);
  EXPECT_EQ(std::ranges::count_if(find_tenant_frames(kGeneve),
                                  [&](const Datagram& datagram) {
                                    return datagram.destination == 1 &&
                                           datagram.sent_at > fleet.now() - 700ms;
                                  }),
            0)
      << "the lanes did not pause";
  forward_link.blocked_formats = return_link.blocked_formats = 0;
  send_both_streams(200ms);
  expect_all_delivered();
}

class MtuFallTest : public PairTest<STAGE_SWITCHED> {
 protected:
  size_t count_signals() {
    return fleet.get_counter(0, Counter::kTooBig) + fleet.get_counter(0, Counter::kTooBigLate);
  }

  /// Every second frame has `packet_size` and is expected to get a signal.
  void send_mixed_stream(Duration duration, size_t packet_size) {
    for (const Time end = fleet.now() + duration; fleet.now() < end; fleet.advance(10ms)) {
      send_frame(packet_size);
      sent_frames.pop_back();
      ++oversize_count;
      send_frame();
    }
  }

  size_t oversize_count = 0;
};

TEST_F(MtuFallTest, FrameThatThePathAlwaysDropsIsNotSentAgainForEver) {
  set_loss_repair(true);
  send_frame();
  fleet.advance(100ms);
  forward_link.filter = std::not_fn(&Datagram::is_tenant_frame);
  send_frame();
  fleet.advance(10s);
  // The receiver also requests the original and its repetition, once each.
  EXPECT_EQ(fleet.get_counter(0, Counter::kResent), 3);
}

TEST_F(MtuFallTest, PacketsThatFitWithoutTagsAreSentAgainWithoutThem) {
  schema::Network network;
  network.set_omit_tags_to_fit(true);
  fleet.set_network(kVni, network);
  send_stream(500ms, 2ms, 1480);
  forward_link.mtu = 1560;
  send_stream(500ms, 2ms, 1480);
  expect_all_delivered();
  EXPECT_THAT(sender.received_frames, IsEmpty());
}

TEST_F(MtuFallTest, OvertakenPacketThatFitsWithoutTagsGetsNoIcmpError) {
  schema::Network network;
  network.set_omit_tags_to_fit(true);
  fleet.set_network(kVni, network);
  send_stream(500ms, 2ms, 1480);
  forward_link.mtu = 1560;
  send_mixed_stream(2s, 1480);
  EXPECT_THAT(sender.received_frames, IsEmpty());
  EXPECT_GT(fleet.get_counter(0, Counter::kTooBigSuspected), 0);
}

TEST_F(MtuFallTest, PathBelowTheBaseMtuSignalsEveryFrame) {
  forward_link.mtu = 1000;
  send_stream(2s, 50ms, 1000);
  fleet.advance(2s);
  EXPECT_EQ(count_signals(), sent_frames.size());
  sent_frames.clear();
  send_frame(886);
  expect_all_delivered();
}

TEST_F(MtuFallTest, FallBelowTheBaseMtuSignalsOvertakenFrames) {
  send_stream(500ms, 10ms, 1000);
  forward_link.mtu = 1000;
  send_mixed_stream(3s, 1000);
  expect_all_delivered();
  EXPECT_EQ(count_signals(), oversize_count);
}

/// The parameters are the milliseconds of the one-way delay and between frames. They decide whether
/// a frame is sent between a marker and its reply.
class MtuFallTimingTest : public MtuFallTest,
                          public ::testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  MtuFallTimingTest() { forward_link.delays = return_link.delays = {delay, delay}; }

  /// Lowers the MTU under a stream whose packets then exceed it.
  void expect_signals_after_fall(size_t mtu, size_t packet_size) {
    sent_frames.clear();
    sender.received_frames.clear();
    forward_link.mtu = mtu;
    send_stream(1500ms, interval, packet_size);
    fleet.advance(3s);
    EXPECT_EQ(sender.received_frames.size(), sent_frames.size()) << "MTU " << mtu;
  }

  const Duration delay = std::get<0>(GetParam()) * 1ms;
  const Duration interval = std::get<1>(GetParam()) * 1ms;
};

TEST_P(MtuFallTimingTest, EveryFrameOfANewPairGetsOneSignal) {
  expect_signals_after_fall(1000, 1000);
}

TEST_P(MtuFallTimingTest, EveryFrameGetsOneSignalAfterEachFall) {
  send_stream(500ms, interval, 1400);
  fleet.advance(1s);
  expect_signals_after_fall(1300, 1400);
  expect_signals_after_fall(1100, 1050);
  expect_signals_after_fall(800, 800);
}

TEST_P(MtuFallTimingTest, EveryFrameGetsOneSignalIfTheLanesAreSpread) {
  const auto send_flows = [&] {
    for (uint16_t flow = 0; flow < 32; ++flow) {
      send_frame(1000, {.source = kSourceIpv4 + flow});
    }
    fleet.advance(interval);
  };
  send_stream(2200ms, 500us);
  send_flows();
  fleet.advance(1s);
  sent_frames.clear();
  forward_link.mtu = 1000;
  // The fitting frames overtake the others.
  send_flows();
  const size_t oversize_frame_count = sent_frames.size();
  for (uint16_t flow = 0; flow < 32; ++flow) {
    send_frame(100, {.source = kSourceIpv4 + flow});
  }
  fleet.advance(5s);
  EXPECT_EQ(sender.received_frames.size(), oversize_frame_count);
}

INSTANTIATE_TEST_SUITE_P(Timings, MtuFallTimingTest,
                         ::testing::Combine(::testing::Values(1, 4, 15),
                                            ::testing::Values(2, 21, 50)));

TEST_F(MtuFallTest, PathBelowTheBaseMtuCarriesLargerFramesAfterARise) {
  forward_link.mtu = 1000;
  send_stream(1s, 50ms, 1000);
  forward_link.mtu = 1600;
  fleet.advance(2s);
  sent_frames.clear();
  send_stream(1s, 50ms, 1400);
  expect_all_delivered();
}

TEST_F(MtuFallTest, BulkStreamToADeadHostCostsAnotherPeerNoSignal) {
  const Buffer bulk_frame = sender.make_frame(fleet.add_vm(2).mac, 1400);
  fleet.send_frame(sender, bulk_frame);
  send_stream(100ms, 10ms, 1400);
  fleet.get_link(0, 2).blocked_formats = wire::kAllFormats;
  for (size_t count = 0; count < 40'000; ++count) {
    fleet.send_frame(sender, bulk_frame);
    fleet.sent_datagrams.clear();
  }
  ASSERT_GT(fleet.get_counter(0, Counter::kHeaderLogOverflow), 0);
  forward_link.mtu = 1400;
  send_mixed_stream(1s, 1400);
  expect_all_delivered();
  EXPECT_EQ(count_signals(), oversize_count);
}

TEST_F(MtuFallTest, SwitchesAtARoundTripOfTwoSecondsLoseNoFrameOrSignal) {
  forward_link.mtu = 1500;
  forward_link.delays = return_link.delays = {950ms, 950ms};
  send_mixed_stream(20s, 1480);
  fleet.set_stage(0, STAGE_EXPANDED);
  send_mixed_stream(20s, 1480);
  fleet.advance(12s);
  expect_all_delivered();
  EXPECT_EQ(count_signals(), oversize_count);
}

}  // namespace
}  // namespace overlay::testing
