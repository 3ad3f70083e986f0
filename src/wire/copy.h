// Copying of frames, which are mostly too short for a call to memcpy to pay off.
#pragma once

#include <cstring>

#include "wire/bytes.h"

namespace overlay::wire {

/// Copies the first and the last `kBlockSize` bytes of `source`, which may overlap.
template <size_t kBlockSize>
[[gnu::always_inline]] inline void copy_ends(uint8_t* destination, Bytes source) {
  const size_t last_offset = source.size() - kBlockSize;
  std::memcpy(destination, source.data(), kBlockSize);
  std::memcpy(destination + last_offset, source.data() + last_offset, kBlockSize);
}

/// Returns the address after the copy.
[[gnu::always_inline]] inline uint8_t* copy_bytes(uint8_t* destination, Bytes source) {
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

}  // namespace overlay::wire
