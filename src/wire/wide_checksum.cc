#include "wire/wide_checksum.h"

#include <algorithm>
#include <array>

#include "wire/checksum.h"

namespace overlay::wire {
namespace {

uint32_t sum_with_baseline(Bytes bytes) { return compute_checksum(bytes) ^ 0xFFFFU; }

#ifdef __x86_64__
using Vector = uint32_t __attribute__((vector_size(32)));

/// The vector at offset `n` selects the last `n` bytes.
constexpr auto kTailMasks = [] {
  std::array<uint8_t, 2 * sizeof(Vector)> masks = {};
  std::fill(masks.begin() + sizeof(Vector), masks.end(), UINT8_MAX);
  return masks;
}();

[[gnu::target("avx2")]] Vector load_vector(const uint8_t* data) {
  Vector vector;
  std::memcpy(&vector, data, sizeof(vector));
  return vector;
}

/// The method is that of Checksum::sum_blocks(). An overlapping load takes the place of the loops
/// for the last bytes, whose iteration counts a processor cannot predict.
[[gnu::target("avx2")]] uint32_t sum_with_avx2(Bytes bytes) {
  if (bytes.size() < sizeof(Vector)) [[unlikely]] {
    return sum_with_baseline(bytes);
  }
  const uint8_t* data = bytes.data();
  const size_t even_size = bytes.size() & ~size_t{1};
  const size_t tail_size = even_size % sizeof(Vector);
  const uint8_t* const end = data + even_size - tail_size;
  Vector word_sum =
      load_vector(data + even_size - sizeof(Vector)) & load_vector(&kTailMasks[tail_size]);
  Vector high_sum = word_sum >> 16;
  for (; end - data >= static_cast<ptrdiff_t>(4 * sizeof(Vector)); data += 4 * sizeof(Vector)) {
    const std::array<Vector, 4> words = {load_vector(data), load_vector(data + 32),
                                         load_vector(data + 64), load_vector(data + 96)};
    word_sum += (words[0] + words[1]) + (words[2] + words[3]);
    high_sum += ((words[0] >> 16) + (words[1] >> 16)) + ((words[2] >> 16) + (words[3] >> 16));
  }
  for (; data != end; data += sizeof(Vector)) {
    const Vector words = load_vector(data);
    word_sum += words;
    high_sum += words >> 16;
  }
  Vector sums = word_sum - (high_sum << 16) + high_sum;
  sums += __builtin_shufflevector(sums, sums, 4, 5, 6, 7, 0, 1, 2, 3);
  sums += __builtin_shufflevector(sums, sums, 2, 3, 0, 1, 6, 7, 4, 5);
  return swap_big_endian<uint32_t>(sums[0] + sums[1] + bytes.back() * (bytes.size() & 1));
}
#endif

}  // namespace

uint32_t (*sum_bytes)(Bytes) = [] {
#ifdef __x86_64__
  __builtin_cpu_init();
  return __builtin_cpu_supports("avx2") ? sum_with_avx2 : sum_with_baseline;
#else
  return sum_with_baseline;
#endif
}();

}  // namespace overlay::wire
