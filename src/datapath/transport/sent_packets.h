#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <memory_resource>
#include <optional>
#include <vector>

#include "datapath/counters.h"
#include "datapath/encapsulation.h"
#include "datapath/transport/crash_log.h"
#include "protocol/transport/path_mtu.h"
#include "wire/inner_frame.h"

namespace overlay::datapath {

/// The record of a packet that was sent, or of several whose records a classifier has lost. The
/// copied bytes follow the struct.
struct SentPacket {
  SentPacket* next = nullptr;
  /// Null if no byte is copied.
  std::shared_ptr<const Encapsulation> encapsulation;
  protocol::Time sent_at;
  /// Null, or the packet's entry, unless a newer one has replaced that.
  CrashLog::LargeFrame* crash_entry = nullptr;
  /// Before segmentation.
  uint32_t frame_size = 0;
  /// The frames on the wire.
  uint32_t frame_count = 1;
  /// wire::hash_headers(), or 0 until a report needs it.
  mutable uint32_t header_hash = 0;
  uint16_t copied_size = 0;
  /// That of the largest frame. It is 0 if the packet needs no too-big signal from the ring:
  /// SizeLosses has it, or it had no lease, so that the peer's kernel may have delivered it.
  uint16_t outer_size = 0;
  uint8_t lane = 0;
  /// An earlier transmission of the frame was lost.
  bool is_repeat = false;
  /// A classifier has sent it, perhaps with a partial checksum.
  bool is_offloaded = false;
  /// The peer's kernel may have delivered it without a count.
  bool is_unleased = false;

  wire::Bytes get_bytes() const {
    return {reinterpret_cast<const uint8_t*>(this + 1), copied_size};
  }
  /// True if the frame can be sent again.
  bool has_body() const {
    return copied_size == frame_size && copied_size != 0 && frame_count == 1;
  }
  bool is_large() const { return outer_size > protocol::kBasePathMtu; }
  /// What a late too-big signal needs. The packet's `outer_size` exceeds protocol::kMinPathMtu.
  CrashLog::LargeFrame describe_frame(wire::Ipv4Address peer, protocol::PathId path) const;
};

/// One path's unacknowledged packets, oldest first and without a gap. It must be cleared through
/// SentPacketStore before it is destroyed.
struct SentRing {
  SentPacket* head = nullptr;
  SentPacket* tail = nullptr;
  /// The frames up to this time have no body, and may be undelivered.
  protocol::Time uncopied_until = protocol::kDistantPast;
  /// The receiver's count once it has every frame before `head`, if that is known. A frame's number
  /// is this plus its position in the ring.
  std::optional<uint32_t> base_count;
  uint32_t byte_count = 0;
  uint32_t packet_count = 0;
  uint32_t large_packet_count = 0;
  /// Its position among the non-empty rings.
  uint32_t index = 0;
  /// A fence may discard the frames, so the packets must not be evicted.
  bool is_pinned = false;

  /// The oldest packet that was sent after `time`, or null.
  const SentPacket* find_packet_after(protocol::Time time) const {
    const SentPacket* packet = head;
    while (packet != nullptr && packet->sent_at <= time) {
      packet = packet->next;
    }
    return packet;
  }
};

/// The memory for the rings of all peers of one worker. When it is full, the largest ring loses its
/// oldest packets.
class SentPacketStore {
 public:
  /// `crash_log` may be null.
  SentPacketStore(Counters& counters, CrashLog* crash_log)
      : counters_(counters), crash_log_(crash_log) {}

  /// Touches this worker's part of the memory for typical traffic. The first second of that would
  /// otherwise take hundreds of page faults, and they can be slow in a virtual machine.
  void prefault_memory(uint32_t worker_count);

  /// Evicts the packets that are too old to be sent again.
  void expire_packets(protocol::Time now) {
    if (now >= expiry_at_) [[unlikely]] {
      evict_old_packets(now);
    }
  }
  size_t get_used_bytes() const { return used_bytes_; }

  /// Appends `packet` with a copy of `frame`, which may be truncated or empty. Call
  /// enforce_capacity() once the result is no longer used.
  SentPacket& add_packet(SentRing& ring, SentPacket packet, const ValidatedFrame& frame);
  void enforce_capacity() {
    if (used_bytes_ > kCapacityBytes) [[unlikely]] {
      shrink_largest_ring();
    }
  }
  /// Lets the next process give the frame its too-big signal. Returns null without a crash log.
  CrashLog::LargeFrame* add_crash_entry(const CrashLog::LargeFrame& frame) {
    return crash_log_ != nullptr ? &crash_log_->large_frames.append(frame) : nullptr;
  }
  /// Frees the packets before `end`, which may be null, and clears their crash entries.
  void free_packets(SentRing& ring, const SentPacket* end);
  /// Frees the oldest packet, although it is unacknowledged.
  void evict_packet(SentRing& ring);

  /// No frame of a deleted network may reach the next user of its VNI.
  void purge_network(uint32_t vni, protocol::Time now);
  /// True if the network `vni` has been deleted since `time`.
  bool is_forgotten(uint32_t vni, protocol::Time time) const;

 private:
  /// A path at 2 Gbit/s sends this much until its failure is noticed.
  static constexpr size_t kCapacityBytes = size_t{32} << 20;

  void evict_old_packets(protocol::Time now);
  void shrink_largest_ring();

  Counters& counters_;
  CrashLog* crash_log_;
  protocol::Time expiry_at_ = protocol::kDistantPast;
  size_t used_bytes_ = 0;
  std::pmr::unsynchronized_pool_resource memory_{
      {.max_blocks_per_chunk = 256,
       .largest_required_pool_block = sizeof(SentPacket) + wire::kMaxFrameSize}};
  std::vector<SentRing*> rings_;
  /// By VNI: when the network was deleted.
  absl::flat_hash_map<uint32_t, protocol::Time> deletion_times_;
};

}  // namespace overlay::datapath
