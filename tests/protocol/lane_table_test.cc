#include "protocol/transport/lane_table.h"

#include <gtest/gtest.h>

namespace overlay::protocol {
namespace {

TEST(LaneTable, InheritsUnleasedPathsWhenAnotherWorkerSettledTheMapping) {
  constexpr wire::Ipv4Address kFencedPeer = 1;
  constexpr wire::Ipv4Address kUnmanagedPeer = 2;
  const Time now(std::chrono::hours(1));
  RuntimeRecord record;
  LaneRecord first_worker(record, 0, 2, {}, 7, now);
  paths::LanesEntry entry;
  entry.set_covers_all_workers(true);
  first_worker.put_lanes(kFencedPeer, entry);
  first_worker.put_unleased_mapping(kUnmanagedPeer);

  LaneRecord second_worker(record, 1, 2, {}, 8, now);
  HostRoundTrip round_trip;
  const PeerSession session(round_trip);
  for (size_t lane = 0; lane < wire::kLaneCount; ++lane) {
    EXPECT_TRUE(LaneTable(second_worker, kFencedPeer).is_lane_flushed(lane, session, now));
    EXPECT_FALSE(LaneTable(second_worker, kUnmanagedPeer).is_lane_flushed(lane, session, now));
  }
}

}  // namespace
}  // namespace overlay::protocol
