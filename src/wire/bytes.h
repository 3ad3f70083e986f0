#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

namespace overlay::wire {

using Bytes = std::span<const uint8_t>;
using MutableBytes = std::span<uint8_t>;

/// An IPv4 address in host byte order.
using Ipv4Address = uint32_t;
/// A MAC address as its 48-bit big-endian value.
using MacAddress = uint64_t;

/// Converts between host byte order and big-endian.
template <typename Integer>
constexpr Integer swap_big_endian(Integer value) {
  if constexpr (std::endian::native == std::endian::big || sizeof(Integer) == 1) {
    return value;
  } else if constexpr (sizeof(Integer) == 2) {
    return __builtin_bswap16(value);
  } else if constexpr (sizeof(Integer) == 4) {
    return __builtin_bswap32(value);
  } else {
    return __builtin_bswap64(value);
  }
}

template <typename Integer>
Integer load_big_endian(const uint8_t* source) {
  Integer value;
  std::memcpy(&value, source, sizeof(value));
  return swap_big_endian(value);
}

template <typename Integer>
void store_big_endian(uint8_t* destination, Integer value) {
  value = swap_big_endian(value);
  std::memcpy(destination, &value, sizeof(value));
}

inline MacAddress load_mac(const uint8_t* source) {
  return (MacAddress{load_big_endian<uint16_t>(source)} << 32) |
         load_big_endian<uint32_t>(source + 2);
}

inline void store_mac(uint8_t* destination, MacAddress mac) {
  store_big_endian<uint16_t>(destination, mac >> 32);
  store_big_endian<uint32_t>(destination + 2, mac);
}

}  // namespace overlay::wire
