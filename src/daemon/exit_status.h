#pragma once

#include <stdexcept>

namespace overlay::daemon {

inline constexpr int kExitBuildRefused = 3;
inline constexpr int kExitHandoverFailed = 4;

/// Ends the process with a documented exit status.
class ExitError : public std::runtime_error {
 public:
  ExitError(int exit_status, const std::string& message)
      : std::runtime_error(message), exit_status_(exit_status) {}
  int get_exit_status() const { return exit_status_; }

 private:
  int exit_status_;
};

/// The process must drop everything and start again as after a crash.
class RestartRequest : public std::exception {};

}  // namespace overlay::daemon
