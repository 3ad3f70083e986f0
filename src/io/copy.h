// Copying and prefetching of frames, which are mostly too short for a call to memcpy to pay off.
#pragma once

#include <algorithm>
#include <cstring>

#include "common/cpu_hints.h"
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

enum class Access : uint8_t { kRead, kWrite };

template <Access kAccess>
[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  if constexpr (kAccess == Access::kWrite) {
    common::prefetch_for_write(address);
  } else {
    __builtin_prefetch(address);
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
