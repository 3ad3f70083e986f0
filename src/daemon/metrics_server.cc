#include "daemon/metrics_server.h"

#include <fmt/format.h>

#include <future>

#include "common/http_listener.h"

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

/// For a client's request, and for the control thread's answer to it.
constexpr std::chrono::seconds kTimeout = 1s;
constexpr size_t kThreadCount = 2;

}  // namespace

MetricsServer::MetricsServer(const common::Endpoint& address, EventLoop& loop,
                             const std::function<std::string()>& format_metrics)
    : server_(std::make_unique<common::HttpListener>(kThreadCount, kTimeout)) {
  server_->Get("/metrics", [&loop, format_metrics](const auto&, httplib::Response& response) {
    auto task = std::make_shared<std::packaged_task<std::string()>>(format_metrics);
    std::future<std::string> text = task->get_future();
    loop.post_task([task] { (*task)(); });
    if (text.wait_for(kTimeout) == std::future_status::ready) {
      response.set_content(text.get(), "text/plain; version=0.0.4; charset=utf-8");
    } else {
      response.status = 503;
    }
  });
  if (!server_->start_listening(address)) {
    throw std::runtime_error(
        fmt::format("cannot listen on metrics_address {}:{}", address.host, address.port));
  }
}

MetricsServer::~MetricsServer() = default;

}  // namespace overlay::daemon
