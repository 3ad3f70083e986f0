#pragma once

#include <algorithm>

#include "protocol/time.h"

namespace overlay::daemon {

/// Decides whether an idle worker keeps polling or sleeps. Frames earn polling time, and time
/// without frames spends it. A worker under heavy load therefore never sleeps, and one under light
/// load wastes at most kCreditPerFrame for each frame, however the frames are spaced.
class PollBudget {
 public:
  static constexpr protocol::Duration kCreditPerFrame = std::chrono::microseconds(1);
  /// Less credit than this does not pay for another round of polls.
  static constexpr protocol::Duration kMinimumCredit = std::chrono::microseconds(3);

  explicit PollBudget(protocol::Duration limit) : limit_(limit) {}

  void on_frames(size_t frame_count) {
    credit_ = std::min(limit_, credit_ + kCreditPerFrame * static_cast<int64_t>(frame_count));
  }
  void on_idle(protocol::Duration duration) { credit_ -= std::min(credit_, duration); }
  bool allows_polling() const { return credit_ >= kMinimumCredit; }

 private:
  protocol::Duration limit_;
  protocol::Duration credit_{};
};

}  // namespace overlay::daemon
