// Ends the shortcuts from the moment at which Linux announces a change that can concern them, until
// overlayd has selected the paths for it.
#pragma once

#include <chrono>

#include "bridge/fast_path/change_filter_maps.h"
#include "bridge/fast_path/filter_monitor.h"
#include "bridge/steering.h"

namespace overlay::bridge {

class ChangeFilter {
 public:
  using Time = std::chrono::steady_clock::time_point;

  /// `modes` is the classifier's. Throws std::runtime_error.
  ChangeFilter(const Steering& steering, const FilterMonitor& monitor, FastPathModes& modes);

  /// See FastPathModes::bypass_end_ns.
  void set_bypass_end(Time end_time);
  /// The selected paths take every change of a device and of the rules before these times into
  /// account.
  void set_read_times(Time device_time, Time rules_time);

 private:
  uint64_t select_bypass_end() const;
  void publish_bypass_end();

  FastPathModes& modes_;
  std::shared_ptr<ChangeTimes> change_times_;
  common::FileDescriptor device_monitor_;
  /// At first that of the previous process.
  uint64_t bypass_end_ns_;
  uint64_t device_read_ns_ = 0;
  uint64_t rules_read_ns_ = 0;
};

}  // namespace overlay::bridge
