#include "tests/check/simulated_run.h"

namespace overlay::check {
namespace {

using Metrics = SimulatedRun;

TEST_F(Metrics, SwitchDelayExcludesThePathsOwnLatencyAndDistantFrames) {
  add_record("stage_command", 2, {{"stage", "switched"}});
  add_record("stage_command", 6, {{"stage", "expanded"}});
  judge([](Frame& frame) {
    frame.format = frame.is_sent_between(3, 6.305) ? kGeneve : kVxlan;
    frame.latency = (frame.format == kGeneve ? 500 : 100) * kMicrosecond;
    frame.latency += frame.sequence == 301 ? 700 * kMicrosecond : 0;
    frame.latency += frame.sequence == 400 ? 5 * kMillisecond : 0;
  });
  EXPECT_EQ(report_["lane_switches"], 2);
  EXPECT_EQ(report_["switch_extra_delay_us"]["p50"], 0);
  EXPECT_EQ(report_["switch_extra_delay_us"]["max"], 700);
  EXPECT_EQ(report_["switch_extra_delay_us"]["samples"], 20);
  EXPECT_EQ(report_["rollback_ms"], 300);
  EXPECT_FALSE(report_.contains("upgrade_gap_us"));
}

TEST_F(Metrics, UpgradeGapIsTheLargestExtraDelayDuringTheUpgrade) {
  add_interval("upgrade", 4, 4.2, {{"hosts", {"h1"}}});
  add_interval("upgrade", 7, 7.2, {{"hosts", {"h2"}}});
  judge([](Frame& frame) {
    frame.latency += frame.sequence == 410 ? 3 * kMillisecond : 0;
    frame.latency += frame.sequence == 710 ? 6 * kMillisecond : 0;
  });
  EXPECT_EQ(report_["upgrade_gap_us"]["max"], 3000);
}

TEST_F(Metrics, RestartDelayCountsFromReadiness) {
  add_outage("h1", 2, 2.995);
  judge([](Frame& frame) {
    frame.latency += frame.is_sent_between(2, 3.4) ? to_time(3.4) - frame.send_time : 0;
  });
  // Latencies above 28 ms are stored in units of 512 us.
  EXPECT_NEAR(report_["restart_delay_ms"]["max"], 400, 0.512);
}

void hold_frames(Frame& frame) {
  frame.latency = frame.is_sent_between(2, 4) ? to_time(4) - frame.send_time : kLatency;
}

TEST_F(Metrics, FaultFreeDelayCountsEverythingButFaultsOfThePair) {
  add_outage("h2", 1, 5);
  add_interval("partition", 1, 5, {{"sources", {"h0"}}, {"destinations", {"h2"}}});
  add_interval("controller_fault", 1, 5);
  add_interval("upgrade", 1, 5);
  add_interval("guest_stall", 1, 5, {{"vm", "a"}});
  judge(hold_frames);
  EXPECT_NEAR(report_["fault_free_delay_ms"], 2000, 0.512);
  EXPECT_NE(report_["fault_free_delay_details"][0].dump().find("first is #200"), std::string::npos);
}

TEST_F(Metrics, FaultFreeDelayStartsWhenTheLastFaultEnds) {
  const auto measure_delay_ms = [&] {
    judge(hold_frames);
    return report_["fault_free_delay_ms"].get<double>();
  };
  add_outage("h1", 2.2, 2.5);
  EXPECT_NEAR(measure_delay_ms(), 1500, 0.512);
  add_interval("partition", 2.6, 3);
  EXPECT_NEAR(measure_delay_ms(), 1000, 0.512);
  add_interval("delay", 0, 10, {{"delay_ms", 50}});
  EXPECT_NEAR(measure_delay_ms(), 600, 0.512);
  add_interval("guest_stall", 3, 4.1, {{"vm", "b"}});
  EXPECT_EQ(measure_delay_ms(), 0);
}

TEST_F(Metrics, NewVmIsReachableWhenItsFirstFrameArrives) {
  document_["vms"][1]["present"] = false;
  add_interval("vm_added", 3, 3.05, {{"vm", "b"}});
  judge([](Frame& frame) { frame.delivery_count = frame.is_sent_between(3.115, 10); });
  EXPECT_DOUBLE_EQ(report_["new_vm_reachable_ms"]["max"], 120.1);
}

}  // namespace
}  // namespace overlay::check
