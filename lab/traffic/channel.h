// A channel's frames are a pure function of their sequence number: when each is due, its size, its
// flow and its bytes. Senders, receivers and checkers therefore exchange only sets of numbers.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "lab/traffic/reference_time.h"
#include "lab/traffic/test_header.h"

namespace overlay::traffic {

enum class FrameKind : uint8_t {
  kIpv4,
  kIpv4NoDf,
  kIpv6,
  kNonIp,
  kBroadcast,
  kMulticast,
  kFragments,
  kTunnel,
  kSpoofed,
};
inline constexpr std::array<std::string_view, 9> kFrameKindNames = {
    "ipv4",      "ipv4_no_df", "ipv6",   "non_ip", "broadcast",
    "multicast", "fragments",  "tunnel", "spoofed"};

inline constexpr uint32_t kNoIndex = ~uint32_t{0};
inline constexpr uint32_t kMaxFrameSize = 9216;

constexpr bool is_group_kind(FrameKind kind) {
  return kind == FrameKind::kBroadcast || kind == FrameKind::kMulticast;
}
constexpr bool is_fragmentable_kind(FrameKind kind) {
  return kind == FrameKind::kIpv4NoDf || kind == FrameKind::kFragments;
}

/// Frame sizes, repeated in proportion to their weights.
using SizeTable = std::vector<uint16_t>;

struct FrameShape {
  uint32_t size;
  uint32_t flow;
  /// Selects the payload bytes.
  uint32_t payload_key;
};

struct Channel {
  uint64_t seed = 0;
  const SizeTable* sizes = nullptr;
  uint64_t source_mac = 0;
  uint64_t destination_mac = 0;
  uint32_t source_ip = 0;
  uint32_t destination_ip = 0;
  uint32_t index = 0;
  uint32_t source_vm = 0;
  /// kNoIndex for broadcast and multicast.
  uint32_t destination_vm = kNoIndex;
  uint32_t flow_count = 1;
  uint32_t burst_size = 1;
  uint16_t min_frame_size = 0;
  FrameKind kind = FrameKind::kIpv4;
  wire::Ecn ecn = wire::kNotEct;
  uint8_t vlan_count = 0;
  /// The outer one first.
  std::array<uint16_t, wire::kMaxVlanTagCount> vlan_ids = {};
  /// Takes `sizes` in order instead of at random.
  bool is_sweep = false;
  /// The setting of its network.
  bool has_loss_repair = false;
  bool has_skewed_flows = false;
  bool has_jitter = false;
  bool is_latency_sampled = false;
  /// The stream is a flood, so its own frames may be lost, late or never sent.
  bool exceeds_capacity = false;
  /// kNoIndex for the background.
  uint32_t stream = kNoIndex;
  /// The mean time between bursts. Times are relative to the run's origin.
  double burst_interval_ns = 0;
  Nanoseconds start_time = 0;
  Nanoseconds stop_time = kNever;

  uint32_t get_vlan_size() const { return vlan_count * wire::kVlanTagSize; }
  uint32_t get_link_header_size() const { return wire::kEthernetHeaderSize + get_vlan_size(); }
  double get_fps() const { return burst_size * 1e9 / burst_interval_ns; }

  /// Never decreases with `burst_index`.
  Nanoseconds get_burst_time(uint32_t burst_index) const {
    const double jitter =
        has_jitter ? static_cast<uint32_t>(mix_bits(~seed + burst_index)) * 0x1p-32 : 0;
    return start_time + static_cast<Nanoseconds>((burst_index + jitter) * burst_interval_ns);
  }
  Nanoseconds get_due_time(uint32_t sequence) const {
    return get_burst_time(sequence / burst_size);
  }
  /// The first burst that is due at or after `time`.
  uint32_t find_burst_at(Nanoseconds time) const {
    const double estimate = static_cast<double>(time - start_time) / burst_interval_ns - 1;
    const uint32_t last_index = kNoIndex / burst_size - 1;
    auto burst_index = static_cast<uint32_t>(std::clamp<double>(estimate, 0, last_index));
    while (burst_index < last_index && get_burst_time(burst_index) < time) {
      ++burst_index;
    }
    return burst_index;
  }
  uint32_t find_sequence_at(Nanoseconds time) const { return find_burst_at(time) * burst_size; }

  uint16_t get_ip_identification(uint32_t sequence) const { return seed + sequence; }

  FrameShape get_shape(uint32_t sequence) const {
    const uint64_t bits = mix_bits(seed + sequence);
    const size_t size_index =
        is_sweep ? sequence % sizes->size() : (bits & 0xFFFF) * sizes->size() >> 16;
    uint64_t fraction = bits >> 32;
    if (has_skewed_flows) {
      fraction = fraction * fraction >> 32;
    }
    return {std::max((*sizes)[size_index], min_frame_size),
            static_cast<uint32_t>(fraction * flow_count >> 32),
            static_cast<uint32_t>(bits >> 16 & 0xFFFF)};
  }
};

}  // namespace overlay::traffic
