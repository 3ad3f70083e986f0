#include "datapath/transport/sent_packets.h"

#include <cstring>
#include <utility>

#include "datapath/hold_pool.h"
#include "wire/directed_copy.h"

namespace overlay::datapath {
namespace {

/// An eviction compares all rings, so it frees this much at once.
constexpr size_t kEvictionBytes = size_t{64} << 10;
constexpr protocol::Duration kExpiryInterval = std::chrono::milliseconds(100);
constexpr size_t kPrefaultedBytes = size_t{1536} << 10;
/// A report reads at most one chunk of a ring, so a chunk is not made for many more packets.
constexpr size_t kChunkPacketCount = 16;

SentCounts operator+(const SentCounts& left, const SentCounts& right) {
  return {left.byte_count + right.byte_count, left.packet_count + right.packet_count,
          left.frame_count + right.frame_count, left.large_packet_count + right.large_packet_count};
}

SentCounts operator-(const SentCounts& left, const SentCounts& right) {
  return {left.byte_count - right.byte_count, left.packet_count - right.packet_count,
          left.frame_count - right.frame_count, left.large_packet_count - right.large_packet_count};
}

/// The packet at `index`, in the unit that `kCount` of SentCounts and `kPosition` have.
template <auto kCount, auto kPosition>
SentRing::Cursor find_cursor(const SentRing& ring, uint32_t index) {
  if (index >= ring.*kCount) {
    return {};
  }
  SentRing::Cursor cursor = {ring.tail, ring.packet_count - 1,
                             ring.frame_count - ring.tail->frame_count};
  if (index >= cursor.*kPosition) {
    return cursor;
  }
  cursor = {ring.before_tail, cursor.packet_count - 1,
            cursor.frame_count - ring.before_tail->frame_count};
  if (index >= cursor.*kPosition) {
    return cursor;
  }
  cursor = {ring.head};
  for (SentChunk* chunk = ring.first_chunk->next; chunk != nullptr; chunk = chunk->next) {
    const SentCounts counts = chunk->start_counts - ring.freed_counts;
    if (counts.*kCount > index) {
      break;
    }
    cursor = {chunk->get_first_packet(), counts.packet_count, counts.frame_count};
  }
  while (true) {
    const SentRing::Cursor next = {cursor.packet->next, cursor.packet_count + 1,
                                   cursor.frame_count + cursor.packet->frame_count};
    if (next.*kPosition > index) {
      return cursor;
    }
    cursor = next;
  }
}

}  // namespace

void SentPacket::describe_frame(wire::Ipv4Address peer, protocol::PathId path,
                                const ValidatedFrame& frame,
                                CrashLog::LargeFrame& description) const {
  const wire::Format format = protocol::get_format(path);
  const PrebuiltHeader& tagged = encapsulation->tagged[format];
  const PrebuiltHeader& smallest =
      encapsulation->may_omit_tags ? encapsulation->untagged[format] : tagged;
  description.sent_at = sent_at;
  description.peer = peer;
  description.vni = encapsulation->source.vni;
  description.outer_size = outer_size;
  description.frame_size =
      frame_count == 1 ? frame_size : outer_size - wire::kOuterHeaderSize - tagged.size;
  description.min_overhead = wire::kOuterHeaderSize + smallest.size;
  description.path = path;
  description.trailer = wire::is_multicast(frame.source)
                            ? wire::load_mac(frame.bytes.last(wire::kDirectedTrailerSize).data())
                            : 0;
  std::memcpy(description.headers.data(), frame.bytes.data(), description.headers.size());
  frame.copy_addresses(description.headers.data());
}

CrashLog::LargeFrame SentPacket::describe_frame(wire::Ipv4Address peer,
                                                protocol::PathId path) const {
  CrashLog::LargeFrame description;
  describe_frame(peer, path, ValidatedFrame::from_bytes(get_bytes()), description);
  return description;
}

void SentPacketStore::add_crash_entry(SentPacket& packet, wire::Ipv4Address peer,
                                      protocol::PathId path, const ValidatedFrame& frame) {
  if (crash_log_ != nullptr) {
    const CrashLog::LargeFrame& entry = crash_log_->large_frames.append_in_place(
        [&](CrashLog::LargeFrame& slot) { packet.describe_frame(peer, path, frame, slot); });
    packet.crash_index = &entry - crash_log_->large_frames.get_slots().data();
  }
}

SentRing::Cursor SentRing::find_packet(uint32_t packet_index) const {
  return find_cursor<&SentCounts::packet_count, &Cursor::packet_count>(*this, packet_index);
}

SentRing::Cursor SentRing::find_frame(uint32_t frame_index) const {
  return find_cursor<&SentCounts::frame_count, &Cursor::frame_count>(*this, frame_index);
}

void SentPacketStore::evict_old_packets(protocol::Time now) {
  expiry_at_ = now + kExpiryInterval;
  // Backward, because an emptied ring is replaced by the last one.
  for (size_t index = rings_.size(); index-- > 0;) {
    SentRing& ring = *rings_[index];
    while (ring.head != nullptr && now - ring.head->sent_at > kMaxHoldTime) {
      evict_packet(ring);
    }
  }
  // A packet can be slightly older than one before it, and then outlasts kMaxHoldTime.
  std::erase_if(encapsulations_, [&](const std::shared_ptr<const Encapsulation>& encapsulation) {
    const bool is_unused = now - encapsulation->recorded_at > 2 * kMaxHoldTime;
    encapsulation->recorded_at = is_unused ? protocol::kDistantPast : encapsulation->recorded_at;
    return is_unused;
  });
}

void SentPacketStore::prefault_memory(uint32_t worker_count) {
  chunks_.prefault_blocks(kPrefaultedBytes / worker_count);
}

void SentPacketStore::finish_long_record(SentRing& ring, wire::Bytes frame) {
  SentPacket& packet = *ring.tail;
  // The next record usually has the same size.
  constexpr size_t kMaxPrefetchedSize = 1600;
  common::prefetch_range(ring.free_begin,
                         std::min({get_record_size(frame.size()), kMaxPrefetchedSize,
                                   static_cast<size_t>(ring.free_end - ring.free_begin)}));
  wire::copy_bytes(reinterpret_cast<uint8_t*>(&packet + 1), frame);
  if (packet.is_large()) {
    static_assert(ChunkPool::get_size(ChunkPool::kClassCount - 1) <= UINT16_MAX + 1);
    packet.previous_large_offset = std::exchange(
        ring.last_chunk->last_large_offset,
        reinterpret_cast<uint8_t*>(&packet) - reinterpret_cast<uint8_t*>(ring.last_chunk));
  }
}

void SentPacketStore::add_chunk(SentRing& ring, size_t size) {
  static_assert(sizeof(SentChunk) + get_record_size(wire::kMaxFrameSize) <=
                ChunkPool::get_size(ChunkPool::kClassCount - 1));
  // The chunks grow with the ring, so that a peer with one packet needs little memory. A ring that
  // a report has emptied begins one class below its last.
  const size_t mean_size = (ring.byte_count + size) / (ring.packet_count + 1);
  const size_t expected_size =
      ring.head == nullptr ? ChunkPool::get_size(ring.size_class) / 8
                           : std::min<size_t>(ring.byte_count, kChunkPacketCount * mean_size);
  const uint8_t size_class = ring.size_class =
      ChunkPool::select_class(sizeof(SentChunk) + std::max(size, expected_size));
  auto* block = static_cast<uint8_t*>(chunks_.allocate_block(size_class));
  auto* chunk = new (block)
      SentChunk{.start_counts = ring.freed_counts + ring,
                .crash_entry_count =
                    crash_log_ != nullptr ? crash_log_->large_frames.get_appended_count() : 0,
                .size_class = size_class};
  if (ring.head == nullptr) {
    ring.index = rings_.size();
    rings_.push_back(&ring);
    ring.first_chunk = chunk;
    ring.head = chunk->get_first_packet();
  } else {
    ring.last_chunk->next = chunk;
    ring.tail->next = chunk->get_first_packet();
  }
  ring.last_chunk = chunk;
  ring.free_begin = block + sizeof(SentChunk);
  ring.free_end = block + ChunkPool::get_size(size_class);
}

void SentPacketStore::shrink_largest_ring() {
  SentRing& victim = *std::ranges::max(
      rings_, {}, [](const SentRing* ring) { return ring->is_pinned ? 0 : ring->byte_count; });
  const size_t remaining_bytes =
      victim.byte_count - std::min<size_t>(kEvictionBytes, victim.byte_count);
  while (victim.byte_count > remaining_bytes) {
    counters_[kHeaderLogOverflow] += victim.head->is_large() ? 1 : 0;
    ++counters_[kCopiesEvicted];
    evict_packet(victim);
  }
}

void SentPacketStore::subtract_counts(SentRing& ring, const SentCounts& counts) {
  static_cast<SentCounts&>(ring) = ring - counts;
  ring.freed_counts = ring.freed_counts + counts;
  used_bytes_ -= counts.byte_count;
}

void SentPacketStore::free_first_chunk(SentRing& ring) {
  SentChunk* const chunk = ring.first_chunk;
  SentChunk* const next = chunk->next;
  SentCounts counts = next != nullptr ? next->start_counts - ring.freed_counts : ring;
  // clear_outer_size() may have passed the end of the chunk.
  counts.large_packet_count = std::max(static_cast<int32_t>(counts.large_packet_count), 0);
  SentPacket* const end = next != nullptr ? next->get_first_packet() : nullptr;
  if (crash_log_ != nullptr &&
      (next == nullptr || !crash_log_->large_frames.are_overwritten(next->crash_entry_count))) {
    for (size_t offset = chunk->last_large_offset; offset != 0;) {
      auto& packet = *reinterpret_cast<SentPacket*>(reinterpret_cast<uint8_t*>(chunk) + offset);
      CrashLog::clear_entry(take_crash_entry(packet), packet.sent_at);
      offset = packet.previous_large_offset;
    }
  }
  subtract_counts(ring, counts);
  chunks_.free_block(chunk, chunk->size_class);
  ring.head = end;
  ring.first_chunk = next;
  if (next == nullptr) {
    ring.tail = nullptr;
    ring.last_chunk = nullptr;
    ring.free_begin = ring.free_end = nullptr;
    rings_.back()->index = ring.index;
    rings_[ring.index] = rings_.back();
    rings_.pop_back();
  }
}

void SentPacketStore::free_packets(SentRing& ring, const SentPacket* end) {
  while (ring.head != nullptr && !ring.first_chunk->contains_packet(end)) {
    free_first_chunk(ring);
  }
  for (; ring.head != end; ring.head = ring.head->next) {
    SentPacket& packet = *ring.head;
    CrashLog::clear_entry(take_crash_entry(packet), packet.sent_at);
    subtract_counts(ring, {static_cast<uint32_t>(get_record_size(packet.copied_size)), 1,
                           packet.frame_count, packet.is_large() ? 1U : 0U});
  }
}

void SentPacketStore::evict_packet(SentRing& ring) {
  protocol::advance_time(ring.uncopied_until, ring.head->sent_at);
  // The frame may or may not raise the receiver's count.
  ring.base_count.reset();
  free_packets(ring, ring.head->next);
}

void SentPacketStore::purge_network(uint32_t vni, protocol::Time now) {
  const auto [entry, is_new] = deletion_times_.try_emplace(vni, protocol::kDistantPast);
  if (std::exchange(entry->second, now) != now && crash_log_ != nullptr) {
    for (CrashLog::LargeFrame& frame : crash_log_->large_frames.get_slots()) {
      CrashLog::clear_entry(frame.vni == vni ? &frame : nullptr, frame.sent_at);
    }
  }
  if (is_new && deletion_times_.size() % 64 == 0) {
    absl::erase_if(deletion_times_,
                   [&](const auto& item) { return now - item.second > kMaxHoldTime; });
  }
}

bool SentPacketStore::is_forgotten(uint32_t vni, protocol::Time time) const {
  const auto entry = deletion_times_.find(vni);
  return entry != deletion_times_.end() && entry->second >= time;
}

}  // namespace overlay::datapath
