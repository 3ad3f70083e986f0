// A guest with a limit of 100 broadcasts a second, and so a burst of 16.
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

class BroadcastLimit : public PairTest<STAGE_SWITCHED> {
 protected:
  BroadcastLimit() {
    set_limit(100);
    poll_until_empty();
    fleet.advance(10s);
  }

  void set_limit(uint32_t frames_per_second) {
    schema::TableUpdate update;
    schema::Vm& entry = *update.add_vms();
    entry.set_vni(kVni);
    entry.set_mac(sender.mac);
    entry.set_host_address(get_address(0));
    entry.set_broadcast_limit_fps(frames_per_second);
    fleet.apply_tables(update);
  }

  void queue_broadcasts(int count, Duration interval = {}) {
    for (; count > 0; --count) {
      sender.queued_frames.push_back(sender.make_frame(wire::kBroadcastMac));
      fleet.advance(interval);
    }
  }

  /// Polls the port as a worker does before it waits for a notification.
  void poll_while_needed() {
    do {
      fleet.get_engine(0).poll_port(sender.port_id);
    } while (fleet.get_engine(0).needs_poll(sender.port_id));
  }

  /// Returns how many frames exceeded the limit.
  uint64_t poll_until_empty() {
    const uint64_t initial_count = fleet.get_counter(0, datapath::kDropLimit);
    while (fleet.get_engine(0).poll_port(sender.port_id) != 0) {
    }
    return fleet.get_counter(0, datapath::kDropLimit) - initial_count;
  }
};

TEST_F(BroadcastLimit, AnIdleGuestEarnsOnlyItsBurst) {
  queue_broadcasts(100);
  EXPECT_EQ(poll_until_empty(), 100 - 16);
}

TEST_F(BroadcastLimit, AGuestThatIsIdleAfterAShortBatchEarnsOnlyItsBurst) {
  queue_broadcasts(1);
  poll_while_needed();
  fleet.advance(8s);
  queue_broadcasts(100);
  EXPECT_EQ(poll_until_empty(), 100 - 16);
}

TEST_F(BroadcastLimit, AGuestThatIsIdleWhenItsLimitIsSetEarnsOnlyItsBurst) {
  set_limit(0);
  queue_broadcasts(1);
  poll_while_needed();
  set_limit(100);
  fleet.advance(8s);
  queue_broadcasts(100);
  EXPECT_EQ(poll_until_empty(), 100 - 16);
}

TEST_F(BroadcastLimit, ADetachedGuestEarnsAtMostTheHoldTime) {
  fleet.send_frame(sender, sender.make_frame(wire::kBroadcastMac));
  sender.guest_state = datapath::GuestState::kDetached;
  poll_while_needed();
  fleet.advance(60s);
  sender.guest_state = datapath::GuestState::kAttached;
  queue_broadcasts(1000);
  // The burst, 6.5 s, and at most two intervals of the idle check.
  EXPECT_THAT(1000 - poll_until_empty(), ::testing::AllOf(::testing::Ge(665), ::testing::Le(671)));
}

TEST_F(BroadcastLimit, FramesThatWaitedForAPausedWorkerPass) {
  fleet.get_host(0).is_paused = true;
  queue_broadcasts(150, 11ms);
  fleet.get_host(0).is_paused = false;
  fleet.get_engine(0).run_timers();
  EXPECT_EQ(poll_until_empty(), 0);
}

TEST_F(BroadcastLimit, FramesThatWaitedForACongestedUplinkPass) {
  fleet.send_frame(sender, sender.make_frame(receiver.mac));
  fleet.advance(1s);
  poll_until_empty();
  fleet.get_host(0).congestion_threshold = 0;
  queue_broadcasts(150, 11ms);
  fleet.get_host(0).congestion_threshold = SIZE_MAX;
  EXPECT_EQ(poll_until_empty(), 0);
}

TEST_F(BroadcastLimit, FramesThatWaitedForARestartPass) {
  queue_broadcasts(150, 11ms);
  fleet.restart_host(0);
  EXPECT_EQ(poll_until_empty(), 0);
}

TEST_F(BroadcastLimit, APauseDoesNotExcuseAFlood) {
  fleet.get_host(0).is_paused = true;
  queue_broadcasts(1000, 1ms);
  fleet.get_host(0).is_paused = false;
  // The burst, the second of the pause, and at most two intervals of the idle check before it.
  EXPECT_THAT(1000 - poll_until_empty(), ::testing::AllOf(::testing::Ge(115), ::testing::Le(121)));
}

TEST_F(BroadcastLimit, TheAllowanceOfAPauseEndsWithIt) {
  fleet.get_host(0).is_paused = true;
  fleet.advance(2s);
  fleet.get_host(0).is_paused = false;
  fleet.advance(100ms);
  queue_broadcasts(100);
  EXPECT_EQ(poll_until_empty(), 100 - 16);
}

}  // namespace
}  // namespace overlay::testing
