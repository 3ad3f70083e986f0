#include "datapath/vm_index.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace overlay::datapath {
namespace {

struct Entry {
  VmKey key;
};

TEST(VmIndex, AgreesWithAMapThroughGrowthAndRemovals) {
  std::mt19937 random(1);
  std::map<VmKey, Entry> expected;
  VmIndex<Entry> index;
  for (int step = 0; step < 200000; ++step) {
    // The VNI's low bits cancel the address's first byte in the hash, so some keys collide fully.
    const VmKey key = {static_cast<uint32_t>(random() % 16), random() % 16 << 40 | random() % 20};
    const auto found = expected.find(key);
    Entry* const entry = found != expected.end() ? &found->second : nullptr;
    ASSERT_EQ(index.find_entry(key), entry);
    ASSERT_EQ(index.confirm_entry(index.guess_entry(VmIndex<Entry>::hash_key(key)), key), entry);
    if (entry == nullptr) {
      index.insert_entry(expected[key] = {key});
    } else {
      index.erase_entry(*entry);
      expected.erase(found);
    }
  }
  EXPECT_EQ(index.get_entry_count(), expected.size());
}

}  // namespace
}  // namespace overlay::datapath
