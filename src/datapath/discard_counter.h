#pragma once

#include <atomic>
#include <cstdint>

namespace overlay::datapath {

struct Discards {
  uint32_t frame_count = 0;
  uint32_t byte_count = 0;
  /// The growth of what the port has consumed, but neither delivered nor discarded yet.
  int32_t held_frame_change = 0;
  int32_t held_byte_change = 0;
};

/// Frames that a port has consumed without delivering them. Any thread may call it.
class DiscardCounter {
 public:
  void add_frame(uint32_t size) { value_ += uint64_t{1} << 32 | size; }
  /// Returns the frames since the previous call.
  Discards take_discards() {
    const uint64_t value = value_.load(std::memory_order_relaxed) == 0 ? 0 : value_.exchange(0);
    return {static_cast<uint32_t>(value >> 32), static_cast<uint32_t>(value)};
  }

 private:
  std::atomic<uint64_t> value_ = 0;
};

}  // namespace overlay::datapath
