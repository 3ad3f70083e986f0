// A frame that is sent again must not be followed by its original, which may only be late.
#include <set>

#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

class Quarantine : public PairTest<STAGE_LEGACY> {
 protected:
  Quarantine() { send_stream(100ms, 1ms); }

  /// Later packets of the same paths overtake these frames.
  void send_frames_on_detour(Duration delay, int flow_count = 1) {
    forward_link.delays.fill(delay);
    send_flows(flow_count);
    forward_link.delays.fill(100us);
    forward_link.last_arrivals = {};
  }

  void send_flows(int flow_count) {
    for (int flow = 0; flow < flow_count; ++flow) {
      send_frame(100, {.source = static_cast<wire::Ipv4Address>(0x0A000100 + flow)});
    }
  }

  void spread_lanes() {
    for (int count = 0; count < 50; ++count) {
      send_flows(kFlowCount);
      fleet.advance(10ms);
    }
  }

  /// The fence discards each original, while the lanes keep sending.
  void expect_originals_discarded() {
    const uint64_t discarded_count = fleet.get_counter(1, Counter::kDropFenced);
    send_stream(2s, 10ms);
    EXPECT_GT(fleet.get_counter(1, Counter::kDropFenced), discarded_count);
    std::ranges::sort(sent_frames);
    std::ranges::sort(receiver.received_frames);
    expect_all_delivered();
  }

  static constexpr int kFlowCount = 128;
};

TEST_F(Quarantine, NoDetourWithinThePacketLifetimeRepeatsAFrame) {
  for (const Duration delay : {150ms, 300ms, 900ms, 1900ms}) {
    send_frames_on_detour(delay);
    fleet.advance(140ms);
    EXPECT_EQ(receiver.received_frames.size(), sent_frames.size());
    send_stream(3s, 10ms);
  }
  EXPECT_EQ(fleet.get_counter(0, Counter::kResent), 4);
  expect_all_delivered();
}

TEST_F(Quarantine, ALastFrameThatOvertakesAnotherIsNotSentAgain) {
  for (const Duration delay : {2ms, 30ms, 90ms}) {
    send_frames_on_detour(delay);
    send_flows(1);
    fleet.advance(3s);
  }
  EXPECT_EQ(fleet.get_counter(0, Counter::kResent), 0);
  std::ranges::sort(sent_frames);
  std::ranges::sort(receiver.received_frames);
  expect_all_delivered();
}

TEST_F(Quarantine, LanesContinueOnTheSparePortAfterADetourOfAllOthers) {
  spread_lanes();
  send_frames_on_detour(1500ms, kFlowCount);
  forward_link.blocked_formats = wire::kAllFormats;
  fleet.advance(300ms);
  forward_link.blocked_formats = 0;
  fleet.advance(100ms);
  EXPECT_EQ(fleet.get_counter(0, Counter::kFences), wire::kLaneCount - 1);
  EXPECT_EQ(receiver.received_frames.size(), sent_frames.size());
  expect_originals_discarded();
}

TEST_F(Quarantine, OutlastsAHandoverOfTheSender) {
  send_frames_on_detour(1s);
  fleet.advance(200ms);
  fleet.hand_over(0);
  expect_originals_discarded();
}

class QuarantineAndRestart : public Quarantine, public ::testing::WithParamInterface<int> {};

TEST_P(QuarantineAndRestart, OutlastsTheRestartOfEitherHost) {
  send_frames_on_detour(1s);
  fleet.advance(200ms);
  fleet.restart_host(GetParam());
  fleet.set_stage(GetParam(), STAGE_LEGACY);
  expect_originals_discarded();
}

INSTANTIATE_TEST_SUITE_P(Hosts, QuarantineAndRestart, ::testing::Values(0, 1));

TEST_F(Quarantine, OutlastsANewMappingOfTheSender) {
  send_frames_on_detour(1900ms);
  fleet.advance(200ms);
  // Unlike other DSCP classes, another worker count delays no fence.
  const protocol::RecordKey layout_key = {protocol::RecordKind::kLane};
  fleet.get_host(0).runtime_record->erase_entry(layout_key);
  fleet.restart_host(0);
  fleet.set_stage(0, STAGE_LEGACY);
  expect_originals_discarded();
}

TEST_F(Quarantine, AFrameThatEveryPathDropsIsRepeatedOnce) {
  forward_link.filter = [](const Datagram& datagram) { return !datagram.is_tenant_frame(); };
  send_frame();
  fleet.advance(5s);
  EXPECT_EQ(fleet.get_counter(0, Counter::kResent), 1);
}

TEST_F(Quarantine, SteadyLossLeavesMostPortsInUse) {
  spread_lanes();
  int frame_count = 0;
  forward_link.filter = [&](const Datagram& datagram) {
    return !datagram.is_tenant_frame() || ++frame_count % 3 != 0;
  };
  for (int burst = 0; burst < 6; ++burst) {
    send_flows(kFlowCount);
    fleet.advance(300ms);
  }
  EXPECT_EQ(fleet.get_counter(0, Counter::kFences), 4);
}

}  // namespace
}  // namespace overlay::testing
