#include "adopt/delivery_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/address.h"
#include "io/probe/echo_prober.h"

namespace overlay::adopt {
namespace {

using namespace std::chrono_literals;

/// Longer than a controller takes to notice a host that has stopped.
constexpr auto kPeerTimeout = 10s;
constexpr auto kIcmpTimeout = 200ms;

}  // namespace

std::vector<std::string> list_delivery_problems(const HostView& view, LiveDaemon& daemon,
                                                const ListEchoHosts& list_echo_hosts) {
  // overlayd receives the answers only once it has found the classifier.
  daemon.bind_ports();
  const std::set<uint32_t> peers = view.list_peers();
  std::set<uint32_t> silent_peers = peers;
  for (const auto deadline = std::chrono::steady_clock::now() + kPeerTimeout;
       !silent_peers.empty() && std::chrono::steady_clock::now() < deadline;) {
    const std::set<uint32_t> echo_hosts = list_echo_hosts();
    std::erase_if(silent_peers, [&](uint32_t peer) { return !echo_hosts.contains(peer); });
    if (silent_peers.empty()) {
      break;
    }
    silent_peers = daemon.find_silent_peers(silent_peers, /*accepts_any_format=*/view.is_managed);
    if (!silent_peers.empty()) {
      // The kernel does not reach a peer either that alone answers no ICMP echo.
      const std::set<uint32_t> reachable_peers =
          io::EchoProber(view.address).probe_peers(peers, kIcmpTimeout);
      std::erase_if(silent_peers, [&](uint32_t peer) {
        return !reachable_peers.empty() && !reachable_peers.contains(peer);
      });
    }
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
