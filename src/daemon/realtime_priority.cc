#include "daemon/realtime_priority.h"

namespace overlay::daemon {
namespace {

bool set_policy(pthread_t thread, int policy) {
  const sched_param parameters = {.sched_priority = ::sched_get_priority_min(policy)};
  return ::pthread_setschedparam(thread, policy, &parameters) == 0;
}

}  // namespace

RealtimePriority::RealtimePriority(std::vector<pthread_t> other_threads) {
  // First to be raised and last to be lowered, so that a busy worker cannot keep it from a CPU.
  other_threads.insert(other_threads.begin(), ::pthread_self());
  for (const pthread_t thread : other_threads) {
    int policy = 0;
    sched_param parameters = {};
    if (::pthread_getschedparam(thread, &policy, &parameters) == 0 && policy == SCHED_OTHER &&
        set_policy(thread, SCHED_RR)) {
      raised_threads_.push_back(thread);
    }
  }
}

RealtimePriority::~RealtimePriority() {
  for (; !raised_threads_.empty(); raised_threads_.pop_back()) {
    set_policy(raised_threads_.back(), SCHED_OTHER);
  }
}

}  // namespace overlay::daemon
