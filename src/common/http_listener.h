// An HTTP server for GET requests whose clients cannot take unbounded memory or time. cpp-httplib
// alone buffers lines and headers of any size, and limits only the wait for each read.
#pragma once

#include <httplib.h>

#include <chrono>
#include <filesystem>
#include <future>
#include <memory>

#include "common/address.h"

namespace overlay::common {

/// Serves one request on each connection. Set the handlers before start_listening().
class HttpListener final : public httplib::Server {
 public:
  /// A client has `request_timeout` to send its whole request.
  HttpListener(size_t thread_count, std::chrono::milliseconds request_timeout);
  /// Ends the open connections.
  ~HttpListener() override;

  /// Throws std::runtime_error if the files cannot be used.
  void enable_tls(const std::filesystem::path& certificate_file,
                  const std::filesystem::path& key_file);
  /// Returns false if `endpoint` cannot be bound.
  [[nodiscard]] bool start_listening(const Endpoint& endpoint);

 private:
  bool process_and_close_socket(socket_t socket) override;

  const std::chrono::milliseconds request_timeout_;
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> tls_context_{nullptr, SSL_CTX_free};
  std::future<bool> listener_;
};

}  // namespace overlay::common
