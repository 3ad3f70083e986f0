#include "daemon/membership/host_state.h"

#include <gtest/gtest.h>

namespace overlay::daemon {
namespace {

constexpr wire::Ipv4Address kAddress = 1;
constexpr EngineReport kInEffect = {.is_assignment_in_effect = true};

schema::ControllerMessage make_assignment(uint64_t epoch) {
  schema::ControllerMessage message;
  message.mutable_assignment()->set_epoch(epoch);
  return message;
}

schema::ControllerMessage make_answer(uint64_t epoch, uint64_t revision) {
  schema::ControllerMessage message = make_assignment(epoch);
  message.mutable_tables()->set_revision(revision);
  message.mutable_tables()->set_is_snapshot(true);
  return message;
}

SavedState make_saved_state(uint64_t epoch) {
  const schema::ControllerMessage message = make_answer(epoch, 1);
  return {message.assignment(), message.tables()};
}

void complete_save(HostState& state) {
  ASSERT_TRUE(state.start_save());
  state.on_save_finished("");
}

/// 0 if nothing is confirmed.
uint64_t get_confirmed_epoch(const HostState& state) {
  return state.get_status().confirmed_assignment().epoch();
}

TEST(HostStateTest, ConfirmsOnlyAfterSaveAndEffect) {
  HostState state(kAddress, std::nullopt);
  state.on_controller_message(make_answer(1, 10));
  state.on_engine_report(kInEffect);
  EXPECT_EQ(get_confirmed_epoch(state), 0U);
  complete_save(state);
  EXPECT_EQ(get_confirmed_epoch(state), 1U);

  state.on_controller_message(make_assignment(2));
  complete_save(state);
  EXPECT_EQ(get_confirmed_epoch(state), 0U) << "the last report was about epoch 1";
  state.on_engine_report(kInEffect);
  EXPECT_EQ(get_confirmed_epoch(state), 2U);
}

TEST(HostStateTest, SavesARetirementOnceAndKeepsItUntilTheEnginesDropIt) {
  HostState state(kAddress, std::nullopt);
  state.on_controller_message(make_answer(1, 10));
  complete_save(state);
  EngineReport report = kInEffect;
  schema::MoveReport& move = report.moves.emplace_back();
  move.set_location_version(20);
  move.set_progress(schema::MOVE_PROGRESS_ARRIVED);
  state.on_engine_report(report);
  EXPECT_FALSE(state.start_save());

  move.set_progress(schema::MOVE_PROGRESS_RETIRED);
  state.on_engine_report(report);
  const std::optional<SavedState> saved = state.start_save();
  ASSERT_TRUE(saved);
  state.on_save_finished("");
  state.on_engine_report(report);
  EXPECT_FALSE(state.start_save());

  HostState rebooted_state(kAddress, saved);
  rebooted_state.on_controller_message(make_answer(1, 11));
  EXPECT_EQ(rebooted_state.get_tables().make_snapshot().retired_moves_size(), 1);
  rebooted_state.on_engine_report(kInEffect);
  EXPECT_EQ(rebooted_state.get_tables().make_snapshot().retired_moves_size(), 0);
}

TEST(HostStateTest, PassesOnASnapshotOnlyIfItDiffers) {
  HostState state(kAddress, std::nullopt);
  schema::ControllerMessage message = make_answer(1, 10);
  schema::TableUpdate& tables = *message.mutable_tables();
  const auto expect_one_change = [&] {
    EXPECT_NE(state.on_controller_message(message).tables, nullptr);
    EXPECT_EQ(state.on_controller_message(message).tables, nullptr);
  };
  tables.add_hosts()->set_address(2);
  tables.add_networks()->set_vni(3);
  tables.add_vms()->set_mac(4);
  expect_one_change();
  // A restored store can give one revision other content.
  tables.mutable_hosts(0)->set_unmanaged(true);
  expect_one_change();
  tables.mutable_networks(0)->set_name("other");
  expect_one_change();
  tables.mutable_vms(0)->add_tags(5);
  expect_one_change();
  tables.clear_vms();
  expect_one_change();
  tables.mutable_witness_list()->add_witnesses();
  expect_one_change();
  tables.set_revision(11);
  expect_one_change();
}

TEST(HostStateTest, EarlierSaveDoesNotConfirmLaterAssignment) {
  HostState state(kAddress, std::nullopt);
  state.on_controller_message(make_answer(1, 10));
  ASSERT_TRUE(state.start_save());
  schema::ControllerMessage delta = make_assignment(2);
  delta.mutable_tables()->set_revision(11);
  state.on_controller_message(delta);
  state.on_engine_report(kInEffect);
  EXPECT_FALSE(state.start_save());
  state.on_save_finished("");
  EXPECT_EQ(get_confirmed_epoch(state), 0U);
  EXPECT_EQ(state.get_status().saved_revision(), 10U);
  EXPECT_EQ(state.start_save().value().assignment.epoch(), 2U);
}

TEST(HostStateTest, FailedSaveIsReportedAndRepeated) {
  HostState state(kAddress, std::nullopt);
  state.on_controller_message(make_answer(1, 10));
  state.on_engine_report(kInEffect);
  ASSERT_TRUE(state.start_save());
  state.on_save_finished("disk full");
  EXPECT_EQ(state.get_status().error(), "disk full");
  EXPECT_EQ(get_confirmed_epoch(state), 0U);
  complete_save(state);
  EXPECT_EQ(state.get_status().error(), "");
  EXPECT_EQ(get_confirmed_epoch(state), 1U);
  EXPECT_FALSE(state.start_save());
}

TEST(HostStateTest, RestoredAssignmentIsAppliedAndSavedAgainBeforeConfirmation) {
  HostState state(kAddress, make_saved_state(5));
  state.on_engine_report(kInEffect);
  EXPECT_EQ(get_confirmed_epoch(state), 0U);
  const schema::ControllerMessage message = make_assignment(5);
  EXPECT_NE(state.on_controller_message(message).assignment, nullptr);
  state.on_engine_report(kInEffect);
  EXPECT_EQ(get_confirmed_epoch(state), 0U);
  complete_save(state);

  EXPECT_EQ(state.on_controller_message(message).assignment, nullptr);
  EXPECT_EQ(get_confirmed_epoch(state), 5U);
}

TEST(HostStateTest, SaveFromBeforeSnapshotVouchesForNoRevision) {
  HostState state(kAddress, std::nullopt);
  state.on_controller_message(make_answer(1, 10));
  complete_save(state);
  state.on_controller_message(make_answer(1, 8));
  state.on_engine_report(kInEffect);
  EXPECT_EQ(state.get_status().saved_revision(), 0U);
  complete_save(state);
  EXPECT_EQ(state.get_status().saved_revision(), 8U);
}

TEST(HostStateTest, LowerEpochIsStale) {
  const HostState state(kAddress, make_saved_state(5));
  EXPECT_TRUE(state.is_stale(make_assignment(4)));
  EXPECT_FALSE(state.is_stale(make_assignment(5)));
  EXPECT_FALSE(state.is_stale({}));
}

TEST(HostStateTest, AssignmentWithoutTablesIsNotSaved) {
  HostState state(kAddress, std::nullopt);
  state.on_controller_message(make_assignment(1));
  EXPECT_FALSE(state.start_save());
}

TEST(HostStateTest, SettlingHoldsSettledRevisionAndAnArrivalIsReported) {
  HostState state(kAddress, std::nullopt);
  state.on_controller_message(make_answer(1, 10));
  state.on_engine_report({});
  complete_save(state);
  schema::ControllerMessage delta;
  delta.mutable_tables()->set_revision(11);
  schema::Vm& vm = *delta.mutable_tables()->add_vms();
  vm.set_next_host_address(kAddress);
  state.on_controller_message(delta);
  state.on_engine_report({.is_hand_back_pending = true, .moves = {schema::MoveReport()}});
  EXPECT_EQ(state.get_status().applied_revision(), 11U);
  EXPECT_EQ(state.get_status().settled_revision(), 10U);
  EXPECT_EQ(state.get_status().moves_size(), 1);

  vm.clear_next_host_address();
  state.on_controller_message(delta);
  state.on_engine_report({});
  EXPECT_EQ(state.get_status().settled_revision(), 10U) << "revision 11 is not saved";
  complete_save(state);
  EXPECT_EQ(state.get_status().settled_revision(), 11U);
  EXPECT_EQ(state.get_status().moves_size(), 0);
}

TEST(TableSetTest, RemovalsPrecedeAdditionsAndSnapshotReplacesAll) {
  TableSet tables;
  schema::TableUpdate update;
  update.add_networks()->set_vni(1);
  update.add_networks()->set_vni(2);
  tables.apply_update(update);
  update.mutable_networks()->RemoveLast();
  update.add_removed_networks(1);
  update.add_removed_networks(2);
  tables.apply_update(update);
  ASSERT_EQ(tables.make_snapshot().networks_size(), 1);
  EXPECT_EQ(tables.make_snapshot().networks(0).vni(), 1U);

  tables.apply_update(make_answer(1, 3).tables());
  EXPECT_EQ(tables.make_snapshot().networks_size(), 0);
}

TEST(HostState, AResumptionAppliesOnlyToTheTablesThatItNames) {
  SavedState saved = make_saved_state(1);
  saved.assignment.set_revision_history_id(7);
  saved.tables.add_hosts()->set_address(2);
  HostState state(kAddress, saved);
  schema::ControllerMessage message;
  message.mutable_tables()->set_revision(5);
  for (const auto& [revision, history_id] : {std::pair(2, 7), {1, 8}, {1, 7}}) {
    message.mutable_resumption()->set_revision(revision);
    message.mutable_resumption()->set_history_id(history_id);
    EXPECT_EQ(state.is_stale(message), revision != 1 || history_id != 7);
    EXPECT_TRUE(HostState(kAddress, std::nullopt).is_stale(message));
  }
  EXPECT_EQ(state.on_controller_message(message).tables->removed_hosts_size(), 1);
  EXPECT_EQ(state.get_tables().get_host_count(), 0U);
}

}  // namespace
}  // namespace overlay::daemon
