// The bytes of test frames.
#pragma once

#include <array>
#include <vector>

#include "lab/traffic/channel.h"

namespace overlay::traffic {

inline constexpr uint32_t kMaxFlowCount = 10'000'000;

uint16_t get_min_frame_size(FrameKind kind);

/// Writes the whole frame and returns its size.
size_t build_frame(const Channel& channel, uint32_t sequence, Nanoseconds send_time,
                   uint8_t* output);

/// True if `frame` has exactly the bytes that build_frame() gives for `header`, with `ecn` in
/// place of the channel's.
bool is_frame_intact(const Channel& channel, const TestHeader& header, wire::Ecn ecn,
                     wire::Bytes frame);

/// `frame` has a whole Ethernet header.
bool has_vlan_tags_of(const Channel& channel, wire::Bytes frame);

/// True for the frames that the guest sends as two fragments.
inline bool is_split_by_guest(const Channel& channel, uint32_t sequence) {
  return channel.kind == FrameKind::kFragments && sequence % 2 == 1;
}

/// Splits an IPv4 frame from build_frame(). The first fragment has the test header.
std::array<std::vector<uint8_t>, 2> split_frame(wire::Bytes frame);

/// The RARP broadcast that QEMU sends for a guest after a migration.
std::vector<uint8_t> build_announcement(uint64_t mac);

}  // namespace overlay::traffic
