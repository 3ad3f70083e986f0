#include "daemon/task_queue.h"

#include <sys/eventfd.h>

#include "common/system_error.h"

namespace overlay::daemon {

// An edge-triggered eventfd reports every write, so it is never read.
TaskQueue::TaskQueue(io::Poller& poller)
    : event_(common::check_descriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      watch_(poller.watch_descriptor(event_.get(), io::Poller::Trigger::kEdge,
                                     [this] { run_tasks(); })) {}

void TaskQueue::post_task(Task task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  if (tasks_.size() == 1) {
    lock.unlock();
    task_posted_.notify_one();
    ::eventfd_write(event_.get(), 1);
  }
}

void TaskQueue::run_tasks() {
  do {
    std::unique_lock lock(mutex_);
    task_posted_.wait(lock, [this] { return !is_exclusive_ || !tasks_.empty(); });
    const std::vector<Task> tasks = std::exchange(tasks_, {});
    lock.unlock();
    for (const Task& task : tasks) {
      task();
    }
  } while (is_exclusive_);
}

}  // namespace overlay::daemon
