#include "datapath/sender_limits.h"

#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

constexpr uint32_t kQuietVni = kVni + 1;

/// `sender` floods host 1. `light_sender` shares its network, and `quiet_sender` only its host.
class SenderLimitsTest : public PairTest<STAGE_LEGACY> {
 protected:
  static constexpr size_t kFloodFramesPerMs = 256;
  static constexpr size_t kLightFramesPerMs = 4;

  SenderLimitsTest() { send_traffic(10); }

  TestVm& add_quiet_vm(int host) {
    fleet.set_network(kQuietVni);
    return fleet.add_vm(host, {}, kQuietVni);
  }

  void send_frames(TestVm& vm, wire::MacAddress destination, size_t frame_count) {
    vm.queued_frames.assign(frame_count, vm.make_frame(destination));
    while (!vm.queued_frames.empty()) {
      fleet.get_engine(vm.host).poll_port(vm.port_id);
    }
  }

  /// Returns the fraction of the flood that arrived. All other frames must arrive.
  double send_traffic(size_t duration_ms, size_t flood_frames_per_ms = kFloodFramesPerMs) {
    for (size_t count = 0; count < duration_ms; ++count) {
      send_frames(sender, is_broadcast ? wire::kBroadcastMac : receiver.mac, flood_frames_per_ms);
      send_frames(light_sender, receiver.mac, kLightFramesPerMs);
      send_frames(quiet_sender, quiet_receiver.mac, kLightFramesPerMs);
      fleet.advance(1ms);
    }
    fleet.advance(1ms);
    EXPECT_THAT(std::exchange(quiet_receiver.received_frames, {}),
                SizeIs(duration_ms * kLightFramesPerMs));
    const std::vector<Buffer> frames = std::exchange(receiver.received_frames, {});
    const size_t flood_count = std::ranges::count(
        frames, sender.mac, [](const Buffer& frame) { return wire::load_mac(&frame[6]); });
    EXPECT_EQ(frames.size() - flood_count, duration_ms * kLightFramesPerMs);
    return static_cast<double>(flood_count) /
           static_cast<double>(duration_ms * flood_frames_per_ms);
  }

  /// Lets the receiver measure the flood in a queue that is `usage` full.
  void fill_receive_queue(double usage) {
    fleet.get_host(1).receive_queue_usage = usage;
    send_traffic(12);
    fleet.get_host(1).receive_queue_usage = 0;
  }

  TestVm& light_sender = fleet.add_vm(0);
  TestVm& quiet_sender = add_quiet_vm(0);
  TestVm& quiet_receiver = add_quiet_vm(1);
  bool is_broadcast = false;
};

TEST_F(SenderLimitsTest, OnlyTheHeaviestSourceIsLimitedUntilTheLimitExpires) {
  fill_receive_queue(0.6);
  EXPECT_LT(send_traffic(20, 4 * kFloodFramesPerMs), 0.5);
  EXPECT_GT(fleet.get_counter(0, datapath::kDropOverload), 0);
  fleet.advance(1s);
  EXPECT_EQ(send_traffic(20, 4 * kFloodFramesPerMs), 1);
}

TEST_F(SenderLimitsTest, BroadcastsAreLimited) {
  is_broadcast = true;
  fill_receive_queue(0.6);
  EXPECT_LT(send_traffic(20, 4 * kFloodFramesPerMs), 0.5);
}

TEST_F(SenderLimitsTest, AQueueBelowHalfLimitsNobody) {
  fill_receive_queue(0.4);
  EXPECT_EQ(send_traffic(20, 4 * kFloodFramesPerMs), 1);
}

TEST_F(SenderLimitsTest, TheBacklogOfAPauseLimitsNobody) {
  fleet.advance(100ms);
  // No backlog counts as read meanwhile.
  fleet.get_host(1).is_other_worker_stopped = true;
  fill_receive_queue(0.6);
  fleet.get_host(1).is_other_worker_stopped = false;
  EXPECT_EQ(send_traffic(20, 4 * kFloodFramesPerMs), 1);
  fill_receive_queue(0.6);
  EXPECT_LT(send_traffic(20, 4 * kFloodFramesPerMs), 0.5);
}

TEST_F(SenderLimitsTest, ASourceBelowTheReadRateLosesNothing) {
  fill_receive_queue(0.9);
  EXPECT_EQ(send_traffic(100, kFloodFramesPerMs / 2), 1);
}

TEST_F(SenderLimitsTest, AReplayAfterTheLeaseIsIgnored) {
  fill_receive_queue(0.6);
  const std::vector<Datagram> limits = find_messages(datapath::kSenderLimit);
  ASSERT_FALSE(limits.empty());
  fleet.advance(protocol::kLeaseDuration);
  send_traffic(5);
  fleet.inject_datagram(limits.back());
  EXPECT_EQ(send_traffic(20, 4 * kFloodFramesPerMs), 1);
}

}  // namespace
}  // namespace overlay::testing
