#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "datapath/shared_bytes.h"
#include "datapath/vm_key.h"
#include "protocol/time.h"

namespace overlay::datapath {

struct TooBigEvent {
  std::vector<uint8_t> headers;
  uint32_t frame_size;
  uint32_t ip_mtu;
};

/// The frames that wait for one guest. All workers share it, so a frame that one has queued
/// precedes whatever any of them receives later.
class ReceiveQueue {
 public:
  struct Frame {
    /// Each copy of a broadcast counts in full, although they share `bytes`.
    size_t get_memory_size() const { return sizeof(Frame) + bytes.size(); }

    protocol::Time enqueued_at;
    SharedBytes bytes;
    /// Set for a too-big reply. It is raised if the reply leaves the queue for anything but the
    /// guest.
    std::shared_ptr<const TooBigEvent> too_big_event = nullptr;
    /// For a guest that has left: the VM that sent the frame from a further address, or 0.
    wire::MacAddress sender = 0;
  };
  using Frames = std::deque<Frame>;
  struct SendResult {
    /// How many of the frames the guest has accepted.
    size_t sent_count = 0;
    /// The others were not offered to the guest.
    bool is_timed_out = false;
  };
  using Sender = std::function<SendResult(std::span<const wire::Bytes>)>;

  /// Keeps other workers from sending for as long as it exists. It has no frames if one does so.
  class Reader {
   public:
    explicit Reader(ReceiveQueue& queue)
        : queue_(&queue), removal_lock_(queue.removal_mutex_, std::try_to_lock) {}

    /// Empty if there is none.
    wire::Bytes get_oldest_frame() const;
    void remove_oldest_frame();

   private:
    ReceiveQueue* queue_;
    std::unique_lock<std::mutex> removal_lock_;
  };

  bool empty() const { return get_frame_count() == 0; }
  size_t get_frame_count() const { return frame_count_.load(); }
  size_t get_memory_size() const { return memory_size_.load(); }

  /// Moves from `frames`.
  void append_frames(std::span<SharedBytes> frames, protocol::Time now,
                     const std::shared_ptr<const TooBigEvent>& too_big_event = nullptr,
                     wire::MacAddress sender = 0);
  /// For frames that are older than all in the queue.
  void prepend_frames(Frames frames);
  /// Offers up to `max_count` frames, at most kBatchSize, and returns how many were accepted.
  /// Without `may_wait`, it offers none and returns nothing while another worker is sending.
  std::optional<size_t> send_frames(size_t max_count, const Sender& sender, bool may_wait);
  /// Removes the oldest frames while `predicate` holds for them.
  Frames take_frames(const std::function<bool(const Frame&)>& predicate);

  /// Calls `predicate` once for each frame, in order.
  void remove_frames(const std::function<bool(const Frame&)>& predicate);
  using Visitor = std::function<void(const Frame&)>;
  /// For the old process of a handover. These two visit frames that the new process does not have,
  /// and return the count of those before them. Only the first marks them as copied.
  size_t extend_copy(size_t max_count, const Visitor& visit);
  size_t visit_uncopied_frames(const Visitor& visit) const;
  void forget_copy();
  /// For the new process: keeps the newest `kept_count` frames, and appends `frames`.
  void update_copy(size_t kept_count, Frames frames);

  /// The guest accepts no more. Otherwise the frames wait for a worker's time, and that worker's
  /// DeliveryScheduler bounds them.
  std::atomic<bool> is_stalled = false;
  /// When the frame that the guest last accepted from the queue had joined it.
  std::atomic<protocol::Time> accepted_until = protocol::kDistantPast;
  /// The workers that have a LocalPort for the VM. A PuntTracker can keep the queue after that.
  std::atomic<int> port_count = 0;
  /// The workers whose DeliveryScheduler has the port. Each serves it until it is empty or stalled.
  std::atomic<int> scheduled_worker_count = 0;
  /// While this is not 0, the kernel has earlier frames for the guest. See PuntTracker.
  std::atomic<int> kernel_wait_count = 0;

 private:
  Frame pop_frame();

  /// Taken before `mutex_` by whatever removes or reorders frames, and held during a send.
  std::mutex removal_mutex_;
  mutable std::mutex mutex_;
  Frames frames_;
  /// The oldest frames, which the new process of a handover has.
  size_t copied_count_ = 0;
  std::atomic<size_t> frame_count_ = 0;
  std::atomic<size_t> memory_size_ = 0;
};

/// The receive queues of one host.
class ReceiveQueues {
 public:
  /// Returns the same object to every worker, for as long as one of them keeps it.
  std::shared_ptr<ReceiveQueue> get_or_create(VmKey vm);
  std::map<VmKey, std::shared_ptr<ReceiveQueue>> list_queues();

 private:
  std::mutex mutex_;
  std::map<VmKey, std::weak_ptr<ReceiveQueue>> queues_;
};

}  // namespace overlay::datapath
