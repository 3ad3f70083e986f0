#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>
#include <memory>
#include <memory_resource>
#include <vector>

#include "datapath/counters.h"
#include "datapath/encapsulation.h"
#include "protocol/time.h"

namespace overlay::datapath {

/// No frame waits longer than this. It covers a round trip at the maximum packet lifetime.
/// A frame survives an outage of 6 s, and the half second in which its pair then recovers.
inline constexpr protocol::Duration kMaxHoldTime = std::chrono::milliseconds(6500);

class HoldQueue;
struct HoldShare;

/// A private copy of a frame that waits. Its bytes follow the struct.
struct HeldFrame {
  HeldFrame* next = nullptr;
  protocol::Time enqueued_at;
  std::shared_ptr<const Encapsulation> encapsulation;
  /// The VM whose share of the pool this frame uses.
  VmKey owner;
  /// Equal for all copies of one broadcast frame, and 0 for a unicast frame.
  uint32_t broadcast_id = 0;
  uint32_t size = 0;
  /// Unlike `enqueued_at`, this survives a move, so that an overflow takes the frames for a silent
  /// host first. It must not change while the frame is queued.
  protocol::Time first_held_at;
  /// Orders the frames with the same `first_held_at`.
  uint64_t serial_number = 0;
  HeldFrame* previous = nullptr;
  HoldQueue* queue = nullptr;
  HoldShare* share = nullptr;

  uint8_t* data() { return reinterpret_cast<uint8_t*>(this + 1); }
  wire::Bytes get_bytes() const { return {reinterpret_cast<const uint8_t*>(this + 1), size}; }
};

/// The queues for one peer.
struct HoldGroup {
  size_t byte_count = 0;
  uint32_t frame_count = 0;
};

/// A FIFO of held frames. It must be cleared through its pool before it is destroyed.
class HoldQueue {
 public:
  HoldQueue() = default;
  HoldQueue(const HoldQueue&) = delete;
  HoldQueue& operator=(const HoldQueue&) = delete;

  bool empty() const { return head_ == nullptr; }
  const HeldFrame* front() const { return head_; }

  /// If false, the frames stay beyond kMaxHoldTime.
  bool can_expire = true;
  /// Until this time, the frames wait for a peer that counts as reachable.
  protocol::Time reachable_until = protocol::kDistantPast;
  /// May be null. It must not change while the queue has frames.
  HoldGroup* group = nullptr;

 private:
  friend class HoldPool;
  HeldFrame* head_ = nullptr;
  HeldFrame* tail_ = nullptr;
  /// Position among the pool's non-empty queues.
  uint32_t index_ = 0;
};

/// The queued frames that one VM sends.
struct HoldShare {
  size_t byte_count = 0;
  /// By `first_held_at` and `serial_number`.
  absl::btree_map<std::pair<protocol::Time, uint64_t>, HeldFrame*> frames;
};

/// Bounds the memory of all held frames. When it is full, the largest holder in the network that
/// holds the most loses its oldest frames. A dead peer therefore costs no other
/// VM a frame, and costs its own VM none of those that wait one round trip for a healthy peer.
class HoldPool {
 public:
  using Predicate = std::function<bool(const HeldFrame&)>;

  static constexpr size_t kExtensionFactor = 16;

  HoldPool(size_t capacity_bytes, Counters& counters, protocol::Time now);
  ~HoldPool();

  bool empty() const { return queues_.empty(); }
  /// True if a frame waits for anything but the peer that it is sent to.
  bool has_ungrouped_frames() const;
  size_t get_used_bytes() const { return used_bytes_; }
  size_t get_capacity(protocol::Time now) const;
  /// Multiplies the capacity by kExtensionFactor until `end_time`, as in the first seconds after a
  /// start.
  void extend_capacity(protocol::Time end_time) {
    extended_until_ = std::max(extended_until_, end_time);
  }
  /// True if, with `added_bytes` in `group`, more than half of the extended capacity is in use and
  /// `group` has at least half the bytes of the largest one. An overflow evicts from large holders,
  /// so a smaller group can keep its frames.
  bool is_nearly_full(const HoldGroup& group, size_t added_bytes = 0) const;

  /// True if `owner` may add frames that wait for a full link. The allowance is so small that a
  /// slow link sends them before kMaxHoldTime.
  bool has_transmit_credit(VmKey owner) const;
  /// True if the newest frame of `owner` waits for a reachable peer.
  bool is_waiting_for_reachable_peer(VmKey owner, protocol::Time now) const;

  /// Copies a frame. The caller passes it to push() or free().
  HeldFrame* allocate(const ValidatedFrame& frame,
                      std::shared_ptr<const Encapsulation> encapsulation, VmKey owner,
                      protocol::Time now);
  /// Copies a frame for the VM `destination`, as a directed copy if it has a group address.
  HeldFrame* allocate_for(wire::MacAddress destination, const ValidatedFrame& frame,
                          const std::shared_ptr<const Encapsulation>& encapsulation,
                          protocol::Time now);
  void free(HeldFrame* frame);

  /// May evict frames from any queue.
  void push(HoldQueue& queue, HeldFrame* frame);
  /// For a frame that pop() has returned. It evicts none.
  void push_front(HoldQueue& queue, HeldFrame* frame);
  /// Moves all frames of `source` to the end of `queue`.
  void append_frames(HoldQueue& queue, HoldQueue& source);
  /// The caller passes the frame to push() or free().
  HeldFrame* pop(HoldQueue& queue);

  void clear(HoldQueue& queue, Counter reason);
  /// Drops the matching frames of every queue.
  void drop_if(const Predicate& predicate, Counter reason);
  void drop_if(HoldQueue& queue, const Predicate& predicate, Counter reason);
  /// Drops frames older than kMaxHoldTime, and returns unused memory.
  void expire(protocol::Time now);

  /// Sees every frame that the pool drops.
  std::function<void(const HeldFrame&)> on_drop;
  /// While a held frame is forwarded again: its `first_held_at`, which its copies inherit.
  protocol::Time original_held_at = protocol::kNever;

 private:
  /// Inserts `frame` before `next`, or at the end if that is null.
  void link_to_queue(HoldQueue& queue, HeldFrame* frame, HeldFrame* next);
  void link_to_share(HeldFrame* frame);
  HoldShare& select_victim();
  void evict_frames();
  /// Takes a frame out of its queue and its share.
  HeldFrame* unlink(HeldFrame* frame);
  void drop(HeldFrame* frame, Counter reason);

  size_t capacity_bytes_;
  protocol::Time extended_until_;
  Counters& counters_;
  size_t used_bytes_ = 0;
  size_t peak_bytes_ = 0;
  uint64_t allocation_count_ = 0;
  std::pmr::unsynchronized_pool_resource memory_;
  std::vector<HoldQueue*> queues_;
  /// Null, or a non-empty group. Once it shrinks, a larger one replaces it at its next frame.
  const HoldGroup* largest_group_ = nullptr;
  /// By owner.
  std::map<VmKey, HoldShare> shares_;
};

}  // namespace overlay::datapath
