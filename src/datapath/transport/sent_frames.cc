#include "datapath/transport/sent_frames.h"

#include <cstring>
#include <utility>

#include "datapath/hold_pool.h"

namespace overlay::datapath {
namespace {

/// A path at 2 Gbit/s sends this much until its failure is noticed.
constexpr size_t kCapacityBytes = size_t{32} << 20;
/// An eviction compares all queues, so it frees this much at once.
constexpr size_t kEvictionBytes = size_t{64} << 10;
constexpr protocol::Duration kExpiryInterval = std::chrono::milliseconds(100);
constexpr size_t kPrefaultedBytesPerSize = size_t{512} << 10;

}  // namespace

void SentFrames::evict_old_frames(protocol::Time now) {
  expiry_at_ = now + kExpiryInterval;
  // Backward, because an emptied queue is replaced by the last one.
  for (size_t index = queues_.size(); index-- > 0;) {
    SentQueue& queue = *queues_[index];
    while (queue.head != nullptr && now - queue.head->sent_at > kMaxHoldTime) {
      evict_frame(queue);
    }
  }
}

void SentFrames::prefault_memory(uint32_t worker_count) {
  for (const size_t frame_size : {64, 576, 1514}) {
    const size_t size = sizeof(SentFrame) + frame_size;
    std::vector<void*> blocks(kPrefaultedBytesPerSize / size / worker_count);
    for (void*& block : blocks) {
      block = std::memset(memory_.allocate(size, alignof(SentFrame)), 0, size);
    }
    for (void* block : blocks) {
      memory_.deallocate(block, size, alignof(SentFrame));
    }
  }
}

void SentFrames::add_frame(SentQueue& queue,
                           const std::shared_ptr<const Encapsulation>& encapsulation,
                           const ValidatedFrame& frame, uint8_t lane, size_t outer_size,
                           protocol::Time sent_at) {
  const size_t size = sizeof(SentFrame) + frame.bytes.size();
  auto* copy = new (memory_.allocate(size, alignof(SentFrame)))
      SentFrame{.encapsulation = encapsulation,
                .sent_at = sent_at,
                .size = static_cast<uint16_t>(frame.bytes.size()),
                .outer_size = static_cast<uint16_t>(outer_size),
                .lane = lane};
  frame.copy_to(reinterpret_cast<uint8_t*>(copy + 1), copy->size);
  copy->identity = wire::identify_frame(copy->get_bytes());
  if (queue.head == nullptr) {
    queue.index = queues_.size();
    queues_.push_back(&queue);
  }
  (queue.head == nullptr ? queue.head : queue.tail->next) = copy;
  queue.tail = copy;
  queue.byte_count += size;
  ++queue.frame_count;
  used_bytes_ += size;
  if (used_bytes_ > kCapacityBytes) {
    shrink_largest_queue();
  }
}

void SentFrames::shrink_largest_queue() {
  SentQueue& victim = *std::ranges::max(
      queues_, {}, [](const SentQueue* queue) { return queue->is_pinned ? 0 : queue->byte_count; });
  const size_t remaining_bytes =
      victim.byte_count - std::min<size_t>(kEvictionBytes, victim.byte_count);
  while (victim.byte_count > remaining_bytes) {
    evict_frame(victim);
  }
}

void SentFrames::free_frames(SentQueue& queue, const SentFrame* end) {
  while (queue.head != end) {
    queue.hash_index.remove_head(*queue.head);
    SentFrame* copy = std::exchange(queue.head, queue.head->next);
    const size_t size = sizeof(SentFrame) + copy->size;
    queue.byte_count -= size;
    --queue.frame_count;
    used_bytes_ -= size;
    copy->~SentFrame();
    memory_.deallocate(copy, size, alignof(SentFrame));
    if (queue.head == nullptr) {
      queue.tail = nullptr;
      queues_.back()->index = queue.index;
      queues_[queue.index] = queues_.back();
      queues_.pop_back();
    }
  }
}

void SentFrames::evict_frame(SentQueue& queue) {
  queue.uncopied_until = queue.head->sent_at;
  if (queue.base_digest) {
    *queue.base_digest += queue.head->identity.hash;
  }
  free_frames(queue, queue.head->next);
}

void SentFrames::purge_network(uint32_t vni, protocol::Time now) {
  if (deletion_times_.insert_or_assign(vni, now).second && deletion_times_.size() % 64 == 0) {
    absl::erase_if(deletion_times_,
                   [&](const auto& item) { return now - item.second > kMaxHoldTime; });
  }
}

bool SentFrames::is_forgotten(uint32_t vni, protocol::Time time) const {
  const auto entry = deletion_times_.find(vni);
  return entry != deletion_times_.end() && entry->second >= time;
}

}  // namespace overlay::datapath
