// The cost of replies that name no retained frame.
#include "datapath/list_index.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <ctime>
#include <deque>
#include <random>
#include <vector>

#include "datapath/transport/header_log.h"

namespace overlay::datapath {
namespace {

struct Node {
  Node* next;
  uint64_t key;
};

size_t visit_count = 0;

uint64_t get_key(const Node& node) {
  ++visit_count;
  return node.key;
}

class ListIndexTest : public ::testing::Test {
 protected:
  void append_node(uint64_t key) {
    Node* tail = nodes.empty() ? nullptr : &nodes.back();
    nodes.push_back({.next = nullptr, .key = key});
    if (tail != nullptr) {
      tail->next = &nodes.back();
    }
  }
  void remove_head() {
    index.remove_head(nodes.front());
    nodes.pop_front();
  }
  bool contains_key(uint64_t key) {
    return index.contains_key(nodes.empty() ? nullptr : &nodes.front(), key);
  }

  std::deque<Node> nodes;
  ListIndex<Node, get_key> index;
};

TEST_F(ListIndexTest, SearchForAnEvictedKeyDoesNotVisitTheWholeList) {
  constexpr uint64_t kNodeCount = 10'000;
  for (uint64_t key = 0; key < kNodeCount; ++key) {
    append_node(key);
  }
  visit_count = 0;
  for (uint64_t key = 0; key < 3 * kNodeCount; ++key) {
    remove_head();
    append_node(kNodeCount + key);
    ASSERT_FALSE(contains_key(key));
  }
  EXPECT_LT(visit_count, 3 * kNodeCount * index.kMinIndexedCount);
}

TEST_F(ListIndexTest, ResultEqualsThatOfALinearSearchWithRepeatedKeys) {
  std::mt19937 generator(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must be repeatable.
  for (int step = 0; step < 20'000; ++step) {
    const bool is_growing = step / 1000 % 2 == 0;
    if (generator() % 4 < (is_growing ? 3U : 1U)) {
      append_node(generator() % 300);
    } else if (!nodes.empty()) {
      remove_head();
    }
    const uint64_t key = generator() % 300;
    ASSERT_EQ(contains_key(key), std::ranges::find(nodes, key, &Node::key) != nodes.end());
  }
}

TEST(HeaderLogCost, UnknownDigestsDoNotWalkAFullLog) {
  HeaderRecordPool pool;
  HeaderLog log;
  CrashLog::LargeFrame frame = {};
  frame.outer_size = 1450;
  for (size_t count = 0; count < HeaderRecordPool::kCapacity; ++count) {
    log.append(pool, frame, nullptr);
  }
  // Without the index, this visits 2 billion records.
  const std::clock_t start = std::clock();
  for (uint64_t digest = 1; digest <= 60'000; ++digest) {
    log.confirm(pool, digest, {});
  }
  EXPECT_LT(std::clock() - start, CLOCKS_PER_SEC);
  EXPECT_EQ(log.size(), HeaderRecordPool::kCapacity);

  const uint64_t hash = wire::hash_large_frame(frame.headers.data(), 1450);
  log.remove_newest(pool, 100);
  log.confirm(pool, hash * HeaderRecordPool::kCapacity, {});
  log.confirm(pool, hash * 200, {});
  EXPECT_EQ(log.size(), HeaderRecordPool::kCapacity - 300);
}

}  // namespace
}  // namespace overlay::datapath
