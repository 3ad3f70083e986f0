#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <vector>

#include "common/file_descriptor.h"
#include "io/poller.h"

namespace overlay::daemon {

using Task = std::function<void()>;

/// Runs tasks from any thread, in order, within a poller's dispatch_events().
class TaskQueue {
 public:
  explicit TaskQueue(io::Poller& poller);
  void post_task(Task task);
  /// For tasks only. While it is set, the poller's dispatch_events() runs nothing but tasks, and
  /// does not return.
  void set_exclusive(bool is_exclusive) { is_exclusive_ = is_exclusive; }

 private:
  void run_tasks();

  std::mutex mutex_;
  std::condition_variable task_posted_;
  std::vector<Task> tasks_;
  bool is_exclusive_ = false;
  common::FileDescriptor event_;
  io::Poller::Watch watch_;
};

}  // namespace overlay::daemon
