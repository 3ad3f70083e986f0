#include "common/file.h"

#include <gtest/gtest.h>

#include "tests/common/temporary_directory.h"

namespace overlay::common {
namespace {

namespace fs = std::filesystem;

TEST(FileTest, AtomicWriteReplacesContentAndIgnoresLeftoverMode) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "file";
  write_file_atomically(path, "old");
  write_file_atomically(directory.get_path() / "file.tmp", "leftover", 0644);
  write_file_atomically(path, "new", 0600);
  EXPECT_EQ(read_file(path), "new");
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_FALSE(fs::exists(directory.get_path() / "file.tmp"));
}

TEST(FileTest, FailedWriteLeavesNoTemporaryFile) {
  const TemporaryDirectory directory;
  fs::create_directory(directory.get_path() / "target");
  EXPECT_THROW(write_file_atomically(directory.get_path() / "target", "x"), std::system_error);
  EXPECT_FALSE(fs::exists(directory.get_path() / "target.tmp"));
}

TEST(FileTest, ReadRefusesFileOverLimit) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "file";
  write_file_atomically(path, std::string(100'000, 'x'));
  EXPECT_EQ(read_file(path, 100'000).size(), 100'000U);
  EXPECT_THROW(read_file(path, 99'999), std::system_error);
}

}  // namespace
}  // namespace overlay::common
