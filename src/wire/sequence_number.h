// The Geneve option that numbers the frames of a network with `loss_repair`: class 0xFF01, a type
// for each FrameRole, and two big-endian 32-bit words, the stream ID and the number.
#pragma once

#include "wire/format.h"

namespace overlay::wire {

inline constexpr uint16_t kOptionClass = 0xFF01;
inline constexpr size_t kSequenceOptionSize = 12;
/// The option of such a frame only reserves its space, so that the MTU is the same for all frames.
inline constexpr uint32_t kNoStreamId = 0;

/// The option's type. A repair is critical, because a receiver that ignored its number would
/// deliver it twice or out of order.
enum class FrameRole : uint8_t {
  kOriginal = 0x02,
  kRepair = 0x82,
  /// A repair that does not become its path's last frame, because a frame without a number has
  /// followed its original or may be missing.
  kOvertakenRepair = 0x83,
};

struct SequenceNumber {
  /// Identifies the numbers of one worker process toward one peer.
  uint32_t stream_id = kNoStreamId;
  /// Counts the numbered frames of one path from 0, and wraps.
  uint32_t number = 0;
  FrameRole role = FrameRole::kOriginal;
};

constexpr bool has_sequence_option(Format format) { return kFormatInfo[format].name == "geneve"; }

/// Negative if `to` precedes `from`.
constexpr int32_t get_sequence_distance(uint32_t from, uint32_t to) {
  return static_cast<int32_t>(to - from);
}

/// Fills the option with which the Geneve `header` ends.
inline void store_sequence_number(MutableBytes header, const SequenceNumber& sequence) {
  constexpr uint8_t kCriticalOptionsFlag = 0x40;
  header[1] = sequence.role == FrameRole::kOriginal ? 0 : kCriticalOptionsFlag;
  uint8_t* option = header.last(kSequenceOptionSize).data();
  store_big_endian(option, kOptionClass);
  option[2] = static_cast<uint8_t>(sequence.role);
  option[3] = kSequenceOptionSize / 4 - 1;
  store_big_endian(option + 4, sequence.stream_id);
  store_big_endian(option + 8, sequence.number);
}

/// Extends the Geneve header of `size` bytes by an option without a number. Returns the new size.
inline size_t append_sequence_option(uint8_t* header, size_t size) {
  header[0] += kSequenceOptionSize / 4;
  store_sequence_number({header, size + kSequenceOptionSize}, {});
  return size + kSequenceOptionSize;
}

/// `header.sequence_option` may be null.
inline SequenceNumber load_sequence_number(const TunnelHeader& header) {
  const uint8_t* option = header.sequence_option;
  return option == nullptr ? SequenceNumber{}
                           : SequenceNumber{load_big_endian<uint32_t>(option + 4),
                                            load_big_endian<uint32_t>(option + 8),
                                            static_cast<FrameRole>(option[2])};
}

}  // namespace overlay::wire
