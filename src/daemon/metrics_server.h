#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <thread>

#include "common/address.h"
#include "daemon/event_loop.h"

namespace httplib {
class Server;
}

namespace overlay::daemon {

/// Serves GET /metrics. The port is bound with SO_REUSEPORT, so both processes of a handover can.
class MetricsServer {
 public:
  /// `format_metrics` runs in `loop`. Throws std::runtime_error if `address` cannot be bound.
  MetricsServer(const common::Endpoint& address, EventLoop& loop,
                const std::function<std::string()>& format_metrics);
  ~MetricsServer();

 private:
  std::unique_ptr<httplib::Server> server_;
  std::atomic<bool> has_stopped_ = false;
  std::thread thread_;
};

}  // namespace overlay::daemon
