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
constexpr size_t kPrefaultedBytesPerSize = size_t{512} << 10;

}  // namespace

CrashLog::LargeFrame SentPacket::describe_frame(wire::Ipv4Address peer,
                                                protocol::PathId path) const {
  const wire::Format format = protocol::get_format(path);
  const PrebuiltHeader& tagged = encapsulation->tagged[format];
  const PrebuiltHeader& smallest =
      encapsulation->may_omit_tags ? encapsulation->untagged[format] : tagged;
  const wire::Bytes bytes = get_bytes();
  CrashLog::LargeFrame frame = {
      .sent_at = sent_at,
      .peer = peer,
      .vni = encapsulation->source.vni,
      .outer_size = outer_size,
      .frame_size = static_cast<uint16_t>(
          frame_count == 1 ? frame_size : outer_size - wire::kOuterHeaderSize - tagged.size),
      .min_overhead = static_cast<uint16_t>(wire::kOuterHeaderSize + smallest.size),
      .path = path,
      .trailer = wire::is_multicast(wire::load_mac(&bytes[6]))
                     ? wire::load_mac(bytes.last(wire::kDirectedTrailerSize).data())
                     : 0};
  std::memcpy(frame.headers.data(), bytes.data(), frame.headers.size());
  return frame;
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
}

void SentPacketStore::prefault_memory(uint32_t worker_count) {
  for (const size_t frame_size : {64, 576, 1514}) {
    const size_t size = sizeof(SentPacket) + frame_size;
    std::vector<void*> blocks(kPrefaultedBytesPerSize / size / worker_count);
    for (void*& block : blocks) {
      block = std::memset(memory_.allocate(size, alignof(SentPacket)), 0, size);
    }
    for (void* block : blocks) {
      memory_.deallocate(block, size, alignof(SentPacket));
    }
  }
}

SentPacket& SentPacketStore::add_packet(SentRing& ring, SentPacket packet,
                                        const ValidatedFrame& frame) {
  const size_t size = sizeof(SentPacket) + frame.bytes.size();
  auto* added = new (memory_.allocate(size, alignof(SentPacket))) SentPacket(std::move(packet));
  added->copied_size = frame.bytes.size();
  if (!frame.bytes.empty()) {
    frame.copy_to(reinterpret_cast<uint8_t*>(added + 1), added->copied_size);
  }
  if (ring.head == nullptr) {
    ring.index = rings_.size();
    rings_.push_back(&ring);
  }
  (ring.head == nullptr ? ring.head : ring.tail->next) = added;
  ring.tail = added;
  ring.byte_count += size;
  ++ring.packet_count;
  ring.large_packet_count += added->is_large() ? 1 : 0;
  used_bytes_ += size;
  return *added;
}

void SentPacketStore::shrink_largest_ring() {
  SentRing& victim = *std::ranges::max(
      rings_, {}, [](const SentRing* ring) { return ring->is_pinned ? 0 : ring->byte_count; });
  const size_t remaining_bytes =
      victim.byte_count - std::min<size_t>(kEvictionBytes, victim.byte_count);
  while (victim.byte_count > remaining_bytes) {
    counters_[kHeaderLogOverflow] += victim.head->is_large() ? 1 : 0;
    evict_packet(victim);
  }
}

void SentPacketStore::free_packets(SentRing& ring, const SentPacket* end) {
  while (ring.head != end) {
    SentPacket* packet = std::exchange(ring.head, ring.head->next);
    const size_t size = sizeof(SentPacket) + packet->copied_size;
    ring.byte_count -= size;
    --ring.packet_count;
    ring.large_packet_count -= packet->is_large() ? 1 : 0;
    used_bytes_ -= size;
    CrashLog::clear_entry(packet->crash_entry, packet->sent_at);
    packet->~SentPacket();
    memory_.deallocate(packet, size, alignof(SentPacket));
    if (ring.head == nullptr) {
      ring.tail = nullptr;
      rings_.back()->index = ring.index;
      rings_[ring.index] = rings_.back();
      rings_.pop_back();
    }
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
