#include "daemon/port_scheduler.h"

#include <gtest/gtest.h>

#include <deque>

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;

struct ModelPort {
  Duration batch_duration;
  bool is_backlogged;
  PortScheduler::Account account{};
  Duration used_time{};
  Duration last_turn_time{};
  Duration max_wait{};
};

class PortSchedulerTest : public ::testing::Test {
 protected:
  ModelPort& add_port(Duration batch_duration, bool is_backlogged = true) {
    return *polled_.emplace_back(&ports_.emplace_back(ModelPort{batch_duration, is_backlogged}));
  }

  /// The receiving side is backlogged if `receive_duration` is not zero. Returns its total time.
  Duration run_for_one_second(Duration receive_duration = {}) {
    Duration total_receive_duration{};
    for (Duration time{}; time < 1s;) {
      const Duration start_time = time;
      scheduler_.run_round(polled_, [&](ModelPort& port) {
        port.max_wait = std::max(port.max_wait, time - port.last_turn_time);
        port.used_time += port.batch_duration;
        port.last_turn_time = time += port.batch_duration;
        return PortScheduler::Turn{port.batch_duration, port.is_backlogged};
      });
      time += receive_duration;
      total_receive_duration += receive_duration;
      scheduler_.finish_round(time - start_time, false, receive_duration != Duration{});
    }
    return total_receive_duration;
  }

 private:
  PortScheduler scheduler_;
  std::deque<ModelPort> ports_;
  std::vector<ModelPort*> polled_;
};

TEST_F(PortSchedulerTest, AQuietPortWaitsForAboutOneBatchHoweverManyPortsFlood) {
  const ModelPort& quiet = add_port(5us, false);
  for (int index = 0; index < 30; ++index) {
    add_port(360us).account.is_backlogged = true;
  }
  run_for_one_second();
  EXPECT_LE(quiet.max_wait, 2 * 360us);
}

TEST_F(PortSchedulerTest, BackloggedPortsGetEqualTimeWhateverTheirBatchesCost) {
  const ModelPort& broadcaster = add_port(5ms);
  const ModelPort& unicast_sender = add_port(6us);
  run_for_one_second();
  EXPECT_NEAR(broadcaster.used_time / 1ms, 500, 10);
  EXPECT_NEAR(unicast_sender.used_time / 1ms, 500, 10);
}

TEST_F(PortSchedulerTest, ManyPortsThatKeepUpDoNotStarveABackloggedOne) {
  for (int index = 0; index < 39; ++index) {
    add_port(6us, false);
  }
  const ModelPort& flooder = add_port(360us);
  run_for_one_second();
  EXPECT_GT(flooder.used_time, 20ms);
}

TEST_F(PortSchedulerTest, ABackloggedReceiverGetsHalfOfTheTime) {
  add_port(5ms);
  add_port(5ms);
  EXPECT_NEAR(run_for_one_second(200us) / 1ms, 500, 30);
}

TEST_F(PortSchedulerTest, APortWithLightTrafficDoesNotHoldBackABackloggedOne) {
  add_port(5us, false);
  const ModelPort& flooder = add_port(360us);
  run_for_one_second(300us);
  EXPECT_GT(flooder.used_time, 400ms);
}

}  // namespace
}  // namespace overlay::daemon
