#pragma once

#include <optional>

#include "tests/simulation/test_frame.h"

namespace overlay::simulation {

/// A UDP datagram in the underlay.
struct Packet {
  int source;
  int destination;
  uint16_t source_port;
  wire::Format format;
  Buffer payload;
  /// Empty for a control message.
  std::optional<FrameId> frame_id = std::nullopt;

  size_t get_outer_size() const { return wire::kOuterHeaderSize + payload.size(); }
};

inline constexpr wire::CodecTable kAllCodecs = {&wire::kVxlanCodec, &wire::kGeneveCodec};

}  // namespace overlay::simulation
