#pragma once

#include <cstdint>
#include <vector>

#include "wire/bytes.h"

namespace overlay::datapath {

/// A frame that was refused, or dropped by a path, for its size.
struct TooBigSignal {
  uint32_t vni;
  /// The frame's first bytes: as much as an ICMP error can quote, or less if that is all we have.
  std::vector<uint8_t> headers;
  uint32_t frame_size;
  uint32_t max_frame_size;
  /// The frame was lost, but it fits the path now.
  bool is_suspected = false;
  /// The primary address of the frame's VM. If it is 0, `headers` are as they were on the wire.
  wire::MacAddress sender = 0;
  /// The frame's last 6 bytes if it may be a directed copy with a trailer, or 0 if they are
  /// unknown.
  wire::MacAddress trailer = 0;
};

}  // namespace overlay::datapath
