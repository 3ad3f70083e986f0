// The reader's side of io/queue_shares.h.
#pragma once

#include "common/file_descriptor.h"
#include "io/mapping.h"
#include "io/queue_shares.h"
#include "protocol/time.h"

namespace overlay::io {

/// An array of `queue_count` QueueShares. Throws std::system_error.
common::FileDescriptor create_share_map(uint32_t queue_count);

/// Any thread may call get_dropped_frame_count(). All else belongs to the queue's reader.
class ShareAccount {
 public:
  /// For entry `queue_index` of `share_map`. Throws std::system_error.
  ShareAccount(int share_map, uint32_t queue_index, int32_t capacity, int32_t weight);

  void start_enforcing();
  /// The program may outlast this process, and would stop all packets once nothing credits them.
  /// So it admits every packet from the freeze of a handover, unless the successor has called
  /// accept_handover(). After an aborted one, the next finish_batch() enforces the shares again.
  void suspend_enforcing() const;
  /// Call it for each export of the map, and the second one after its import.
  void begin_handover() const;
  void accept_handover();

  /// Credits a packet that has left the queue, at the latest in finish_batch().
  void credit_packet(uint32_t vni, int32_t cost) {
    if (vni != pending_vni_) {
      apply_pending_credit();
      pending_vni_ = vni;
    }
    pending_cost_ += cost;
  }
  void finish_batch();

  bool has_napi_packets() const {
    return __atomic_load_n(&shares_->has_napi_packets, __ATOMIC_RELAXED) != 0;
  }
  int32_t get_total_cost() const { return __atomic_load_n(&shares_->total_cost, __ATOMIC_RELAXED); }
  /// The queue was found empty. `remaining_cost` is an earlier get_total_cost(), less the credits
  /// since. It is not 0 if the kernel has dropped a charged packet, or if packets preceded the
  /// program, and the costs then start again from 0.
  void on_queue_empty(int32_t remaining_cost);

  uint64_t get_dropped_frame_count() const {
    return __atomic_load_n(&shares_->dropped_frame_count, __ATOMIC_RELAXED);
  }

 private:
  void apply_pending_credit();

  Mapping mapping_;
  QueueShares* shares_;
  int32_t capacity_;
  int32_t weight_;
  uint32_t pending_vni_ = 0;
  int32_t pending_cost_ = 0;
  uint64_t logged_drop_count_;
  protocol::Time next_log_time_;
};

}  // namespace overlay::io
