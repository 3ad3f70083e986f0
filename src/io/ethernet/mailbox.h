#pragma once

#include <atomic>
#include <mutex>

#include "common/file_descriptor.h"
#include "io/copy.h"
#include "io/ethernet/frame_queue.h"
#include "wire/format.h"

namespace overlay::io::ethernet {

/// Carries frames that arrived on other workers' links to the worker that must handle them.
class alignas(kCacheLineSize) Mailbox {
 public:
  /// By sending worker: the latest backlog token for which it has passed on all frames.
  using Tokens = std::array<uint64_t, wire::kMaxWorkerCount>;

  Mailbox();

  /// Moves all of `frames` in. Senders stop reading their links while is_full().
  void post_frames(FrameQueue& frames, uint32_t worker_index, uint64_t token);
  bool is_full() const { return is_full_.load(std::memory_order_relaxed); }

  /// If anything was posted, swaps it into the empty queue `frames` and updates `tokens`.
  void take_frames(FrameQueue& frames, Tokens& tokens);
  /// Makes the next post signal the descriptor. Returns false if something was posted already.
  bool enable_notifications();
  /// An eventfd, to be watched edge-triggered.
  int get_descriptor() const { return event_.get(); }

  FrameQueue copy_frames() const;

 private:
  static constexpr size_t kCapacityBytes = size_t{1} << 20;

  common::FileDescriptor event_;
  std::atomic<bool> has_input_ = false;
  std::atomic<bool> is_full_ = false;
  mutable std::mutex mutex_;
  FrameQueue frames_;
  Tokens tokens_ = {};
  bool is_armed_ = false;
};

}  // namespace overlay::io::ethernet
