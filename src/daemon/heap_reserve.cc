#include "daemon/heap_reserve.h"

#include <link.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <span>
#include <vector>

namespace overlay::daemon {
namespace {

/// A state exists as messages and as two nested encodings.
constexpr size_t kCopyCount = 6;
/// Covers the paths of a few dozen busy peers, which are much larger than their encoding.
constexpr size_t kMinReserveSize = size_t{1} << 20;
constexpr size_t kMaxReserveSize = size_t{16} << 20;
constexpr size_t kStepSize = size_t{64} << 10;
/// Keeps large blocks in the heap, and the heap's top in the process.
constexpr int kRetainingThreshold = 32 << 20;
constexpr int kDefaultThreshold = 128 << 10;

void set_thresholds(int threshold) {
  ::mallopt(M_MMAP_THRESHOLD, threshold);
  ::mallopt(M_TRIM_THRESHOLD, threshold);
}

/// Most of the code of a pause has never run before. The first object is the executable.
int prefault_program(dl_phdr_info* object, size_t /*size*/, void* /*context*/) {
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type == PT_LOAD) {
      const uintptr_t address = object->dlpi_addr + segment.p_vaddr;
      const size_t padding = address % ::getpagesize();
      ::madvise(reinterpret_cast<void*>(address - padding), padding + segment.p_filesz,
                MADV_POPULATE_READ);
    }
  }
  return 1;
}

}  // namespace

HeapReserve::HeapReserve() {
  set_thresholds(kRetainingThreshold);
  ::dl_iterate_phdr(prefault_program, nullptr);
}

HeapReserve::~HeapReserve() { set_thresholds(kDefaultThreshold); }

void HeapReserve::prefault_memory(size_t state_size, const Executor& execute) const {
  std::vector<std::vector<char>> blocks(
      std::min(kMinReserveSize + kCopyCount * state_size, kMaxReserveSize) / kStepSize);
  for (std::vector<char>& block : blocks) {
    execute([&] { block.resize(kStepSize, 1); });
  }
}

}  // namespace overlay::daemon
