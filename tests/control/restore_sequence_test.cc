#include "controller/restore/restore_sequence.h"

#include <gtest/gtest.h>

#include <random>

namespace overlay::controller {
namespace {

using namespace std::chrono_literals;
using Phase = RestoreSequence::Phase;

/// A replica's steps around its RestoreSequence, on a log in memory and in virtual time.
class RestoreSequenceTest : public testing::Test {
 protected:
  RestoreSequenceTest() { reset_store(); }

  /// The store then has revision 1, and one managed host that has joined.
  void reset_store() {
    log_.assign(1, {});
    log_[0].mutable_inventory()->set_revision(1);
    log_[0].add_processes()->set_name("a");
    schema::HostRecord& host = *log_[0].add_hosts();
    host.set_name("a");
    host.set_is_managed(true);
  }

  void start_replica() {
    sequence_ = std::make_unique<RestoreSequence>();
    state_ = FleetState();
    outage_count_ = 0;
    reload_store();
  }

  bool reload_store() {
    const ReplacedState previous_state(state_);
    state_ = FleetState();
    for (const schema::StateChange& change : log_) {
      apply_change(change);
    }
    return sequence_->on_read(
        state_, {previous_state, /*is_reset=*/true, /*follows_pause=*/false, outage_count_}, now_);
  }

  void read_store(bool follows_pause = false) {
    EXPECT_FALSE(sequence_->on_read(
        state_, {ReplacedState(state_), /*is_reset=*/false, follows_pause, outage_count_}, now_));
  }

  void apply_change(const schema::StateChange& change) {
    inventory::DirtyKeys dirty_keys;
    state_.apply_change(change, dirty_keys);
    ++state_.position.sequence;
    sequence_->on_change(change);
  }

  /// Returns true if the decision has begun a history.
  bool commit_decision(const std::function<void(Decision&)>& decide) {
    Decision decision(state_);
    sequence_->limit_decision(decision);
    decide(decision);
    EXPECT_TRUE(decision.finish());
    const bool begins_history = sequence_->add_history(decision);
    if (begins_history) {
      sequence_->on_history_committed();
    }
    apply_change(log_.emplace_back(decision.change));
    return begins_history;
  }

  bool edit_inventory() {
    return commit_decision([](Decision& decision) {
      decision.change.mutable_inventory()->set_revision(decision.get_next_revision());
    });
  }

  void confirm_store() {
    commit_decision(
        [](Decision& decision) { decision.change.add_requests()->set_confirms_store(true); });
  }

  Phase advance_time(Clock::duration duration, bool is_host_connected = false) {
    now_ += duration;
    sequence_->update_waits(
        state_, directory_, [&](const std::string&) { return is_host_connected; }, now_);
    return sequence_->get_phase();
  }

  std::vector<schema::StateChange> log_;
  FleetState state_;
  HostDirectory directory_;
  std::unique_ptr<RestoreSequence> sequence_;
  Clock::time_point now_{1h};
  uint64_t outage_count_ = 0;
};

TEST_F(RestoreSequenceTest, AbsentHostKeepsStoreUnconfirmedUntilOperatorConfirms) {
  EXPECT_EQ(RestoreSequence().get_phase(), Phase::kLoading);
  start_replica();
  EXPECT_EQ(advance_time(kRejoinTimeout - 1ns), Phase::kAwaitingRejoins);
  EXPECT_FALSE(sequence_->may_admit_agent_without_tables(now_));
  EXPECT_EQ(advance_time(1ns), Phase::kUnconfirmed);
  EXPECT_TRUE(sequence_->may_admit_agent_without_tables(now_));
  EXPECT_EQ(advance_time(1h), Phase::kUnconfirmed);
  EXPECT_EQ(sequence_->get_awaited_hosts(), std::vector<std::string>{"a"});
  confirm_store();
  EXPECT_EQ(advance_time(0s), Phase::kConfirmed);
}

TEST_F(RestoreSequenceTest, EachPhaseLimitsDecisions) {
  const auto get_limits = [&] {
    Decision decision(state_);
    sequence_->limit_decision(decision);
    return std::pair(decision.may_advance, decision.stage_limits != nullptr);
  };
  start_replica();
  EXPECT_EQ(get_limits(), std::pair(false, true));
  ASSERT_EQ(advance_time(0s, /*is_host_connected=*/true), Phase::kUnconfirmed);
  EXPECT_EQ(get_limits(), std::pair(true, true));
  confirm_store();
  ASSERT_EQ(advance_time(0s), Phase::kConfirmed);
  EXPECT_EQ(get_limits(), std::pair(true, false));
}

TEST_F(RestoreSequenceTest, OutageRepeatsWaitAndReloadOfOldConfirmationDoesNotEndIt) {
  start_replica();
  confirm_store();
  ASSERT_EQ(advance_time(kRejoinTimeout), Phase::kConfirmed);
  read_store();
  EXPECT_EQ(advance_time(0s), Phase::kConfirmed);
  ++outage_count_;
  read_store();
  EXPECT_EQ(advance_time(0s), Phase::kAwaitingRejoins);
  EXPECT_FALSE(reload_store());
  EXPECT_EQ(advance_time(kRejoinTimeout), Phase::kUnconfirmed);
}

TEST_F(RestoreSequenceTest, UnconfirmedWavesRunOnlyToRequestedStage) {
  log_[0].mutable_plan()->mutable_options()->set_target(schema::STAGE_SWITCHED);
  start_replica();
  EXPECT_FALSE(sequence_->may_run_waves(state_));
  schema::StateChange request;
  request.add_requests()->set_requested_stage(schema::STAGE_SWITCHED);
  EXPECT_TRUE(sequence_->on_change(request));
  EXPECT_TRUE(sequence_->may_run_waves(state_));
}

TEST_F(RestoreSequenceTest, HistoryBeginsOnceAfterStartFailurePauseOrReload) {
  const std::vector<std::function<void()>> events = {
      [&] { start_replica(); }, [&] { sequence_->on_store_failure(); },
      [&] { read_store(/*follows_pause=*/true); }, [&] { reload_store(); }};
  for (const auto& run_event : events) {
    run_event();
    EXPECT_TRUE(edit_inventory());
    read_store();
    EXPECT_FALSE(edit_inventory());
  }
}

// After a restart without a saved position, the store repeats the revisions that it has lost.
TEST_F(RestoreSequenceTest, EverySeedFindsExactlyTheLostRevisions) {
  size_t repeated_revision_count = 0;
  for (unsigned seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    // Returns the tables that a host holds after each edit, by the size of the log.
    const auto run_edits = [&] {
      std::map<size_t, api::HeldInventory> held_inventories;
      for (size_t count = random() % 8; count != 0; --count) {
        if (random() % 4 == 0) {
          start_replica();
        } else if (random() % 4 == 0) {
          ++outage_count_;
          sequence_->on_store_failure();
          EXPECT_FALSE(reload_store());
        }
        advance_time(1s * (random() % 5));
        edit_inventory();
        const uint64_t revision = state_.inventory.get_revision();
        api::HeldInventory& held = held_inventories[log_.size()];
        held.set_host_name("a");
        held.mutable_version()->set_revision(revision);
        held.mutable_version()->set_history_id(state_.histories.find_revision_id(revision));
      }
      return held_inventories;
    };
    reset_store();
    start_replica();
    const auto held_inventories = run_edits();
    const uint64_t last_revision = state_.inventory.get_revision();
    const size_t backup_size = 1 + random() % log_.size();
    const bool loses_changes = backup_size < log_.size();
    log_.resize(backup_size);

    if (random() % 2 == 0) {
      start_replica();
      run_edits();
      for (const auto& [log_size, held] : held_inventories) {
        EXPECT_EQ(reveals_restore(state_, held), log_size > backup_size);
      }
      repeated_revision_count += loses_changes && state_.inventory.get_revision() >= last_revision;
      continue;
    }
    EXPECT_EQ(reload_store(), loses_changes);
    ASSERT_EQ(sequence_->get_phase(),
              loses_changes ? Phase::kRestoreFound : Phase::kAwaitingRejoins);
    if (loses_changes) {
      commit_decision([&](Decision& decision) { sequence_->decide_restore(decision); });
      sequence_->on_restore_recorded();
      EXPECT_EQ(state_.lost_revision, last_revision);
      EXPECT_EQ(advance_time(kRejoinTimeout), Phase::kConfirmed);
    }
  }
  EXPECT_GT(repeated_revision_count, 0U);
}

}  // namespace
}  // namespace overlay::controller
