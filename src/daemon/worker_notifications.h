#pragma once

#include <array>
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

/// A bounded queue from the workers to the control thread.
class WorkerNotifications {
 public:
  struct Batch {
    std::vector<TooBigEvent> too_big_events;
    /// Events that did not fit.
    uint64_t lost_event_count = 0;
    bool has_move_progress = false;
  };

  /// A worker calls `on_pending` when it adds the first entry after take_batch().
  explicit WorkerNotifications(Task on_pending) : on_pending_(std::move(on_pending)) {}

  void add_too_big_event(const TooBigEvent& event) {
    const std::lock_guard lock(mutex_);
    announce_entry();
    if (shares_.has_room(event.vm.vni, 1)) {
      shares_.add_entry(event.vm.vni, 1);
      batch_.too_big_events.push_back(event);
    } else {
      ++batch_.lost_event_count;
    }
  }

  void add_move_progress() {
    const std::lock_guard lock(mutex_);
    announce_entry();
    batch_.has_move_progress = true;
  }

  Batch take_batch() {
    const std::lock_guard lock(mutex_);
    shares_ = NetworkShares(kMaxNetworkEventCount);
    return std::exchange(batch_, {});
  }

 private:
  static constexpr size_t kMaxNetworkEventCount = 16384;

  void announce_entry() {
    if (batch_.too_big_events.empty() && !batch_.has_move_progress) {
      on_pending_();
    }
  }

  Task on_pending_;
  std::mutex mutex_;
  Batch batch_;
  NetworkShares shares_{kMaxNetworkEventCount};
};

}  // namespace overlay::daemon
