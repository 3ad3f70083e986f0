#pragma once

#include <cstdint>
#include <utility>

#include "protocol/time.h"

namespace overlay::protocol {

/// Tells whether a peer has had 1,000 frames a second within the last minute, and with them a
/// noticeable share of its worker's frames. Many peers with a small share each already cover the
/// underlay's paths with one port each, and every further port costs memory and time in each
/// report.
class RateThreshold {
 public:
  bool is_exceeded(Time now) const { return now < exceeded_until_; }
  Time get_exceeded_until() const { return exceeded_until_; }
  void set_exceeded_until(Time time) { exceeded_until_ = time; }

  /// `total_count` is the worker's count of frames for all peers.
  void add_frames(uint32_t frame_count, uint64_t total_count, Time now) {
    frame_count_ += frame_count;
    const Duration elapsed = now - window_start_;
    if (frame_count_ < kWindowFrameCount && elapsed < kWindowFrameCount * kMaxFrameInterval) {
      return;
    }
    const auto total_increase =
        static_cast<int64_t>(total_count - std::exchange(total_count_, total_count));
    if (elapsed <= frame_count_ * kMaxFrameInterval &&
        total_increase <= frame_count_ * kMaxShareDivisor) {
      exceeded_until_ = now + kMemory;
    }
    window_start_ = now;
    frame_count_ = 0;
  }

 private:
  /// More than a burst.
  static constexpr int64_t kWindowFrameCount = 512;
  static constexpr Duration kMaxFrameInterval = std::chrono::milliseconds(1);
  static constexpr int64_t kMaxShareDivisor = 32;
  static constexpr Duration kMemory = std::chrono::seconds(60);

  Time window_start_ = kDistantPast;
  Time exceeded_until_ = kDistantPast;
  int64_t frame_count_ = 0;
  /// At `window_start_`.
  uint64_t total_count_ = 0;
};

}  // namespace overlay::protocol
