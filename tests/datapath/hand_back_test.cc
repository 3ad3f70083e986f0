// The kernel honors no fence, so a hand-back ends fences without a marker.
#include "protocol/path_messages.h"
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

class FenceExpiry : public PairTest<STAGE_LEGACY> {
 protected:
  void set_receiver_unmanaged(bool is_unmanaged) {
    schema::TableUpdate update;
    schema::Host& host = *update.add_hosts();
    host.set_address(get_address(1));
    host.set_unmanaged(is_unmanaged);
    fleet.apply_tables(update);
  }

  /// The fenced path's frames outlive kMaxPacketLifetime, but not their lease.
  void fence_slow_path() {
    send_stream(100ms, 1ms);
    const size_t port = find_tenant_frames(kVxlan).back().source_port % wire::kLaneCount;
    forward_link.extra_lane_delays[kVxlan][port] = 2800ms;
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

}  // namespace
}  // namespace overlay::testing
