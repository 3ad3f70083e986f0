#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "common/cpu_hints.h"
#include "datapath/counters.h"
#include "datapath/encapsulation.h"
#include "datapath/transport/chunk_pool.h"
#include "datapath/transport/crash_log.h"
#include "protocol/transport/path_mtu.h"
#include "wire/inner_frame.h"

namespace overlay::datapath {

/// The record of a packet that was sent, or of several whose records a classifier has lost. The
/// copied bytes follow the struct.
struct SentPacket {
  SentPacket* next = nullptr;
  /// Null if no byte is copied. SentPacketStore keeps it alive.
  const Encapsulation* encapsulation = nullptr;
  protocol::Time sent_at;
  /// Null, or the packet's entry, unless a newer one has replaced that.
  CrashLog::LargeFrame* crash_entry = nullptr;
  /// Before segmentation.
  uint32_t frame_size : 24 = 0;
  uint8_t lane : 5 = 0;
  /// An earlier transmission of the frame was lost.
  bool is_repeat : 1 = false;
  /// A classifier has sent it, perhaps with a partial checksum.
  bool is_offloaded : 1 = false;
  /// The peer's kernel may have delivered it without a count.
  bool is_unleased : 1 = false;
  /// The frames on the wire.
  uint32_t frame_count = 1;
  /// wire::hash_headers(), or 0 until a report needs it.
  mutable uint32_t header_hash = 0;
  uint16_t copied_size = 0;
  /// That of the largest frame. It is 0 if the packet needs no too-big signal from the ring:
  /// SizeLosses has it, or it had no lease, so that the peer's kernel may have delivered it.
  uint16_t outer_size = 0;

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

/// Counts of the packets in a part of a ring. Cumulative ones wrap.
struct SentCounts {
  uint32_t byte_count = 0;
  uint32_t packet_count = 0;
  uint32_t frame_count = 0;
  uint32_t large_packet_count = 0;
};

/// A block of consecutive packets of one ring, which follow the struct. Its counts let a report
/// find and free packets without reading the others.
struct alignas(16) SentChunk {
  SentChunk* next = nullptr;
  /// Cumulative, of the ring's packets before the chunk.
  SentCounts start_counts;
  /// That of CrashLog::large_frames before the chunk's first entry.
  uint64_t crash_entry_count = 0;
  uint8_t size_class = 0;

  SentPacket* get_first_packet() { return reinterpret_cast<SentPacket*>(this + 1); }
  bool contains_packet(const SentPacket* packet) const {
    return reinterpret_cast<uintptr_t>(packet) - reinterpret_cast<uintptr_t>(this) <
           ChunkPool::get_size(size_class);
  }
};

/// One path's unacknowledged packets, oldest first and without a gap. It must be cleared through
/// SentPacketStore before it is destroyed. An append uses only its first 40 bytes.
struct SentRing : SentCounts {
  /// A packet, and how many packets and frames of the ring precede it.
  struct Cursor {
    SentPacket* packet = nullptr;
    uint32_t packet_count = 0;
    uint32_t frame_count = 0;
  };

  SentPacket* tail = nullptr;
  /// The unused part of `last_chunk`.
  uint8_t* free_begin = nullptr;
  uint8_t* free_end = nullptr;

  SentPacket* head = nullptr;
  SentChunk* first_chunk = nullptr;
  SentChunk* last_chunk = nullptr;
  /// Cumulative, of the packets before `head`, and of the large ones that are no longer counted.
  SentCounts freed_counts;
  /// The frames up to this time have no body, and may be undelivered.
  protocol::Time uncopied_until = protocol::kDistantPast;
  /// The receiver's count once it has every frame before `head`, if that is known. A frame's number
  /// is this plus its position in the ring.
  std::optional<uint32_t> base_count;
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
  /// The packet at `packet_index`, which is null beyond the tail.
  Cursor find_packet(uint32_t packet_index) const;
  /// The same for the packet that contains the frame at `frame_index`.
  Cursor find_frame(uint32_t frame_index) const;
  /// Sets the `outer_size` of `packet` to 0. No large packet precedes it.
  void clear_outer_size(SentPacket& packet) {
    large_packet_count -= packet.is_large() ? 1 : 0;
    freed_counts.large_packet_count += packet.is_large() ? 1 : 0;
    packet.outer_size = 0;
  }
  /// Starts loading what the next append writes.
  void prefetch_for_append() const {
    common::prefetch_for_write(tail);
    common::prefetch_for_write(free_begin + sizeof(SentPacket));
    common::prefetch_for_write(free_begin + sizeof(SentPacket) + 63);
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
  [[gnu::always_inline]] SentPacket& add_packet(SentRing& ring, const SentPacket& packet,
                                                const ValidatedFrame& frame) {
    const size_t size = get_record_size(frame.bytes.size());
    if (size > static_cast<size_t>(ring.free_end - ring.free_begin)) [[unlikely]] {
      add_chunk(ring, size);
    } else {
      ring.tail->next = reinterpret_cast<SentPacket*>(ring.free_begin);
    }
    uint8_t* const record = ring.free_begin;
    auto* added = new (record) SentPacket(packet);
    added->copied_size = frame.bytes.size();
    ring.tail = added;
    ring.free_begin = record + size;
    ring.byte_count += size;
    ++ring.packet_count;
    ring.frame_count += packet.frame_count;
    ring.large_packet_count += packet.is_large() ? 1 : 0;
    used_bytes_ += size;
    if (!frame.bytes.empty()) [[likely]] {
      wire::copy_bytes(record + sizeof(SentPacket), frame.bytes);
      frame.copy_addresses(record + sizeof(SentPacket));
    }
    if (packet.encapsulation != nullptr && packet.encapsulation->recorded_at < packet.sent_at) {
      retain_encapsulation(*packet.encapsulation, packet.sent_at);
    }
    return *added;
  }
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

  static constexpr size_t get_record_size(size_t copied_size) {
    return (sizeof(SentPacket) + copied_size + alignof(SentChunk) - 1) & -alignof(SentChunk);
  }
  /// Makes room for a record of `size` bytes, and links the ring's tail to it.
  void add_chunk(SentRing& ring, size_t size);
  /// Frees the packets of the ring's first chunk, and that chunk.
  void free_first_chunk(SentRing& ring);
  /// Subtracts the ring's first packets, which have `counts`.
  void subtract_counts(SentRing& ring, const SentCounts& counts);
  void retain_encapsulation(const Encapsulation& encapsulation, protocol::Time time) {
    if (std::exchange(encapsulation.recorded_at, time) == protocol::kDistantPast) [[unlikely]] {
      encapsulations_.push_back(encapsulation.shared_from_this());
    }
  }
  void evict_old_packets(protocol::Time now);
  void shrink_largest_ring();

  Counters& counters_;
  CrashLog* crash_log_;
  protocol::Time expiry_at_ = protocol::kDistantPast;
  size_t used_bytes_ = 0;
  ChunkPool chunks_{2 * kCapacityBytes};
  /// Those that a packet may point to. A packet needs no reference count that way.
  std::vector<std::shared_ptr<const Encapsulation>> encapsulations_;
  std::vector<SentRing*> rings_;
  /// By VNI: when the network was deleted.
  absl::flat_hash_map<uint32_t, protocol::Time> deletion_times_;
};

}  // namespace overlay::datapath
