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
  StartGateTest() { record_.take_ownership(); }

  void write_file(const char* name, std::string_view content) const {
    common::write_file_atomically(directory_.get_path() / name, content);
  }

  Duration compute_next_delay(wire::FormatSet build_formats) const {
    RecordFile record(directory_.get_path());
    return StartGate(record).compute_delay(build_formats);
  }

  common::TemporaryDirectory directory_;
  RecordFile record_{directory_.get_path()};
  StartGate gate_{record_};
};

TEST_F(StartGateTest, OnlyMissingOpenFormatDelays) {
  EXPECT_EQ(compute_next_delay(wire::kAllFormats), Duration{});
  EXPECT_EQ(compute_next_delay(kVxlanOnly), kFormatCloseDelay);
  gate_.record_open_formats(kVxlanOnly);
  EXPECT_EQ(compute_next_delay(kVxlanOnly), Duration{});
  gate_.record_open_formats(wire::kAllFormats);
  EXPECT_EQ(compute_next_delay(kVxlanOnly), kFormatCloseDelay);
}

TEST_F(StartGateTest, InvalidRecordCoversAllFormats) {
  gate_.record_open_formats(kVxlanOnly);
  for (const char* name : {"record", "open-formats"}) {
    for (const char* content : {"", "1", "1 short 1", "2 00000000-0000-0000-0000-000000000000 1"}) {
      write_file(name, content);
      EXPECT_EQ(compute_next_delay(kVxlanOnly), kFormatCloseDelay) << name << ": " << content;
    }
  }
}

TEST_F(StartGateTest, UptimeCountsForRecordOfEarlierBoot) {
  ASSERT_GT(get_monotonic_time().time_since_epoch(), kFormatCloseDelay);
  write_file("record", "overlayd-record 1 00000000-0000-0000-0000-000000000000 0\n");
  EXPECT_EQ(compute_next_delay(kVxlanOnly), Duration{});
  write_file("open-formats", "1 00000000-0000-0000-0000-000000000000 3\n");
  EXPECT_EQ(compute_next_delay(kVxlanOnly), Duration{});
}

TEST_F(StartGateTest, RecentFenceDelaysEveryBuild) {
  const protocol::Time fenced_until = get_monotonic_time() + protocol::kFenceDuration;
  ASSERT_TRUE(StartGate::record_fence(record_, 0, fenced_until));
  ASSERT_TRUE(StartGate::record_fence(record_, 1, get_monotonic_time()));
  const Duration delay = compute_next_delay(wire::kAllFormats);
  EXPECT_GE(get_monotonic_time() + delay, fenced_until);
}

TEST_F(StartGateTest, ExpiredFenceDoesNotDelay) {
  ASSERT_TRUE(StartGate::record_fence(record_, 0, get_monotonic_time()));
  EXPECT_EQ(compute_next_delay(wire::kAllFormats), Duration{});
}

}  // namespace
}  // namespace overlay::daemon
