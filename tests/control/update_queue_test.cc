#include "controller/membership/update_queue.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace overlay::controller {
namespace {

void push_change(UpdateQueue& queue, uint64_t revision, const std::vector<uint32_t>& addresses,
                 bool is_urgent = false) {
  for (const uint32_t address : addresses) {
    queue.push_change(address, revision - 1, is_urgent);
  }
}

TEST(UpdateQueue, AChangeDuringATraversalCompletesWithinOneUpdateOfEachHost) {
  UpdateQueue queue;
  push_change(queue, 1, {1, 2, 3, 4});
  ASSERT_TRUE(queue.pop_turn(true));
  push_change(queue, 2, {1, 2, 3, 4});
  for (int index = 0; index < 4; ++index) {
    EXPECT_EQ(queue.get_complete_revision(), index < 3 ? 0 : 1);
    ASSERT_TRUE(queue.pop_turn(true));
  }
  EXPECT_TRUE(queue.is_empty());
  EXPECT_FALSE(queue.get_complete_revision());
}

TEST(UpdateQueue, AnUrgentChangeWaitsForOneHostOfEachOtherQueue) {
  UpdateQueue queue;
  for (uint32_t address = 1; address <= 3000; address += 3) {
    push_change(queue, 1, {address});
    queue.push_host(address + 1, UpdateQueue::kControl);
    queue.push_host(address + 2, UpdateQueue::kWitness);
  }
  ASSERT_TRUE(queue.pop_turn(true));
  push_change(queue, 2, {2998}, /*is_urgent=*/true);
  std::set<UpdateQueue::Reason> reasons;
  for (size_t count = 0; count < UpdateQueue::kReasonCount; ++count) {
    const UpdateQueue::Turn turn = queue.pop_turn(true).value();
    EXPECT_EQ(turn.is_urgent, turn.address == 2998);
    reasons.insert(turn.reason);
  }
  EXPECT_EQ(reasons.size(), UpdateQueue::kReasonCount);
  EXPECT_FALSE(queue.lacks_change(2998));
  EXPECT_EQ(queue.get_complete_revision(), 0);
}

TEST(UpdateQueue, EveryHostGetsEachOfItsChangesBeforeThatCountsAsComplete) {
  constexpr uint32_t kHostCount = 20;
  std::minstd_rand generator(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): must be repeatable.
  UpdateQueue queue;
  std::map<uint32_t, std::set<uint64_t>> missing_revisions;
  for (uint64_t revision = 1; revision <= 2000; ++revision) {
    for (size_t count = generator() % 8; count > 0; --count) {
      const uint32_t address = generator() % kHostCount;
      push_change(queue, revision, {address}, generator() % 4 == 0);
      missing_revisions[address].insert(revision);
    }
    queue.push_host(generator() % kHostCount, UpdateQueue::kControl);
    for (size_t count = generator() % 8; count > 0; --count) {
      if (const auto turn = queue.pop_turn(generator() % 4 != 0)) {
        missing_revisions.erase(turn->address);
      }
    }
    uint64_t expected_revision = revision;
    for (const auto& [address, revisions] : missing_revisions) {
      ASSERT_TRUE(queue.lacks_change(address));
      expected_revision = std::min(expected_revision, *revisions.begin() - 1);
    }
    ASSERT_EQ(queue.get_complete_revision().value_or(revision), expected_revision);
    ASSERT_GE(expected_revision + 100, revision) << "no host may starve";
  }
}

}  // namespace
}  // namespace overlay::controller
