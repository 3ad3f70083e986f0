#pragma once

#include <cstdint>

/// What a tc egress hook sees of a packet.
struct Observation {
  uint32_t protocol;
  /// -1 without a tag.
  int32_t vlan_tag;
  uint32_t priority;
  uint32_t mark;
  uint32_t hash;
  uint32_t is_encapsulated;
  uint32_t segment_size;
  /// The first bytes, or zeros for a shorter packet.
  uint8_t headers[64];
};
