#include "daemon/metrics_server.h"

#include <fmt/format.h>
#include <httplib.h>

#include <future>

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

/// Limits each wait of a request, and so the time that a request can delay the process's exit.
constexpr std::chrono::seconds kTimeout = 1s;
constexpr size_t kThreadCount = 2;

}  // namespace

MetricsServer::MetricsServer(const common::Endpoint& address, EventLoop& loop,
                             const std::function<std::string()>& format_metrics)
    : server_(std::make_unique<httplib::Server>()) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
  server_->set_keep_alive_max_count(1)
      .set_keep_alive_timeout(kTimeout.count())
      .set_read_timeout(kTimeout)
      .set_write_timeout(kTimeout)
      .set_payload_max_length(0);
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
  if (!server_->bind_to_port(address.host, address.port)) {
    throw std::runtime_error(
        fmt::format("cannot listen on metrics_address {}:{}", address.host, address.port));
  }
  thread_ = std::thread([this] {
    server_->listen_after_bind();
    has_stopped_ = true;
  });
}

MetricsServer::~MetricsServer() {
  // stop() has no effect before the thread has started listening.
  while (!server_->is_running() && !has_stopped_) {
    std::this_thread::sleep_for(1ms);
  }
  server_->stop();
  thread_.join();
}

}  // namespace overlay::daemon
