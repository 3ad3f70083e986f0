#include "io/ethernet/mailbox.h"

#include <sys/eventfd.h>

#include "common/system_error.h"

namespace overlay::io::ethernet {

Mailbox::Mailbox()
    : event_(common::check_descriptor(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "create eventfd")) {
}

void Mailbox::post_frames(FrameQueue& frames, uint32_t worker_index, uint64_t token) {
  std::unique_lock lock(mutex_);
  if (frames_.is_empty()) {
    std::swap(frames_, frames);
  }
  for (; !frames.is_empty(); frames.remove_oldest(1)) {
    frames_.append_copy(frames.get_frame(0));
  }
  tokens_[worker_index] = token;
  is_full_ = frames_.get_byte_count() >= kCapacityBytes;
  has_input_ = true;
  if (std::exchange(is_armed_, false)) {
    lock.unlock();
    ::eventfd_write(event_.get(), 1);
  }
}

void Mailbox::take_frames(FrameQueue& frames, Tokens& tokens) {
  if (has_input_) {
    const std::lock_guard lock(mutex_);
    std::swap(frames_, frames);
    tokens = tokens_;
    has_input_ = false;
    is_full_ = false;
  }
}

bool Mailbox::enable_notifications() {
  const std::lock_guard lock(mutex_);
  is_armed_ = !has_input_;
  return is_armed_;
}

FrameQueue Mailbox::copy_frames() const {
  const std::lock_guard lock(mutex_);
  return frames_;
}

}  // namespace overlay::io::ethernet
