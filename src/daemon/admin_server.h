#pragma once

#include <map>
#include <memory>

#include "daemon/admin_channel.h"
#include "daemon/event_loop.h"

namespace overlay::daemon {

/// A client's connection. It expires once the client has closed it.
using AdminConnection = std::weak_ptr<AdminChannel>;

/// Returns false if the client has gone.
bool send_response(const AdminConnection& connection, const admin::Response& response,
                   const DescriptorList& descriptors = {});
void send_error(const AdminConnection& connection, const std::string& error,
                bool is_retryable = false);

/// Accepts connections from root and from the daemon's own user, and reads their requests.
class AdminServer {
 public:
  struct Callbacks {
    /// An std::runtime_error other than ExitError becomes the response.
    std::function<void(const admin::Request&, const AdminConnection&)> on_request;
    Task on_connection_closed;
  };

  /// `listener` is non-blocking, and must outlive the server.
  AdminServer(EventLoop& loop, int listener, Callbacks callbacks);

 private:
  struct Client {
    std::shared_ptr<AdminChannel> channel;
    io::Poller::Watch watch;
  };

  void accept_clients();
  void read_request(int socket);

  EventLoop& loop_;
  int listener_;
  Callbacks callbacks_;
  io::Poller::Watch listener_watch_;
  std::map<int, Client> clients_;
};

}  // namespace overlay::daemon
