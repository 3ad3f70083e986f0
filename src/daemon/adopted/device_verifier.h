// Runs bridge::check_devices() on a thread of its own, so that the control thread of a host on
// which nothing changes never waits for the RTNL lock. Its functions belong to the control thread.
#pragma once

#include "bridge/device_check.h"
#include "daemon/loop_thread.h"

namespace overlay::daemon {

class DeviceVerifier {
 public:
  using ResultHandler = std::function<void(const bridge::DeviceCheckResult&)>;

  /// `on_result` runs in `loop`.
  DeviceVerifier(EventLoop& loop, ResultHandler on_result)
      : loop_(loop), on_result_(std::move(on_result)), thread_(loop) {}

  bool is_busy() const { return is_busy_; }

  /// It must not be busy. Throws std::runtime_error.
  void start_check(std::vector<bridge::ExpectedDevice> devices) {
    if (!netlink_) {
      netlink_.emplace();
    }
    is_busy_ = true;
    thread_.start();
    thread_.get_loop().post_task([this, devices = std::move(devices)] {
      loop_.post_task([this, result = check_devices(*netlink_, devices)] {
        is_busy_ = false;
        on_result_(result);
      });
    });
  }

 private:
  EventLoop& loop_;
  ResultHandler on_result_;
  bool is_busy_ = false;
  /// Only `thread_` uses it.
  std::optional<bridge::Netlink> netlink_;
  LoopThread thread_;
};

}  // namespace overlay::daemon
