#include "daemon/heap_reserve.h"

#include <malloc.h>

#include <vector>

namespace overlay::daemon {
namespace {

constexpr int kReserveSize = 4 << 20;
constexpr int kStepSize = 128 << 10;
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

void HeapReserve::prefault_memory(const Executor& execute) const {
  std::vector<std::vector<char>> blocks(kReserveSize / kStepSize);
  for (std::vector<char>& block : blocks) {
    execute([&] { block.resize(kStepSize, 1); });
  }
}

}  // namespace overlay::daemon
