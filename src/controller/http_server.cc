#include "controller/http_server.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <openssl/crypto.h>

#include "common/file.h"
#include "common/http_listener.h"
#include "common/toml_reader.h"
#include "controller/dashboard.h"
#include "controller/dashboard_assets.h"
#include "controller/identity.h"
#include "controller/metrics.h"

namespace overlay::controller {
namespace {

constexpr size_t kMinTokenLength = 16;
constexpr size_t kThreadCount = 8;
constexpr std::chrono::seconds kRequestTimeout(5);

bool is_authorized(const httplib::Request& request, const std::string& token) {
  const std::string header = request.get_header_value("Authorization");
  const std::string credential = header.substr(header.find(' ') + 1);
  std::string presented;
  if (header.starts_with("Bearer ")) {
    presented = credential;
  } else if (header.starts_with("Basic ") && absl::Base64Unescape(credential, &presented)) {
    presented.erase(0, presented.find(':') + 1);
  }
  return presented.size() == token.size() &&
         CRYPTO_memcmp(presented.data(), token.data(), token.size()) == 0;
}

std::optional<DashboardQuery> parse_dashboard_query(const httplib::Request& request) {
  DashboardQuery query = {.pair_search = request.get_param_value("pair_search"),
                          .host_search = request.get_param_value("host_search")};
  if (request.has_param("row") || request.has_param("column")) {
    auto& [row, column] = query.zoom_origin.emplace();
    if (!absl::SimpleAtoi(request.get_param_value("row"), &row) ||
        !absl::SimpleAtoi(request.get_param_value("column"), &column)) {
      return std::nullopt;
    }
  }
  return query;
}

std::string read_token(const std::filesystem::path& path) {
  std::string token(absl::StripAsciiWhitespace(common::read_file(path)));
  if (token.size() < kMinTokenLength) {
    throw common::InputError(fmt::format("{}: the token has {} characters; the minimum is {}",
                                         path.string(), token.size(), kMinTokenLength));
  }
  return token;
}

}  // namespace

HttpServer::HttpServer(Replica& replica, const common::Endpoint& endpoint,
                       const std::filesystem::path& credentials_directory)
    : server_(std::make_unique<common::HttpListener>(kThreadCount, kRequestTimeout)) {
  if (!common::is_loopback(endpoint)) {
    server_->enable_tls(credentials_directory / kCertificateFileName,
                        credentials_directory / kKeyFileName);
  }
  // The library's default is SO_REUSEPORT, which would let two replicas share a port unnoticed.
  server_->set_socket_options([](int socket) {
    const int is_enabled = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  });
  server_->set_default_headers({{"Content-Security-Policy", "default-src 'self'; img-src data:"},
                                {"X-Content-Type-Options", "nosniff"},
                                {"Cache-Control", "no-store"}});
  server_->set_pre_routing_handler(
      [token = read_token(credentials_directory / kDashboardTokenFileName)](
          const httplib::Request& request, httplib::Response& response) {
        if (is_authorized(request, token)) {
          return httplib::Server::HandlerResponse::Unhandled;
        }
        response.status = 401;
        // A browser answers a Basic challenge with a prompt, and withholds the status from a
        // script.
        response.set_header("WWW-Authenticate", request.has_header("X-Requested-With")
                                                    ? "Bearer realm=\"Overlay\""
                                                    : "Basic realm=\"Overlay\"");
        response.set_content("The password is the content of dashboard.token.\n", "text/plain");
        return httplib::Server::HandlerResponse::Handled;
      });

  const auto add_route = [&](const char* pattern, const char* content_type, auto make_content) {
    server_->Get(pattern, [=](const httplib::Request&, httplib::Response& response) {
      response.set_content(make_content(), content_type);
    });
  };
  add_route("/", "text/html; charset=utf-8", [] { return kDashboardHtml; });
  add_route(R"(/dashboard\.css)", "text/css; charset=utf-8", [] { return kDashboardCss; });
  add_route(R"(/dashboard\.js)", "text/javascript; charset=utf-8", [] { return kDashboardJs; });
  server_->Get("/api/dashboard", [&replica](const httplib::Request& request,
                                            httplib::Response& response) {
    if (const std::optional<DashboardQuery> query = parse_dashboard_query(request)) {
      response.set_content(make_dashboard_json(replica, *query), "application/json; charset=utf-8");
    } else {
      response.status = 400;
      response.set_content("row and column must both be integers.\n", "text/plain");
    }
  });
  add_route("/metrics", "text/plain; version=0.0.4; charset=utf-8",
            [&replica] { return format_metrics(replica); });

  if (!server_->start_listening(endpoint)) {
    throw std::runtime_error(fmt::format("cannot listen on {}:{}", endpoint.host, endpoint.port));
  }
}

HttpServer::~HttpServer() = default;

}  // namespace overlay::controller
