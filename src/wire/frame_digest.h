#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

#include "wire/bytes.h"

namespace overlay::wire {

inline constexpr size_t kDigestedSize = 128;

/// The contribution of one large frame to its lane's digest, which is the sum of these. `frame` has
/// at least kDigestedSize bytes.
inline uint64_t hash_large_frame(const uint8_t* frame, size_t outer_size) {
  return XXH3_64bits_withSeed(frame, kDigestedSize, outer_size);
}

inline constexpr uint32_t kUnknownFingerprint = 0;
inline constexpr uint32_t kNoFrameFingerprint = 1;

/// Tells a sender which of its recent frames a path delivered last.
inline uint32_t get_fingerprint(Bytes frame) {
  const auto hash = static_cast<uint32_t>(
      XXH3_64bits_withSeed(frame.data(), std::min(frame.size(), kDigestedSize), frame.size()));
  return std::max(hash, kNoFrameFingerprint + 1);
}

struct FrameIdentity {
  /// It covers the first kDigestedSize bytes.
  uint32_t fingerprint = kUnknownFingerprint;
  /// It covers all bytes. 0: unknown.
  uint32_t hash = 0;
};

inline FrameIdentity identify_frame(Bytes frame) {
  const uint32_t fingerprint = get_fingerprint(frame);
  const Bytes rest = frame.subspan(std::min(frame.size(), kDigestedSize));
  // An odd hash repeats no sum within 2^32 equal frames.
  return {fingerprint,
          static_cast<uint32_t>(XXH3_64bits_withSeed(rest.data(), rest.size(), fingerprint)) | 1};
}

}  // namespace overlay::wire
