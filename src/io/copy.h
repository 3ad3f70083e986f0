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

/// How much of each frame is prefetched for a whole batch at once. The rest follows shortly before
/// the frame is copied, because a core can track only so many cache misses.
inline constexpr size_t kFrameHeadSize = 2 * kCacheLineSize;

/// Has no branch, because sizes are unpredictable. `size` is not 0.
template <Access kAccess>
[[gnu::always_inline]] inline void prefetch_frame_head(const uint8_t* data, size_t size) {
  __builtin_prefetch(data, static_cast<int>(kAccess));
  __builtin_prefetch(data + std::min(size - 1, kCacheLineSize), static_cast<int>(kAccess));
  __builtin_prefetch(data + std::min(size - 1, kFrameHeadSize), static_cast<int>(kAccess));
}

template <Access kAccess>
[[gnu::always_inline]] inline void prefetch_frame_tail(const uint8_t* data, size_t size) {
  for (size_t offset = kFrameHeadSize + kCacheLineSize; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(data + offset, static_cast<int>(kAccess));
  }
  __builtin_prefetch(data + size - 1, static_cast<int>(kAccess));
}

}  // namespace overlay::io
