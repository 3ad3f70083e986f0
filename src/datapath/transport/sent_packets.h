#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "common/prefetch.h"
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
  static constexpr uint16_t kNoCrashIndex = UINT16_MAX;

  SentPacket* next = nullptr;
  /// Null if no byte is copied. SentPacketStore keeps it alive.
  const Encapsulation* encapsulation = nullptr;
  protocol::Time sent_at;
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
  /// The index of the packet's entry in CrashLog::large_frames, unless a newer one has replaced
  /// that.
  uint16_t crash_index = kNoCrashIndex;
  /// For a large packet: SentChunk::last_large_offset before it was added.
  uint16_t previous_large_offset = 0;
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
  /// The same into `description`, with the bytes of `frame`, from which the packet was copied.
  void describe_frame(wire::Ipv4Address peer, protocol::PathId path, const ValidatedFrame& frame,
                      CrashLog::LargeFrame& description) const;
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
  /// The offset of the last large packet from the chunk, or 0. Only those have crash entries.
  uint16_t last_large_offset = 0;
  uint8_t size_class = 0;

  SentPacket* get_first_packet() { return reinterpret_cast<SentPacket*>(this + 1); }
  bool contains_packet(const SentPacket* packet) const {
    return reinterpret_cast<uintptr_t>(packet) - reinterpret_cast<uintptr_t>(this) <
           ChunkPool::get_size(size_class);
  }
};

/// One path's unacknowledged packets, oldest first and without a gap. It must be cleared through
/// SentPacketStore before it is destroyed. An append uses only its first 48 bytes.
struct SentRing : SentCounts {
  /// A packet, and how many packets and frames of the ring precede it.
  struct Cursor {
    SentPacket* packet = nullptr;
    uint32_t packet_count = 0;
    uint32_t frame_count = 0;
  };

  /// A record and the start of its frame.
  static constexpr size_t kPrefetchedSize = 128;

  SentPacket* tail = nullptr;
  /// The packet before `tail`, if the ring has one. Most reports read these two and no other.
  SentPacket* before_tail = nullptr;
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
  /// The same for a classifier's TCP packets. They postpone no fence, because their guest sends
  /// them again long before a slow path's timeout.
  protocol::Time uncopied_tcp_until = protocol::kDistantPast;
  /// The receiver's count once it has every frame before `head`, if that is known. A frame's number
  /// is this plus its position in the ring.
  std::optional<uint32_t> base_count;
  /// Its position among the non-empty rings.
  uint32_t index = 0;
  /// That of the last chunk, also while the ring is empty.
  uint8_t size_class = 0;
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
  /// Starts loading what a report about the ring's last packets reads.
  void prefetch_for_report() const {
    common::prefetch_line(first_chunk);
    common::prefetch_line(last_chunk);
    common::prefetch_range(before_tail, kPrefetchedSize);
    common::prefetch_range(tail, kPrefetchedSize);
  }
  /// Starts loading what the next append writes.
  void prefetch_for_append() const {
    common::prefetch_line(tail);
    common::prefetch_range(free_begin, kPrefetchedSize);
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
    // Field by field: a copy of the struct would be a wide load of recent narrow stores, which
    // waits until all earlier stores have reached the cache.
    auto* added = new (record) SentPacket{.encapsulation = packet.encapsulation,
                                          .sent_at = packet.sent_at,
                                          .frame_size = packet.frame_size,
                                          .frame_count = packet.frame_count,
                                          .copied_size = static_cast<uint16_t>(frame.bytes.size()),
                                          .outer_size = packet.outer_size,
                                          .lane = packet.lane,
                                          .is_offloaded = packet.is_offloaded,
                                          .is_unleased = packet.is_unleased};
    ring.before_tail = std::exchange(ring.tail, added);
    ring.free_begin = record + size;
    // The next record usually has the same size, and its stores would each wait for memory.
    common::prefetch_range(record + size + SentRing::kPrefetchedSize / 2,
                           SentRing::kPrefetchedSize / 2);
    ring.byte_count += size;
    ++ring.packet_count;
    ring.frame_count += packet.frame_count;
    ring.large_packet_count += packet.is_large() ? 1 : 0;
    used_bytes_ += size;
    if (frame.bytes.size() > SentRing::kPrefetchedSize || packet.is_large()) {
      finish_long_record(ring, frame.bytes);
    } else {
      wire::copy_bytes(record + sizeof(SentPacket), frame.bytes);
    }
    if (!frame.bytes.empty()) [[likely]] {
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
  /// The same for `packet`, which has just been added with `frame`.
  void add_crash_entry(SentPacket& packet, wire::Ipv4Address peer, protocol::PathId path,
                       const ValidatedFrame& frame);
  /// Returns the entry of `packet`, which then no longer refers to it. The result may be null.
  CrashLog::LargeFrame* take_crash_entry(SentPacket& packet) {
    const uint16_t index = std::exchange(packet.crash_index, SentPacket::kNoCrashIndex);
    return index != SentPacket::kNoCrashIndex ? &crash_log_->large_frames.get_slots()[index]
                                              : nullptr;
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
  /// Copies `frame` to the ring's tail, and links that to its chunk if it is large.
  static void finish_long_record(SentRing& ring, wire::Bytes frame);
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
