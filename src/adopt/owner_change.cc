#include "adopt/owner_change.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "adopt/echo_prober.h"
#include "adopt/gate.h"
#include "common/system_error.h"

namespace overlay::adopt {
namespace {

using namespace std::chrono_literals;

constexpr auto kFlushTimeout = 500ms;
constexpr auto kEchoTimeout = 500ms;
/// Lets a packet that passed the classifier just before the gate closed reach its queue.
constexpr auto kClassifierExitDelay = 100us;

void run_steps(Gate& gate, Steering& steering, EchoProber& prober, const OwnerChange& change) {
  const std::set<uint32_t> responsive_peers = prober.probe_peers(change.peers, kEchoTimeout);
  if (responsive_peers.size() < change.peers.size()) {
    spdlog::warn(
        "{} of {} peers answer no ICMP echo; only --path-delay-spread-us orders frames to them",
        change.peers.size() - responsive_peers.size(), change.peers.size());
  }
  spdlog::debug("closing the gate");
  gate.close_gate();
  std::this_thread::sleep_for(kClassifierExitDelay);
  gate.extend_deadline(kFlushTimeout);
  if (change.flush_old_owner(kFlushTimeout)) {
    spdlog::debug("the old owner is flushed");
    gate.extend_deadline(kEchoTimeout + change.path_delay_spread);
    prober.probe_peers(responsive_peers, kEchoTimeout);
    spdlog::debug("the peers have answered");
    std::this_thread::sleep_for(change.path_delay_spread);
    if (change.is_new_owner_running()) {
      steering.set_owner(change.new_owner);
      change.on_owner_changed();
      spdlog::debug("the owner has changed");
    }
  }
  gate.release_packets();
}

/// Keeps the child running when the terminal or the parent's process group gets a signal.
void isolate_process() {
  setsid();
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  // Without the privilege for this, a busy host only lengthens the gap.
  setpriority(PRIO_PROCESS, 0, PRIO_MIN);
}

}  // namespace

OwnerChangeResult change_owner(Netlink& netlink, Steering& steering, const OwnerChange& change) {
  Gate gate(netlink, steering, change.path_delay_spread);
  EchoProber prober(change.host_address);
  const pid_t child = common::check_system_call(fork(), "fork");
  if (child == 0) {
    isolate_process();
    try {
      run_steps(gate, steering, prober, change);
    } catch (const std::exception& error) {
      spdlog::error("{}", error.what());
      gate.release_packets();
    }
    _exit(0);
  }
  common::retry_on_interrupt([&] { return waitpid(child, nullptr, 0); });
  gate.release_packets();
  if (steering.get_owner() != change.new_owner) {
    throw std::runtime_error("the change was cancelled and traffic stays on its old path; retry");
  }
  return {.hold_duration =
              std::chrono::duration_cast<std::chrono::microseconds>(gate.get_hold_duration()),
          .held_packet_count = gate.get_released_count()};
}

}  // namespace overlay::adopt
