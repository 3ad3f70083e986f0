#pragma once

#include <functional>
#include <memory>

#include "common/address.h"
#include "daemon/event_loop.h"

namespace overlay::common {
class HttpListener;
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
  std::unique_ptr<common::HttpListener> server_;
};

}  // namespace overlay::daemon
