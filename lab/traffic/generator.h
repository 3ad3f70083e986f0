#pragma once

#include <functional>
#include <map>

#include "lab/traffic/event_streams.h"
#include "lab/traffic/guest_set.h"

namespace overlay::traffic {

struct GeneratorOptions {
  std::filesystem::path control_socket;
  std::filesystem::path result_file;
  Nanoseconds clock_offset = 0;
  /// The shortest time between two rounds of sending and polling. By default it follows the rate.
  std::optional<Nanoseconds> poll_interval;
  bool use_hugepages = false;
};

/// The event loop and the control protocol of overlay-traffic.
class Generator {
 public:
  /// Listens on the control socket, and takes over SIGTERM and SIGINT.
  Generator(const Plan& plan, GeneratorOptions options);

  /// Returns once the result file is written.
  void run_until_finished();

 private:
  /// Yields the reply of a command once the command is in effect.
  using PendingReply = std::function<std::optional<Json>()>;
  struct Client {
    LineReader reader;
    PendingReply pending_reply;
  };

  Nanoseconds get_poll_interval() const;
  void send_due_frames();
  void wait_for_events();
  void dispatch_event(uint64_t token);
  void accept_clients();
  /// Returns false if the client must be removed.
  bool serve_client(Client& client);
  PendingReply start_command(const Json& command);
  Json execute_command(const std::string& name, const Json& command);
  void write_result();

  const Plan& plan_;
  GeneratorOptions options_;
  ReferenceClock clock_;
  common::FileDescriptor epoll_;
  common::FileDescriptor listener_;
  common::FileDescriptor signals_;
  Sender sender_;
  Receiver receiver_;
  GuestSet guests_;
  EventStreams event_streams_;
  /// By socket descriptor.
  std::map<int, Client> clients_;
  Nanoseconds round_start_time_ = 0;
  size_t pending_reply_count_ = 0;
  bool is_finished_ = false;
};

}  // namespace overlay::traffic
