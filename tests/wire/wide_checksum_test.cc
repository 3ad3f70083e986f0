#include "wire/wide_checksum.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "wire/checksum.h"

namespace overlay::wire {
namespace {

void expect_equal_checksums(Bytes bytes) {
  const uint16_t expected = Checksum().add_word(1).add_bytes(bytes).finish();
  EXPECT_EQ(Checksum().add_word(1).add_word(sum_bytes(bytes)).finish(), expected) << bytes.size();
  EXPECT_EQ(fold_checksum(uint64_t{1} + sum_bytes(bytes)), expected) << bytes.size();
}

TEST(WideChecksum, EqualsThePlainOneForEverySize) {
  std::mt19937 random(1);
  for (size_t size = 0; size < 600; ++size) {
    std::vector<uint8_t> bytes(size);
    std::ranges::generate(bytes, std::ref(random));
    expect_equal_checksums(bytes);
  }
  expect_equal_checksums(std::vector<uint8_t>(65535, UINT8_MAX));
}

}  // namespace
}  // namespace overlay::wire
