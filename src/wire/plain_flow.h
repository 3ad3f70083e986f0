#pragma once

#include "wire/flow_hash.h"

namespace overlay::wire {

/// Sets `flow` to the result of classify_flow(), with half of its instructions. Returns false
/// unless `frame` is unfragmented TCP or UDP over IPv4, without a VLAN tag or IP options.
[[gnu::always_inline]] inline bool classify_plain_flow(Bytes frame, FlowInfo& flow) {
  constexpr size_t kMinIpSize = kIpv4HeaderSize + sizeof(uint32_t);
  if (frame.size() < kEthernetHeaderSize + kMinIpSize) [[unlikely]] {
    return false;
  }
  const uint8_t* ip = frame.data() + kEthernetHeaderSize;
  // The EtherType, the version and header size, the traffic class, the size and the identification.
  const auto first_fields = load_big_endian_once<uint64_t>(ip - 2);
  // The fragment field, the TTL and the protocol.
  const auto later_fields = load_big_endian_once<uint32_t>(ip + 6);
  const auto protocol = static_cast<uint8_t>(later_fields);
  if (first_fields >> 40 != (uint32_t{kEtherTypeIpv4} << 8 | 0x45) ||
      (first_fields >> 16 & 0xFFFF) < kMinIpSize ||
      (later_fields >> 16 & (kMoreFragments | kFragmentOffsetMask)) != 0 ||
      ((protocol != kProtocolTcp) & (protocol != kProtocolUdp))) [[unlikely]] {
    return false;
  }
  const auto traffic_class = static_cast<uint8_t>(first_fields >> 32);
  flow = {hash_flow_fields(load_big_endian<uint64_t>(ip + 12), protocol,
                           load_big_endian<uint32_t>(ip + kIpv4HeaderSize)),
          static_cast<uint8_t>(traffic_class & kEcnMask), static_cast<uint8_t>(traffic_class >> 2)};
  return true;
}

}  // namespace overlay::wire
