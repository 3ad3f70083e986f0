#pragma once

#include <list>
#include <mutex>

#include "lab/fabric/fabric.h"

namespace overlay::fabric {

/// The JSON-lines control socket.
class ControlServer {
 public:
  explicit ControlServer(std::filesystem::path path);
  ~ControlServer();

  /// Serves clients until `fabric` is stopped by a command or `signal_descriptor` is readable.
  void serve_clients(Fabric& fabric, int signal_descriptor);
  /// Queues `event` for every client. Any thread may call it.
  void publish_event(const nlohmann::json& event);

 private:
  struct Client {
    common::FileDescriptor socket;
    std::string input;
    std::string output;
  };

  static void read_commands(Client& client, Fabric& fabric);
  static void write_output(Client& client);

  std::filesystem::path path_;
  common::FileDescriptor listener_;
  common::FileDescriptor wakeup_;
  std::list<Client> clients_;
  std::mutex events_mutex_;
  std::string events_;
};

}  // namespace overlay::fabric
