#pragma once

#include "wire/bytes.h"

namespace overlay::bridge {

/// Returns the skb->hash of the packets from `source_port` to `peer`. Linux takes 0 for none.
[[gnu::always_inline]] inline uint32_t hash_lane(wire::Ipv4Address peer, uint16_t source_port) {
  return static_cast<uint32_t>((uint64_t{peer} << 16 | source_port) * 0x9e3779b97f4a7c15 >> 32) |
         1U << 16;
}

}  // namespace overlay::bridge
