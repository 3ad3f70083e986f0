#include "adopt/delivery_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/address.h"
#include "io/probe/echo_prober.h"

namespace overlay::adopt {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// Longer than a controller takes to notice a host that has stopped.
constexpr auto kPeerTimeout = 10s;
/// Longer than a host takes to reconnect to a controller.
constexpr auto kDownTimeout = 3s;
constexpr auto kIcmpTimeout = 200ms;

}  // namespace

std::vector<std::string> list_delivery_problems(const HostView& view, LiveDaemon& daemon,
                                                const ListEchoHosts& list_echo_hosts) {
  // overlayd receives the answers only once it has found the classifier.
  daemon.bind_ports();
  const std::set<uint32_t> peers = view.list_peers();
  std::set<uint32_t> silent_peers = peers;
  // Since when each silent peer has seemed to be down. One late report or lost echo proves nothing.
  std::map<uint32_t, Clock::time_point> down_times;
  bool is_first_round = true;
  for (const auto deadline = Clock::now() + kPeerTimeout;
       !silent_peers.empty() &&
       (Clock::now() < deadline ||
        (!down_times.empty() && Clock::now() < deadline + kDownTimeout));) {
    const std::set<uint32_t> echo_hosts = list_echo_hosts();
    if (std::exchange(is_first_round, false)) {
      std::erase_if(silent_peers, [&](uint32_t peer) { return !echo_hosts.contains(peer); });
    }
    if (silent_peers.empty()) {
      break;
    }
    silent_peers = daemon.find_silent_peers(silent_peers, /*accepts_any_format=*/view.is_managed);
    if (silent_peers.empty()) {
      break;
    }
    // The kernel does not reach a peer either that alone answers no ICMP echo.
    const std::set<uint32_t> reachable_peers =
        io::EchoProber(view.address).probe_peers(peers, kIcmpTimeout);
    const auto previous_times = std::exchange(down_times, {});
    std::erase_if(silent_peers, [&](uint32_t peer) {
      if (echo_hosts.contains(peer) &&
          (reachable_peers.empty() || reachable_peers.contains(peer))) {
        return false;
      }
      const auto previous = previous_times.find(peer);
      down_times[peer] = previous != previous_times.end() ? previous->second : Clock::now();
      return Clock::now() >= down_times[peer] + kDownTimeout;
    });
  }

  std::vector<std::string> problems;
  std::ranges::transform(silent_peers, std::back_inserter(problems), [](uint32_t peer) {
    return fmt::format(
        "the overlayd of {} does not answer this one, so no frame would pass between them; compare "
        "their control keys, and check that firewalls and NAT pass VXLAN from source ports {} and "
        "above unchanged",
        common::format_ipv4(peer), wire::kFirstLanePort);
  });
  return problems;
}

}  // namespace overlay::adopt
