#pragma once

#include "io/tap/offload_header.h"
#include "wire/headers.h"

namespace overlay::io::tap {

/// Sets the length field of an IP header, and for IPv4 the checksum. `packet_size` includes it.
inline void store_ip_size(wire::MutableBytes header, bool is_ipv4, size_t packet_size) {
  if (is_ipv4) {
    wire::store_big_endian<uint16_t>(&header[kIpv4SizeOffset], packet_size);
    wire::store_big_endian<uint16_t>(&header[kIpv4ChecksumOffset], 0);
    wire::store_big_endian(&header[kIpv4ChecksumOffset], wire::compute_checksum(header));
  } else {
    wire::store_big_endian<uint16_t>(&header[kIpv6SizeOffset], packet_size - wire::kIpv6HeaderSize);
  }
}

}  // namespace overlay::io::tap
