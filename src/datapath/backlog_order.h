#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>
#include <set>
#include <vector>

#include "protocol/time.h"
#include "wire/format.h"

namespace overlay::datapath {

/// Orders the frames that several workers keep for one port. A flow stays on one worker until one
/// of its VMs moves, and then its new frames must not pass the old ones on another worker.
///
/// Merging by time would make the workers take turns for every frame, and a turn costs a round trip
/// if the frames are relayed. So a frame waits only for those that are before a barrier, which a
/// move adds, or that are much older.
class BacklogOrder {
 public:
  /// A sender needs no marker to take a frame older than the packet lifetime for delivered.
  static constexpr protocol::Duration kMaxLead = protocol::kMaxPacketLifetime * 3 / 4;

  BacklogOrder() {
    std::ranges::for_each(oldest_times_, [](auto& time) { time = protocol::kNever; });
  }

  /// `time` is that of the worker's oldest undelivered frame, or kNever.
  void set_oldest_time(uint32_t worker_index, protocol::Time time) {
    if (oldest_times_[worker_index].load(std::memory_order_relaxed) != time) {
      oldest_times_[worker_index].store(time, std::memory_order_release);
    }
  }

  /// Makes frames newer than `time` wait for the published frames up to `time`.
  void add_barrier(protocol::Time time) {
    const std::lock_guard lock(mutex_);
    barriers_.insert(time);
    const protocol::Time oldest = get_oldest_time(wire::kMaxWorkerCount, wire::kMaxWorkerCount);
    barriers_.erase(barriers_.begin(), barriers_.lower_bound(oldest));
  }

  std::vector<protocol::Time> get_barriers() const {
    const std::lock_guard lock(mutex_);
    return {barriers_.begin(), barriers_.end()};
  }

  /// Unlike add_barrier(), this works before the other workers have published their frames.
  void restore_barrier(protocol::Time time) {
    const std::lock_guard lock(mutex_);
    barriers_.insert(time);
  }

  /// The time of the newest frame that the worker may pass on.
  protocol::Time get_limit(uint32_t worker_index, uint32_t worker_count) const {
    const protocol::Time oldest = get_oldest_time(worker_index, worker_count);
    if (oldest == protocol::kNever) [[likely]] {
      return protocol::kNever;
    }
    const std::lock_guard lock(mutex_);
    const auto barrier = barriers_.lower_bound(oldest);
    return std::min(oldest + kMaxLead, barrier == barriers_.end() ? protocol::kNever : *barrier);
  }

 private:
  protocol::Time get_oldest_time(uint32_t excluded_index, uint32_t worker_count) const {
    protocol::Time oldest = protocol::kNever;
    for (uint32_t index = 0; index < worker_count; ++index) {
      if (index != excluded_index) {
        oldest = std::min(oldest, oldest_times_[index].load(std::memory_order_acquire));
      }
    }
    return oldest;
  }

  std::array<std::atomic<protocol::Time>, wire::kMaxWorkerCount> oldest_times_;
  mutable std::mutex mutex_;
  std::set<protocol::Time> barriers_;
};

}  // namespace overlay::datapath
