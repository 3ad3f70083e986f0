#include "datapath/hold_pool.h"

#include <algorithm>
#include <map>

#include "wire/directed_copy.h"

namespace overlay::datapath {
namespace {

/// An eviction scans every held frame, so it frees this fraction of the capacity at once.
constexpr size_t kEvictionDivisor = 16;
constexpr size_t kRetainedBytes = size_t{256} << 10;

size_t get_allocation_size(const HeldFrame& frame) { return sizeof(HeldFrame) + frame.size; }

}  // namespace

HoldPool::HoldPool(size_t capacity_bytes, Counters& counters)
    : capacity_bytes_(capacity_bytes),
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
                .size = static_cast<uint32_t>(size)};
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
  std::array<uint8_t, wire::kMaxFrameSize + wire::kDirectedTrailerSize> buffer;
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
  frame->next = nullptr;
  if (queue.empty()) {
    queue.index_ = queues_.size();
    queues_.push_back(&queue);
    queue.head_ = frame;
  } else {
    queue.tail_->next = frame;
  }
  queue.tail_ = frame;
  if (used_bytes_ > capacity_bytes_) {
    evict();
  }
}

HeldFrame* HoldPool::pop(HoldQueue& queue) {
  HeldFrame* frame = queue.head_;
  queue.head_ = frame->next;
  if (queue.empty()) {
    unregister(queue);
  }
  return frame;
}

void HoldPool::unregister(HoldQueue& queue) {
  queues_.back()->index_ = queue.index_;
  queues_[queue.index_] = queues_.back();
  queues_.pop_back();
}

void HoldPool::drop(HeldFrame* frame, Counter reason) {
  ++counters_[frame->encapsulation ? reason : kDropPortOverflow];
  free(frame);
}

void HoldPool::clear(HoldQueue& queue, Counter reason) {
  while (!queue.empty()) {
    drop(pop(queue), reason);
  }
}

void HoldPool::drop_if(HoldQueue& queue, const Predicate& predicate, Counter reason) {
  if (queue.empty()) {
    return;
  }
  for (HeldFrame** link = &queue.head_; *link != nullptr;) {
    HeldFrame* frame = *link;
    if (predicate(*frame)) {
      *link = frame->next;
      drop(frame, reason);
    } else {
      queue.tail_ = frame;
      link = &frame->next;
    }
  }
  if (queue.empty()) {
    unregister(queue);
  }
}

void HoldPool::drop_if(const Predicate& predicate, Counter reason) {
  // Backward, because an emptied queue is replaced by the last one.
  for (size_t index = queues_.size(); index-- > 0;) {
    drop_if(*queues_[index], predicate, reason);
  }
}

void HoldPool::evict() {
  // Frames that a VM sends and frames that wait for its guest are separate shares.
  using Share = std::pair<VmKey, bool>;
  const auto get_share = [](const HeldFrame& frame) {
    return Share{frame.owner, frame.encapsulation != nullptr};
  };
  const auto visit_frames = [&](const auto& visit) {
    for (const HoldQueue* queue : queues_) {
      for (const HeldFrame* frame = queue->head_; frame != nullptr; frame = frame->next) {
        visit(*frame);
      }
    }
  };

  std::map<Share, size_t> share_bytes;
  visit_frames(
      [&](const HeldFrame& frame) { share_bytes[get_share(frame)] += get_allocation_size(frame); });
  const auto [victim, victim_bytes] =
      *std::ranges::max_element(share_bytes, {}, [](const auto& entry) { return entry.second; });

  std::vector<std::pair<protocol::Time, size_t>> ages;
  visit_frames([&, victim = victim](const HeldFrame& frame) {
    if (get_share(frame) == victim) {
      ages.emplace_back(frame.enqueued_at, get_allocation_size(frame));
    }
  });
  std::ranges::sort(ages);
  const size_t target_bytes = std::min(capacity_bytes_ / kEvictionDivisor, victim_bytes / 2);
  auto newest_evicted = ages.begin();
  for (size_t bytes = newest_evicted->second; bytes < target_bytes;) {
    bytes += (++newest_evicted)->second;
  }
  drop_if(
      [&, victim = victim](const HeldFrame& frame) {
        return frame.enqueued_at <= newest_evicted->first && get_share(frame) == victim;
      },
      kDropHoldOverflow);
}

void HoldPool::expire(protocol::Time now) {
  for (size_t index = queues_.size(); index-- > 0;) {
    HoldQueue& queue = *queues_[index];
    while (!queue.empty() && now - queue.head_->enqueued_at > kMaxHoldTime) {
      drop(pop(queue), kDropHoldTimeout);
    }
  }
  if (used_bytes_ == 0 && peak_bytes_ > kRetainedBytes) {
    memory_.release();
    peak_bytes_ = 0;
  }
}

}  // namespace overlay::datapath
