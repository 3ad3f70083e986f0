// The Internet checksum's inner loop, with the widest vectors that pay off on this processor.
#pragma once

#include "wire/bytes.h"

namespace overlay::wire {

/// Returns a value for Checksum::add_word() that has the effect of Checksum::add_bytes(`bytes`).
/// `bytes` has at most 128 KiB.
extern uint32_t (*sum_bytes)(Bytes bytes);

/// The checksum of words in host byte order whose sum is `sum`. It is 0 if they included a correct
/// one. `sum` is not 0.
constexpr uint16_t fold_checksum(uint64_t sum) {
  const uint32_t half = (sum + std::rotl(sum, 32)) >> 32;
  return ~(half + std::rotl(half, 16)) >> 16;
}

}  // namespace overlay::wire
