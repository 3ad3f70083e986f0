#pragma once

#include "wire/headers.h"
#include "wire/offload_header.h"

namespace overlay::wire::offload {

/// Sets the length field of an IP header, and for IPv4 the checksum. `packet_size` includes it.
inline void store_ip_size(MutableBytes header, bool is_ipv4, size_t packet_size) {
  if (is_ipv4) {
    store_big_endian<uint16_t>(&header[kIpv4SizeOffset], packet_size);
    store_big_endian<uint16_t>(&header[kIpv4ChecksumOffset], 0);
    store_big_endian(&header[kIpv4ChecksumOffset], compute_checksum(header));
  } else {
    store_big_endian<uint16_t>(&header[kIpv6SizeOffset], packet_size - kIpv6HeaderSize);
  }
}

}  // namespace overlay::wire::offload
