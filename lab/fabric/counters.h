#pragma once

#include <array>
#include <nlohmann/json.hpp>

#include "lab/fabric/packet.h"

namespace overlay::fabric {

/// README.md describes each counter.
struct Counters {
  std::array<uint64_t, wire::kFormatCount> frames_by_format = {};
  std::array<uint64_t, kMessageNames.size()> control_packets = {};
  uint64_t other_packets = 0;
  uint64_t delivered_packets = 0;
  uint64_t dropped_by_rule = 0;
  uint64_t dropped_too_big = 0;
  uint64_t dropped_undeliverable = 0;
  uint64_t overflow = 0;
  /// Packets by whole microseconds of lateness. The last bucket has no upper bound.
  std::vector<uint64_t> lateness_histogram = std::vector<uint64_t>(50'000);
  int64_t max_lateness_ns = 0;

  void count_sent_packet(const ParsedPacket& packet);
  void count_lateness(int64_t lateness_ns);
  void merge(const Counters& other);
  nlohmann::json to_json() const;
};

}  // namespace overlay::fabric
