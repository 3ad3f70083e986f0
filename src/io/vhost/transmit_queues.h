#pragma once

#include "io/vhost/session.h"
#include "io/vhost/transmit_queue.h"

namespace overlay::io::vhost {

/// Reads all transmit queues of a device as one stream of frames.
///
/// A guest keeps a flow on one queue until it changes its queue count. Linux scales a hash or a CPU
/// number to that count, so flows then move only to higher queues, or only to lower ones. The
/// queues are read in that direction, in rounds. A round samples the available indexes in the
/// opposite direction, so it has a flow's frames on the old queue whenever it has one on the new
/// queue.
///
/// A queue that the change has disabled is still read. Its frames were sent while it was enabled,
/// or just after the change, when Linux has not told its stack yet.
class TransmitQueues {
 public:
  TransmitQueues(QueueCounters& counters, size_t max_frame_size)
      : counters_(counters), max_frame_size_(max_frame_size) {}

  /// Creates the started queues. `session` must not change until destroy_queues().
  void create_queues(Session& session);
  /// Leaves each queue's position in the session.
  void destroy_queues();
  bool empty() const { return entries_.empty(); }

  /// As datapath::Port::receive() and release().
  size_t read_frames(std::span<wire::Bytes> frames) {
    batch_.clear();
    return entries_.size() == 1 ? entries_[0].queue.read_frames(frames) : read_round(frames);
  }
  void release_frames() {
    for (Entry& entry : entries_) {
      entry.queue.publish_used();
    }
  }

  /// Returns false if a buffer is pending.
  bool enable_kicks();
  void disable_kicks();
  void send_interrupts();
  size_t count_pending();
  /// True if every buffer that was available at the last look has been read.
  bool is_drained() const;

 private:
  struct Entry {
    TransmitQueue queue;
    QueueConfig& config;
    /// The available index at which the queue's turn in this round ends.
    uint16_t round_end_index = queue.get_next_index();

    size_t count_round_buffers() const;
  };

  /// Leaves the round empty if its direction may be outdated.
  void start_round();
  size_t read_round(std::span<wire::Bytes> frames);

  QueueCounters& counters_;
  size_t max_frame_size_;
  const Session* session_ = nullptr;
  TransmitBatch batch_;
  /// In the order of a round.
  std::vector<Entry> entries_;
};

}  // namespace overlay::io::vhost
