#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "wire/bytes.h"

namespace overlay::wire {

inline constexpr size_t kDigestedSize = 128;

/// The contribution of one large frame to its lane's digest, which is the sum of these. `frame` has
/// at least kDigestedSize bytes.
inline uint64_t hash_large_frame(const uint8_t* frame, size_t outer_size) {
  return XXH3_64bits_withSeed(frame, kDigestedSize, outer_size);
}

}  // namespace overlay::wire
