#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <memory_resource>
#include <optional>
#include <vector>

#include "datapath/encapsulation.h"
#include "datapath/list_index.h"
#include "protocol/time.h"
#include "wire/frame_digest.h"
#include "wire/inner_frame.h"

namespace overlay::datapath {

/// A copy of a frame that was sent. Its bytes follow the struct.
struct SentFrame {
  SentFrame* next = nullptr;
  std::shared_ptr<const Encapsulation> encapsulation;
  protocol::Time sent_at;
  wire::FrameIdentity identity;
  uint16_t size = 0;
  /// 0 for a frame without a lease. The peer's kernel may have delivered that, so its absence from
  /// a later digest is no sign of a small MTU.
  uint16_t outer_size = 0;
  uint8_t lane = 0;
  /// An earlier transmission of the frame was lost.
  bool is_repeat = false;

  wire::Bytes get_bytes() const { return {reinterpret_cast<const uint8_t*>(this + 1), size}; }
  static uint64_t get_hash(const SentFrame& copy) { return copy.identity.hash; }
};

/// The copies of one path's unacknowledged frames, oldest first and without a gap. It must be
/// cleared through SentFrames before it is destroyed.
struct SentQueue {
  SentFrame* head = nullptr;
  SentFrame* tail = nullptr;
  /// The frames up to this time have no copy, and may be undelivered.
  protocol::Time uncopied_until = protocol::kDistantPast;
  /// The receiver's digest once it has every frame before `head`, if that is known.
  std::optional<uint32_t> base_digest;
  wire::FrameIdentity last_acknowledged;
  uint32_t byte_count = 0;
  uint32_t frame_count = 0;
  /// Its position among the non-empty queues.
  uint32_t index = 0;
  /// A fence may discard the frames, so the copies must not be evicted.
  bool is_pinned = false;
  /// This process has sent no frame on the path, so all that the receiver reports are earlier ones.
  bool is_unused = false;
  ListIndex<SentFrame, SentFrame::get_hash> hash_index = {};
};

/// The memory for the copies of all peers of one worker. When it is full, the largest queue loses
/// its oldest copies.
class SentFrames {
 public:
  /// Touches this worker's part of the memory for typical traffic. The first second of that would
  /// otherwise take hundreds of page faults, and they can be slow in a virtual machine.
  void prefault_memory(uint32_t worker_count);

  /// Evicts the copies that are too old to be sent again.
  void expire_frames(protocol::Time now) {
    if (now >= expiry_at_) [[unlikely]] {
      evict_old_frames(now);
    }
  }
  size_t get_used_bytes() const { return used_bytes_; }

  void add_frame(SentQueue& queue, const std::shared_ptr<const Encapsulation>& encapsulation,
                 const ValidatedFrame& frame, uint8_t lane, size_t outer_size,
                 protocol::Time sent_at);
  /// Frees the copies before `end`, which may be null.
  void free_frames(SentQueue& queue, const SentFrame* end);
  /// Frees the oldest copy, although its frame is unacknowledged.
  void evict_frame(SentQueue& queue);

  /// No frame of a deleted network may reach the next user of its VNI.
  void purge_network(uint32_t vni, protocol::Time now);
  /// True if the network `vni` has been deleted since `time`.
  bool is_forgotten(uint32_t vni, protocol::Time time) const;

 private:
  void evict_old_frames(protocol::Time now);
  void shrink_largest_queue();

  protocol::Time expiry_at_ = protocol::kDistantPast;
  size_t used_bytes_ = 0;
  std::pmr::unsynchronized_pool_resource memory_{
      {.max_blocks_per_chunk = 256,
       .largest_required_pool_block = sizeof(SentFrame) + wire::kMaxFrameSize}};
  std::vector<SentQueue*> queues_;
  /// By VNI: when the network was deleted.
  absl::flat_hash_map<uint32_t, protocol::Time> deletion_times_;
};

}  // namespace overlay::datapath
