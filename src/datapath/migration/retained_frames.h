#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <string>

#include "datapath/vm_key.h"
#include "protocol/state_fields.h"
#include "wire/move_message.h"

namespace overlay::datapath {

/// The frames that a retired old host has for VMs without a port. All workers share one instance.
class RetainedFrames {
 public:
  /// Returns false if the memory limit of `vm` or of the host is reached.
  bool add_frame(VmKey vm, uint64_t version, wire::Bytes frame, protocol::Time expires_at);
  /// Moves the frames for `vm` in its stay of `version` to `batch`.
  void take_frames(VmKey vm, uint64_t version, wire::TransferBatch& batch);
  /// Returns the number of frames that it has discarded.
  size_t discard_expired_frames(protocol::Time now);
  size_t get_memory_size() const;

  void save(state::Engine& saved) const;
  void restore(const state::Engine& saved);

 private:
  struct Frame {
    size_t get_memory_size() const { return sizeof(Frame) + bytes.size(); }

    protocol::Time expires_at;
    std::string bytes;
  };
  struct Queue {
    std::deque<Frame> frames;
    size_t memory_size = 0;
  };

  mutable std::mutex mutex_;
  /// By VM and version.
  std::map<std::pair<VmKey, uint64_t>, Queue> queues_;
  size_t memory_size_ = 0;
};

}  // namespace overlay::datapath
