// Gaps in a path's sequence numbers.
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

/// The numbers of release 0.4.0 began again after this many frames.
constexpr int kOldNumberCount = 8191;

struct PairSettings {
  /// It selects the format.
  schema::Stage stage;
  bool has_loss_repair = false;
};

constexpr PairSettings kGeneveWithRepair = {STAGE_SWITCHED, /*has_loss_repair=*/true};

class RetransmissionTest : public PairTest<STAGE_EXPANDED>,
                           public ::testing::WithParamInterface<PairSettings> {
 protected:
  RetransmissionTest() {
    set_loss_repair(GetParam().has_loss_repair);
    fleet.get_host(1).shares_kernel_port = false;
    restart_receiver();
    fleet.set_stage(0, GetParam().stage);
    forward_link.delays = return_link.delays = {2ms, 2ms};
    send_stream(300ms, 2ms);
  }

  void restart_receiver() {
    fleet.restart_host(1);
    fleet.set_stage(1, GetParam().stage);
    fleet.get_engine(1).replay_crash_log();
  }

  void set_partitioned(bool is_partitioned) {
    forward_link.blocked_formats = return_link.blocked_formats =
        is_partitioned ? wire::kAllFormats : 0;
  }

  void send_into_outage(Duration duration, Duration interval = 2ms, size_t packet_size = 100) {
    set_partitioned(true);
    send_stream(duration, interval, packet_size);
    set_partitioned(false);
  }

  /// Returns while the receiver holds the second of two frames, because the first was lost.
  void open_gap() {
    const size_t earlier_count = sent_frames.size();
    send_into_outage(1ms);
    send_frame();
    fleet.advance(3ms);
    ASSERT_THAT(receiver.received_frames, SizeIs(earlier_count));
  }
};

/// These tests also hold without `loss_repair`, and in VXLAN.
class AnyNetworkTest : public RetransmissionTest {};

TEST_P(RetransmissionTest, BriefOutagesLoseNoFrame) {
  for (const size_t packet_size : {100, 1000, 1400}) {
    for (const Duration outage : {1ms, 10ms, 50ms, 100ms, 130ms}) {
      send_into_outage(outage, 2ms, packet_size);
      send_stream(300ms, 2ms, packet_size);
    }
  }
  expect_all_delivered();
  EXPECT_THAT(fleet.get_host(0).too_big_events, IsEmpty());
}

TEST_P(RetransmissionTest, GapOfSeveralRequestsIsFilledWhileTheNumbersWrap) {
  for (int round = 0; round < 3; ++round) {
    send_into_outage(30ms, 50us);
    send_stream(200ms, 50us);
  }
  ASSERT_GT(sent_frames.size(), kOldNumberCount);
  expect_all_delivered();
}

TEST_P(AnyNetworkTest, OutageOfMoreFramesThanTheWindowLosesNone) {
  send_stream(100ms, 16us);
  send_into_outage(90ms, 16us);
  send_stream(100ms, 16us);
  expect_all_delivered();
}

TEST_P(RetransmissionTest, StreamThatOutrunsTheRetransmissionsLosesNoFrame) {
  forward_link.delays = return_link.delays = {3ms, 3ms};
  send_stream(100ms, 25us);
  send_into_outage(60ms, 25us);
  send_stream(200ms, 25us);
  expect_all_delivered();
}

TEST_P(AnyNetworkTest, FullWindowDelaysNoFrameOfADistantPair) {
  forward_link.delays = return_link.delays = {40ms, 40ms};
  send_stream(5s, 2ms);
  // The lanes spread over the paths.
  send_stream(1500ms, 16us);
  fleet.advance(200ms);
  const uint64_t held_count = fleet.get_counter(0, Counter::kHeld);
  send_stream(300ms, 16us);
  EXPECT_EQ(fleet.get_counter(0, Counter::kHeld), held_count);
  expect_all_delivered();
}

TEST_P(RetransmissionTest, LateOriginalWithTheExpectedNumberIsDiscarded) {
  // The lane reaches its final path.
  send_stream(500ms, 100us);
  forward_link.delays = {1500ms, 1500ms};
  send_stream(2ms, 100us);
  forward_link.delays = {2ms, 2ms};
  forward_link.last_arrivals = {};
  send_stream((kOldNumberCount - 20) * 100us, 100us);
  expect_all_delivered();
  EXPECT_EQ(fleet.get_counter(1, Counter::kDuplicates), 20);
}

TEST_P(AnyNetworkTest, EqualFrameWithTheNumberOfARetransmittedOneIsAccepted) {
  send_stream(500ms, 100us);
  for (int index = 0; index < 2 * kOldNumberCount; ++index) {
    set_partitioned(index < 20);
    sent_frames.push_back(sender.make_frame(receiver.mac));
    fleet.send_frame(sender, sent_frames.back());
    fleet.advance(100us);
  }
  expect_all_delivered();
  EXPECT_EQ(fleet.get_counter(0, Counter::kResent), 20);
}

TEST_P(AnyNetworkTest, EqualFramesArriveExactlyOnce) {
  for (int index = 0; index < 300; ++index) {
    set_partitioned(index % 100 < 10);
    sent_frames.push_back(sender.make_frame(receiver.mac));
    fleet.send_frame(sender, sent_frames.back());
    fleet.advance(2ms);
  }
  expect_all_delivered();
}

TEST_P(RetransmissionTest, EndOfABriefDetourNeitherRepeatsNorReordersFrames) {
  for (const Duration later_traffic : {0ms, 50ms}) {
    forward_link.delays = {300ms, 300ms};
    send_stream(20ms, 2ms);
    forward_link.delays = {2ms, 2ms};
    forward_link.last_arrivals = {};
    send_stream(later_traffic, 2ms);
    expect_all_delivered();
  }
  EXPECT_EQ(fleet.get_counter(1, Counter::kDuplicates), 20);
}

TEST_P(RetransmissionTest, ReceiversCrashInAnOutageLosesNoFrame) {
  for (const Duration outage : {20ms, 1000ms}) {
    // The acknowledgements of these frames are lost.
    return_link.blocked_formats = wire::kAllFormats;
    send_stream(20ms, 2ms);
    send_into_outage(outage);
    restart_receiver();
    send_stream(300ms, 2ms);
    expect_all_delivered();
  }
}

TEST_P(RetransmissionTest, ReceiversCrashAfterADetourRepeatsNoFrame) {
  forward_link.delays = {300ms, 300ms};
  send_stream(20ms, 2ms);
  forward_link.delays = {2ms, 2ms};
  forward_link.last_arrivals = {};
  send_stream(50ms, 2ms);
  fleet.advance(10ms);
  ASSERT_THAT(receiver.received_frames, SizeIs(sent_frames.size()));
  restart_receiver();
  expect_all_delivered();
}

TEST_P(RetransmissionTest, FramesThatAStartCheckReadsAreSentAgain) {
  auto& host = fleet.get_host(1);
  fleet.advance(10ms);
  const auto crash_log = std::exchange(host.crash_log, nullptr);
  host.is_starting = true;
  // Unlike a start check's, this engine has ports, which must deliver nothing.
  receiver.is_stalled = true;
  fleet.restart_host(1);
  send_stream(10ms, 2ms);
  host.crash_log = crash_log;
  host.is_starting = false;
  restart_receiver();
  receiver.is_stalled = false;
  send_stream(100ms, 2ms);
  expect_all_delivered();
}

TEST_P(RetransmissionTest, OutageJustAfterTheSendersRestartLosesNoFrame) {
  fleet.advance(10ms);
  fleet.restart_host(0);
  fleet.set_stage(0, GetParam().stage);
  const size_t earlier_count = receiver.received_frames.size();
  send_frame();
  for (int step = 0; step < 1000 && receiver.received_frames.size() == earlier_count; ++step) {
    fleet.advance(1ms);
  }
  send_into_outage(10ms);
  send_stream(100ms, 2ms);
  expect_all_delivered();
}

TEST_P(RetransmissionTest, LongGapIsFilledAtALongRoundTrip) {
  forward_link.delays = return_link.delays = {150ms, 150ms};
  send_stream(5s, 2ms);
  send_into_outage(80ms, 200us);
  send_stream(1s, 2ms);
  expect_all_delivered();
}

TEST_P(RetransmissionTest, GapIsFilledAtARoundTripOverHalfASecond) {
  for (const Duration delay : {260ms, 300ms, 420ms}) {
    forward_link.delays = return_link.delays = {delay, delay};
    send_stream(8s, 5ms);
    send_into_outage(80ms, 5ms);
    send_stream(3s, 5ms);
    expect_all_delivered();
  }
}

TEST_P(RetransmissionTest, FrameThatAnMtuDipDropsAgainAfterTheReceiversCrashGetsAnEvent) {
  send_stream(100ms, 2ms, 1400);
  fleet.advance(1s);
  forward_link.mtu = 1300;
  send_frame(1400);
  sent_frames.pop_back();
  fleet.advance(5ms);
  restart_receiver();
  send_frame();
  fleet.advance(8ms);
  ASSERT_GT(fleet.get_counter(0, Counter::kResent), 0);
  forward_link.mtu = 1600;
  fleet.advance(1s);
  expect_all_delivered();
  EXPECT_EQ(fleet.get_counter(0, Counter::kTooBigSuspected), 1);
}

TEST_P(RetransmissionTest, GapIsFilledAfterTheLeaseHasExpired) {
  // One of these idle times ends the lease between the frames and their request.
  for (Duration idle_time = 2950ms; idle_time < 3100ms; idle_time += 2ms) {
    fleet.advance(idle_time);
    send_into_outage(1ms);
    send_frame();
    send_stream(200ms, 20ms);
  }
  expect_all_delivered();
}

TEST_P(RetransmissionTest, FenceRequestKeepsTheGapOfAWorkingPath) {
  return_link.filter = [](const Datagram& datagram) {
    return !datagram.is_message(protocol::kRetransmissionRequest);
  };
  open_gap();
  fleet.advance(170ms);
  ASSERT_FALSE(find_messages(protocol::kPathFenceRequest).empty());
  return_link.filter = nullptr;
  expect_all_delivered();
}

TEST_P(AnyNetworkTest, GapThatBeginsWithExpiredFramesIsFilled) {
  fleet.advance(100ms);
  send_into_outage(10ms);
  sent_frames.resize(sent_frames.size() - 5);
  set_partitioned(true);
  fleet.advance(5s);
  send_stream(2s, 10ms);
  // The backlog leaves after the first lease reply, into a second outage.
  forward_link.filter = [](const Datagram& datagram) {
    return datagram.is_message(MessageType::kLeaseRequest);
  };
  set_partitioned(false);
  fleet.sent_datagrams.clear();
  for (int step = 0; step < 1000 && find_datagrams(&Datagram::is_tenant_frame).empty(); ++step) {
    fleet.advance(1ms);
  }
  fleet.advance(5ms);
  forward_link.filter = nullptr;
  send_frame();
  expect_all_delivered();
}

TEST_P(AnyNetworkTest, LastFrameOfABurstSurvivesALongPartition) {
  send_frame();
  set_partitioned(true);
  send_frame();
  fleet.advance(4500ms);
  set_partitioned(false);
  expect_all_delivered();
}

TEST_P(RetransmissionTest, RepeatedRequestIsAnsweredOnceInARoundTrip) {
  forward_link.delays = return_link.delays = {50ms, 50ms};
  send_stream(3s, 2ms);
  send_into_outage(20ms);
  send_stream(500ms, 2ms);
  expect_all_delivered();
  ASSERT_GT(find_messages(protocol::kRetransmissionRequest).size(), 5);
  EXPECT_EQ(fleet.get_counter(0, Counter::kResent), 10);
}

TEST_P(RetransmissionTest, SecondDropInAGapIsRequestedAtOnce) {
  forward_link.delays = return_link.delays = {200ms, 200ms};
  // The receiver measures the round trip too, and so repeats no request in it.
  for (int count = 0; count < 80; ++count) {
    fleet.send_frame(receiver, receiver.make_frame(sender.mac));
    send_stream(100ms, 2ms);
  }
  for (const int distance : {10, 50, 100}) {
    int original_count = 0;
    forward_link.filter = [&](const Datagram& datagram) {
      return !datagram.is_tenant_frame() || original_count > distance ||
             original_count++ % distance != 0;
    };
    send_stream(2s, 2ms);
    expect_all_delivered();
  }
}

TEST_P(RetransmissionTest, ReplayedRequestOfTheSendersLastProcessKeepsTheNumbers) {
  const Datagram request =
      find_datagrams([](const Datagram& datagram) {
        return datagram.source == 0 && datagram.is_message(MessageType::kLeaseRequest);
      }).back();
  fleet.advance(10ms);
  fleet.restart_host(0);
  fleet.set_stage(0, GetParam().stage);
  send_stream(500ms, 2ms);
  fleet.inject_datagram(request);
  fleet.advance(5ms);
  send_into_outage(10ms);
  send_stream(100ms, 2ms);
  expect_all_delivered();
}

TEST_P(RetransmissionTest, PausedReceiverReadsTheAnswerBeforeItSkipsAGap) {
  open_gap();
  fleet.get_host(1).is_paused = true;
  // More than a batch of frames precedes the retransmission.
  for (int count = 0; count < 200; ++count) {
    send_frame();
  }
  fleet.advance(700ms);
  fleet.get_host(1).is_paused = false;
  expect_all_delivered();
}

TEST_P(RetransmissionTest, SteadyLossAtALongRoundTripLosesNoFrame) {
  return_link.delays = {200ms, 200ms};
  send_stream(3s, 1ms);
  forward_link.filter = [count = 0](const Datagram& datagram) mutable {
    return !datagram.is_tenant_frame() || datagram.is_repair() || ++count % 10 != 0;
  };
  send_stream(5s, 1ms);
  forward_link.filter = nullptr;
  expect_all_delivered();
  EXPECT_LT(fleet.get_counter(0, Counter::kResent), 4 * 500);
}

TEST_P(RetransmissionTest, RefusalOfAnOutdatedRequestKeepsTheGap) {
  open_gap();
  forward_link.blocked_formats = wire::kAllFormats;
  send_frame();
  forward_link.blocked_formats = 0;
  send_frame();
  // The first answer fills only the first of two holes, and later requests are lost.
  return_link.filter = [](const Datagram& datagram) {
    return !datagram.is_message(protocol::kRetransmissionRequest);
  };
  fleet.advance(60ms);
  Datagram request = find_messages(protocol::kRetransmissionRequest).front();
  wire::ControlMessage message = request.decode_message().value();
  auto payload = protocol::parse_payload<paths::Retransmission>(message);
  payload.set_end_number(payload.first_number() + 4);
  payload.set_stream_id(payload.stream_id() + 1);
  protocol::set_payload(message, payload);
  const size_t header_size = request.payload.size() - request.decode_header().frame.size();
  request.payload.resize(header_size + wire::kMaxControlFrameSize);
  request.payload.resize(
      header_size + wire::encode_control_frame(message, get_address(1), get_address(0), kKey,
                                               std::span(request.payload).subspan(header_size)));
  fleet.inject_datagram(request);
  fleet.advance(5ms);
  ASSERT_TRUE(protocol::parse_payload<paths::Retransmission>(
                  find_messages(protocol::kRetransmissionEnd).back().decode_message().value())
                  .is_refused());
  return_link.filter = nullptr;
  expect_all_delivered();
}

TEST_P(RetransmissionTest, FrameThatIsLostAgainCostsNoLaterFrameOfItsGap) {
  const size_t earlier_count = sent_frames.size();
  send_into_outage(20ms, 100us);
  send_frame();
  // The first 128 copies leave 4 ms later, and only their end message arrives.
  forward_link.filter = [](const Datagram& datagram) {
    return !datagram.is_tenant_frame() || !datagram.is_repair();
  };
  fleet.advance(5ms);
  forward_link.filter = nullptr;
  const auto first_lost = sent_frames.begin() + static_cast<ptrdiff_t>(earlier_count);
  sent_frames.erase(first_lost, first_lost + 128);
  expect_all_delivered();
}

TEST_P(AnyNetworkTest, CrashLogThatTheRecordDoesNotConfirmRepeatsNoFrame) {
  const auto outdated_log = std::make_shared<datapath::CrashLog>(*fleet.get_host(1).crash_log);
  return_link.blocked_formats = wire::kAllFormats;
  send_stream(20ms, 2ms);
  fleet.advance(10ms);
  fleet.get_host(1).crash_log = outdated_log;
  fleet.get_host(1).runtime_record->erase_entry({protocol::RecordKind::kInboundSnapshots});
  restart_receiver();
  set_partitioned(false);
  send_stream(300ms, 2ms);
  expect_all_delivered();
}

TEST_P(RetransmissionTest, HandoverOfEitherHostKeepsAGap) {
  for (const int host : {0, 1}) {
    open_gap();
    fleet.hand_over(host);
    send_stream(100ms, 2ms);
  }
  expect_all_delivered();
}

TEST_P(RetransmissionTest, FramesBehindAGapArriveIfTheSenderStops) {
  open_gap();
  sent_frames.erase(sent_frames.end() - 2);
  fleet.get_host(0).is_paused = true;
  expect_all_delivered();
}

TEST_P(RetransmissionTest, FramesBehindAGapPrecedeThoseOfARestartedSender) {
  open_gap();
  sent_frames.erase(sent_frames.end() - 2);
  fleet.restart_host(0);
  fleet.set_stage(0, GetParam().stage);
  send_stream(50ms, 2ms);
  EXPECT_GT(receiver.received_frames.size(), sent_frames.size() - 3);
  expect_all_delivered();
}

TEST_P(RetransmissionTest, LightSenderLosesNothingWhileTheUplinkOverflows) {
  ++fleet.get_host(1).overflow_count;
  open_gap();
  // The first retransmission is lost too, but not the message that ends it.
  int drop_count = 0;
  forward_link.filter = [&](const Datagram& datagram) {
    return !datagram.is_tenant_frame() || drop_count++ != 0;
  };
  expect_all_delivered();
  EXPECT_GT(drop_count, 1);
}

TEST_P(AnyNetworkTest, HeavySendersGapDelaysNothingWhileTheUplinkOverflows) {
  ++fleet.get_host(1).overflow_count;
  send_into_outage(1ms, 1us);
  const Buffer frame = send_frame();
  fleet.advance(3ms);
  EXPECT_EQ(receiver.received_frames.back(), frame);
}

INSTANTIATE_TEST_SUITE_P(Geneve, RetransmissionTest, ::testing::Values(kGeneveWithRepair));
INSTANTIATE_TEST_SUITE_P(Settings, AnyNetworkTest,
                         ::testing::Values(PairSettings{STAGE_EXPANDED},
                                           PairSettings{STAGE_SWITCHED}, kGeneveWithRepair));

class ContractingReceiverTest : public RetransmissionTest {
 protected:
  /// Returns once the receiver has closed VXLAN, in which the sender's last frames were lost.
  void contract_in_partition() {
    fleet.set_stage(1, STAGE_SWITCHED);
    send_stream(100ms, 2ms);
    set_partitioned(true);
    send_stream(20ms, 2ms);
    fleet.set_stage(0, STAGE_CONTRACTED);
    fleet.set_stage(1, STAGE_CONTRACTED);
    fleet.advance(5200ms);
    send_stream(100ms, 10ms);
  }
};

TEST_P(ContractingReceiverTest, FramesOfAClosedFormatAreSentAgainInTheOther) {
  contract_in_partition();
  set_partitioned(false);
  expect_all_delivered();
  EXPECT_EQ(fleet.get_counter(1, Counter::kDropFormatMismatch), 0);
}

TEST_P(ContractingReceiverTest, FramesOfAFormatThatItsBuildLacksAreSentAgainInTheOther) {
  contract_in_partition();
  fleet.restart_host(1, {nullptr, &wire::kGeneveCodec});
  fleet.set_stage(1, STAGE_CONTRACTED);
  fleet.get_engine(1).replay_crash_log();
  set_partitioned(false);
  expect_all_delivered();
}

INSTANTIATE_TEST_SUITE_P(Vxlan, ContractingReceiverTest,
                         ::testing::Values(PairSettings{STAGE_EXPANDED},
                                           PairSettings{STAGE_EXPANDED, /*has_loss_repair=*/true}));

using KernelReceiverTest = PairTest<STAGE_EXPANDED>;

TEST_F(KernelReceiverTest, ClosingOfAnotherFormatKeepsAGap) {
  set_loss_repair(true);
  fleet.get_host(1).shares_kernel_port = false;
  fleet.restart_host(1);
  fleet.set_stage(0, STAGE_SWITCHED);
  fleet.set_stage(1, STAGE_SWITCHED);
  forward_link.delays = return_link.delays = {20ms, 20ms};
  send_stream(6s, 10ms);
  // Every other frame is lost once, so that a gap is open whenever VXLAN closes.
  forward_link.filter = [is_passed = true](const Datagram& datagram) mutable {
    return !datagram.is_tenant_frame() || datagram.is_repair() ||
           std::exchange(is_passed, !is_passed);
  };
  send_stream(200ms, 10ms);
  fleet.set_stage(1, STAGE_CONTRACTED);
  send_stream(6s, 10ms);
  expect_all_delivered();
}

TEST_F(KernelReceiverTest, FrameThatWasLostTwiceDoesNotPreventTheResendOfAnother) {
  send_frame();
  fleet.advance(100ms);
  forward_link.filter = std::not_fn(&Datagram::is_tenant_frame);
  send_frame(200);
  sent_frames.pop_back();
  fleet.advance(1s);
  send_frame();
  fleet.advance(10ms);
  forward_link.filter = nullptr;
  expect_all_delivered();
}

TEST_F(KernelReceiverTest, NoPacketHasAReservedBitSet) {
  set_loss_repair(true);
  fleet.get_host(1).shares_kernel_port = false;
  fleet.restart_host(1);
  for (const schema::Stage stage : {STAGE_EXPANDED, STAGE_SWITCHED}) {
    fleet.set_stage(0, stage);
    fleet.set_stage(1, stage);
    send_stream(1s, 10ms);
  }
  ASSERT_THAT(find_tenant_frames(kVxlan), SizeIs(::testing::Ge(100)));
  ASSERT_THAT(find_tenant_frames(kGeneve), SizeIs(::testing::Ge(90)));
  EXPECT_THAT(find_datagrams([](const Datagram& datagram) {
                return datagram.payload[1] != 0 || datagram.payload[7] != 0;
              }),
              IsEmpty());
}

}  // namespace
}  // namespace overlay::testing
