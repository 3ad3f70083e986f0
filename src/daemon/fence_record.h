// P3 at start: a new process does not know its predecessor's fences, and would deliver a fenced
// frame after newer ones. RUNTIME_DIRECTORY/fenced-until says how long it must wait.
#pragma once

#include <filesystem>
#include <mutex>

#include "protocol/time.h"

namespace overlay::daemon {

/// Use it only while holding the runtime directory's lock.
class FenceRecord {
 public:
  explicit FenceRecord(const std::filesystem::path& runtime_directory)
      : path_(runtime_directory / "fenced-until") {}

  /// How long from `now` a new process must wait.
  protocol::Duration compute_delay(protocol::Time now) const;
  /// Any thread. Records that fenced frames can arrive until `time`, and returns false if it fails.
  bool extend_until(protocol::Time time);

 private:
  std::filesystem::path path_;
  std::mutex mutex_;
  protocol::Time recorded_time_ = protocol::kDistantPast;
};

}  // namespace overlay::daemon
