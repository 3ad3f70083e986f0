#include "daemon/event_loop.h"

#include <algorithm>

namespace overlay::daemon {

EventLoop::Timer::Timer(EventLoop& loop, Task callback)
    : loop_(loop), callback_(std::move(callback)) {
  loop_.timers_.push_back(this);
}

EventLoop::Timer* EventLoop::find_earliest_timer() const {
  const auto timer = std::ranges::min_element(timers_, {}, &Timer::deadline_);
  return timer != timers_.end() && (*timer)->is_pending() ? *timer : nullptr;
}

void EventLoop::run_once() {
  Timer* timer = find_earliest_timer();
  poller_.dispatch_events(
      timer != nullptr ? std::max(timer->deadline_ - get_monotonic_time(), protocol::Duration{})
                       : protocol::Duration::max());
  timer = find_earliest_timer();
  if (timer != nullptr && timer->deadline_ <= get_monotonic_time()) {
    timer->cancel();
    timer->callback_();
  }
}

void EventLoop::run_forever() {
  while (true) {
    run_once();
  }
}

}  // namespace overlay::daemon
