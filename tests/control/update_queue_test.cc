#include "controller/membership/update_queue.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace overlay::controller {
namespace {

constexpr uint32_t kVni = 7;

/// The change's only MAC address is its revision.
void push_change(UpdateQueue& queue, uint64_t revision, const inventory::AddressSet& addresses) {
  inventory::DirtyKeys dirty_keys;
  dirty_keys.networks[kVni].macs = {revision};
  dirty_keys.affected_hosts = addresses;
  queue.push_changes(std::move(dirty_keys), revision - 1);
}

TEST(UpdateQueue, AChangeDuringATraversalCompletesWithinOneUpdateOfEachHost) {
  UpdateQueue queue;
  push_change(queue, 1, {1, 2, 3, 4});
  queue.pop_front();
  push_change(queue, 2, {1, 2, 3, 4});
  for (int index = 0; index < 4; ++index) {
    EXPECT_EQ(queue.get_complete_revision(), index < 3 ? 0 : 1);
    queue.pop_front();
  }
  EXPECT_TRUE(queue.is_empty());
  EXPECT_TRUE(queue.get_dirty_keys().is_empty());
}

TEST(UpdateQueue, EveryHostGetsEachOfItsChangesBeforeThatCountsAsComplete) {
  constexpr uint32_t kHostCount = 20;
  std::minstd_rand generator(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): must be repeatable.
  UpdateQueue queue;
  std::map<uint32_t, std::set<uint64_t>> missing_revisions;
  for (uint64_t revision = 1; revision <= 2000; ++revision) {
    inventory::AddressSet addresses;
    for (size_t count = generator() % 8; count > 0; --count) {
      const uint32_t address = generator() % kHostCount;
      addresses.insert(address);
      missing_revisions[address].insert(revision);
    }
    push_change(queue, revision, addresses);
    for (size_t count = generator() % 6; count > 0 && !queue.is_empty(); --count) {
      const std::set<uint64_t>& macs = queue.get_dirty_keys().networks.at(kVni).macs;
      ASSERT_TRUE(std::ranges::includes(macs, missing_revisions.at(queue.get_front())));
      ASSERT_LE(macs.size(), 100) << "the keys of finished changes must be dropped";
      missing_revisions.erase(queue.get_front());
      queue.pop_front();
    }
    uint64_t expected_revision = revision;
    for (const auto& [address, revisions] : missing_revisions) {
      expected_revision = std::min(expected_revision, *revisions.begin() - 1);
    }
    ASSERT_EQ(queue.get_complete_revision().value_or(revision), expected_revision);
  }
}

}  // namespace
}  // namespace overlay::controller
