#include "daemon/start_gate.h"

#include <gtest/gtest.h>

#include "common/file.h"
#include "daemon/event_loop.h"
#include "daemon/fence_record.h"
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

TEST_F(StartGateTest, RecentFenceDelaysEveryBuild) {
  const protocol::Time fenced_until = get_monotonic_time() + protocol::kFenceDuration;
  ASSERT_TRUE(FenceRecord(directory_.get_path()).extend_until(fenced_until));
  const Duration delay = gate_.compute_delay(wire::kAllFormats);
  EXPECT_GE(get_monotonic_time() + delay, fenced_until);
}

TEST_F(StartGateTest, ExpiredFenceAndFenceOfEarlierBootDoNotDelay) {
  using namespace std::chrono_literals;
  FenceRecord record(directory_.get_path());
  ASSERT_TRUE(record.extend_until(protocol::Time(1h)));
  EXPECT_GE(record.compute_delay(protocol::Time(1h - 1s)), 1s);
  EXPECT_EQ(record.compute_delay(protocol::Time(1h + 1s)), Duration{});
  EXPECT_EQ(record.compute_delay(protocol::Time(20s)), Duration{});
}

TEST_F(StartGateTest, FailedFenceRecordIsReported) {
  std::filesystem::create_directory(directory_.get_path() / "fenced-until.tmp");
  EXPECT_FALSE(FenceRecord(directory_.get_path()).extend_until(get_monotonic_time()));
}

}  // namespace
}  // namespace overlay::daemon
