#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <vector>

#include "datapath/encapsulation.h"
#include "protocol/time.h"

namespace overlay::datapath {

/// Copies of the frames that one worker has sent recently. A dead path and a slow one look the
/// same, and a fence discards what either still holds, so those frames are sent again on another
/// path.
///
/// A worker that forwards over 250,000 frames a second has no time for that. It keeps no copies and
/// computes no fingerprints.
class SentFrames {
 public:
  /// Names a path's newest copy, which links to the earlier ones. 0: none.
  using CopyId = uint64_t;

  struct Copy {
    std::shared_ptr<const Encapsulation> encapsulation;
    wire::Bytes bytes;
    protocol::Time sent_at;
    CopyId previous;
    uint16_t outer_size;
    uint8_t lane;
  };

  /// Touches this worker's part of the memory for one worker's copies. The first second of traffic
  /// would otherwise take a thousand page faults, and they can be slow in a virtual machine.
  void prefault_memory(uint32_t worker_count);

  bool is_enabled() const { return is_enabled_; }
  /// `frame_count` is the total of the frames that the worker has sent and received.
  void update_load(uint64_t frame_count, protocol::Time now) {
    if (now >= load_window_end_ ||
        (is_enabled_ && frame_count - window_frame_count_ > kMaxWindowFrameCount)) [[unlikely]] {
      finish_load_window(frame_count, now);
    }
  }

  /// Keeps `frame`, which follows the copy `newest` on its path. `newest` then names it.
  void add_frame(CopyId& newest, const std::shared_ptr<const Encapsulation>& encapsulation,
                 const ValidatedFrame& frame, uint8_t lane, size_t outer_size, protocol::Time now);

  /// True if the copy `id` still exists and has another fingerprint.
  bool has_other_fingerprint(CopyId id, uint32_t fingerprint) const;
  /// The frames of a fenced path that certainly were not delivered, oldest first. They are those
  /// after `drained_until` that follow the frame with `last_fingerprint`, begin at the one with
  /// `discarded_fingerprint`, or were sent after `last_delivery`. A fingerprint can be that of a
  /// frame of the previous process, if that ran until `start_time`. They stay valid until the next
  /// call.
  std::vector<const Copy*> list_lost_frames(CopyId newest, uint32_t last_fingerprint,
                                            uint32_t discarded_fingerprint,
                                            protocol::Time last_delivery,
                                            protocol::Time drained_until, protocol::Time start_time,
                                            protocol::Time now) const;
  /// No frame of a deleted network may reach the next user of its VNI.
  void forget_network(uint32_t vni, protocol::Time now);
  /// True if the network `vni` has been deleted since `time`.
  bool is_forgotten(uint32_t vni, protocol::Time time) const;

 private:
  static constexpr protocol::Duration kLoadWindow = std::chrono::milliseconds(100);
  static constexpr uint64_t kMaxWindowFrameCount = 25'000;

  struct Block {
    std::vector<Copy> copies;
    std::unique_ptr<uint8_t[]> bytes;
    size_t used_size = 0;
  };

  void finish_load_window(uint64_t frame_count, protocol::Time now);
  void start_block(protocol::Time now);
  void recycle_oldest_block();
  /// Null if the copy has been overwritten.
  const Copy* find_copy(CopyId id) const;

  bool is_enabled_ = true;
  protocol::Time load_window_end_ = protocol::kDistantPast;
  uint64_t window_frame_count_ = 0;
  std::deque<Block> blocks_;
  std::vector<Block> free_blocks_;
  uint64_t first_block_number_ = 1;
  /// By VNI: when the network was deleted.
  absl::flat_hash_map<uint32_t, protocol::Time> deletion_times_;
};

}  // namespace overlay::datapath
