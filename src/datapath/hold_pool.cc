#include "datapath/hold_pool.h"

#include <algorithm>
#include <utility>

#include "wire/directed_copy.h"

namespace overlay::datapath {
namespace {

/// An eviction compares all shares, so it frees this much at once.
constexpr size_t kEvictionBytes = size_t{32} << 10;
/// A restarted host receives what all its peers held for it at once, before its guests have
/// reconnected, and its own lease replies queue behind that.
constexpr protocol::Duration kStartDuration = std::chrono::seconds(2);
constexpr size_t kRetainedBytes = size_t{256} << 10;
/// For each VM, while the pool has less than kLinkAllowanceBytes.
constexpr size_t kLinkAllowanceFrameCount = 256;
constexpr size_t kLinkAllowanceBytes = size_t{1} << 20;

size_t get_allocation_size(const HeldFrame& frame) { return sizeof(HeldFrame) + frame.size; }

std::pair<protocol::Time, uint64_t> get_share_key(const HeldFrame& frame) {
  return {frame.first_held_at, frame.serial_number};
}

}  // namespace

HoldPool::HoldPool(size_t capacity_bytes, Counters& counters, protocol::Time now)
    : capacity_bytes_(capacity_bytes),
      extended_until_(now + kStartDuration),
      counters_(counters),
      memory_({.max_blocks_per_chunk = 256,
               .largest_required_pool_block = sizeof(HeldFrame) + wire::kMaxFrameSize}) {}

HoldPool::~HoldPool() = default;

HeldFrame* HoldPool::allocate(const ValidatedFrame& frame,
                              std::shared_ptr<const Encapsulation> encapsulation, VmKey owner,
                              protocol::Time now) {
  const size_t size = frame.bytes.size();
  auto* held = new (memory_.allocate(sizeof(HeldFrame) + size, alignof(HeldFrame)))
      HeldFrame{.enqueued_at = now,
                .encapsulation = std::move(encapsulation),
                .owner = owner,
                .size = static_cast<uint32_t>(size),
                .first_held_at = std::min(now, original_held_at),
                .serial_number = ++allocation_count_};
  frame.copy_to(held->data(), size);
  used_bytes_ += get_allocation_size(*held);
  peak_bytes_ = std::max(peak_bytes_, used_bytes_);
  return held;
}

HeldFrame* HoldPool::allocate_for(wire::MacAddress destination, const ValidatedFrame& frame,
                                  const std::shared_ptr<const Encapsulation>& encapsulation,
                                  protocol::Time now) {
  if (!wire::is_multicast(frame.destination)) {
    return allocate(frame, encapsulation, encapsulation->source, now);
  }
  std::array<uint8_t, wire::kMaxDirectedCopySize> buffer;
  frame.copy_to(buffer.data(), frame.bytes.size());
  const wire::Bytes copy = wire::make_directed_copy(buffer, frame.bytes.size(), destination);
  return allocate(ValidatedFrame::from_bytes(copy), encapsulation, encapsulation->source, now);
}

void HoldPool::free(HeldFrame* frame) {
  const size_t size = get_allocation_size(*frame);
  used_bytes_ -= size;
  frame->~HeldFrame();
  memory_.deallocate(frame, size, alignof(HeldFrame));
}

void HoldPool::push(HoldQueue& queue, HeldFrame* frame) {
  link_to_queue(queue, frame, nullptr);
  link_to_share(frame);
  if (used_bytes_ > get_capacity(frame->enqueued_at)) {
    evict_frames();
  }
}

void HoldPool::push_front(HoldQueue& queue, HeldFrame* frame) {
  link_to_queue(queue, frame, queue.head_);
  link_to_share(frame);
}

void HoldPool::append_frames(HoldQueue& queue, HoldQueue& source) {
  while (!source.empty()) {
    push(queue, pop(source));
  }
}

bool HoldPool::has_ungrouped_frames() const {
  return std::ranges::any_of(queues_,
                             [](const HoldQueue* queue) { return queue->group == nullptr; });
}

size_t HoldPool::get_capacity(protocol::Time now) const {
  return capacity_bytes_ * (now < extended_until_ ? kExtensionFactor : 1);
}

bool HoldPool::is_nearly_full(const HoldGroup& group, size_t added_bytes) const {
  return used_bytes_ + added_bytes > capacity_bytes_ * kExtensionFactor / 2 &&
         (largest_group_ == nullptr ||
          2 * (group.byte_count + added_bytes) >= largest_group_->byte_count);
}

bool HoldPool::has_transmit_credit(VmKey owner) const {
  const auto share = shares_.find(owner);
  return used_bytes_ < kLinkAllowanceBytes &&
         (share == shares_.end() || share->second.frames.size() < kLinkAllowanceFrameCount);
}

bool HoldPool::is_waiting_for_reachable_peer(VmKey owner, protocol::Time now) const {
  const auto share = shares_.find(owner);
  return share != shares_.end() && !share->second.frames.empty() &&
         now < share->second.frames.rbegin()->second->queue->reachable_until;
}

void HoldPool::link_to_queue(HoldQueue& queue, HeldFrame* frame, HeldFrame* next) {
  if (queue.empty()) {
    queue.index_ = queues_.size();
    queues_.push_back(&queue);
  }
  if (queue.group != nullptr) {
    queue.group->byte_count += get_allocation_size(*frame);
    ++queue.group->frame_count;
    if (largest_group_ == nullptr || queue.group->byte_count > largest_group_->byte_count) {
      largest_group_ = queue.group;
    }
  }
  frame->queue = &queue;
  frame->next = next;
  frame->previous = std::exchange(next != nullptr ? next->previous : queue.tail_, frame);
  (frame->previous != nullptr ? frame->previous->next : queue.head_) = frame;
}

void HoldPool::link_to_share(HeldFrame* frame) {
  HoldShare& share = shares_[frame->owner];
  share.byte_count += get_allocation_size(*frame);
  frame->share = &share;
  share.frames.emplace_hint(share.frames.end(), get_share_key(*frame), frame);
}

HeldFrame* HoldPool::pop(HoldQueue& queue) { return unlink(queue.head_); }

HeldFrame* HoldPool::unlink(HeldFrame* frame) {
  HoldShare& share = *frame->share;
  share.byte_count -= get_allocation_size(*frame);
  share.frames.erase(get_share_key(*frame));

  HoldQueue& queue = *frame->queue;
  if (queue.group != nullptr) {
    queue.group->byte_count -= get_allocation_size(*frame);
    --queue.group->frame_count;
    if (queue.group == largest_group_ && queue.group->byte_count == 0) {
      largest_group_ = nullptr;
    }
  }
  (frame->previous != nullptr ? frame->previous->next : queue.head_) = frame->next;
  (frame->next != nullptr ? frame->next->previous : queue.tail_) = frame->previous;
  if (queue.empty()) {
    queues_.back()->index_ = queue.index_;
    queues_[queue.index_] = queues_.back();
    queues_.pop_back();
  }
  return frame;
}

void HoldPool::drop(HeldFrame* frame, Counter reason) {
  ++counters_[reason];
  if (on_drop) {
    on_drop(*frame);
  }
  free(frame);
}

void HoldPool::clear(HoldQueue& queue, Counter reason) {
  while (!queue.empty()) {
    drop(pop(queue), reason);
  }
}

void HoldPool::drop_if(HoldQueue& queue, const Predicate& predicate, Counter reason) {
  for (HeldFrame* next = queue.head_; next != nullptr;) {
    HeldFrame* frame = std::exchange(next, next->next);
    if (predicate(*frame)) {
      drop(unlink(frame), reason);
    }
  }
}

void HoldPool::drop_if(const Predicate& predicate, Counter reason) {
  // Backward, because an emptied queue is replaced by the last one.
  for (size_t index = queues_.size(); index-- > 0;) {
    drop_if(*queues_[index], predicate, reason);
  }
}

HoldShare& HoldPool::select_victim() {
  HoldShare* victim = &shares_.begin()->second;
  size_t max_network_bytes = 0;
  // The shares of one network are adjacent.
  for (auto entry = shares_.begin(); entry != shares_.end();) {
    const uint32_t vni = entry->first.vni;
    HoldShare* largest = &entry->second;
    size_t network_bytes = 0;
    for (; entry != shares_.end() && entry->first.vni == vni; ++entry) {
      network_bytes += entry->second.byte_count;
      largest = entry->second.byte_count > largest->byte_count ? &entry->second : largest;
    }
    if (network_bytes > max_network_bytes) {
      max_network_bytes = network_bytes;
      victim = largest;
    }
  }
  return *victim;
}

void HoldPool::evict_frames() {
  HoldShare& victim = select_victim();
  const size_t initial_bytes = victim.byte_count;
  const size_t remaining_bytes = initial_bytes - std::min(kEvictionBytes, (initial_bytes + 1) / 2);
  while (victim.byte_count > remaining_bytes) {
    drop(unlink(victim.frames.begin()->second), kDropHoldOverflow);
  }
}

void HoldPool::expire(protocol::Time now) {
  for (size_t index = queues_.size(); index-- > 0;) {
    HoldQueue& queue = *queues_[index];
    while (queue.can_expire && !queue.empty() && now - queue.head_->enqueued_at > kMaxHoldTime) {
      drop(pop(queue), kDropHoldTimeout);
    }
  }
  std::erase_if(shares_, [](const auto& entry) { return entry.second.byte_count == 0; });
  if (used_bytes_ == 0 && peak_bytes_ > kRetainedBytes) {
    memory_.release();
    peak_bytes_ = 0;
  }
}

}  // namespace overlay::datapath
