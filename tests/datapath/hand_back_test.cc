// The kernel honors no fence, so a hand-back ends fences without a marker.
#include "tests/datapath/fence_fixture.h"

namespace overlay::testing {
namespace {

/// A path with this delay outlasts kMaxPacketLifetime, but not its frames' lease.
constexpr Duration kSlowPathDelay = 2800ms;

class FenceExpiry : public FenceFixture {
 protected:
  /// The receiver is paused from before its fences expire until after an unleased frame arrives.
  void send_into_backlog_after_expiry() {
    fence_earlier_mapping();
    set_receiver_unmanaged(true);
    fleet.advance(100ms);
    fleet.get_host(1).is_paused = true;
    fleet.advance(4300ms);
    ASSERT_FALSE(fleet.get_engine(0).is_hand_back_pending());
    send_frame_on_fenced_path();
    fleet.advance(10ms);
    fleet.get_host(1).is_paused = false;
  }
};

TEST_F(FenceExpiry, AHandBackIsPendingWhileAFencedFrameIsWithinItsLease) {
  fence_slow_path(kSlowPathDelay);
  set_receiver_unmanaged(true);
  send_stream(2500ms, 10ms);
  EXPECT_TRUE(fleet.get_engine(0).is_hand_back_pending());
  send_stream(600ms, 10ms);
  EXPECT_FALSE(fleet.get_engine(0).is_hand_back_pending());
  expect_all_delivered();
}

TEST_F(FenceExpiry, TheKernelOfAHandedBackSenderMayUseTheFencedPorts) {
  fence_earlier_mapping();
  fleet.apply_tables(make_host_update(0, /*is_unmanaged=*/true));
  fleet.get_host(0).is_paused = true;
  const auto send_from_all_lane_ports = [&] {
    receiver.received_frames.clear();
    Datagram datagram = encapsulate_frame(0, 1, kVxlan, kVni, sender.make_frame(receiver.mac));
    for (size_t lane = 0; lane < wire::kLaneCount; ++lane) {
      datagram.source_port = wire::kFirstLanePort + lane;
      fleet.inject_datagram(datagram);
    }
    fleet.advance(100ms);
    return receiver.received_frames.size();
  };
  ASSERT_LT(send_from_all_lane_ports(), wire::kLaneCount);
  // The discarded frames must not extend the fences.
  for (const Time end = fleet.now() + protocol::kFormatCloseDelay; fleet.now() < end;) {
    send_from_all_lane_ports();
  }
  EXPECT_EQ(send_from_all_lane_ports(), wire::kLaneCount);
}

TEST_F(FenceExpiry, AnUndoneHandBackRepeatsNoFencedFrame) {
  fence_slow_path(kSlowPathDelay);
  send_stream(2100ms, 10ms);
  start_and_undo_hand_back();
  send_stream(1s, 10ms);
  EXPECT_GT(fleet.get_counter(1, Counter::kDropFenced), 0);
  expect_all_delivered();
}

TEST_F(FenceExpiry, ADelayedRequestSetsNoFenceThatOutlastsTheSendersTimeout) {
  send_stream(10ms, 1ms);
  fleet.advance(10ms);
  forward_link.filter = [](Datagram& datagram) {
    return !datagram.is_message(protocol::kMappingFenceRequest);
  };
  restart_sender(/*keeps_record=*/false);
  send_frame();
  fleet.advance(115ms);
  const std::vector<Datagram> requests = find_messages(protocol::kMappingFenceRequest);
  ASSERT_FALSE(requests.empty());
  // The next process sends no request of its own, because it hears no reply.
  return_link.blocked_formats = wire::kAllFormats;
  set_receiver_unmanaged(true);
  fleet.restart_host(0);
  fleet.set_stage(0, STAGE_LEGACY);
  sent_frames.pop_back();
  fleet.advance(1900ms);
  fleet.inject_datagram(requests.back());
  fleet.advance(2s);
  ASSERT_FALSE(find_messages(protocol::kMappingFenceReply).empty());
  send_stream(1500ms, 10ms);
  expect_all_delivered();
}

TEST_F(FenceExpiry, APausedUnmanagedHostDeliversNoFencedFrameFromItsBacklog) {
  fence_slow_path(kSlowPathDelay);
  set_receiver_unmanaged(true);
  fleet.advance(1s);
  fleet.get_host(1).is_paused = true;
  fleet.advance(3s);
  fleet.get_host(1).is_paused = false;
  expect_all_delivered();
  fleet.advance(1200ms);
  EXPECT_FALSE(fleet.get_engine(0).is_hand_back_pending());
}

TEST_F(FenceExpiry, UnleasedFramesInTheSameBacklogAreSentAgain) {
  fleet.get_host(1).shares_kernel_port = false;
  fleet.restart_host(1);
  fleet.set_stage(1, STAGE_LEGACY);
  send_into_backlog_after_expiry();
  expect_all_delivered();
}

TEST_F(FenceExpiry, UnleasedFramesInABacklogAreSentAgainIfTheKernelSharesThePort) {
  send_into_backlog_after_expiry();
  expect_all_delivered();
}

TEST_F(FenceExpiry, AFenceThatExpiredBeforeAStartLosesNoFrame) {
  fence_earlier_mapping();
  forward_link.blocked_formats = wire::kAllFormats;
  set_receiver_unmanaged(true);
  fleet.advance(4500ms);
  fleet.restart_host(1);
  // The frame is in the first batch that the new process reads.
  send_frame_on_fenced_path();
  forward_link.blocked_formats = 0;
  fleet.inject_datagram(find_tenant_frames(kVxlan).back());
  expect_all_delivered();
}

TEST_F(FenceExpiry, ASenderThatMissedAHandBackRequestsNoFurtherFence) {
  fence_slow_path(300ms);
  forward_link.extra_lane_delays = {};
  fleet.get_engine(1).apply_tables(make_host_update(1, /*is_unmanaged=*/true));
  send_stream(1s, 10ms);
  // The receiver's kernel gets the VXLAN port, and ignores control messages.
  forward_link.filter = [&](Datagram& datagram) {
    if (datagram.format == kVxlan && datagram.is_tenant_frame()) {
      const wire::Bytes frame = datagram.decode_header().frame;
      receiver.received_frames.emplace_back(frame.begin(), frame.end());
    }
    return datagram.format != kVxlan;
  };
  // The first fence expires during this stream, and a second one would outlast it.
  send_stream(2500ms, 10ms);
  EXPECT_TRUE(receiver.received_frames == sent_frames);
}

/// The sender reboots after a fence, and sends without a lease to the silent, unmanaged receiver.
class ForgottenFence : public FenceExpiry {
 protected:
  void SetUp() override {
    fence_earlier_mapping();
    set_receiver_unmanaged(true);
    forward_link.blocked_formats = wire::kAllFormats;
    restart_sender(/*keeps_record=*/false);
    // The receiver's kernel may have delivered this frame, so it must not be sent again.
    send_frame_on_fenced_path();
    sent_frames.pop_back();
    fleet.advance(600ms);
    ASSERT_FALSE(fleet.get_engine(0).is_hand_back_pending());
    forward_link.blocked_formats = 0;
  }

  void send_fenced_frames() {
    for (int index = 0; index < 5; ++index) {
      send_frame_on_fenced_path();
    }
  }
};

TEST_F(ForgottenFence, OnlyTheDiscardedFramesAreSentAgain) {
  fleet.restart_host(1);
  send_fenced_frames();
  expect_all_delivered();
  EXPECT_EQ(fleet.get_counter(1, Counter::kDropFenced), 5);
}

TEST_F(ForgottenFence, TheFirstDiscardedFrameIsHandedOver) {
  return_link.blocked_formats = wire::kAllFormats;
  send_fenced_frames();
  fleet.advance(10ms);
  fleet.hand_over(1);
  return_link.blocked_formats = 0;
  fleet.advance(50ms);
  send_fenced_frames();
  expect_all_delivered();
}

TEST_F(ForgottenFence, FramesThatTheFenceRequestOvertakesAreSentAgain) {
  delay_current_path(50ms);
  send_fenced_frames();
  // This one's path is fenced too, and reveals the fences first.
  fleet.send_frame(sender, sender.make_frame(receiver.mac, 101, 0, {.source = 0x0A000065}));
  fleet.advance(20ms);
  ASSERT_EQ(fleet.get_counter(1, Counter::kDropFenced), 1);
  fleet.advance(1s);
  ASSERT_EQ(
      std::erase_if(receiver.received_frames,
                    [&](const Buffer& frame) { return frame.size() > sent_frames[0].size(); }),
      1);
  expect_all_delivered();
}

TEST_F(ForgottenFence, TheFenceOutlastsTheReportOfALateDiscard) {
  fleet.advance(2100ms);
  return_link.delays = {200ms, 200ms};
  // The fence would expire during this loop, before the sender hears of it.
  for (int index = 0; index < 40; ++index, fleet.advance(10ms)) {
    send_frame_on_fenced_path();
  }
  fleet.advance(2s);
  expect_all_delivered();
  EXPECT_GT(fleet.get_counter(1, Counter::kDropFenced), 0);
}

/// The receiver is down while it is handed back, and returns with its fences and its old tables.
class MissedHandBack : public FenceExpiry {
 protected:
  void SetUp() override {
    fence_earlier_mapping();
    forward_link.blocked_formats = wire::kAllFormats;
    fleet.get_engine(0).apply_tables(make_host_update(1, /*is_unmanaged=*/true));
    fleet.advance(4500ms);
    ASSERT_FALSE(fleet.get_engine(0).is_hand_back_pending());
    forward_link.blocked_formats = 0;
    fleet.restart_host(1);
    fleet.advance(1ms);
  }

  /// The receiver's notices are lost until the sender's copy of the frame is gone.
  void send_frame_and_crash_sender() {
    return_link.blocked_formats = wire::kAllFormats;
    send_frame_on_fenced_path();
    fleet.advance(10ms);
    fleet.restart_host(0);
    fleet.get_engine(0).apply_tables(make_host_update(1, /*is_unmanaged=*/true));
    fleet.set_stage(0, STAGE_LEGACY);
    return_link.blocked_formats = 0;
  }
};

TEST_F(MissedHandBack, AnUnleasedFrameSurvivesACrashOfItsSender) {
  send_frame_and_crash_sender();
  expect_all_delivered();
}

TEST_F(MissedHandBack, AHeldFramePrecedesThoseOfTheSendersNextProcess) {
  send_frame_and_crash_sender();
  for (int index = 0; index < 100; ++index, fleet.advance(100us)) {
    send_frame_on_fenced_path();
  }
  expect_all_delivered();
}

TEST_F(MissedHandBack, AHeldFrameSurvivesAHandover) {
  send_frame_and_crash_sender();
  fleet.hand_over(1);
  expect_all_delivered();
}

TEST_F(MissedHandBack, TheReceiversNewTablesReleaseAHeldFrame) {
  send_frame_and_crash_sender();
  return_link.blocked_formats = wire::kAllFormats;
  set_receiver_unmanaged(true);
  expect_all_delivered();
}

TEST_F(FenceExpiry, AReplayedRequestOfAnEarlierHandBackEndsNoFence) {
  set_receiver_unmanaged(true);
  send_stream(10ms, 1ms);
  const Datagram request = find_messages(MessageType::kLeaseRequest).at(0);
  set_receiver_unmanaged(false);
  fleet.advance(6s);
  fence_slow_path(5s);
  fleet.advance(4s);
  for (int index = 0; index < 200; ++index, fleet.advance(10ms)) {
    fleet.inject_datagram(request);
  }
  EXPECT_GT(fleet.get_counter(1, Counter::kDropFenced), 0);
  expect_all_delivered();
}

TEST(UnleasedBarrier, AHandoverDoesNotRestartTheTimeoutForASilentHost) {
  TestFleet fleet(2, STAGE_LEGACY);
  TestVm& sender = fleet.add_vm(0);
  const TestVm& receiver = fleet.add_vm(1);
  fleet.get_link(0, 1).filter = &Datagram::is_tenant_frame;
  fleet.apply_tables(make_host_update(1, /*is_unmanaged=*/true));
  fleet.send_frame(sender, sender.make_frame(receiver.mac));
  fleet.advance(150ms);
  ASSERT_THAT(receiver.received_frames, IsEmpty());
  fleet.hand_over(0);
  fleet.advance(70ms);
  EXPECT_THAT(receiver.received_frames, SizeIs(1));
}

}  // namespace
}  // namespace overlay::testing
