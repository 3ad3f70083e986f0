#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

/// The stream starts in VXLAN, whose path is far slower than Geneve's.
class Drain : public PairTest<STAGE_EXPANDED> {
 protected:
  Drain() {
    forward_link.delays = {5ms, 100us};
    send_stream(50ms, 50us);
  }
};

TEST_F(Drain, AGaplessFlowKeepsItsOrderInBothDirectionsOfTheSwitch) {
  fleet.set_stage(0, STAGE_SWITCHED);
  send_stream(50ms, 50us);
  EXPECT_THAT(find_tenant_frames(kGeneve), ::testing::Not(IsEmpty()));
  fleet.advance(10ms);
  forward_link.delays = {100us, 5ms};
  send_stream(10ms, 50us);
  fleet.set_stage(0, STAGE_EXPANDED);
  send_stream(50ms, 50us);
  EXPECT_EQ(fleet.get_counter(0, Counter::kLaneSwitches), 2);
  expect_all_delivered();
}

TEST_F(Drain, AFlowThatPausesSwitchesWithoutHoldingAFrame) {
  const uint64_t held_count = fleet.get_counter(0, Counter::kHeld);
  fleet.set_stage(0, STAGE_SWITCHED);
  send_stream(200ms, 20ms);
  EXPECT_EQ(fleet.get_counter(0, Counter::kLaneSwitches), 1);
  EXPECT_EQ(fleet.get_counter(0, Counter::kHeld), held_count);
  expect_all_delivered();
}

TEST_F(Drain, LostMarkersDelayTheSwitchButNeverFlushIt) {
  forward_link.filter = [](Datagram& datagram) {
    return datagram.format != kVxlan || !datagram.is_message(MessageType::kMarker);
  };
  fleet.set_stage(0, STAGE_SWITCHED);
  send_stream(500ms, 200us);
  EXPECT_THAT(find_tenant_frames(kGeneve), IsEmpty());
  EXPECT_GT(receiver.received_frames.size(), sent_frames.size() * 9 / 10);
  forward_link.filter = nullptr;
  send_stream(500ms, 200us);
  EXPECT_EQ(fleet.get_counter(0, Counter::kLaneSwitches), 1);
  expect_all_delivered();
}

TEST_F(Drain, ARestartedSenderDrainsItsPredecessorsPath) {
  fleet.restart_host(0);
  fleet.set_stage(0, STAGE_SWITCHED);
  send_stream(20ms, 50us);
  EXPECT_THAT(find_tenant_frames(kGeneve), SizeIs(400));
  expect_all_delivered();
}

TEST_F(Drain, AHandoverAtAnyMomentOfTheSwitchLosesNothing) {
  fleet.set_stage(0, STAGE_SWITCHED);
  for (int index = 0; index < 20; ++index) {
    send_stream(2ms, 50us);
    for (int host : {0, 1}) {
      fleet.hand_over(host);
    }
  }
  send_stream(50ms, 50us);
  EXPECT_EQ(fleet.get_counter(0, Counter::kLaneSwitches), 1);
  expect_all_delivered();
}

TEST_F(Drain, AHandoverToABuildThatLacksAnOpenFormatIsRefused) {
  const std::string state = fleet.get_engine(0).export_state();
  fleet.restart_host(0, {&wire::kVxlanCodec, nullptr});
  EXPECT_THAT([&] { fleet.get_engine(0).import_state(state); },
              ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("geneve")));
}

using HandBack = PairTest<STAGE_SWITCHED>;

TEST_F(HandBack, ALaneOnGeneveDrainsInOneRoundTripWhenItsPeerBecomesUnmanaged) {
  forward_link.delays = {100us, 5ms};
  send_stream(50ms, 50us);
  fleet.apply_tables(make_host_update(1, /*is_unmanaged=*/true));
  send_stream(6ms, 50us);
  EXPECT_THAT(find_tenant_frames(kVxlan), SizeIs(120));
  expect_all_delivered();
}

TEST_F(HandBack, AFlushWaitsForTheAcknowledgementOfFramesInFlight) {
  send_stream(10ms, 1ms);
  forward_link.delays = {50ms, 50ms};
  send_frame();
  const Time sent_at = fleet.now();
  for (int step = 0; step < 4; ++step) {
    fleet.advance(10ms);
    EXPECT_FALSE(fleet.get_engine(0).advance_flush(get_address(1), sent_at));
  }
  fleet.advance(30ms);
  EXPECT_TRUE(fleet.get_engine(0).advance_flush(get_address(1), sent_at));
  EXPECT_EQ(receiver.received_frames, sent_frames);
}

using Fallback = PairTest<STAGE_SWITCHED>;

TEST_F(Fallback, APortFilteredFromTheStartLosesNothing) {
  forward_link.blocked_formats = wire::to_set(kGeneve);
  send_stream(500ms, 1ms);
  expect_all_delivered();
}

TEST_F(Fallback, ARestartedLegacyHostFencesAFilteredGenevePortInsteadOfWaitingItOut) {
  fleet.restart_host(0);
  fleet.set_stage(0, STAGE_LEGACY);
  forward_link.blocked_formats = return_link.blocked_formats = wire::to_set(kGeneve);
  fleet.advance(500ms);
  send_frame();
  fleet.advance(300ms);
  EXPECT_EQ(receiver.received_frames, sent_frames);
}

TEST_F(Fallback, APortFilteredMidFlowIsFencedWellWithinTheLease) {
  send_stream(100ms, 100us);
  const Time filter_time = fleet.now();
  forward_link.blocked_formats = wire::to_set(kGeneve);
  send_stream(500ms, 100us);
  const std::vector<Datagram> frames = find_tenant_frames(kVxlan);
  ASSERT_THAT(frames, ::testing::Not(IsEmpty()));
  EXPECT_LT(frames.front().sent_at, filter_time + 200ms);

  const size_t received_count = receiver.received_frames.size();
  fleet.inject_datagram(find_tenant_frames(kGeneve).back());
  EXPECT_EQ(receiver.received_frames.size(), received_count);
  EXPECT_EQ(fleet.get_counter(1, Counter::kDropFenced), 1);
}

TEST_F(Fallback, ASlowPeerDoesNotDelayTheDetectionForAnother) {
  const TestVm& slow_receiver = fleet.add_vm(2);
  fleet.get_link(0, 2).delays = {400ms, 400ms};
  for (int index = 0; index < 12000; ++index) {
    fleet.send_frame(sender, sender.make_frame(slow_receiver.mac));
    fleet.advance(1ms);
  }
  send_stream(10ms, 100us);
  const Time filter_time = fleet.now();
  forward_link.blocked_formats = return_link.blocked_formats = wire::to_set(kGeneve);
  send_stream(200ms, 100us);
  EXPECT_LT(find_tenant_frames(kGeneve).back().sent_at, filter_time + 70ms);
  EXPECT_THAT(find_tenant_frames(kVxlan), ::testing::Not(IsEmpty()));
}

TEST_F(Fallback, ASparsePairLeavesAFilteredPortWithinSixHundredMilliseconds) {
  send_stream(100ms, 20ms);
  const Time filter_time = fleet.now();
  forward_link.blocked_formats = wire::to_set(kGeneve);
  send_stream(3s, 20ms);
  EXPECT_LT(find_tenant_frames(kGeneve).back().sent_at, filter_time + 600ms);
}

TEST_F(Fallback, ARestartedHostFencesAFilteredPortAlthoughSomeOtherPathsAreSlow) {
  fleet.restart_host(0);
  fleet.set_stage(0, STAGE_SWITCHED);
  forward_link.blocked_formats = wire::to_set(kGeneve);
  std::fill_n(forward_link.extra_lane_delays[kVxlan].begin() + 12, 4, 100ms);
  send_frame();
  fleet.advance(500ms);
  EXPECT_EQ(receiver.received_frames, sent_frames);
}

TEST_F(Fallback, ARestartedHostFencesAFilteredPortAlthoughRequestsAreLost) {
  fleet.restart_host(0);
  fleet.set_stage(0, STAGE_SWITCHED);
  forward_link.blocked_formats = wire::to_set(kGeneve);
  forward_link.filter = [count = 0](Datagram& datagram) mutable {
    return datagram.is_tenant_frame() || ++count % 4 != 0;
  };
  send_frame();
  fleet.advance(500ms);
  EXPECT_EQ(receiver.received_frames, sent_frames);
}

TEST_F(Fallback, APathThatOnlyBecameSlowLosesNothing) {
  send_stream(100ms, 100us);
  forward_link.delays[kGeneve] = 20ms;
  send_stream(500ms, 100us);
  expect_all_delivered();
}

TEST_F(Fallback, SlowPathsAreNotTakenForAFilteredPort) {
  send_stream(100ms, 100us);
  // By chance, every Geneve lane and a quarter of the VXLAN lanes take the slow paths.
  forward_link.delays[kGeneve] = 400ms;
  std::fill(forward_link.extra_lane_delays[kVxlan].begin() + 12,
            forward_link.extra_lane_delays[kVxlan].end(), 400ms);
  send_stream(3s, 100us);
  EXPECT_GT(fleet.get_counter(0, Counter::kFallbacks), 0);
  expect_all_delivered();
}

TEST_F(Fallback, APortThatWasAlreadySlowIsNotFencedWhenTheOtherBecomesFast) {
  forward_link.delays = {800ms, 800ms};
  send_stream(10s, 10ms);
  forward_link.delays[kVxlan] = 100us;
  send_stream(3s, 10ms);
  fleet.advance(2s);
  expect_all_delivered();
}

TEST_F(Fallback, APortThatAloneIsDelayedIsFencedAndItsStragglersAreSentAgain) {
  send_stream(100ms, 100us);
  forward_link.delays[kGeneve] = 400ms;
  send_stream(3s, 100us);
  fleet.advance(1s);
  const uint64_t fenced_count = fleet.get_counter(1, Counter::kDropFenced);
  EXPECT_LT(fenced_count, 500);
  EXPECT_EQ(fleet.get_counter(0, Counter::kResent), fenced_count);
  expect_all_delivered();
}

}  // namespace
}  // namespace overlay::testing
