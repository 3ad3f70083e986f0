// A sender must never use a path that is fenced, and a fence must outlast its path's frames.
#include "tests/datapath/fence_fixture.h"

namespace overlay::testing {
namespace {

using ::testing::Not;

class Fences : public FenceFixture {
 protected:
  void send_after_missed_hand_back(const std::function<void()>& after_first_frame) {
    fence_earlier_mapping();
    fleet.advance(4s);
    // The receiver is cut off while it is handed back, and returns with its old tables.
    forward_link.blocked_formats = return_link.blocked_formats = wire::kAllFormats;
    fleet.get_engine(0).apply_tables(make_host_update(1, /*is_unmanaged=*/true));
    fleet.advance(5s);
    ASSERT_FALSE(fleet.get_engine(0).is_hand_back_pending());
    forward_link.blocked_formats = return_link.blocked_formats = 0;
    fleet.restart_host(1);
    // This flow's lane has not lifted its path's fence, and the probe that would report it is lost.
    forward_link.filter = &Datagram::is_tenant_frame;
    for (int index = 0; index < 100; ++index, fleet.advance(1ms)) {
      send_frame_on_fenced_path();
      forward_link.filter = nullptr;
      if (index == 0) {
        after_first_frame();
      }
    }
  }
};

TEST_F(Fences, AnUndoneHandBackDoesNotLiftARecentFence) {
  fence_slow_path(1900ms);
  start_and_undo_hand_back();
  send_stream(2s, 10ms);
  EXPECT_GT(fleet.get_counter(1, Counter::kDropFenced), 0);
  expect_all_delivered();
}

TEST_F(Fences, ARestartedSenderUsesLeasesTowardAnUnmanagedHostThatItsPredecessorHadFenced) {
  send_stream(10ms, 1ms);
  fleet.advance(10ms);
  restart_sender(/*keeps_record=*/false);
  // The fence is set, but no marker lifts it.
  forward_link.filter = [](Datagram& datagram) {
    return !datagram.is_message(MessageType::kMarker);
  };
  fleet.send_frame(sender, sender.make_frame(receiver.mac));
  fleet.advance(115ms);
  ASSERT_THAT(find_messages(protocol::kMappingFenceReply), Not(IsEmpty()));
  forward_link.filter = nullptr;
  set_receiver_unmanaged(true);
  restart_sender(/*keeps_record=*/true);
  send_stream(3s, 10ms);
  EXPECT_EQ(fleet.get_counter(1, Counter::kDropFenced), 0);
  expect_all_delivered();
}

TEST_F(Fences, AnUnmanagedHostThatStaysSilentGetsUnleasedFrames) {
  fence_earlier_mapping();
  set_receiver_unmanaged(true);
  forward_link.filter = &Datagram::is_tenant_frame;
  send_stream(4200ms, 10ms);
  EXPECT_FALSE(fleet.get_engine(0).is_hand_back_pending());
  expect_all_delivered();
}

TEST_F(Fences, AHandBackEndsIfThePeerHasCrashedBeforeItAnsweredAPathFenceRequest) {
  send_stream(100ms, 1ms);
  forward_link.filter = [](Datagram& datagram) {
    return !datagram.is_message(protocol::kPathFenceRequest);
  };
  delay_current_path(1900ms);
  send_stream(300ms, 1ms);
  ASSERT_THAT(find_messages(protocol::kPathFenceRequest), Not(IsEmpty()));
  forward_link.filter = &Datagram::is_tenant_frame;
  set_receiver_unmanaged(true);
  send_stream(4200ms, 10ms);
  EXPECT_FALSE(fleet.get_engine(0).is_hand_back_pending());
}

TEST_F(Fences, AHandBackEndsIfThePeerHasCrashedBeforeItAnsweredAMappingFenceRequest) {
  send_stream(10ms, 1ms);
  fleet.advance(10ms);
  restart_sender(/*keeps_record=*/false);
  forward_link.filter = [](Datagram& datagram) {
    return !datagram.is_message(protocol::kMappingFenceRequest);
  };
  send_stream(200ms, 10ms);
  ASSERT_THAT(find_messages(protocol::kMappingFenceRequest), Not(IsEmpty()));
  forward_link.filter = &Datagram::is_tenant_frame;
  set_receiver_unmanaged(true);
  send_stream(4200ms, 10ms);
  EXPECT_FALSE(fleet.get_engine(0).is_hand_back_pending());
  expect_all_delivered();
}

TEST_F(Fences, AnExpiredFenceDiscardsNoUnleasedFrame) {
  send_after_missed_hand_back([] {});
  EXPECT_EQ(fleet.get_counter(1, Counter::kDropFenced), 0);
  expect_all_delivered();
}

TEST_F(Fences, UnleasedFramesThatAFenceDiscardsAreSentAgain) {
  send_after_missed_hand_back([&] {
    // A replayed request from before the hand-back makes the receiver discard the held frame.
    const Datagram request = find_messages(MessageType::kLeaseRequest).at(0);
    return_link.delays = {2ms, 2ms};
    for (int index = 0; index < 7; ++index, fleet.advance(1ms)) {
      fleet.inject_datagram(request);
    }
  });
  EXPECT_GT(fleet.get_counter(1, Counter::kDropFenced), 0);
  expect_all_delivered();
}

TEST_F(Fences, ASlowPathIsNotFencedWhileTheKernelMayHaveDeliveredItsFrames) {
  set_receiver_unmanaged(true);
  send_stream(1s, 10ms);
  delay_current_path(400ms);
  send_stream(50ms, 10ms);
  set_receiver_unmanaged(false);
  send_stream(1s, 10ms);
  expect_all_delivered();
}

TEST_F(Fences, NoFrameIsLostIfEveryOldFormatPathIsSlowAtAnAdoption) {
  set_receiver_unmanaged(true);
  send_stream(1s, 10ms);
  forward_link.delays[kVxlan] = 1900ms;
  send_stream(50ms, 10ms);
  set_receiver_unmanaged(false);
  fleet.set_stage(1, STAGE_SWITCHED);
  fleet.set_stage(0, STAGE_SWITCHED);
  send_stream(3s, 10ms);
  expect_all_delivered();
}

TEST_F(Fences, AHandoverAfterAnAdoptionLosesNoFrameOfASlowPath) {
  set_receiver_unmanaged(true);
  send_stream(1s, 10ms);
  delay_current_path(900ms);
  send_stream(50ms, 10ms);
  set_receiver_unmanaged(false);
  for (const int host : {0, 1}) {
    fleet.hand_over(host);
  }
  send_stream(2s, 10ms);
  expect_all_delivered();
}

TEST_F(Fences, AFilterAtAnAdoptionDelaysLaterFramesForOnePacketLifetime) {
  set_receiver_unmanaged(true);
  send_stream(1s, 10ms);
  forward_link.blocked_formats = wire::to_set(kVxlan);
  set_receiver_unmanaged(false);
  fleet.set_stage(1, STAGE_COMMITTED);
  fleet.set_stage(0, STAGE_COMMITTED);
  send_stream(2400ms, 10ms);
  EXPECT_TRUE(receiver.received_frames == sent_frames);
}

TEST_F(Fences, APathThatHasDeliveredSinceTheAdoptionIsFencedPromptly) {
  set_receiver_unmanaged(true);
  send_stream(1s, 10ms);
  set_receiver_unmanaged(false);
  fence_slow_path(1900ms);
  EXPECT_TRUE(receiver.received_frames == sent_frames);
}

TEST_F(Fences, AFilteredOldFormatIsFencedPromptlyIfTheKernelNeverHadThePort) {
  fleet.get_host(1).shares_kernel_port = false;
  fleet.restart_host(1);
  fleet.set_stage(1, STAGE_LEGACY);
  set_receiver_unmanaged(true);
  send_stream(1s, 10ms);
  fleet.advance(10ms);
  forward_link.blocked_formats = wire::to_set(kVxlan);
  // No lane needs a lease in the old format after the adoption.
  set_receiver_unmanaged(false);
  fleet.set_stage(1, STAGE_COMMITTED);
  fleet.set_stage(0, STAGE_COMMITTED);
  send_frame();
  fleet.advance(200ms);
  EXPECT_EQ(receiver.received_frames.size(), sent_frames.size());
  expect_all_delivered();
}

TEST_F(Fences, AHostThatMissedAHandBackKeepsSendingOnceTheAgentAnswersInTheOldFormatAgain) {
  fleet.get_engine(1).apply_tables(make_host_update(1, /*is_unmanaged=*/true));
  forward_link.filter = [](Datagram& datagram) {
    return datagram.format == kGeneve || datagram.is_tenant_frame();
  };
  send_stream(1s, 10ms);
  forward_link.filter = nullptr;
  send_stream(8s, 10ms);
  expect_all_delivered();
}

TEST_F(Fences, AReplayedReportOfALiftedFenceSetsNoNewOne) {
  fence_slow_path(400ms);
  const Datagram report = find_messages(MessageType::kLeaseReply).back();
  forward_link.extra_lane_delays = {};
  send_stream(6s, 10ms);
  // The successor does not know when it last saw the path open.
  fleet.hand_over(0);
  send_frame();
  fleet.advance(200ms);
  const uint64_t drop_count = fleet.get_counter(1, Counter::kDropFenced);
  delay_current_path(5ms);
  send_frame();
  fleet.inject_datagram(report);
  expect_all_delivered();
  EXPECT_EQ(fleet.get_counter(1, Counter::kDropFenced), drop_count);
}

TEST_F(Fences, FramesBehindThoseOfThePreviousProcessAreSentAgain) {
  send_stream(100ms, 1ms);
  // The last frame that the path delivers has no copy, and arrives after later ones were sent.
  const size_t port = find_tenant_frames(kVxlan).back().source_port % wire::kLaneCount;
  forward_link.extra_lane_delays[kVxlan][port] = 60ms;
  send_frame();
  fleet.advance(1ms);
  restart_sender(/*keeps_record=*/true);
  forward_link.extra_lane_delays[kVxlan][port] = 1s;
  send_stream(500ms, 1ms);
  EXPECT_EQ(fleet.get_counter(0, Counter::kFences), 1);
  expect_all_delivered();
}

TEST_F(Fences, AFrameThatOutlastsABuildWithoutItsFormatIsNotReordered) {
  fleet.set_stage(1, STAGE_SWITCHED);
  fleet.set_stage(0, STAGE_SWITCHED);
  send_stream(100ms, 1ms);
  fleet.restart_host(1, {&wire::kVxlanCodec, nullptr});
  fleet.set_stage(1, STAGE_LEGACY);
  forward_link.delays[kGeneve] = 1900ms;
  send_stream(1s, 10ms);
  ASSERT_EQ(receiver.received_frames.back(), sent_frames.back());
  const size_t received_count = receiver.received_frames.size();
  fleet.hand_over(1);
  fleet.set_stage(1, STAGE_EXPANDED);
  fleet.advance(2s);
  EXPECT_EQ(receiver.received_frames.size(), received_count);
}

TEST_F(Fences, AStageNoticeOpensTheNewFormatWhileTheOldOneIsFiltered) {
  fleet.set_stage(0, STAGE_SWITCHED);
  forward_link.blocked_formats = return_link.blocked_formats = wire::to_set(kVxlan);
  for (int phase = 0; phase < 4; ++phase) {
    send_frame();
    fleet.advance(4s + phase * 50ms);
    ASSERT_THAT(receiver.received_frames, SizeIs(phase));
    fleet.set_stage(1, STAGE_EXPANDED);
    fleet.advance(25ms);
    ASSERT_THAT(receiver.received_frames, SizeIs(phase + 1));
    fleet.set_stage(1, STAGE_LEGACY);
    fleet.advance(6s);
  }
}

TEST_F(Fences, ARestartedHostDoesNotCommitWhileItsUnleasedFramesMayBeInFlight) {
  set_receiver_unmanaged(true);
  send_stream(10ms, 1ms);
  set_receiver_unmanaged(false);
  fleet.restart_host(0);
  fleet.set_stage(0, STAGE_COMMITTED);
  fleet.advance(1900ms);
  EXPECT_FALSE(fleet.get_engine(0).is_assignment_in_effect());
  fleet.advance(200ms);
  EXPECT_TRUE(fleet.get_engine(0).is_assignment_in_effect());
}

}  // namespace
}  // namespace overlay::testing
