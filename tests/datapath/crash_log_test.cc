// What a worker's next process learns from the CrashLog.
#include "datapath/transport/inbound_snapshots.h"
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

class CrashLogTest : public PairTest<STAGE_SWITCHED> {
 protected:
  CrashLogTest() {
    forward_link.delays = return_link.delays = {5ms, 5ms};
    send_stream(200ms, 10ms, 1400);
    fleet.advance(2s);
    // A lease renewal would confirm the test's first frames.
    send_frame();
    fleet.advance(100ms);
  }

  void restart_host(int host) {
    fleet.restart_host(host);
    fleet.set_stage(host, STAGE_SWITCHED);
    fleet.get_engine(host).replay_crash_log();
  }

  /// Returns before any reply has reached the sender.
  void send_large_frames(size_t frame_count) {
    for (size_t index = 0; index < frame_count; ++index) {
      send_frame(1400);
    }
    fleet.advance(6ms);
  }

  void expect_signal_count(size_t signal_count) {
    fleet.advance(3s);
    EXPECT_EQ(sender.received_frames.size(), signal_count);
    EXPECT_THAT(fleet.get_host(0).too_big_events, IsEmpty());
  }
};

TEST_F(CrashLogTest, OnlyTheLostFramesGetASignalAfterTheSendersCrash) {
  send_large_frames(3);
  forward_link.mtu = 1400;
  send_large_frames(5);
  restart_host(0);
  expect_signal_count(5);
}

TEST_F(CrashLogTest, TwoCrashesOfTheSenderRepeatNoSignal) {
  forward_link.mtu = 1400;
  send_large_frames(5);
  restart_host(0);
  fleet.advance(1ms);
  restart_host(0);
  fleet.advance(1s);
  restart_host(0);
  expect_signal_count(5);
}

TEST_F(CrashLogTest, OnlyTheLostFramesGetASignalAfterTheReceiversCrash) {
  send_large_frames(3);
  restart_host(1);
  forward_link.mtu = 1400;
  send_large_frames(5);
  expect_signal_count(5);
}

TEST_F(CrashLogTest, FramesThatTheReceiversCrashLosesGetNoEvent) {
  send_large_frames(3);
  forward_link.blocked_formats = wire::kAllFormats;
  send_large_frames(5);
  fleet.advance(15ms);
  restart_host(1);
  forward_link.blocked_formats = 0;
  send_large_frames(2);
  expect_signal_count(0);
}

TEST_F(CrashLogTest, EntriesFromBeforeARebootAreIgnored) {
  forward_link.mtu = 1400;
  send_large_frames(5);
  fleet.get_host(0).runtime_record = std::make_shared<protocol::RuntimeRecord>();
  restart_host(0);
  expect_signal_count(0);
}

TEST_F(CrashLogTest, ADeletedNetworksFramesGetNoSignalInItsSuccessor) {
  forward_link.mtu = 1400;
  send_large_frames(5);
  schema::TableUpdate removal;
  removal.add_removed_networks(kVni);
  fleet.get_engine(0).apply_tables(removal);
  restart_host(0);
  expect_signal_count(0);
}

class WorkerChange : public PairTest<STAGE_SWITCHED> {};

TEST_F(WorkerChange, ADeliveredFrameGetsNoSignalWhenTheMtuThenFalls) {
  // An earlier process has two workers, and the second one receives from host 0.
  TestFleet::Host& host = fleet.get_host(1);
  send_frame(1400);
  fleet.advance(100ms);
  send_frame(1400);
  fleet.advance(1ms);
  ASSERT_THAT(receiver.received_frames, SizeIs(2));
  const auto second_log = std::exchange(host.crash_log, std::make_shared<datapath::CrashLog>());
  for (const uint32_t worker : {0, 1}) {
    host.runtime_record->put_entry({protocol::RecordKind::kInboundSnapshots, worker},
                                   protocol::encode_number(2));
  }
  datapath::move_snapshots(*host.runtime_record, 1, [&](uint32_t worker) {
    return worker == 0 ? host.crash_log : second_log;
  });
  fleet.restart_host(1);
  fleet.set_stage(1, STAGE_SWITCHED);
  fleet.get_engine(1).replay_crash_log();
  forward_link.mtu = 1300;
  fleet.advance(3s);
  EXPECT_THAT(sender.received_frames, IsEmpty());
}

}  // namespace
}  // namespace overlay::testing
