// Passes the ports' queues to the new process of a handover.
//
// A flood or a stalled guest can queue half a million frames, which take 100 ms to copy. They are
// therefore copied in rounds while the old process forwards. Each round, and finally the engine's
// state, has the frames that are new and says how many of the earlier ones are still queued.
#pragma once

#include <string>

#include "datapath/receive_queue.h"

namespace overlay::state {
class LocalVm;
}

namespace overlay::datapath {

/// For the old process. Any thread may use it. Once it is destroyed, no frame counts as copied.
class QueueCopier {
 public:
  struct Round {
    /// For apply_queue_changes().
    std::string changes;
    /// The queue memory that was copied.
    size_t byte_count = 0;
  };

  explicit QueueCopier(ReceiveQueues& queues) : queues_(queues) {}
  QueueCopier(const QueueCopier&) = delete;
  QueueCopier& operator=(const QueueCopier&) = delete;
  ~QueueCopier();

  /// Copies about `max_byte_count` of queue memory at most.
  Round copy_changes(size_t max_byte_count);

 private:
  ReceiveQueues& queues_;
};

/// For the new process, whose workers are stopped. Throws std::runtime_error for invalid `changes`.
void apply_queue_changes(const std::string& changes, ReceiveQueues& queues);

/// The last round. Neither changes which frames count as copied.
void save_queue(const ReceiveQueue& queue, state::LocalVm& saved);
void restore_queue(const state::LocalVm& saved, ReceiveQueue& queue);

}  // namespace overlay::datapath
