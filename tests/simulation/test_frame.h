// Tenant frames that name themselves. The ID is the IPv4 identification, which every fragment
// repeats, or else the first two payload bytes. The rest of the frame follows from the ID.
#pragma once

#include <optional>

#include "tests/simulation/fleet.h"

namespace overlay::simulation {

using FrameId = uint16_t;

/// `packet_size` excludes the Ethernet header.
Buffer build_test_frame(const Fleet& fleet, int flow, FrameId id, size_t packet_size);

/// `frame` may be truncated after its headers.
FrameId read_frame_id(wire::Bytes frame);

struct TooBigSignal {
  FrameId id;
  uint32_t ip_mtu;
};

/// Empty unless `frame` is an ICMP or ICMPv6 message, which only a host makes.
std::optional<TooBigSignal> parse_too_big_signal(wire::Bytes frame);

/// A range of a frame's IP payload.
struct FramePart {
  size_t offset;
  size_t size;
  bool is_last;
};

/// Empty unless `received` is `original` or a correct fragment of it.
std::optional<FramePart> match_frame_part(wire::Bytes original, wire::Bytes received);

}  // namespace overlay::simulation
