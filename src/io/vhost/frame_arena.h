#pragma once

#include <memory>

#include "datapath/port.h"
#include "io/link.h"

namespace overlay::io::vhost {

/// Room for the frames of one batch that are not contiguous in guest memory.
class FrameArena {
 public:
  bool is_full() const { return used_size_ + datapath::kMaxGuestFrameSize > kCapacity; }
  /// The arena is not full, and `size` is at most datapath::kMaxGuestFrameSize.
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
