// Copying and prefetching of frames, which are mostly too short for a call to memcpy to pay off.
#pragma once

#include <algorithm>
#include <cstring>

#include "wire/bytes.h"

namespace overlay::io {

inline constexpr size_t kCacheLineSize = 64;

/// Copies the first and the last `kBlockSize` bytes of `source`, which may overlap.
template <size_t kBlockSize>
[[gnu::always_inline]] inline void copy_ends(uint8_t* destination, wire::Bytes source) {
  const size_t last_offset = source.size() - kBlockSize;
  std::memcpy(destination, source.data(), kBlockSize);
  std::memcpy(destination + last_offset, source.data() + last_offset, kBlockSize);
}

/// Returns the address after the copy.
[[gnu::always_inline]] inline uint8_t* copy_bytes(uint8_t* destination, wire::Bytes source) {
  const size_t size = source.size();
  if (size - 32 <= 32) {
    copy_ends<32>(destination, source);
  } else if (size - 16 <= 16) {
    copy_ends<16>(destination, source);
  } else if (size - 64 <= 64) {
    copy_ends<64>(destination, source);
  } else if (size != 0) {
    std::memcpy(destination, source.data(), size);
  }
  return destination + size;
}

enum class Access : uint8_t { kRead = 0, kWrite = 1 };

/// Prefetches the start of a buffer. The hardware prefetcher follows a longer copy.
template <Access kAccess>
[[gnu::always_inline]] inline void prefetch_buffer(const uint8_t* data, size_t size) {
  constexpr size_t kMaxPrefetchSize = 3 * kCacheLineSize;
  const uintptr_t end = reinterpret_cast<uintptr_t>(data) + std::min(size, kMaxPrefetchSize);
  for (uintptr_t line = reinterpret_cast<uintptr_t>(data) & ~(kCacheLineSize - 1); line < end;
       line += kCacheLineSize) {
    __builtin_prefetch(reinterpret_cast<const void*>(line), static_cast<int>(kAccess));
  }
}

}  // namespace overlay::io
