#include "daemon/admin_server.h"

#include <spdlog/spdlog.h>

#include "common/unix_socket.h"
#include "daemon/exit_status.h"
#include "daemon/status_report.h"

namespace overlay::daemon {
namespace {

constexpr size_t kMaxClientCount = 64;

}  // namespace

bool send_response(const AdminConnection& connection, const admin::Response& response,
                   const DescriptorList& descriptors) {
  try {
    if (const auto channel = connection.lock()) {
      channel->send_message(response, descriptors);
      return true;
    }
  } catch (const std::system_error& error) {
    spdlog::warn("cannot answer an admin request: {}", error.what());
  }
  return false;
}

void send_error(const AdminConnection& connection, const std::string& error, bool is_retryable) {
  admin::Response response;
  response.set_error(replace_invalid_utf8(error));
  response.set_is_retryable(is_retryable);
  send_response(connection, response);
}

AdminServer::AdminServer(EventLoop& loop, int listener, Callbacks callbacks)
    : loop_(loop),
      listener_(listener),
      callbacks_(std::move(callbacks)),
      listener_watch_(loop.watch_descriptor(
          listener_, [this] { accept_clients(); }, io::Poller::Trigger::kEdge)) {}

void AdminServer::accept_clients() {
  while (common::FileDescriptor socket{
      ::accept4(listener_, nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK)}) {
    const int descriptor = socket.get();
    const uid_t user = common::get_peer_credentials(descriptor).uid;
    if ((user == 0 || user == ::geteuid()) && clients_.size() < kMaxClientCount) {
      clients_.emplace(descriptor, Client{std::make_shared<AdminChannel>(std::move(socket)),
                                          loop_.watch_descriptor(descriptor, [this, descriptor] {
                                            read_request(descriptor);
                                          })});
    }
  }
}

void AdminServer::read_request(int socket) {
  const AdminConnection connection = clients_.at(socket).channel;
  admin::Request request;
  try {
    clients_.at(socket).channel->receive_message(request, {});
  } catch (const std::runtime_error&) {
    clients_.erase(socket);
    callbacks_.on_connection_closed();
    return;
  }
  if (request.version() != kAdminVersion) {
    send_error(connection, fmt::format("the request has version {}, expected {}", request.version(),
                                       kAdminVersion));
    return;
  }
  try {
    callbacks_.on_request(request, connection);
  } catch (const ExitError&) {
    throw;
  } catch (const std::runtime_error& error) {
    send_error(connection, error.what());
  }
}

}  // namespace overlay::daemon
