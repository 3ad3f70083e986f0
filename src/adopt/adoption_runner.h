// Runs `take-over` and `hand-back` for a controller, one at a time. Each is a process of its own,
// so that the agent keeps reporting ports meanwhile.
#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "schema/host_api.pb.h"

namespace overlay::adopt {

/// Thread-safe.
class AdoptionRunner {
 public:
  using Clock = std::chrono::steady_clock;

  /// `arguments` name the host, its controllers, its credentials and its overlayd. `on_finished`
  /// is called on another thread, with the ID 0 if no controller awaits the result.
  AdoptionRunner(std::vector<std::string> arguments,
                 std::function<void(schema::CommandResult)> on_finished);

  /// A controller repeats a command with the ID 0 for as long as it is due. Such a command is
  /// ignored while another runs, and for a growing delay after a failure.
  void add_command(const schema::Command& command);
  /// Why the last such command has failed, while it is still due.
  std::string get_error() const;

  /// Looks for the host's classifier. The runner does that itself after each command.
  void refresh_owner();
  /// See HostStatus.is_adopted.
  bool is_adopted() const;

 private:
  void run_commands(const std::stop_token& stop_token);
  std::string run_command(const schema::AdoptionCommand& command) const;

  const std::vector<std::string> arguments_;
  const std::function<void(schema::CommandResult)> on_finished_;
  /// Orders the calls of refresh_owner(), which can wait for the RTNL lock.
  std::mutex refresh_mutex_;
  mutable std::mutex mutex_;
  std::condition_variable_any has_command_;
  /// The first is running.
  std::deque<schema::Command> commands_;
  bool has_classifier_ = false;
  std::string error_;
  Clock::time_point repeat_time_;
  Clock::time_point retry_time_;
  Clock::duration retry_delay_{};
  std::jthread thread_;
};

}  // namespace overlay::adopt
