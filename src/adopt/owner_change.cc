#include "adopt/owner_change.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "adopt/echo_prober.h"
#include "common/system_error.h"
#include "protocol/time.h"

namespace overlay::adopt {
namespace {

using namespace std::chrono_literals;

/// For the flush and for the echoes. An attempt that exceeds it is cancelled, and the next has
/// twice as long.
constexpr std::chrono::milliseconds kFirstTimeout = 32ms;
constexpr std::chrono::milliseconds kMaxTimeout = 512ms;
/// For the flush before each attempt. It delays no frame, so it can wait for a lease to expire.
constexpr std::chrono::milliseconds kOpenGateFlushTimeout = 5s;
/// Lets a packet that passed the classifier just before the gate closed reach its queue.
constexpr auto kClassifierExitDelay = 100us;

/// For an unmeasured path it waits a packet's lifetime, unless that would risk held packets.
void wait_for_spread(Gate& gate, const OwnerChange& change) {
  // A guest on an unmanaged peer may get the whole burst, and its TAP device has a queue of 1,000
  // by default. More packets arrive until the gate opens.
  constexpr uint64_t kMaxHeldCount = 900;
  constexpr auto kCheckInterval = 1ms;
  const auto deadline = std::chrono::steady_clock::now() + protocol::kMaxPacketLifetime;
  std::this_thread::sleep_for(change.path_delay_spread);
  while (change.has_unmeasured_path && gate.get_held_count() < kMaxHeldCount &&
         std::chrono::steady_clock::now() < deadline) {
    gate.extend_deadline(kCheckInterval);
    std::this_thread::sleep_for(kCheckInterval);
  }
}

/// Returns true if the old paths are empty. The gate is closed afterwards.
bool drain_old_paths(Gate& gate, EchoProber& prober, const OwnerChange& change,
                     std::chrono::milliseconds timeout) {
  const std::set<uint32_t> responsive_peers = prober.probe_peers(change.peers, kMaxTimeout);
  if (responsive_peers.size() < change.peers.size()) {
    spdlog::warn(
        "{} of {} peers answer no ICMP echo; only --path-delay-spread-us orders frames to them",
        change.peers.size() - responsive_peers.size(), change.peers.size());
  }
  spdlog::debug("closing the gate");
  gate.close_gate();
  std::this_thread::sleep_for(kClassifierExitDelay);
  gate.extend_deadline(timeout);
  if (!change.flush_old_owner(timeout)) {
    return false;
  }
  spdlog::debug("the old owner is flushed");
  gate.extend_deadline(timeout + change.path_delay_spread);
  if (prober.probe_peers(responsive_peers, timeout) != responsive_peers) {
    spdlog::warn("a peer has not answered an ICMP echo within {} ms (--force proceeds at {} ms)",
                 timeout.count(), kMaxTimeout.count());
    if (!change.is_forced || timeout < kMaxTimeout) {
      return false;
    }
  }
  spdlog::debug("the peers have answered");
  wait_for_spread(gate, change);
  return true;
}

void run_steps(Gate& gate, Steering& steering, EchoProber& prober, const OwnerChange& change) {
  // A flush with the gate open finds a dead peer without delaying the frames of the others.
  for (auto timeout = kFirstTimeout;
       timeout <= kMaxTimeout && change.flush_old_owner(kOpenGateFlushTimeout); timeout *= 2) {
    const bool is_drained = drain_old_paths(gate, prober, change, timeout);
    if (is_drained && change.is_new_owner_running()) {
      steering.set_owner(change.new_owner);
      change.on_owner_changed();
      spdlog::debug("the owner has changed");
    }
    gate.release_packets();
    if (is_drained) {
      return;
    }
  }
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
  Gate gate(netlink, steering);
  change.on_hold_queue_created(gate.get_descriptor());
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
