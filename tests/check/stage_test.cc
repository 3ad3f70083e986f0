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

  void add_disk_sample(double time_s, const char* host, const char* stage, int epoch) {
    add_interval("disk_sample", time_s, time_s + 0.01,
                 {{"host", host}, {"stage", stage}, {"epoch", epoch}});
  }
  /// The store is restored at 1 s, and the disk of h2 holds `stage` from 2 s to 4 s.
  void add_restore_with_blocked_host(const char* stage) {
    add_interval("store_restored", 1, 1.5);
    add_disk_sample(2, "h2", stage, 7);
    add_disk_sample(4, "h2", stage, 7);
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

TEST_F(StagePromise, CommittedNeedsAHostUntilItIsExempt) {
  add_fleet_status(1, "expanded");
  add_sample(2, "h0", "switched", "switched");
  add_sample(2, "h1", "switched", "switched");
  add_sample(3, "h0", "committed", "switched");
  add_record("host_exempted", 3.5, {{"host", "h2"}});
  EXPECT_EQ(judge(), one_violation_);
  add_record("host_exempted", 2.5, {{"host", "h2"}});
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

TEST_F(StagePromise, RollbackBarrierHoldsOnTheDisksAfterARestore) {
  add_restore_with_blocked_host("committed");
  add_disk_sample(2.5, "h0", "switched", 8);
  EXPECT_EQ(judge(), Counts());
  add_disk_sample(3, "h0", "expanded", 9);
  add_disk_sample(3.5, "h0", "expanded", 9);
  EXPECT_EQ(judge(), one_violation_);
  add_record("host_evicted", 2.8, {{"host", "h2"}});
  EXPECT_EQ(judge(), Counts());
}

TEST_F(StagePromise, ForwardBarrierHoldsOnTheDisksAfterARestore) {
  add_restore_with_blocked_host("expanded");
  add_disk_sample(1.9, "h0", "switched", 8);
  add_disk_sample(3, "h0", "switched", 8);
  add_disk_sample(3.5, "h0", "committed", 9);
  EXPECT_EQ(judge(), Counts());
  add_disk_sample(4.5, "h0", "committed", 9);
  EXPECT_EQ(judge(), one_violation_);
}

TEST_F(StagePromise, DiskThatChangedBetweenTwoSamplesBlocksNothing) {
  add_restore_with_blocked_host("committed");
  add_disk_sample(4.5, "h0", "legacy", 9);
  add_disk_sample(5, "h2", "committed", 11);
  EXPECT_EQ(judge(), Counts());
}

TEST_F(StagePromise, OnlyAHostThatLostGeneveMayBeAtLegacyBesideAContractedOne) {
  add_restore_with_blocked_host("contracted");
  add_disk_sample(2.5, "h0", "contracted", 7);
  add_disk_sample(3.5, "h0", "legacy", 8);
  EXPECT_EQ(judge(), one_violation_);
  add_outage("h0", 2.6, 2.7, "overlayd-vxlan");
  add_outage("h0", 2.8, 2.9);
  EXPECT_EQ(judge(), Counts());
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

TEST_F(StagePromise, UnrecordedCommandMustShowInTheNextStatus) {
  const auto switch_at_five = [](Frame& frame) {
    frame.format = frame.sequence == 500 ? kGeneve : kVxlan;
  };
  add_sample(1, "h0", "expanded", "expanded");
  add_sample(6, "h0", "switched", "expanded");
  EXPECT_EQ(judge(switch_at_five), Counts());
  add_sample(5.5, "h0", "expanded", "expanded");
  EXPECT_EQ(judge(switch_at_five), one_violation_);
}

TEST_F(StagePromise, GeneveBeforeARecordedCommandIsAViolation) {
  add_sample(1, "h0", "expanded", "expanded");
  add_record("stage_command", 5.5, {{"stage", "switched"}});
  add_sample(6, "h0", "switched", "expanded");
  EXPECT_EQ(judge([](Frame& frame) { frame.format = frame.sequence == 500 ? kGeneve : kVxlan; }),
            one_violation_);
}

TEST_F(StagePromise, GeneveFromAHostThatWasNeverSwitchedIsAViolation) {
  add_record("stage_command", 0.5, {{"stage", "switched"}, {"hosts", {"h1"}}});
  EXPECT_EQ(judge([](Frame& frame) { frame.format = frame.sequence == 500 ? kGeneve : kVxlan; }),
            one_violation_);
}

}  // namespace
}  // namespace overlay::check
