#pragma once

#include <utility>
#include <vector>

#include "protocol/time.h"
#include "wire/bytes.h"

namespace overlay::io::ethernet {

/// Frames in one growing buffer, which is reused so that a frame costs no allocation.
class FrameQueue {
 public:
  bool is_empty() const { return next_entry_ == entries_.size(); }
  size_t get_frame_count() const { return entries_.size() - next_entry_; }
  size_t get_byte_count() const {
    return is_empty() ? 0 : bytes_.size() - entries_[next_entry_].offset;
  }

  /// `index` counts from the oldest frame. The result stays valid until the next append.
  wire::Bytes get_frame(size_t index) const {
    const Entry& entry = entries_[next_entry_ + index];
    return {bytes_.data() + entry.offset, entry.size};
  }
  protocol::Time get_queue_time(size_t index) const { return entries_[next_entry_ + index].time; }

  /// Returns room for the frame.
  uint8_t* append_frame(size_t size, protocol::Time time = {}) {
    if (next_entry_ > 0 && next_entry_ >= get_frame_count()) {
      compact_storage();
    }
    entries_.push_back({bytes_.size(), size, time});
    bytes_.resize(bytes_.size() + size);
    return bytes_.data() + entries_.back().offset;
  }
  uint8_t* append_copy(wire::Bytes frame, protocol::Time time = {}) {
    return static_cast<uint8_t*>(
        std::memcpy(append_frame(frame.size(), time), frame.data(), frame.size()));
  }

  void remove_oldest(size_t count) { next_entry_ += count; }
  /// Returns the number of frames removed.
  size_t remove_older_than(protocol::Time limit) {
    const size_t first_entry = next_entry_;
    while (!is_empty() && get_queue_time(0) < limit) {
      ++next_entry_;
    }
    return next_entry_ - first_entry;
  }

 private:
  struct Entry {
    size_t offset;
    size_t size;
    protocol::Time time;
  };

  void compact_storage() {
    const size_t removed_size = bytes_.size() - get_byte_count();
    bytes_.erase(bytes_.begin(), bytes_.begin() + removed_size);
    entries_.erase(entries_.begin(), entries_.begin() + std::exchange(next_entry_, 0));
    for (Entry& entry : entries_) {
      entry.offset -= removed_size;
    }
  }

  std::vector<uint8_t> bytes_;
  std::vector<Entry> entries_;
  size_t next_entry_ = 0;
};

}  // namespace overlay::io::ethernet
