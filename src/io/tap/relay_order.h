// Keeps the frames that workers write to one relay in order on their way to the VXLAN device.
//
// The classifier redirects each frame through the writing CPU's backlog, which Linux usually runs
// within the write. If it is long or left to ksoftirqd, a write from another CPU would overtake.
#pragma once

#include <atomic>
#include <chrono>
#include <mutex>
#include <optional>

#include "datapath/adopted/bridge_port.h"

namespace overlay::io::tap {

/// Any worker may call it.
class RelayOrder {
 public:
  using Clock = std::chrono::steady_clock;

  struct Write {
    int cpu;
    /// BridgePort::get_backlog_count() before the write.
    uint32_t earlier_count;
  };

  /// Returns nothing while an earlier frame waits on another CPU than `cpu`.
  std::optional<Write> begin_write(datapath::BridgePort& bridge, int cpu) {
    if (has_deferred_write_) [[unlikely]] {
      const std::scoped_lock lock(mutex_);
      if (!is_pending(bridge, deferred_write_) || Clock::now() > deadline_) {
        has_deferred_write_ = false;
      } else if (cpu != deferred_write_.cpu) {
        return std::nullopt;
      }
    }
    return Write{cpu, bridge.get_backlog_count(cpu)};
  }

  void finish_write(datapath::BridgePort& bridge, const Write& write) {
    if (has_deferred_write_ || is_pending(bridge, write)) [[unlikely]] {
      const std::scoped_lock lock(mutex_);
      deferred_write_ = has_deferred_write_.exchange(true) ? deferred_write_ : write;
      deadline_ = Clock::now() + kTimeout;
    }
  }

 private:
  /// A frame that the backlog has dropped stays in its count.
  static constexpr std::chrono::milliseconds kTimeout{100};

  static bool is_pending(datapath::BridgePort& bridge, const Write& write) {
    return static_cast<int32_t>(bridge.get_backlog_count(write.cpu) - write.earlier_count) > 0;
  }

  std::atomic<bool> has_deferred_write_ = false;
  std::mutex mutex_;
  /// The first of the writes whose frames may still be in a backlog.
  Write deferred_write_ = {};
  Clock::time_point deadline_;
};

}  // namespace overlay::io::tap
