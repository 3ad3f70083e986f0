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
    ::eventfd_write(event_.get(), 1);
  }
}

void TaskQueue::run_tasks() {
  std::vector<Task> tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(tasks_);
  }
  for (const Task& task : tasks) {
    task();
  }
}

}  // namespace overlay::daemon
