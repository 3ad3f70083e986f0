#pragma once

#include <memory>

#include "datapath/port.h"
#include "io/link.h"

namespace overlay::io::vhost {

/// Room for the frames of one batch that cannot be read or written in guest memory.
class FrameArena {
 public:
  bool has_room(size_t size) const { return used_size_ + size <= kCapacity; }
  /// Requires has_room(size), which an empty arena has for datapath::kMaxGuestFrameSize.
  uint8_t* allocate_frame(size_t size) {
    if (!storage_) {
      storage_ = std::make_unique_for_overwrite<uint8_t[]>(kCapacity);
    }
    used_size_ += size;
    return storage_.get() + used_size_ - size;
  }
  void clear() { used_size_ = 0; }

 private:
  static constexpr size_t kCapacity = size_t{128} << 10;

  std::unique_ptr<uint8_t[]> storage_;
  size_t used_size_ = 0;
};

}  // namespace overlay::io::vhost
