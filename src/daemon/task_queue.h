#pragma once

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

 private:
  void run_tasks();

  std::mutex mutex_;
  std::vector<Task> tasks_;
  common::FileDescriptor event_;
  io::Poller::Watch watch_;
};

}  // namespace overlay::daemon
