#pragma once

#include <list>

#include "daemon/task_queue.h"
#include "protocol/time.h"

namespace overlay::daemon {

inline protocol::Time get_monotonic_time() { return std::chrono::steady_clock::now(); }

/// The control thread's loop. Other threads may call only post_task().
class EventLoop {
 public:
  /// A one-shot timer. Its callback may start it again, but must not destroy it.
  class Timer {
   public:
    Timer(EventLoop& loop, Task callback);
    Timer(const Timer&) = delete;
    Timer& operator=(const Timer&) = delete;
    ~Timer() { loop_.timers_.remove(this); }

    /// Replaces any pending deadline.
    void start(protocol::Duration delay) { deadline_ = get_monotonic_time() + delay; }
    void cancel() { deadline_ = protocol::kNever; }
    bool is_pending() const { return deadline_ != protocol::kNever; }

   private:
    friend class EventLoop;
    EventLoop& loop_;
    Task callback_;
    protocol::Time deadline_ = protocol::kNever;
  };

  void post_task(Task task) { tasks_.post_task(std::move(task)); }
  [[nodiscard]] io::Poller::Watch watch_descriptor(
      int descriptor, Task callback, io::Poller::Trigger trigger = io::Poller::Trigger::kLevel) {
    return poller_.watch_descriptor(descriptor, trigger, std::move(callback));
  }

  io::Poller& get_poller() { return poller_; }

  /// Returns once a callback throws, by passing the exception on.
  [[noreturn]] void run_forever();
  /// Waits for and runs one round of callbacks.
  void run_once();

 private:
  Timer* find_earliest_timer() const;

  io::Poller poller_;
  TaskQueue tasks_{poller_};
  std::list<Timer*> timers_;
};

}  // namespace overlay::daemon
