// The kernel honors no fence, so a hand-back ends fences without a marker.
#include "protocol/path_messages.h"
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

schema::TableUpdate make_receiver_update(bool is_unmanaged) {
  schema::TableUpdate update;
  schema::Host& host = *update.add_hosts();
  host.set_address(get_address(1));
  host.set_unmanaged(is_unmanaged);
  return update;
}

class FenceExpiry : public PairTest<STAGE_LEGACY> {
 protected:
  void set_receiver_unmanaged(bool is_unmanaged) {
    fleet.apply_tables(make_receiver_update(is_unmanaged));
  }

  /// The sender reboots. Its first frame lifts only its own path's fence.
  void fence_all_paths() {
    send_stream(10ms, 1ms);
    fleet.advance(10ms);
    fleet.get_host(0).runtime_record = std::make_shared<protocol::RuntimeRecord>();
    fleet.restart_host(0);
    fleet.set_stage(0, STAGE_LEGACY);
    send_frame();
    fleet.advance(200ms);
    ASSERT_FALSE(find_messages(protocol::kEpochFenceReply).empty());
  }

  void send_frame_on_fenced_path() { send_frame(100, {.source = 0x0A000063}); }

  /// By default, the fenced path's frames outlive kMaxPacketLifetime, but not their lease.
  void fence_slow_path(Duration delay = 2800ms) {
    send_stream(100ms, 1ms);
    const size_t port = find_tenant_frames(kVxlan).back().source_port % wire::kLaneCount;
    forward_link.extra_lane_delays[kVxlan][port] = delay;
    send_stream(300ms, 1ms);
    ASSERT_EQ(fleet.get_counter(0, Counter::kFences), 1);
  }
};

TEST_F(FenceExpiry, AHandBackIsPendingWhileAFencedFrameIsWithinItsLease) {
  fence_slow_path();
  set_receiver_unmanaged(true);
  send_stream(2500ms, 10ms);
  EXPECT_TRUE(fleet.get_engine(0).is_hand_back_pending());
  send_stream(600ms, 10ms);
  EXPECT_FALSE(fleet.get_engine(0).is_hand_back_pending());
  expect_all_delivered();
}

TEST_F(FenceExpiry, AnUndoneHandBackRepeatsNoFencedFrame) {
  fence_slow_path();
  send_stream(2100ms, 10ms);
  set_receiver_unmanaged(true);
  send_stream(10ms, 1ms);
  set_receiver_unmanaged(false);
  send_stream(1s, 10ms);
  EXPECT_GT(fleet.get_counter(1, Counter::kDropFenced), 0);
  expect_all_delivered();
}

TEST_F(FenceExpiry, ADelayedRequestSetsNoFenceThatOutlastsTheSendersTimeout) {
  send_stream(10ms, 1ms);
  fleet.advance(10ms);
  forward_link.filter = [](Datagram& datagram) {
    return !datagram.is_message(protocol::kEpochFenceRequest);
  };
  fleet.get_host(0).runtime_record = std::make_shared<protocol::RuntimeRecord>();
  fleet.restart_host(0);
  fleet.set_stage(0, STAGE_LEGACY);
  send_frame();
  fleet.advance(115ms);
  const std::vector<Datagram> requests = find_messages(protocol::kEpochFenceRequest);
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
  ASSERT_FALSE(find_messages(protocol::kEpochFenceReply).empty());
  send_stream(1500ms, 10ms);
  expect_all_delivered();
}

TEST_F(FenceExpiry, APausedUnmanagedHostDeliversNoFencedFrameFromItsBacklog) {
  fence_slow_path();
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
  fence_all_paths();
  set_receiver_unmanaged(true);
  fleet.advance(100ms);
  fleet.get_host(1).is_paused = true;
  fleet.advance(4300ms);
  ASSERT_FALSE(fleet.get_engine(0).is_hand_back_pending());
  send_frame_on_fenced_path();
  fleet.advance(10ms);
  fleet.get_host(1).is_paused = false;
  expect_all_delivered();
}

/// The receiver is down while it is handed back, and returns with its fences and its old tables.
class MissedHandBack : public FenceExpiry {
 protected:
  void SetUp() override {
    fence_all_paths();
    forward_link.blocked_formats = wire::kAllFormats;
    fleet.get_engine(0).apply_tables(make_receiver_update(true));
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
    fleet.get_engine(0).apply_tables(make_receiver_update(true));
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
  const std::string state = fleet.get_engine(1).export_state();
  fleet.restart_host(1);
  fleet.get_engine(1).import_state(state);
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

TEST(UnleasedGate, AHandoverDoesNotRestartTheTimeoutForASilentHost) {
  TestFleet fleet(2, STAGE_LEGACY);
  TestVm& sender = fleet.add_vm(0);
  const TestVm& receiver = fleet.add_vm(1);
  fleet.get_link(0, 1).filter = &Datagram::is_tenant_frame;
  fleet.apply_tables(make_receiver_update(true));
  fleet.send_frame(sender, sender.make_frame(receiver.mac));
  fleet.advance(150ms);
  ASSERT_THAT(receiver.received_frames, IsEmpty());
  const std::string state = fleet.get_engine(0).export_state();
  fleet.restart_host(0);
  fleet.get_engine(0).import_state(state);
  fleet.advance(70ms);
  EXPECT_THAT(receiver.received_frames, SizeIs(1));
}

}  // namespace
}  // namespace overlay::testing
