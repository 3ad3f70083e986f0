// The DSCP values that a host carries to the outer header.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "wire/format.h"

namespace overlay::wire {

/// An underlay with priority queues is FIFO only for one DSCP. Each class therefore has source
/// ports of its own, whose packets all carry its DSCP, markers included, and the lanes with the
/// same indexes. The default class, with DSCP 0, has the remaining ones.
class DscpClasses {
 public:
  static constexpr size_t kMaxClassCount = 6;

  /// Consecutive indexes of lanes or source ports.
  struct IndexRange {
    uint8_t first;
    uint8_t count;

    uint8_t select_index(uint64_t value) const { return first + value % count; }
    uint32_t get_mask() const { return ((1U << count) - 1) << first; }
  };

  DscpClasses() = default;
  /// Throws std::invalid_argument unless `values` are at most kMaxClassCount values from 1 to 63
  /// that belong to different classes. Their order does not matter.
  explicit DscpClasses(std::span<const uint32_t> values);

  bool empty() const { return values_.empty(); }
  const std::vector<uint32_t>& get_values() const { return values_; }
  uint8_t get_port_dscp(uint8_t port_index) const { return port_dscps_[port_index]; }
  /// The indexes of the class that has `index`.
  IndexRange get_range(size_t index) const;

  /// Changes the bits of `flow_hash` that select a lane, to a lane of the class of `dscp`.
  uint32_t apply_to_hash(uint32_t flow_hash, uint8_t dscp) const {
    return flow_hash - flow_hash % kLaneCount +
           get_range(first_indexes_[dscp]).select_index(flow_hash % kLaneCount);
  }
  /// Takes a bit mask of lanes. Returns the mask of the values of `flow_hash % kLaneCount` whose
  /// frames take one of those lanes in every class. That mask means the same on every host.
  uint16_t get_covered_buckets(uint16_t lanes) const;

 private:
  std::vector<uint32_t> values_;
  std::array<uint8_t, kLaneCount> port_dscps_ = {};
  /// By inner DSCP: the first index of its class.
  std::array<uint8_t, 64> first_indexes_ = {};
};

}  // namespace overlay::wire
