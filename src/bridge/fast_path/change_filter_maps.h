// What the socket filters of change_filter.bpf.cc record.
#pragma once

#include <cstdint>

namespace overlay::bridge {

/// CLOCK_MONOTONIC, of the last announcement of each kind of change.
struct ChangeTimes {
  /// Of a device that the bypass skips, or of its tc filters.
  uint64_t device_ns;
  /// Of rules that only bridged frames can meet.
  uint64_t bridge_rules_ns;
  /// Of rules or IPsec policies that tunnel packets can meet.
  uint64_t host_rules_ns;
};

}  // namespace overlay::bridge
