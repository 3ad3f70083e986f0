#include "datapath/migration/retained_frames.h"

#include "datapath/migration/move_state_fields.h"

namespace overlay::datapath {
namespace {

constexpr size_t kMaxQueueSize = size_t{8} << 20;
constexpr size_t kMaxTotalSize = 4 * kMaxQueueSize;

}  // namespace

bool RetainedFrames::add_frame(VmKey vm, uint64_t version, wire::Bytes frame,
                               protocol::Time expires_at) {
  const std::scoped_lock lock(mutex_);
  Queue& queue = queues_[{vm, version}];
  if (queue.memory_size >= kMaxQueueSize || memory_size_ >= kMaxTotalSize) {
    return false;
  }
  const size_t size =
      queue.frames.emplace_back(Frame{expires_at, {frame.begin(), frame.end()}}).get_memory_size();
  queue.memory_size += size;
  memory_size_ += size;
  return true;
}

void RetainedFrames::take_frames(VmKey vm, uint64_t version, wire::TransferBatch& batch) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = queues_.extract({vm, version})) {
    memory_size_ -= entry.mapped().memory_size;
    for (Frame& frame : entry.mapped().frames) {
      batch.add_received_frames()->set_data(std::move(frame.bytes));
    }
  }
}

size_t RetainedFrames::discard_expired_frames(protocol::Time now) {
  const std::scoped_lock lock(mutex_);
  size_t discard_count = 0;
  for (auto& [key, queue] : queues_) {
    for (; !queue.frames.empty() && queue.frames.front().expires_at <= now; ++discard_count) {
      queue.memory_size -= queue.frames.front().get_memory_size();
      memory_size_ -= queue.frames.front().get_memory_size();
      queue.frames.pop_front();
    }
  }
  std::erase_if(queues_, [](const auto& entry) { return entry.second.frames.empty(); });
  return discard_count;
}

size_t RetainedFrames::get_memory_size() const {
  const std::scoped_lock lock(mutex_);
  return memory_size_;
}

void RetainedFrames::save(state::Engine& saved) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [key, queue] : queues_) {
    state::RetainedQueue& saved_queue = *saved.add_retained_queues();
    write_vm_key(key.first, *saved_queue.mutable_key());
    saved_queue.set_version(key.second);
    for (const Frame& frame : queue.frames) {
      saved_queue.add_frames(frame.bytes);
      saved_queue.add_expiry_times(protocol::write_time(frame.expires_at));
    }
  }
}

void RetainedFrames::restore(const state::Engine& saved) {
  for (const state::RetainedQueue& queue : saved.retained_queues()) {
    protocol::check_state(queue.frames_size() == queue.expiry_times_size(), "retained queue");
    for (int index = 0; index < queue.frames_size(); ++index) {
      const std::string& frame = queue.frames(index);
      add_frame(read_vm_key(queue.key()), queue.version(),
                {reinterpret_cast<const uint8_t*>(frame.data()), frame.size()},
                protocol::read_time(queue.expiry_times(index)));
    }
  }
}

}  // namespace overlay::datapath
