#include "datapath/fragment_cache.h"

#include <gtest/gtest.h>

namespace overlay::datapath {
namespace {

using Part = wire::FlowInfo::Part;

class FragmentCacheTest : public ::testing::Test {
 protected:
  /// The flow hash of the datagram is its `key`.
  void send_first_fragment(uint32_t key) {
    cache_.get_flow_hash(
        kSource, {.hash = key, .ecn = 0, .part = Part::kFirstFragment, .datagram_key = key}, {});
  }

  uint32_t send_later_fragment(uint32_t key, bool is_last = true) {
    return cache_.get_flow_hash(kSource,
                                {.hash = 0,
                                 .ecn = 0,
                                 .part = Part::kLaterFragment,
                                 .is_last_fragment = is_last,
                                 .datagram_key = key},
                                {});
  }

  void send_datagrams(uint32_t first_key, uint32_t count) {
    for (uint32_t key = first_key; key < first_key + count; ++key) {
      send_first_fragment(key);
      ASSERT_EQ(send_later_fragment(key), key);
    }
  }

  static constexpr VmKey kSource = {100, 2};
  FragmentCache cache_{nullptr};
};

TEST_F(FragmentCacheTest, FinishedDatagramsDisplaceNoUnfinishedOne) {
  for (uint32_t key = 1; key <= 200; ++key) {
    send_first_fragment(key);
  }
  EXPECT_EQ(send_later_fragment(200, /*is_last=*/false), 200);
  send_datagrams(1000, 5000);
  EXPECT_EQ(send_later_fragment(200), 200);
  EXPECT_EQ(cache_.get_datagrams(kSource).size(), 128);
}

TEST_F(FragmentCacheTest, EveryIdentificationCanBeUnfinishedAtOnceAndAcrossAHandover) {
  for (uint32_t key = 1; key <= 65536; ++key) {
    send_first_fragment(key);
  }
  state::Engine saved;
  cache_.save(saved, {});
  cache_ = FragmentCache(nullptr);
  cache_.restore(saved, {});
  for (uint32_t key = 1; key <= 65536; ++key) {
    ASSERT_EQ(send_later_fragment(key), key);
  }
}

TEST_F(FragmentCacheTest, AFloodOfUnfinishedDatagramsDisplacesOnlyItsOwn) {
  for (uint32_t key = 1; key <= 1000; ++key) {
    send_first_fragment(key);
  }
  constexpr VmKey kFloodingSource = {200, 2};
  for (uint32_t key = 1; key <= 3 * FragmentCache::kOverflowCount; ++key) {
    cache_.add_datagram(kFloodingSource, {key, key}, {});
  }
  EXPECT_EQ(send_later_fragment(1), 1);
  EXPECT_EQ(cache_.get_flow_hash(
                kFloodingSource,
                {.hash = 0, .ecn = 0, .part = Part::kLaterFragment, .datagram_key = 1}, {}),
            0);
}

TEST_F(FragmentCacheTest, AFragmentMayFollowTheLastOneWithin64Datagrams) {
  for (uint32_t key = 1; key <= 200; ++key) {
    send_first_fragment(key);
  }
  send_datagrams(1000, 64);
  EXPECT_EQ(send_later_fragment(1000, /*is_last=*/false), 1000);
}

}  // namespace
}  // namespace overlay::datapath
