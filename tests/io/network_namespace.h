#pragma once

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>

#include "common/system_error.h"

namespace overlay::testing {

/// An unnamed network namespace, which disappears with the process.
class NetworkNamespace {
 public:
  /// The calling thread enters the new namespace.
  NetworkNamespace() {
    common::check_system_call(::unshare(CLONE_NEWNET), "create network namespace");
    file_ = common::check_descriptor(::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC),
                                     "open network namespace");
  }

  void enter() const {
    common::check_system_call(::setns(file_.get(), CLONE_NEWNET), "enter network namespace");
  }
  /// For the netns argument of ip-link.
  std::string get_path() const { return fmt::format("/proc/{}/fd/{}", ::getpid(), file_.get()); }

  void run_shell(const std::string& script) const {
    enter();
    if (std::system(("set -e\n" + script).c_str()) != 0) {
      throw std::runtime_error("shell script failed: " + script);
    }
  }

 private:
  common::FileDescriptor file_;
};

}  // namespace overlay::testing
