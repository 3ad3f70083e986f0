#pragma once

#include <fmt/format.h>
#include <sys/syscall.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "common/file_descriptor.h"

namespace overlay::daemon {

/// True if a thread of `pid` is in one of `states`, which are letters as in ps(1).
inline bool has_thread_in_state(pid_t pid, std::string_view states) {
  constexpr std::string_view kPrefix = "State:\t";
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), error), end;
       thread != end; thread.increment(error)) {
    std::ifstream status(thread->path() / "status");
    for (std::string line; std::getline(status, line);) {
      if (line.starts_with(kPrefix) && states.find(line[kPrefix.size()]) != std::string::npos) {
        return true;
      }
    }
  }
  return false;
}

inline common::FileDescriptor open_process(pid_t pid) {
  return common::FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
}

inline void kill_process(const common::FileDescriptor& pidfd) {
  ::syscall(SYS_pidfd_send_signal, pidfd.get(), SIGKILL, nullptr, 0);
}

}  // namespace overlay::daemon
