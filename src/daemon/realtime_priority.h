#pragma once

#include <pthread.h>

#include <vector>

#include "daemon/data_plane.h"

namespace overlay::daemon {

/// While it exists, threads of the normal scheduling class run at the lowest real-time priority. A
/// handover's pause passes through four threads, and each would otherwise queue for a CPU. Without
/// CAP_SYS_NICE or RLIMIT_RTPRIO it has no effect.
class RealtimePriority {
 public:
  /// Raises the calling thread and `other_threads`, which must outlive this object.
  explicit RealtimePriority(std::vector<pthread_t> other_threads);
  RealtimePriority(const RealtimePriority&) = delete;
  RealtimePriority& operator=(const RealtimePriority&) = delete;
  ~RealtimePriority();

 private:
  std::vector<pthread_t> raised_threads_;
};

inline std::vector<pthread_t> get_worker_threads(DataPlane& data_plane) {
  return data_plane.collect_from_workers([](Worker&) { return ::pthread_self(); });
}

}  // namespace overlay::daemon
