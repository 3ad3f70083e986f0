#include "lab/traffic/sequence_set.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace overlay::traffic {
namespace {

using Reference = std::set<uint32_t>;

Reference list_members(const SequenceSet& set) {
  Reference members;
  set.visit_members([&](uint32_t sequence) { members.insert(sequence); });
  return members;
}

SequenceSet draw_set(std::mt19937& random, Reference& reference) {
  SequenceSet set;
  for (uint32_t count = random() % 8; count > 0; --count) {
    const uint32_t first = random() % 700;
    const uint32_t end = first + random() % 140;
    set.insert_range(first, end);
    for (uint32_t sequence = first; sequence < end; ++sequence) {
      reference.insert(sequence);
    }
    const uint32_t single = random() % 900;
    EXPECT_EQ(set.insert(single), reference.insert(single).second);
  }
  return set;
}

TEST(SequenceSet, SearchesCrossGapsThatAnInsertionHasSplit) {
  SequenceSet set;
  set.insert(70);
  set.insert(9000);
  EXPECT_EQ(set.find_first(500), 9000);
  EXPECT_EQ(set.find_last_below(8000), 70);
  set.insert(4000);
  EXPECT_EQ(set.find_first(500), 4000);
  EXPECT_EQ(set.find_last_below(8000), 4000);
  EXPECT_EQ(set.find_last_below(20000), 9000);
  EXPECT_EQ(set.find_last_below(70), std::nullopt);
  EXPECT_EQ(set.find_first(9001), std::nullopt);
}

TEST(SequenceSet, AgreesWithStdSet) {
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    Reference reference;
    Reference other_reference;
    SequenceSet set = draw_set(random, reference);
    const SequenceSet other = draw_set(random, other_reference);
    ASSERT_EQ(set.count(), reference.size());
    for (uint32_t sequence = 0; sequence < 1000; ++sequence) {
      const auto next = reference.lower_bound(sequence);
      ASSERT_EQ(set.find_first(sequence),
                next == reference.end() ? std::nullopt : std::optional(*next));
      ASSERT_EQ(set.find_last_below(sequence),
                next == reference.begin() ? std::nullopt : std::optional(*std::prev(next)));
    }
    records::Sequences encoded;
    set.encode(encoded);
    ASSERT_EQ(list_members(SequenceSet(encoded)), reference);

    SequenceSet common = set.intersect(other);
    set.remove_all(other);
    Reference difference = reference;
    std::erase_if(difference,
                  [&](uint32_t sequence) { return other_reference.contains(sequence); });
    ASSERT_EQ(list_members(set), difference);
    common.insert_all(set);
    ASSERT_EQ(list_members(common), reference);
  }
}

TEST(SequenceSet, GaplessMillionsEncodeAsOneRun) {
  SequenceSet set;
  set.insert_range(5, 50'000'000);
  records::Sequences encoded;
  set.encode(encoded);
  EXPECT_EQ(encoded.runs_size(), 2);
}

}  // namespace
}  // namespace overlay::traffic
