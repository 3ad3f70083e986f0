// The Internet checksum, RFC 1071.
#pragma once

#include <cstdint>

#include "wire/bytes.h"

namespace overlay::wire {

/// Accumulates byte ranges and big-endian words. Only the last range may have an odd size.
class Checksum {
 public:
  Checksum& add_bytes(Bytes bytes) {
    // The one's-complement sum is independent of byte order, so words are added as they are stored.
    const uint8_t* data = bytes.data();
    size_t size = bytes.size();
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
