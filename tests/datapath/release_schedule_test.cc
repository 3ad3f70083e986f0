#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

class TakeOverRelease : public PairTest<STAGE_LEGACY> {
 protected:
  /// The stream has its lease when the schedule begins.
  std::shared_ptr<datapath::ReleaseSchedule> start_schedule(wire::Ipv4Address delayed_peer) {
    send_stream(10ms, 1ms);
    fleet.advance(1ms);
    auto schedule = std::make_shared<datapath::ReleaseSchedule>(std::set{delayed_peer});
    schedule->set_change_time(fleet.now());
    fleet.get_engine(0).set_release_schedule(schedule);
    return schedule;
  }
};

TEST_F(TakeOverRelease, FramesWaitForTheDrainAndThenLeaveAt150PercentOfTheirRate) {
  const auto schedule = start_schedule(get_address(1));
  send_stream(300ms, 1ms);
  EXPECT_THAT(receiver.received_frames, SizeIs(10));
  schedule->set_drain_time(get_address(1), fleet.now());
  send_stream(100ms, 1ms);
  EXPECT_NEAR(receiver.received_frames.size(), 10 + 150, 2);
  send_stream(510ms, 1ms);
  EXPECT_NEAR(receiver.received_frames.size(), sent_frames.size(), 1);
  expect_all_delivered();
}

TEST_F(TakeOverRelease, AnotherPeersDrainDelaysNoFrame) {
  start_schedule(get_address(2));
  send_stream(10ms, 1ms);
  EXPECT_EQ(receiver.received_frames, sent_frames);
}

}  // namespace
}  // namespace overlay::testing
