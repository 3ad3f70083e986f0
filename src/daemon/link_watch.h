// Keeps the isolation of TAP devices in step with the kernel's devices and addresses.
#pragma once

#include "daemon/event_loop.h"
#include "io/tap/persistent_isolation.h"

namespace overlay::daemon {

class LinkWatch {
 public:
  /// `follow_devices` runs after each change, and `on_rules_written` after each update that leaves
  /// rules or finds the host adopted.
  LinkWatch(EventLoop& loop, io::tap::PersistentIsolation isolation, Task follow_devices,
            Task on_rules_written);

  /// Call it about once a second.
  void update_isolation();
  bool may_have_rules() const { return isolation_.may_have_rules(); }
  bool is_host_adopted() const;
  const io::LinkTable& get_links() const { return links_; }

 private:
  void schedule_check();
  void check_links();

  Task follow_devices_;
  Task on_rules_written_;
  io::LinkTable links_;
  io::tap::PersistentIsolation isolation_;
  std::string error_;
  protocol::Time next_check_time_;
  EventLoop::Timer timer_;
  io::Poller::Watch watch_;
};

}  // namespace overlay::daemon
