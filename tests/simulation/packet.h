#pragma once

#include <optional>

#include "tests/simulation/test_frame.h"

namespace overlay::simulation {

/// The lanes of two workers.
inline constexpr int kSourcePortCount = 2 * wire::kLaneCount;
static_assert(wire::kFirstLanePort % kSourcePortCount == 0);

/// A UDP datagram in the underlay.
struct Packet {
  int source;
  int destination;
  uint16_t source_port;
  wire::Format format;
  Buffer payload;
  /// Empty for a control message.
  std::optional<FrameId> frame_id = std::nullopt;
  Instant sent_at{};

  /// Ports that are not lanes share the paths of lanes.
  size_t get_port_index() const { return source_port % kSourcePortCount; }
  size_t get_outer_size() const { return wire::kOuterHeaderSize + payload.size(); }
};

inline constexpr wire::CodecTable kAllCodecs = {&wire::kVxlanCodec, &wire::kGeneveCodec};

}  // namespace overlay::simulation
