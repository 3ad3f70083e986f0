#include "daemon/membership/state_file.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <fstream>
#include <set>

#include "common/file.h"
#include "daemon/membership/state_log.h"
#include "daemon/state.pb.h"
#include "tests/common/temporary_directory.h"

namespace overlay::daemon {
namespace {

class StateFileTest : public ::testing::Test {
 protected:
  StateFileTest() {
    spdlog::set_level(spdlog::level::off);
    SavedState state;
    state.assignment.set_epoch(7);
    state.tables.add_vms()->set_name("web");
    file_.save_state(state);
  }

  bool is_loadable(std::string_view content) const {
    common::write_file_atomically(config_.state_directory / "state", content, 0600,
                                  common::Durability::kPageCache);
    return file_.load_state().has_value();
  }

  common::TemporaryDirectory directory_;
  Config config_ = {.name = "host-1",
                    .state_directory = directory_.get_path() / "new" / "state",
                    .runtime_directory = directory_.get_path()};
  StateFile file_{config_};
};

TEST_F(StateFileTest, SavedStateIsLoaded) {
  const SavedState state = file_.load_state().value();
  EXPECT_EQ(state.assignment.epoch(), 7U);
  EXPECT_EQ(state.tables.vms(0).name(), "web");
}

TEST_F(StateFileTest, EveryTruncationAndChangedByteIsDetected) {
  const std::string content = common::read_file(config_.state_directory / "state");
  ASSERT_TRUE(is_loadable(content));
  for (size_t index = 0; index < content.size(); ++index) {
    std::string changed = content;
    changed[index] ^= 1;
    EXPECT_FALSE(is_loadable(changed)) << index;
    EXPECT_FALSE(is_loadable(content.substr(0, index))) << index;
  }
}

TEST_F(StateFileTest, FailedSaveSurvivesCrashButNeverReplacesEmptyDisk) {
  SavedState state;
  state.assignment.set_epoch(8);
  std::filesystem::create_directory(config_.state_directory / "state.tmp");
  EXPECT_THROW(file_.save_state(state), std::system_error);
  EXPECT_EQ(file_.load_state().value().assignment.epoch(), 7U);
  EXPECT_EQ(file_.load_newest_state().value().assignment.epoch(), 8U);

  std::filesystem::remove_all(config_.state_directory);
  EXPECT_FALSE(file_.load_newest_state());
  file_.save_state({});
  EXPECT_EQ(file_.load_newest_state().value().assignment.epoch(), 0U);
}

TEST_F(StateFileTest, OtherHostsFileIsIgnored) {
  config_.name = "host-2";
  EXPECT_FALSE(file_.load_state());
}

TEST_F(StateFileTest, AFileOfAnEarlierReleaseIsLoadedAndReplaced) {
  StateRecord record;
  record.set_host_name(config_.name);
  record.mutable_assignment()->set_epoch(3);
  const std::string payload = record.SerializeAsString();
  std::string header("OVLSTATE\0\0\0\1checksum", 20);
  wire::store_big_endian(reinterpret_cast<uint8_t*>(header.data()) + 12,
                         uint64_t{XXH3_64bits(payload.data(), payload.size())});
  ASSERT_TRUE(is_loadable(header + payload));
  SavedState state = file_.load_state().value();
  EXPECT_EQ(state.assignment.epoch(), 3U);
  state.tables.set_revision(4);
  file_.save_state(state);
  EXPECT_EQ(file_.load_state().value().tables.revision(), 4U);
}

/// A host with 200 VMs, which saves as overlayd does.
class StateDeltaTest : public StateFileTest {
 protected:
  StateDeltaTest() {
    schema::ControllerMessage message;
    message.mutable_assignment()->set_stage(schema::STAGE_SWITCHED);
    message.mutable_tables()->set_is_snapshot(true);
    for (uint64_t mac = 1; mac <= 200; ++mac) {
      add_vm(*message.mutable_tables(), mac);
    }
    state_.on_controller_message(message);
    save_state();
  }

  static void add_vm(schema::TableUpdate& update, uint64_t mac) {
    schema::Vm& vm = *update.add_vms();
    vm.set_name(fmt::format("a-vm-with-a-long-name-{}", mac));
    vm.set_mac(mac);
  }

  /// Replaces the oldest VM, and changes the stage to or from `legacy`.
  void receive_change() {
    const uint64_t revision = state_.get_tables().get_revision() + 1;
    schema::ControllerMessage message;
    message.mutable_assignment()->set_epoch(revision);
    message.mutable_assignment()->set_stage(revision % 2 == 1 ? schema::STAGE_LEGACY
                                                              : schema::STAGE_SWITCHED);
    message.mutable_tables()->set_revision(revision);
    message.mutable_tables()->add_removed_vms()->set_mac(revision);
    add_vm(*message.mutable_tables(), revision + 200);
    state_.on_controller_message(message);
  }

  void save_state() {
    file_.save_state(state_.start_save(file_.can_append()).value());
    state_.on_save_finished("");
  }

  void save_change() {
    receive_change();
    save_state();
  }

  bool is_current(const std::optional<SavedState>& saved) const {
    return saved &&
           saved->assignment.SerializeAsString() == state_.get_assignment()->SerializeAsString() &&
           saved->tables.SerializeAsString() ==
               state_.get_tables().make_snapshot().SerializeAsString();
  }

  static size_t read_written_size() {
    const std::string text = common::read_file("/proc/self/io");
    return std::stoul(text.substr(text.find("wchar:") + sizeof("wchar:")));
  }

  HostState state_{1, std::nullopt};
  const std::filesystem::path path_ = config_.state_directory / "state";
};

TEST_F(StateDeltaTest, AChangeWritesLittleAndTheFileStaysBounded) {
  const size_t snapshot_size = std::filesystem::file_size(path_);
  size_t rewrite_count = 0;
  for (int index = 0; index < 300; ++index) {
    const size_t written_size = read_written_size();
    save_change();
    rewrite_count += read_written_size() - written_size > 256 ? 1 : 0;
    ASSERT_TRUE(is_current(file_.load_state())) << index;
    ASSERT_TRUE(is_current(file_.load_newest_state())) << index;
    ASSERT_LT(std::filesystem::file_size(path_), snapshot_size * 9 / 4);
  }
  EXPECT_LE(rewrite_count, 3);
}

TEST_F(StateDeltaTest, ACrashAtAnyByteOfAnAppendLeavesThePreviousSave) {
  save_change();
  const std::string before = common::read_file(path_);
  const std::string expected = state_.get_tables().make_snapshot().SerializeAsString();
  save_change();
  const std::string after = common::read_file(path_);
  ASSERT_GT(after.size(), before.size());
  for (size_t size = 0; size <= after.size() - before.size(); ++size) {
    // The size of the file can become durable before its content.
    for (const std::string& tail : {after.substr(before.size(), size), std::string(size, '\0')}) {
      ASSERT_TRUE(is_loadable(before + tail)) << size;
      EXPECT_EQ(file_.load_state().value().tables.SerializeAsString(), expected) << size;
    }
  }
  save_change();
  EXPECT_TRUE(is_current(file_.load_state()));
}

TEST_F(StateDeltaTest, EveryTruncationAndChangedByteOfADeltaIsDetected) {
  const size_t snapshot_size = std::filesystem::file_size(path_);
  save_change();
  save_change();
  const std::string content = common::read_file(path_);
  for (size_t index = snapshot_size; index < content.size(); ++index) {
    std::string changed = content;
    changed[index] ^= 1;
    EXPECT_FALSE(is_loadable(changed)) << index;
    EXPECT_FALSE(is_loadable(content.substr(0, index))) << index;
  }
}

TEST_F(StateDeltaTest, ASaveRepairsAFileThatWasRemovedDamagedOrReplaced) {
  const std::string backup = common::read_file(path_);
  for (const std::string& content : {std::string(), backup.substr(0, 100), backup}) {
    save_change();
    std::ofstream(path_) << content;
    save_change();
    EXPECT_TRUE(is_current(file_.load_state()));
  }
  std::filesystem::remove_all(config_.state_directory);
  save_change();
  EXPECT_TRUE(is_current(file_.load_state()));
}

TEST_F(StateDeltaTest, AppendsToALargeFileSeldomChangeItsSize) {
  std::string payload(100'000, 'a');
  std::set<size_t> sizes;
  for (int index = 0; index < 100; ++index) {
    payload.append(1000, static_cast<char>(index));
    write_state_log(path_, payload, common::Durability::kFsync);
    ASSERT_TRUE(decode_state_log(common::read_file(path_)) == payload) << index;
    sizes.insert(std::filesystem::file_size(path_));
  }
  EXPECT_EQ(sizes.size(), 3);
}

TEST_F(StateDeltaTest, AHardLinkKeepsItsContent) {
  const std::string content = common::read_file(path_);
  std::filesystem::create_hard_link(path_, config_.state_directory / "backup");
  save_change();
  EXPECT_EQ(common::read_file(config_.state_directory / "backup"), content);
  EXPECT_TRUE(is_current(file_.load_state()));
}

TEST_F(StateDeltaTest, NoChangeIsLostToASlowOrFailedSave) {
  receive_change();
  const SavedState slow_save = state_.start_save(file_.can_append()).value();
  receive_change();
  file_.save_copy(state_.take_unsaved_state().value(), /*is_provisional=*/false);
  EXPECT_TRUE(is_current(file_.load_newest_state()));
  file_.save_state(slow_save);
  state_.on_save_finished("");
  save_state();
  EXPECT_TRUE(is_current(file_.load_state()));

  receive_change();
  ASSERT_TRUE(state_.start_save(file_.can_append()));
  state_.on_save_finished("the disk is full");
  save_change();
  EXPECT_TRUE(is_current(file_.load_state()));
}

TEST_F(StateDeltaTest, RetiredMovesAreThoseOfTheLastSave) {
  for (const uint64_t mac : {50, 51}) {
    schema::MoveReport move;
    move.mutable_vm()->set_mac(mac);
    move.set_progress(schema::MOVE_PROGRESS_RETIRED);
    move.set_location_version(1);
    state_.on_engine_report({.moves = {move}});
    save_state();
    EXPECT_EQ(file_.load_state().value().tables.retired_moves_size(), 1);
    EXPECT_TRUE(is_current(file_.load_state()));
  }
}

}  // namespace
}  // namespace overlay::daemon
