#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "protocol/time.h"
#include "wire/format.h"

namespace overlay::datapath {

/// Orders the backlogs that several workers keep for one port. A flow stays on one worker until one
/// of its VMs moves, and then its new frames must not pass the old ones in another worker's
/// backlog.
class BacklogOrder {
 public:
  BacklogOrder() {
    std::ranges::for_each(oldest_times_, [](auto& time) { time = protocol::kNever; });
  }

  /// Makes other workers withhold frames that are newer than `time`. kNever releases them.
  void set_oldest_time(uint32_t worker_index, protocol::Time time) {
    if (oldest_times_[worker_index].load(std::memory_order_relaxed) != time) {
      oldest_times_[worker_index].store(time, std::memory_order_release);
    }
  }

  /// The time of the newest frame that the worker may give to the guest.
  protocol::Time get_limit(uint32_t worker_index, uint32_t worker_count) const {
    protocol::Time limit = protocol::kNever;
    for (uint32_t other = 0; other < worker_count; ++other) {
      if (other != worker_index) {
        limit = std::min(limit, oldest_times_[other].load(std::memory_order_acquire));
      }
    }
    return limit;
  }

 private:
  std::array<std::atomic<protocol::Time>, wire::kMaxWorkerCount> oldest_times_;
};

}  // namespace overlay::datapath
