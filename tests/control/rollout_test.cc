#include "protocol/rollout.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace overlay::protocol {
namespace {

using schema::Stage;
using schema::STAGE_COMMITTED;
using schema::STAGE_CONTRACTED;
using schema::STAGE_EXPANDED;
using schema::STAGE_LEGACY;
using schema::STAGE_SWITCHED;

const std::vector<std::string> kNames = {"a", "b", "c"};
constexpr wire::FormatSet kVxlanOnly = wire::to_set(wire::kVxlan);

/// Lets `names` confirm until nothing changes any more.
void settle_hosts(Rollout& rollout, const std::vector<std::string>& names = kNames) {
  do {
    for (const std::string& name : names) {
      rollout.confirm(name, rollout.get_assignment(name));
    }
  } while (rollout.advance());
}

Rollout make_fleet(Stage stage) {
  Rollout rollout;
  for (const std::string& name : kNames) {
    rollout.add_host(name, /*is_managed=*/true);
    rollout.join(name, wire::kAllFormats, std::nullopt);
  }
  rollout.set_fleet_target(stage);
  settle_hosts(rollout);
  return rollout;
}

TEST(RolloutTest, StaleConfirmationOfTheSameStageDoesNotCollapseTheRange) {
  Rollout rollout = make_fleet(STAGE_SWITCHED);
  const schema::Assignment first_switched = rollout.get_assignment("a");
  for (const Stage target : {STAGE_COMMITTED, STAGE_SWITCHED}) {
    rollout.set_fleet_target(target);
    rollout.advance();
  }
  rollout.confirm("a", first_switched);
  EXPECT_EQ(rollout.hosts["a"].stage, STAGE_SWITCHED);
  EXPECT_EQ(rollout.hosts["a"].highest, STAGE_COMMITTED);
}

TEST(RolloutTest, UnconfirmedAssignmentBlocksTheRollback) {
  Rollout rollout = make_fleet(STAGE_COMMITTED);
  rollout.set_fleet_target(STAGE_CONTRACTED);
  rollout.advance();
  rollout.set_fleet_target(STAGE_LEGACY);
  rollout.advance();
  settle_hosts(rollout, {"a", "b"});
  EXPECT_EQ(rollout.hosts["a"].stage, STAGE_COMMITTED);
  ASSERT_EQ(rollout.find_blockers().size(), 1);
  EXPECT_EQ(rollout.find_blockers()[0].host, "c");
}

TEST(RolloutTest, ForcedRollbackWaivesNoGateBelowItsStage) {
  for (const Stage forced_stage : {STAGE_SWITCHED, STAGE_EXPANDED}) {
    Rollout rollout = make_fleet(STAGE_SWITCHED);
    rollout.is_rollback_forced = true;
    rollout.forced_stage = forced_stage;
    rollout.set_fleet_target(STAGE_EXPANDED);
    rollout.advance([](const std::string&) { return false; });
    EXPECT_EQ(rollout.hosts["a"].stage, forced_stage);
  }
}

TEST(RolloutTest, NewHostThatNeverJoinedBlocksTheNextBarrier) {
  Rollout rollout = make_fleet(STAGE_COMMITTED);
  rollout.add_host("new", /*is_managed=*/true);
  rollout.set_fleet_target(STAGE_CONTRACTED);
  settle_hosts(rollout);
  EXPECT_EQ(rollout.hosts["a"].stage, STAGE_COMMITTED);
  EXPECT_THROW(rollout.add_host("stock", /*is_managed=*/false), RolloutError);
}

TEST(RolloutTest, UpgradedHostIsNotStrandedIfTheTargetIsRaisedDuringTheAutomaticRollback) {
  Rollout rollout = make_fleet(STAGE_CONTRACTED);
  EXPECT_TRUE(rollout.join("c", kVxlanOnly, std::nullopt).started_rollback);
  rollout.join("c", wire::kAllFormats, std::nullopt);
  rollout.set_fleet_target(STAGE_CONTRACTED);
  settle_hosts(rollout);
  EXPECT_EQ(rollout.hosts["c"].lowest, STAGE_CONTRACTED);
}

TEST(RolloutTest, StaleDiskAndAReaddedHostAreNotARestore) {
  Rollout rollout = make_fleet(STAGE_EXPANDED);
  const schema::Assignment old_assignment = rollout.get_assignment("a");
  rollout.set_fleet_target(STAGE_CONTRACTED);
  settle_hosts(rollout);
  EXPECT_FALSE(rollout.join("a", wire::kAllFormats, old_assignment).detected_restore);
  const schema::Assignment last_assignment = rollout.get_assignment("a");
  rollout.remove_host("a");
  rollout.add_host("a", /*is_managed=*/true);
  EXPECT_FALSE(rollout.join("a", wire::kAllFormats, last_assignment).detected_restore);
}

TEST(RolloutTest, RestoreIsDetectedAlthoughTheStoreHasReusedTheEpoch) {
  Rollout live = make_fleet(STAGE_EXPANDED);
  Rollout restored = live;
  live.set_fleet_target(STAGE_CONTRACTED);
  settle_hosts(live);
  restored.epoch += 100;
  restored.set_fleet_target(STAGE_LEGACY);
  restored.advance();
  EXPECT_TRUE(restored.join("a", wire::kAllFormats, live.get_assignment("a")).detected_restore);
  EXPECT_FALSE(restored.advance());
  EXPECT_THROW(restored.set_fleet_target(STAGE_LEGACY), RolloutError);
  for (const std::string& name : kNames) {
    restored.join(name, wire::kAllFormats, live.get_assignment(name));
  }
  settle_hosts(restored);
  EXPECT_TRUE(restored.find_blockers().empty());
  EXPECT_EQ(restored.hosts["b"].lowest, STAGE_CONTRACTED);
  EXPECT_EQ(restored.fleet_target, STAGE_CONTRACTED);
}

TEST(RolloutTest, UnconfirmedStepDownStillBlocksAfterARestore) {
  Rollout restored = make_fleet(STAGE_LEGACY);
  Rollout live = make_fleet(STAGE_COMMITTED);
  live.set_fleet_target(STAGE_LEGACY);
  live.advance();
  for (const std::string& name : kNames) {
    restored.join(name, wire::kAllFormats, live.get_assignment(name));
  }
  restored.set_fleet_target(STAGE_LEGACY);
  settle_hosts(restored, {"a", "b"});
  EXPECT_EQ(restored.hosts["a"].stage, STAGE_SWITCHED);
  settle_hosts(restored);
  EXPECT_EQ(restored.hosts["a"].stage, STAGE_LEGACY);
}

TEST(RolloutTest, FinalizeIsReadBackAfterARestore) {
  Rollout restored = make_fleet(STAGE_SWITCHED);
  Rollout live = make_fleet(STAGE_CONTRACTED);
  live.finalize();
  restored.join("a", wire::to_set(wire::kGeneve), live.get_assignment("a"));
  EXPECT_TRUE(restored.is_finalized);
  EXPECT_THROW(restored.join("b", kVxlanOnly, std::nullopt), RolloutError);
}

TEST(RolloutTest, RandomCommandsAndDelayedConfirmationsKeepStagesCompatibleAndConverge) {
  std::mt19937 generator(1);
  for (int run = 0; run < 300; ++run) {
    Rollout rollout = make_fleet(STAGE_LEGACY);
    std::map<std::string, std::deque<schema::Assignment>> in_flight;
    std::map<std::string, int> actual_stages = {{"a", 0}, {"b", 0}, {"c", 0}};
    for (int step = 0; step < 400; ++step) {
      const std::string& name = kNames[generator() % kNames.size()];
      const auto stage = static_cast<Stage>(generator() % schema::Stage_ARRAYSIZE);
      const Rollout before = rollout;
      if (const uint32_t choice = generator() % 20; choice == 0) {
        rollout.set_fleet_target(stage);
      } else if (choice == 1) {
        try {
          rollout.set_target({&name, 1}, stage);
        } catch (const RolloutError&) {
          ASSERT_EQ(rollout, before);
        }
      } else if (!in_flight[name].empty()) {
        actual_stages[name] = in_flight[name].front().stage();
        rollout.confirm(name, in_flight[name].front());
        in_flight[name].pop_front();
      }
      rollout.advance();
      for (const auto& [each_name, host] : rollout.hosts) {
        if (host.epoch != before.hosts.at(each_name).epoch) {
          in_flight[each_name].push_back(rollout.get_assignment(each_name));
        }
      }
      const auto [low, high] =
          std::minmax({actual_stages["a"], actual_stages["b"], actual_stages["c"]});
      ASSERT_TRUE(high <= STAGE_SWITCHED || high - low <= 1) << "run " << run << " step " << step;
    }
    settle_hosts(rollout);
    for (const auto& [name, host] : rollout.hosts) {
      ASSERT_EQ(host.stage, host.target) << "run " << run;
    }
  }
}

/// Every host has passed a check of only some pairs.
Rollout make_fleet_after_sampled_rollback() {
  Rollout rollout = make_fleet(STAGE_SWITCHED);
  rollout.set_fleet_target(STAGE_LEGACY);
  rollout.advance([](const std::string&) { return true; }, true, {kNames.begin(), kNames.end()});
  settle_hosts(rollout);
  return rollout;
}

TEST(Rollout, AHostThatKeepsTheNewFormatNeedsACompleteCheckToBecomeUnmanaged) {
  Rollout rollout = make_fleet_after_sampled_rollback();
  EXPECT_TRUE(rollout.get_assignment("a").keeps_new_format());
  EXPECT_FALSE(rollout.hosts.at("a").can_become_unmanaged(true, false));

  rollout.set_target(std::vector<std::string>{"a"}, STAGE_LEGACY);
  EXPECT_TRUE(rollout.hosts.at("a").needs_complete_check);
  EXPECT_EQ(rollout.find_gated_hosts().names, std::set<std::string>{"a"});
  EXPECT_TRUE(rollout.get_assignment("a").keeps_new_format());
  settle_hosts(rollout);
  EXPECT_EQ(rollout.get_assignment("a").stage(), STAGE_LEGACY);
  EXPECT_FALSE(rollout.get_assignment("a").keeps_new_format());
  EXPECT_TRUE(rollout.hosts.at("a").can_become_unmanaged(true, false));
  EXPECT_TRUE(rollout.get_assignment("b").keeps_new_format());
}

TEST(Rollout, AForcedRollbackEndsTheUseOfTheNewFormatInANewEpoch) {
  Rollout rollout = make_fleet_after_sampled_rollback();
  const uint64_t epoch = rollout.epoch;
  rollout.is_rollback_forced = true;
  EXPECT_TRUE(rollout.advance());
  EXPECT_GT(rollout.get_assignment("a").epoch(), epoch);
  EXPECT_FALSE(rollout.get_assignment("a").keeps_new_format());
}

}  // namespace
}  // namespace overlay::protocol
