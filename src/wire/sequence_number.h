// A sender numbers each path's frames for a receiver that asks for it. A full-size frame cannot
// grow, so the number takes 14 bits that VXLAN and Geneve both reserve: the low 6 of the header's
// second byte, and its eighth byte. Linux drops a VXLAN packet in which they are not zero.
#pragma once

#include "wire/capability.h"
#include "wire/format.h"

namespace overlay::wire {

/// Numbers run from 1 to this, and then begin again.
inline constexpr uint16_t kMaxSequenceNumber = 0x1FFF;
inline constexpr uint16_t kNoSequenceNumber = 0;
/// In the same field: the frame is a copy that its receiver has requested.
inline constexpr uint16_t kRetransmissionFlag = 0x2000;

constexpr uint16_t advance_sequence_number(uint16_t number, uint32_t count = 1) {
  return (number + count + kMaxSequenceNumber - 1) % kMaxSequenceNumber + 1;
}

/// The count that advances `from` to `to`.
constexpr uint16_t get_sequence_distance(uint16_t from, uint16_t to) {
  return (to + kMaxSequenceNumber - from) % kMaxSequenceNumber;
}

inline uint16_t load_sequence_field(const uint8_t* header) {
  return (header[1] & 0x3F) << 8 | header[7];
}

inline void store_sequence_field(uint8_t* header, uint16_t field) {
  header[1] |= field >> 8;
  header[7] |= field & 0xFF;
}

/// The formats in which a host with `capabilities` reads sequence numbers.
constexpr FormatSet get_numbered_formats(CapabilitySet capabilities) {
  return convert_formats(
      (has_capability(capabilities, Capability::kVxlanSequenceNumbers) ? to_set(kVxlan) : 0) |
          (has_capability(capabilities, Capability::kGeneveSequenceNumbers) ? to_set(kGeneve) : 0),
      /*generation=*/0);
}

}  // namespace overlay::wire
