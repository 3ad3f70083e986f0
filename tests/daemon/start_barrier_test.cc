#include "daemon/leases/start_barrier.h"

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
    return StartBarrier(record).compute_lease_delay(build_formats);
  }

  common::TemporaryDirectory directory_;
  RecordFile record_{directory_.get_path()};
  StartBarrier gate_{record_};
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

TEST_F(StartGateTest, FenceOfThePreviousReleaseDelaysUntilItExpires) {
  write_file("open-formats", "");
  for (const Duration remaining : {protocol::kFenceDuration, Duration{}}) {
    const protocol::Time fenced_until = get_monotonic_time() + remaining;
    write_file("fenced-until", "1 " + std::to_string(fenced_until.time_since_epoch().count()));
    RecordFile record(directory_.get_path());
    const Duration delay = StartBarrier(record).compute_fence_delay();
    EXPECT_GE(get_monotonic_time() + delay, fenced_until);
    EXPECT_LE(delay, remaining);
  }
}

}  // namespace
}  // namespace overlay::daemon
