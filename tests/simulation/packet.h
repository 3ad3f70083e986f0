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
  /// Its time of arrival, if a packet of the same pair that was sent later arrived first.
  std::optional<Instant> overtaken_at = std::nullopt;
  /// It was in transit for longer than protocol::kMaxPacketLifetime, which leases assume.
  bool has_expired = false;

  /// Ports that are not lanes share the paths of lanes.
  size_t get_port_index() const { return source_port % kSourcePortCount; }
  size_t get_outer_size() const { return wire::kOuterHeaderSize + payload.size(); }
};

inline constexpr wire::CodecTable kAllCodecs = {&wire::kVxlanCodec, &wire::kGeneveCodec};

}  // namespace overlay::simulation
