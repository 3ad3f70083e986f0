#pragma once

#include <array>
#include <nlohmann/json.hpp>

#include "lab/fabric/packet.h"

namespace overlay::fabric {

/// Counts delays in whole microseconds up to 512, and with 9 significant bits above.
class DelayHistogram {
 public:
  /// A negative delay, which an imprecise clock offset can cause, counts as 0.
  void add_delay(int64_t delay_ns);
  void merge(const DelayHistogram& other);
  nlohmann::json to_json() const;

 private:
  static constexpr int kPrecisionBits = 9;

  uint64_t find_quantile_us(double quantile) const;

  /// The index is a shift count followed by the delay shifted right by it.
  std::vector<uint64_t> counts_ = std::vector<uint64_t>(24 << kPrecisionBits);
};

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
  DelayHistogram lateness;
  DelayHistogram link_delay;

  void count_sent_packet(const ParsedPacket& packet);
  void merge(const Counters& other);
  nlohmann::json to_json() const;
};

}  // namespace overlay::fabric
