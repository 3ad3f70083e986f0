#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <vector>

#include "daemon/network_shares.h"
#include "daemon/task_queue.h"
#include "datapath/engine.h"

namespace overlay::daemon {

struct TooBigEvent {
  datapath::VmKey vm;
  uint32_t frame_size;
  uint32_t ip_mtu;
  uint32_t header_size;
  std::array<uint8_t, 128> headers;
  bool is_suspected;
};

/// A bounded queue from the workers to the event thread, and their signal to the control thread.
class WorkerNotifications {
 public:
  struct Batch {
    std::vector<TooBigEvent> too_big_events;
    /// Events that did not fit.
    uint64_t lost_event_count = 0;
  };

  /// A worker calls `on_event` for the first event after take_batch(), and `on_move_progress` for
  /// the first progress after take_move_progress().
  WorkerNotifications(Task on_event, Task on_move_progress)
      : on_event_(std::move(on_event)), on_move_progress_(std::move(on_move_progress)) {}

  void add_too_big_event(const TooBigEvent& event) {
    const std::lock_guard lock(mutex_);
    if (batch_.too_big_events.empty()) {
      on_event_();
    }
    if (shares_.has_room(event.vm.vni, 1)) {
      shares_.add_entry(event.vm.vni, 1);
      batch_.too_big_events.push_back(event);
    } else {
      ++batch_.lost_event_count;
    }
  }

  void add_move_progress() {
    if (!has_move_progress_.exchange(true)) {
      on_move_progress_();
    }
  }
  bool take_move_progress() { return has_move_progress_.exchange(false); }

  Batch take_batch() {
    const std::lock_guard lock(mutex_);
    shares_ = NetworkShares(kMaxNetworkEventCount);
    return std::exchange(batch_, {});
  }

 private:
  static constexpr size_t kMaxNetworkEventCount = 16384;

  Task on_event_;
  Task on_move_progress_;
  std::atomic<bool> has_move_progress_ = false;
  std::mutex mutex_;
  Batch batch_;
  NetworkShares shares_{kMaxNetworkEventCount};
};

}  // namespace overlay::daemon
