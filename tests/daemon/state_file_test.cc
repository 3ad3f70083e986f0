#include "daemon/membership/state_file.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "common/file.h"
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

}  // namespace
}  // namespace overlay::daemon
