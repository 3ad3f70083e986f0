#pragma once

#include <filesystem>

#include "common/address.h"
#include "controller/replica.h"

namespace overlay::common {
class HttpListener;
}

namespace overlay::controller {

/// Serves the dashboard and /metrics, read-only, from its own threads. Every request needs the
/// dashboard token, as a bearer token or as the password of Basic authentication.
class HttpServer {
 public:
  HttpServer(Replica& replica, const common::Endpoint& endpoint,
             const std::filesystem::path& credentials_directory);
  ~HttpServer();

 private:
  std::unique_ptr<common::HttpListener> server_;
};

}  // namespace overlay::controller
