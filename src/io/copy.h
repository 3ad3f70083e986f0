// Copying and prefetching of frames.
#pragma once

#include <algorithm>
#include <cstring>

#include "common/cpu_hints.h"
#include "common/prefetch.h"
#include "wire/copy.h"

namespace overlay::io {

inline constexpr size_t kCacheLineSize = 64;

using wire::copy_bytes;

enum class Access : uint8_t { kRead, kWrite };

template <Access kAccess>
[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  if constexpr (kAccess == Access::kWrite) {
    common::prefetch_for_write(address);
  } else {
    common::prefetch_line(address);
  }
}

/// How much of each frame is prefetched for a whole batch at once. The rest follows shortly before
/// the frame is copied, because a core can track only so many cache misses.
inline constexpr size_t kFrameHeadSize = 2 * kCacheLineSize;

/// Has no branch, because sizes are unpredictable. `size` is not 0.
template <Access kAccess>
[[gnu::always_inline]] inline void prefetch_frame_head(const uint8_t* data, size_t size) {
  prefetch_line<kAccess>(data);
  prefetch_line<kAccess>(data + std::min(size - 1, kCacheLineSize));
  prefetch_line<kAccess>(data + std::min(size - 1, kFrameHeadSize));
}

template <Access kAccess>
[[gnu::always_inline]] inline void prefetch_frame_tail(const uint8_t* data, size_t size) {
  for (size_t offset = kFrameHeadSize + kCacheLineSize; offset < size; offset += kCacheLineSize) {
    prefetch_line<kAccess>(data + offset);
  }
  prefetch_line<kAccess>(data + size - 1);
}

}  // namespace overlay::io
