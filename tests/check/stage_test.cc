#include "tests/check/simulated_run.h"

namespace overlay::check {
namespace {

class StagePromise : public SimulatedRun {
 protected:
  StagePromise() { add_fleet_status(0, "legacy"); }

  void add_sample(double time_s, const char* host, const char* assigned, const char* confirmed) {
    add_record("stage_sample", time_s,
               {{"host", host}, {"assigned", assigned}, {"confirmed", confirmed}});
  }
  void add_fleet_status(double time_s, const char* stage) {
    for (const char* host : {"h0", "h1", "h2"}) {
      add_sample(time_s, host, stage, stage);
    }
  }

  const Counts one_violation_ = {{"unconfirmed_stage", 1}};
};

TEST_F(StagePromise, OrderlyRolloutPassesAndSetsTheFinalStage) {
  add_record("stage_command", 0.5, {{"stage", "contracted"}});
  add_fleet_status(1, "expanded");
  add_fleet_status(2, "committed");
  add_fleet_status(3, "contracted");
  add_record("saved_stage", 4, {{"host", "h0"}, {"stage", "contracted"}});
  EXPECT_EQ(judge(), Counts());
  EXPECT_EQ(report_["final_stage"], "contracted");
}

TEST_F(StagePromise, SwitchedNeedsTheHostsOwnConfirmation) {
  add_sample(1, "h0", "switched", "legacy");
  EXPECT_EQ(judge(), one_violation_);
}

TEST_F(StagePromise, CommittedNeedsEveryHostThatIsNotEvicted) {
  add_fleet_status(1, "expanded");
  add_sample(2, "h0", "switched", "switched");
  add_sample(2, "h1", "switched", "switched");
  add_sample(3, "h0", "committed", "switched");
  EXPECT_EQ(judge(), one_violation_);
  add_record("host_evicted", 2.5, {{"host", "h2"}});
  EXPECT_EQ(judge(), Counts());
}

TEST_F(StagePromise, RollbackWaitsForContractedHosts) {
  add_fleet_status(1, "contracted");
  add_sample(2, "h0", "switched", "contracted");
  EXPECT_EQ(judge(), one_violation_);
  add_outage("h0", 1.5, 7, "overlayd-vxlan");
  EXPECT_EQ(judge(), Counts());
}

TEST_F(StagePromise, PendingConfirmationOfAnotherHostStillBlocks) {
  add_fleet_status(1, "expanded");
  add_sample(2, "h0", "switched", "switched");
  add_sample(2, "h1", "switched", "switched");
  add_sample(2, "h2", "switched", "");
  add_sample(3, "h0", "committed", "");
  EXPECT_EQ(judge(), one_violation_);
}

TEST_F(StagePromise, DeadHostCannotConfirm) {
  add_outage("h2", 1, 9);
  add_sample(3, "h0", "legacy", "legacy");
  add_fleet_status(4, "expanded");
  EXPECT_EQ(judge(), one_violation_);
}

TEST_F(StagePromise, DiskMustHoldTheConfirmedStage) {
  add_record("stage_command", 0.5, {{"stage", "switched"}});
  add_fleet_status(1, "switched");
  add_record("saved_stage", 2, {{"host", "h1"}, {"stage", "expanded"}});
  EXPECT_EQ(judge(), one_violation_);
}

TEST_F(StagePromise, DiskMustHoldTheConfirmedEpoch) {
  add_record(
      "stage_sample", 1,
      {{"host", "h1"}, {"assigned", "legacy"}, {"confirmed", "legacy"}, {"confirmed_epoch", 4}});
  add_record("saved_stage", 2, {{"host", "h1"}, {"stage", "legacy"}, {"epoch", 3}});
  EXPECT_EQ(judge(), one_violation_);
}

TEST_F(StagePromise, GeneveFromAHostThatWasNeverSwitchedIsAViolation) {
  add_record("stage_command", 0.5, {{"stage", "switched"}, {"hosts", {"h1"}}});
  EXPECT_EQ(judge([](Frame& frame) { frame.format = frame.sequence == 500 ? kGeneve : kVxlan; }),
            one_violation_);
}

}  // namespace
}  // namespace overlay::check
