#include "daemon/heap_reserve.h"

#include <malloc.h>

#include <algorithm>
#include <vector>

namespace overlay::daemon {
namespace {

/// A state exists as messages and as two nested encodings.
constexpr size_t kCopyCount = 6;
constexpr size_t kMaxReserveSize = size_t{16} << 20;
constexpr size_t kStepSize = size_t{64} << 10;
/// Keeps large blocks in the heap, and the heap's top in the process.
constexpr int kRetainingThreshold = 32 << 20;
constexpr int kDefaultThreshold = 128 << 10;

void set_thresholds(int threshold) {
  ::mallopt(M_MMAP_THRESHOLD, threshold);
  ::mallopt(M_TRIM_THRESHOLD, threshold);
}

}  // namespace

HeapReserve::HeapReserve() { set_thresholds(kRetainingThreshold); }

HeapReserve::~HeapReserve() { set_thresholds(kDefaultThreshold); }

void HeapReserve::prefault_memory(size_t state_size, const Executor& execute) const {
  std::vector<std::vector<char>> blocks(
      std::min(kCopyCount * state_size, kMaxReserveSize) / kStepSize + 1);
  for (std::vector<char>& block : blocks) {
    execute([&] { block.resize(kStepSize, 1); });
  }
}

}  // namespace overlay::daemon
