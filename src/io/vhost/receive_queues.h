#pragma once

#include <memory>
#include <string>

#include "datapath/fragment_cache.h"
#include "io/vhost/receive_queue.h"
#include "io/vhost/session.h"

namespace overlay::io::vhost {

/// Spreads a device's frames over its enabled receive queues by their flow hash.
///
/// When the guest changes its queue count, flows move to other queues, which other CPUs read. So no
/// frame is written until the guest has read the previous queues empty.
class ReceiveQueues {
 public:
  /// Creates the started queues, of which the first must be one. `session` must not change until
  /// destroy_queues().
  void create_queues(Session& session, QueueCounters& counters,
                     const ReceiveQueue::OversizeHandler& on_oversize);
  /// Leaves each queue's position in the session.
  void destroy_queues();
  /// Call when the session has ended.
  void forget_spread() { spread_count_ = 0; }
  bool empty() const { return entries_.empty(); }
  /// The queue must be started.
  ReceiveQueue& get_queue(size_t pair_index) { return *entries_[pair_index].queue; }

  /// As datapath::Port::send().
  size_t send_frames(std::span<const wire::Bytes> frames);
  /// For the queue at which send_frames() has stopped. See Virtqueue::enable_kicks().
  bool enable_kicks();
  void send_interrupts();

  /// As in Device.
  std::string export_position() const;
  void import_position(const std::string& position);

 private:
  struct Entry {
    /// Null unless the queue is started.
    std::unique_ptr<ReceiveQueue> queue;
    QueueConfig* config = nullptr;
  };

  /// Makes `spread_count_` the enabled count. Returns false if the frames must wait for that.
  bool follow_queue_count();
  size_t select_queue(wire::Bytes frame);
  /// `frames` are at most datapath::kBatchSize.
  size_t spread_frames(std::span<const wire::Bytes> frames);

  /// By pair index.
  std::vector<Entry> entries_;
  uint32_t enabled_count_ = 0;
  /// The number of queues over which the latest frames were spread. 0 before the first frame.
  uint32_t spread_count_ = 0;
  /// When a frame first waited for follow_queue_count().
  std::optional<protocol::Time> wait_start_time_;
  size_t full_queue_index_ = 0;
  datapath::FragmentCache fragments_{nullptr};
};

}  // namespace overlay::io::vhost
