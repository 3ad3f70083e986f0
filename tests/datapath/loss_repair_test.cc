// Which frames `loss_repair` numbers, and what it costs the others.
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

constexpr uint32_t kPlainVni = kVni + 1;

bool is_numbered(const Datagram& datagram) {
  return wire::load_sequence_number(datagram.decode_header()).stream_id != wire::kNoStreamId;
}

/// The pair's network has `loss_repair`. A second network between the same hosts does not.
class LossRepairTest : public PairTest<STAGE_SWITCHED> {
 protected:
  LossRepairTest() {
    set_loss_repair(true);
    forward_link.delays = return_link.delays = {2ms, 2ms};
    send_stream(300ms, 2ms);
    fleet.advance(100ms);
  }

  TestVm& add_plain_vm(int host) {
    fleet.set_network(kPlainVni);
    return fleet.add_vm(host, {}, kPlainVni);
  }
  void send_plain_frame() {
    plain_frames.push_back(plain_sender.make_frame(plain_receiver.mac, 100, plain_frames.size()));
    fleet.send_frame(plain_sender, plain_frames.back());
  }
  void send_dropped_frame() {
    forward_link.blocked_formats = wire::kAllFormats;
    send_frame();
    forward_link.blocked_formats = 0;
  }
  /// Makes the underlay drop one of every `interval` tenant frames that are no repairs.
  void drop_originals(int interval) {
    forward_link.filter = [interval, count = 0](const Datagram& datagram) mutable {
      return !datagram.is_tenant_frame() || datagram.is_repair() || ++count % interval != 0;
    };
  }
  uint64_t get_resent_count() { return fleet.get_counter(0, Counter::kResent); }

  TestVm& plain_sender = add_plain_vm(0);
  TestVm& plain_receiver = add_plain_vm(1);
  std::vector<Buffer> plain_frames;
};

TEST_F(LossRepairTest, FrameOfAnotherNetworkIsNeitherNumberedNorRepaired) {
  fleet.sent_datagrams.clear();
  forward_link.blocked_formats = wire::kAllFormats;
  send_plain_frame();
  forward_link.blocked_formats = 0;
  send_plain_frame();
  fleet.advance(2100us);
  EXPECT_THAT(plain_receiver.received_frames, ElementsAre(plain_frames[1]));
  fleet.advance(1s);
  EXPECT_EQ(get_resent_count(), 0);
  for (const Datagram& datagram : find_tenant_frames(kGeneve)) {
    EXPECT_EQ(datagram.payload.size(), 8 + plain_frames[0].size());
  }
}

TEST_F(LossRepairTest, FrameOfAnotherNetworkPassesAGapOnItsPath) {
  const size_t earlier_count = sent_frames.size();
  send_dropped_frame();
  send_frame();
  send_plain_frame();
  fleet.advance(2100us);
  const std::vector<Datagram> datagrams = find_tenant_frames(kGeneve);
  ASSERT_EQ(datagrams.back().source_port, datagrams.end()[-2].source_port);
  EXPECT_THAT(receiver.received_frames, SizeIs(earlier_count));
  EXPECT_EQ(plain_receiver.received_frames, plain_frames);
  expect_all_delivered();
  EXPECT_EQ(plain_receiver.received_frames, plain_frames);
}

TEST_F(LossRepairTest, LastNumberedFrameIsRepairedAmidFramesOfAnotherNetwork) {
  send_dropped_frame();
  for (int count = 0; count < 100; ++count, fleet.advance(1ms)) {
    send_plain_frame();
  }
  EXPECT_EQ(receiver.received_frames, sent_frames);
  expect_all_delivered();
  EXPECT_EQ(plain_receiver.received_frames, plain_frames);
}

TEST_F(LossRepairTest, RepairsAfterAPartitionCostAnotherNetworkNoFrame) {
  for (const bool is_numbered_frame_last : {false, true}) {
    forward_link.blocked_formats = return_link.blocked_formats = wire::kAllFormats;
    for (int count = 0; count < 5; ++count, fleet.advance(2ms)) {
      send_frame();
      send_plain_frame();
    }
    if (is_numbered_frame_last) {
      send_frame();
    }
    fleet.advance(1s);
    forward_link.blocked_formats = return_link.blocked_formats = 0;
    expect_all_delivered();
    EXPECT_TRUE(plain_receiver.received_frames == plain_frames)
        << plain_receiver.received_frames.size() << " of " << plain_frames.size();
    send_stream(3s, 10ms);
  }
}

TEST_F(LossRepairTest, FrameFromBeforeLossRepairWasEnabledDoesNotFollowARepair) {
  set_loss_repair(false);
  fleet.advance(10ms);
  forward_link.blocked_formats = return_link.blocked_formats = wire::kAllFormats;
  send_frame();
  sent_frames.pop_back();
  fleet.advance(1ms);
  set_loss_repair(true);
  send_frame(200);
  fleet.advance(1ms);
  send_plain_frame();
  fleet.advance(1s);
  forward_link.blocked_formats = return_link.blocked_formats = 0;
  expect_all_delivered();
  EXPECT_EQ(plain_receiver.received_frames, plain_frames);
}

TEST_F(LossRepairTest, FenceAfterAnOvertakenRepairThatWasTooBigKeepsItsSignal) {
  send_frame(1400);
  fleet.advance(100ms);
  forward_link.mtu = 1300;
  send_frame(1400);
  forward_link.blocked_formats = wire::kAllFormats;
  send_plain_frame();
  forward_link.blocked_formats = 0;
  fleet.advance(3s);
  ASSERT_GT(fleet.get_counter(0, Counter::kFences), 0);
  EXPECT_EQ(fleet.get_counter(0, Counter::kTooBig) + fleet.get_counter(0, Counter::kTooBigLate) +
                fleet.get_counter(0, Counter::kTooBigSuspected),
            1);
}

TEST_F(LossRepairTest, FenceAfterAnOvertakenRepairRepeatsNoFrame) {
  for (const bool is_repair_last : {false, true}) {
    send_dropped_frame();
    send_plain_frame();
    if (is_repair_last) {
      send_dropped_frame();
    } else {
      send_frame();
    }
    const uint16_t port = find_tenant_frames(kGeneve).back().source_port;
    // The path dies after its repairs, whose acknowledgement is lost.
    for (int step = 0; step < 2000 && receiver.received_frames != sent_frames; ++step) {
      fleet.advance(100us);
    }
    const uint64_t fence_count = fleet.get_counter(0, Counter::kFences);
    forward_link.filter = [port](const Datagram& datagram) { return datagram.source_port != port; };
    send_stream(500ms, 10ms);
    expect_all_delivered();
    ASSERT_GT(fleet.get_counter(0, Counter::kFences), fence_count);
    EXPECT_EQ(plain_receiver.received_frames, plain_frames);
  }
}

TEST_F(LossRepairTest, PathThatDiesWithAnOpenGapLosesNoFrame) {
  for (const Duration delay : {2ms, 80ms}) {
    forward_link.filter = nullptr;
    forward_link.delays = return_link.delays = {delay, delay};
    send_stream(8s, 10ms);
    const uint64_t fence_count = fleet.get_counter(0, Counter::kFences);
    send_dropped_frame();
    send_frame();
    const uint16_t port = find_tenant_frames(kGeneve).back().source_port;
    forward_link.filter = [port](const Datagram& datagram) { return datagram.source_port != port; };
    send_stream(2s, 10ms);
    expect_all_delivered();
    EXPECT_GT(fleet.get_counter(0, Counter::kFences), fence_count);
  }
}

TEST_F(LossRepairTest, GapOfADeadPathIsFilledOverAnotherRouteDespiteALostSegment) {
  send_frame(1400);
  fleet.advance(100ms);
  forward_link.filter = [](const Datagram&) { return false; };
  send_frame(1400);
  forward_link.filter = nullptr;
  send_frame();
  int segment_count = 0;
  forward_link.filter = [&](const Datagram& datagram) {
    const std::optional<wire::ControlMessage> message = datagram.decode_message();
    return datagram.format != kGeneve &&
           (!message || message->type != protocol::kRepairSegment || ++segment_count != 2);
  };
  fleet.advance(400ms);
  EXPECT_EQ(receiver.received_frames, sent_frames);
  EXPECT_GE(segment_count, 4);
  EXPECT_EQ(fleet.get_counter(1, Counter::kDropFenced), 0);
}

TEST_F(LossRepairTest, FrameBehindAGapSurvivesAFenceRequestWhoseSenderFallsSilent) {
  send_dropped_frame();
  sent_frames.pop_back();
  send_frame();
  bool is_silent = false;
  forward_link.filter = [&](const Datagram& datagram) {
    const std::optional<wire::ControlMessage> message = datagram.decode_message();
    return datagram.format != kGeneve && message && message->type != protocol::kRepairSegment &&
           !std::exchange(is_silent, is_silent || message->type == protocol::kPathFenceRequest);
  };
  fleet.advance(1s);
  ASSERT_TRUE(is_silent);
  EXPECT_EQ(receiver.received_frames, sent_frames);
}

TEST_F(LossRepairTest, TurningItOffWhileAGapIsOpenKeepsTheOrder) {
  for (const bool is_frame_held : {true, false}) {
    set_loss_repair(true);
    send_stream(200ms, 10ms);
    send_dropped_frame();
    sent_frames.pop_back();
    if (is_frame_held) {
      send_frame();
    }
    set_loss_repair(false);
    send_stream(200ms, 1ms);
    expect_all_delivered();
  }
}

TEST_F(LossRepairTest, PacketThatTheUnderlayDuplicatesArrivesOnce) {
  send_frame();
  fleet.advance(10ms);
  fleet.inject_datagram(find_tenant_frames(kGeneve).back());
  expect_all_delivered();
  EXPECT_EQ(fleet.get_counter(1, Counter::kDuplicates), 1);
}

TEST_F(LossRepairTest, RebootedReceiverDiscardsTheLateOriginalOfARepairedFrame) {
  for (const bool is_lease_renewed : {false, true}) {
    send_dropped_frame();
    const Datagram original = find_tenant_frames(kGeneve).back();
    send_stream(20ms, 2ms);
    fleet.advance(200ms);
    ASSERT_EQ(receiver.received_frames, sent_frames);
    fleet.reboot_host(1);
    fleet.set_stage(1, STAGE_SWITCHED);
    if (is_lease_renewed) {
      fleet.advance(600ms);
      send_plain_frame();
      fleet.advance(100ms);
    }
    fleet.inject_datagram(original);
    send_stream(200ms, 2ms);
    expect_all_delivered();
    EXPECT_EQ(fleet.get_counter(1, Counter::kDuplicates), 1);
  }
}

TEST_F(LossRepairTest, RebootOfAPausedReceiverLosesOnlyTheFramesOfItsGap) {
  send_dropped_frame();
  send_frame();
  sent_frames.resize(sent_frames.size() - 2);
  fleet.advance(3ms);
  fleet.get_host(1).is_paused = true;
  fleet.advance(700ms);
  fleet.get_host(1).inbox.clear();
  fleet.get_host(1).is_paused = false;
  fleet.reboot_host(1);
  fleet.set_stage(1, STAGE_SWITCHED);
  fleet.advance(1s);
  send_stream(200ms, 2ms);
  expect_all_delivered();
}

TEST_F(LossRepairTest, NumbersWrapInsideAGap) {
  // The states of both hosts get a stream that has almost used up its numbers.
  for (const int host : {0, 1}) {
    fleet.hand_over(host, [](state::Engine& saved) {
      for (state::Peer& peer : *saved.mutable_peers()) {
        for (int port = 0; port < int{wire::kLaneCount}; ++port) {
          if (peer.has_repair_sender()) {
            peer.mutable_repair_sender()->mutable_paths(port)->set_next_number(UINT32_MAX - 4);
          } else if (!peer.inbound().empty() && !peer.inbound(0).streams().empty()) {
            peer.mutable_inbound(0)->mutable_streams(0)->set_next_numbers(port, UINT32_MAX - 4);
          }
        }
      }
    });
  }
  for (int count = 0; count < 10; ++count) {
    send_dropped_frame();
  }
  send_frame();
  ASSERT_EQ(wire::load_sequence_number(find_tenant_frames(kGeneve).back().decode_header()).number,
            5);
  fleet.advance(10ms);
  EXPECT_EQ(receiver.received_frames, sent_frames);
}

TEST_F(LossRepairTest, OptionCountsInTheMtu) {
  const Buffer frame = send_frame(1474);
  send_frame(1475);
  fleet.advance(100ms);
  EXPECT_EQ(receiver.received_frames.back(), frame);
  ASSERT_THAT(sender.received_frames, SizeIs(1));
  EXPECT_EQ(wire::load_big_endian<uint16_t>(&sender.received_frames[0].at(40)), 1474);
}

TEST_F(LossRepairTest, RepairsArePaced) {
  send_stream(100ms, 200us, 1400);
  forward_link.blocked_formats = wire::kAllFormats;
  send_stream(20ms, 200us, 1400);
  forward_link.blocked_formats = 0;
  send_stream(100ms, 200us, 1400);
  expect_all_delivered();
  const std::vector<Datagram> repairs = find_datagrams(&Datagram::is_repair);
  ASSERT_THAT(repairs, SizeIs(100));
  // At half of the stream's rate, after a burst of 22 frames.
  EXPECT_GE(repairs.back().sent_at - repairs.front().sent_at, 30ms);
}

TEST_F(LossRepairTest, HeavyLossStopsTheRepairsAndTheirDelayUntilItEnds) {
  drop_originals(4);
  send_stream(1s, 100us, 1000);
  const uint64_t resent_count = get_resent_count();
  EXPECT_LT(resent_count, 1400) << "of 2,500 lost frames";
  send_stream(200ms, 100us, 1000);
  EXPECT_EQ(get_resent_count(), resent_count);
  EXPECT_FALSE(is_numbered(find_tenant_frames(kGeneve).back()));

  drop_originals(100);
  send_stream(2s, 1ms);
  forward_link.filter = nullptr;
  fleet.advance(1s);
  sent_frames.clear();
  receiver.received_frames.clear();
  drop_originals(100);
  send_stream(1s, 100us, 1000);
  expect_all_delivered();
}

TEST_F(LossRepairTest, LossBehindAStandingQueueIsNotRepaired) {
  forward_link.delays = {6ms, 6ms};
  drop_originals(100);
  send_stream(10s, 1ms);
  EXPECT_LT(get_resent_count(), 5) << "of 100 lost frames";

  forward_link.delays = {2ms, 2ms};
  send_stream(1s, 1ms);
  const uint64_t resent_count = get_resent_count();
  send_stream(2s, 1ms);
  EXPECT_EQ(get_resent_count(), resent_count + 20);
}

TEST_F(LossRepairTest, RouteThatGrewLongerWhileThePairWasIdleIsNoQueue) {
  fleet.advance(5s);
  forward_link.delays = {6ms, 6ms};
  drop_originals(20);
  send_stream(2s, 1ms);
  expect_all_delivered();
}

/// The parameter is the size from which the underlay drops Geneve headers.
class OptionFilterTest : public LossRepairTest, public ::testing::WithParamInterface<size_t> {};

TEST_P(OptionFilterTest, PairFallsBackToVxlan) {
  forward_link.filter = [](const Datagram& datagram) {
    return datagram.payload.size() - datagram.decode_header().frame.size() < GetParam();
  };
  send_stream(5s, 10ms);
  expect_all_delivered();
  EXPECT_EQ(find_datagrams(&Datagram::is_tenant_frame).back().format, kVxlan);
}

// Any option, 15 tags, and 15 tags with a sequence number.
INSTANTIATE_TEST_SUITE_P(HeaderSizes, OptionFilterTest, ::testing::Values(9, 72, 84));

using DefaultLossTest = PairTest<STAGE_SWITCHED>;

TEST_F(DefaultLossTest, ReservedBitsAreIgnoredOnReceipt) {
  fleet.get_host(1).shares_kernel_port = false;
  fleet.restart_host(1);
  fleet.set_stage(1, STAGE_SWITCHED);
  forward_link.filter = [count = 0](Datagram& datagram) mutable {
    datagram.payload[1] |= ++count * 37 & 0x3F;
    datagram.payload[7] |= count * 101;
    return true;
  };
  for (const schema::Stage stage : {STAGE_SWITCHED, STAGE_EXPANDED}) {
    fleet.set_stage(0, stage);
    send_stream(1s, 10ms);
    EXPECT_EQ(receiver.received_frames, sent_frames);
  }
  EXPECT_THAT(find_messages(protocol::kRetransmissionRequest), IsEmpty());
}

}  // namespace
}  // namespace overlay::testing
