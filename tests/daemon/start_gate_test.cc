#include "daemon/start_gate.h"

#include <gtest/gtest.h>

#include "common/file.h"
#include "daemon/event_loop.h"
#include "tests/common/temporary_directory.h"

namespace overlay::daemon {
namespace {

using protocol::Duration;
using protocol::kFormatCloseDelay;

constexpr wire::FormatSet kVxlanOnly = wire::to_set(wire::kVxlan);

class StartGateTest : public ::testing::Test {
 protected:
  void write_record(std::string_view content) const {
    common::write_file_atomically(directory_.get_path() / "open-formats", content);
  }

  common::TemporaryDirectory directory_;
  StartGate gate_{directory_.get_path()};
};

TEST_F(StartGateTest, OnlyMissingOpenFormatDelays) {
  EXPECT_EQ(gate_.compute_delay(wire::kAllFormats), Duration{});
  EXPECT_EQ(gate_.compute_delay(kVxlanOnly), kFormatCloseDelay);
  gate_.record_open_formats(kVxlanOnly);
  EXPECT_EQ(gate_.compute_delay(kVxlanOnly), Duration{});
  gate_.record_open_formats(wire::kAllFormats);
  EXPECT_EQ(gate_.compute_delay(kVxlanOnly), kFormatCloseDelay);
}

TEST_F(StartGateTest, InvalidRecordCoversAllFormats) {
  for (const char* content : {"", "1", "1 short 1", "2 00000000-0000-0000-0000-000000000000 1"}) {
    write_record(content);
    EXPECT_EQ(gate_.compute_delay(kVxlanOnly), kFormatCloseDelay) << content;
  }
}

TEST_F(StartGateTest, UptimeCountsForRecordOfEarlierBoot) {
  ASSERT_GT(get_monotonic_time().time_since_epoch(), kFormatCloseDelay);
  write_record("1 00000000-0000-0000-0000-000000000000 3\n");
  EXPECT_EQ(gate_.compute_delay(kVxlanOnly), Duration{});
}

TEST_F(StartGateTest, FailedWriteRemovesNarrowerRecord) {
  gate_.record_open_formats(kVxlanOnly);
  std::filesystem::create_directory(directory_.get_path() / "open-formats.tmp");
  gate_.record_open_formats(wire::kAllFormats);
  EXPECT_EQ(gate_.compute_delay(kVxlanOnly), kFormatCloseDelay);
}

}  // namespace
}  // namespace overlay::daemon
