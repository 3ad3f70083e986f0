// The Internet checksum, RFC 1071.
#pragma once

#include <cstdint>

#include "wire/bytes.h"

namespace overlay::wire {

/// Accumulates byte ranges and big-endian words. A range has at most 512 KiB, and only the last may
/// have an odd size.
class Checksum {
 public:
  Checksum& add_bytes(Bytes bytes) {
    // The one's-complement sum is independent of byte order, so words are added as they are stored.
    const uint8_t* data = bytes.data();
    size_t size = bytes.size();
    if (size >= kBlockSize) {
      const size_t blocks_size = size - size % kBlockSize;
      sum_ += sum_blocks(data, blocks_size);
      data += blocks_size;
      size -= blocks_size;
    }
    uint64_t low_sum = 0;
    uint64_t high_sum = 0;
    for (; size >= 8; data += 8, size -= 8) {
      uint64_t word;
      std::memcpy(&word, data, 8);
      low_sum += word & 0xFFFFFFFF;
      high_sum += word >> 32;
    }
    sum_ += low_sum + high_sum;
    for (; size >= 2; data += 2, size -= 2) {
      add_word(load_big_endian<uint16_t>(data));
    }
    return size == 0 ? *this : add_word(uint32_t{*data} << 8);
  }

  /// Adds a 16-bit or 32-bit value in host byte order.
  Checksum& add_word(uint32_t value) {
    sum_ += swap_big_endian(value);
    return *this;
  }

  Checksum& add_ipv4_pseudo_header(Ipv4Address source, Ipv4Address destination, uint8_t protocol,
                                   uint32_t payload_size) {
    return add_word(source).add_word(destination).add_word(protocol).add_word(payload_size);
  }

  /// `addresses` holds the 16-byte source followed by the 16-byte destination.
  Checksum& add_ipv6_pseudo_header(Bytes addresses, uint8_t protocol, uint32_t payload_size) {
    return add_bytes(addresses).add_word(protocol).add_word(payload_size);
  }

  /// The value for store_big_endian(). It is 0 if the data included a correct checksum.
  uint16_t finish() const {
    uint64_t sum = (sum_ & 0xFFFFFFFF) + (sum_ >> 32);
    sum = (sum & 0xFFFF) + (sum >> 16);
    sum = (sum & 0xFFFF) + (sum >> 16);
    sum = (sum & 0xFFFF) + (sum >> 16);
    return swap_big_endian<uint16_t>(~sum);
  }

 private:
  static constexpr size_t kBlockSize = 32;

  /// Each 32-bit element may overflow, because the separate sum of its high halves tells how much
  /// of it came from the low halves.
  static uint64_t sum_blocks(const uint8_t* data, size_t size) {
    using Vector = uint32_t __attribute__((vector_size(kBlockSize / 2)));
    Vector word_sums[2] = {};
    Vector high_sums[2] = {};
    for (size_t offset = 0; offset < size; offset += kBlockSize) {
#pragma GCC unroll 2
      for (size_t half = 0; half < 2; ++half) {
        Vector words;
        std::memcpy(&words, data + offset + half * sizeof(words), sizeof(words));
        word_sums[half] += words;
        high_sums[half] += words >> 16;
      }
    }
    const Vector high_sum = high_sums[0] + high_sums[1];
    const Vector sums = word_sums[0] + word_sums[1] - (high_sum << 16) + high_sum;
    return uint64_t{sums[0]} + sums[1] + sums[2] + sums[3];
  }

  uint64_t sum_ = 0;
};

inline uint16_t compute_checksum(Bytes bytes) { return Checksum().add_bytes(bytes).finish(); }

/// The checksum after a 16-bit word changes from `old_word` to `new_word`, RFC 1624 equation 3.
inline uint16_t update_checksum(uint16_t checksum, uint16_t old_word, uint16_t new_word) {
  return Checksum()
      .add_word(checksum ^ 0xFFFF)
      .add_word(old_word ^ 0xFFFF)
      .add_word(new_word)
      .finish();
}

}  // namespace overlay::wire
