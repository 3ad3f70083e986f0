// Keeps the isolation of TAP devices in step with the kernel's devices and addresses.
#pragma once

#include "daemon/event_loop.h"
#include "io/tap/persistent_isolation.h"

namespace overlay::daemon {

class LinkWatch {
 public:
  /// `follow_devices` runs after each change.
  LinkWatch(EventLoop& loop, Task follow_devices);

  /// Call it about once a second.
  void update_isolation();

 private:
  void schedule_check();
  void check_links();

  Task follow_devices_;
  io::LinkTable links_;
  io::tap::PersistentIsolation isolation_;
  std::string error_;
  protocol::Time next_check_time_;
  EventLoop::Timer timer_;
  io::Poller::Watch watch_;
};

}  // namespace overlay::daemon
