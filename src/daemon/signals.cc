#include "daemon/signals.h"

#include <sys/signalfd.h>

#include <csignal>

#include "common/system_error.h"

namespace overlay::daemon {

common::FileDescriptor open_signal_descriptor() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGTERM, SIGINT, SIGHUP}) {
    sigaddset(&signals, number);
  }
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return common::check_descriptor(::signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK), "signalfd");
}

int read_signal(int descriptor) {
  signalfd_siginfo signal = {};
  return ::read(descriptor, &signal, sizeof(signal)) > 0 ? static_cast<int>(signal.ssi_signo) : 0;
}

bool is_termination_pending() {
  sigset_t signals;
  ::sigpending(&signals);
  return sigismember(&signals, SIGTERM) == 1 || sigismember(&signals, SIGINT) == 1;
}

}  // namespace overlay::daemon
