#pragma once

#include <cstddef>
#include <cstdint>

namespace overlay::common {

/// Use this instead of __builtin_prefetch(). GCC 12 finds no effect in a function that only
/// prefetches, and removes the calls to it.
[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

/// Starts loading the `size` bytes at `address`, which may be null or invalid.
[[gnu::always_inline]] inline void prefetch_range(const void* address, size_t size) {
  constexpr size_t kCacheLineSize = 64;
  const auto start = reinterpret_cast<uintptr_t>(address);
  // NOLINTBEGIN(performance-no-int-to-ptr): pointer arithmetic on null would be undefined.
#pragma GCC unroll 16
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    prefetch_line(reinterpret_cast<const void*>(start + offset));
  }
  prefetch_line(reinterpret_cast<const void*>(start + size - 1));
  // NOLINTEND(performance-no-int-to-ptr)
}

template <typename Object>
[[gnu::always_inline]] inline void prefetch_object(const Object* object) {
  prefetch_range(object, sizeof(Object));
}

}  // namespace overlay::common
