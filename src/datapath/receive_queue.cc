#include "datapath/receive_queue.h"

#include <algorithm>
#include <array>

#include "datapath/port.h"

namespace overlay::datapath {

void ReceiveQueue::append_frames(std::span<SharedBytes> frames, protocol::Time now,
                                 const std::shared_ptr<const TooBigEvent>& too_big_event,
                                 wire::MacAddress sender) {
  const std::lock_guard lock(mutex_);
  size_t memory_size = 0;
  for (SharedBytes& bytes : frames) {
    frames_.push_back({now, std::move(bytes), too_big_event, sender});
    memory_size += frames_.back().get_memory_size();
  }
  memory_size_ += memory_size;
  frame_count_ = frames_.size();
}

void ReceiveQueue::prepend_frames(Frames frames) {
  const std::scoped_lock lock(removal_mutex_, mutex_);
  for (; !frames.empty(); frames.pop_back()) {
    memory_size_ += frames.back().get_memory_size();
    frames_.push_front(std::move(frames.back()));
  }
  copied_count_ = 0;
  frame_count_ = frames_.size();
}

ReceiveQueue::Frame ReceiveQueue::pop_frame() {
  Frame frame = std::move(frames_.front());
  frames_.pop_front();
  copied_count_ -= copied_count_ != 0 ? 1 : 0;
  memory_size_.fetch_sub(frame.get_memory_size(), std::memory_order_relaxed);
  return frame;
}

wire::Bytes ReceiveQueue::Reader::get_oldest_frame() const {
  const std::lock_guard lock(queue_->mutex_);
  return removal_lock_ && !queue_->frames_.empty() ? wire::Bytes(queue_->frames_.front().bytes)
                                                   : wire::Bytes();
}

void ReceiveQueue::Reader::remove_oldest_frame() {
  const std::lock_guard lock(queue_->mutex_);
  queue_->pop_frame();
  queue_->frame_count_ = queue_->frames_.size();
}

std::optional<size_t> ReceiveQueue::send_frames(size_t max_count, const Sender& sender,
                                                bool may_wait) {
  std::unique_lock removal_lock(removal_mutex_, std::defer_lock);
  if (may_wait) {
    removal_lock.lock();
  } else if (!removal_lock.try_lock()) {
    return std::nullopt;
  }
  std::unique_lock lock(mutex_);
  std::array<wire::Bytes, kBatchSize> batch;
  const size_t frame_count = std::min({max_count, batch.size(), frames_.size()});
  for (size_t index = 0; index < frame_count; ++index) {
    batch[index] = frames_[index].bytes;
  }
  // A send can take 100 microseconds, in which other workers must be able to read on.
  lock.unlock();
  const auto [sent_count, is_timed_out] =
      frame_count == 0 ? SendResult{} : sender(std::span(batch).first(frame_count));
  lock.lock();
  if (sent_count != 0) {
    accepted_until = frames_[sent_count - 1].enqueued_at;
  }
  for (size_t index = 0; index < sent_count; ++index) {
    pop_frame();
  }
  is_stalled = sent_count < frame_count && !is_timed_out;
  // Only now may another worker find the queue empty and send directly.
  frame_count_ = frames_.size();
  return sent_count;
}

ReceiveQueue::Frames ReceiveQueue::take_frames(const std::function<bool(const Frame&)>& predicate) {
  const std::lock_guard removal_lock(removal_mutex_);
  const std::lock_guard lock(mutex_);
  Frames taken;
  while (!frames_.empty() && predicate(frames_.front())) {
    taken.push_back(pop_frame());
  }
  frame_count_ = frames_.size();
  return taken;
}

void ReceiveQueue::remove_frames(const std::function<bool(const Frame&)>& predicate) {
  const std::lock_guard removal_lock(removal_mutex_);
  const std::lock_guard lock(mutex_);
  std::erase_if(frames_, [&](const Frame& frame) {
    const bool is_removed = predicate(frame);
    memory_size_ -= is_removed ? frame.get_memory_size() : 0;
    copied_count_ = is_removed ? 0 : copied_count_;
    return is_removed;
  });
  frame_count_ = frames_.size();
}

size_t ReceiveQueue::extend_copy(size_t max_count, const Visitor& visit) {
  const std::lock_guard lock(mutex_);
  const size_t first_index = copied_count_;
  for (; copied_count_ < std::min(first_index + max_count, frames_.size()); ++copied_count_) {
    visit(frames_[copied_count_]);
  }
  return first_index;
}

size_t ReceiveQueue::visit_uncopied_frames(const Visitor& visit) const {
  const std::lock_guard lock(mutex_);
  for (size_t index = copied_count_; index < frames_.size(); ++index) {
    visit(frames_[index]);
  }
  return copied_count_;
}

void ReceiveQueue::forget_copy() {
  const std::lock_guard lock(mutex_);
  copied_count_ = 0;
}

void ReceiveQueue::update_copy(size_t kept_count, Frames frames) {
  const std::scoped_lock lock(removal_mutex_, mutex_);
  while (frames_.size() > kept_count) {
    pop_frame();
  }
  for (Frame& frame : frames) {
    memory_size_ += frame.get_memory_size();
    frames_.push_back(std::move(frame));
  }
  frame_count_ = frames_.size();
}

std::shared_ptr<ReceiveQueue> ReceiveQueues::get_or_create(VmKey vm) {
  const std::lock_guard lock(mutex_);
  std::erase_if(queues_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<ReceiveQueue> queue = queues_[vm].lock();
  if (!queue) {
    queues_[vm] = queue = std::make_shared<ReceiveQueue>();
  }
  return queue;
}

std::map<VmKey, std::shared_ptr<ReceiveQueue>> ReceiveQueues::list_queues() {
  const std::lock_guard lock(mutex_);
  std::map<VmKey, std::shared_ptr<ReceiveQueue>> queues;
  for (const auto& [vm, entry] : queues_) {
    if (std::shared_ptr<ReceiveQueue> queue = entry.lock()) {
      queues.emplace(vm, std::move(queue));
    }
  }
  return queues;
}

}  // namespace overlay::datapath
