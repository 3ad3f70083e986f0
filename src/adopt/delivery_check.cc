#include "adopt/delivery_check.h"

#include <fmt/format.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <poll.h>

#include <algorithm>

#include "adopt/echo_prober.h"
#include "adopt/probe_socket.h"
#include "common/address.h"
#include "wire/checksum.h"

namespace overlay::adopt {
namespace {

using namespace std::chrono_literals;

/// Longer than a controller takes to notice a host that has stopped.
constexpr auto kPeerTimeout = 10s;
constexpr auto kIcmpTimeout = 200ms;
constexpr int kFirewallTimeoutMs = 1000;
/// Both Linux and RFC 7348 send VXLAN from this port, so a firewall passes it.
constexpr uint16_t kTestSourcePort = 49152;

/// An unmanaged peer answers no tunnel packet, so each uplink gets an empty datagram as if from
/// `peer`. A raw socket receives only what the host's firewall has passed.
bool is_receive_port_open(uint32_t host_address, uint32_t peer, Netlink& netlink,
                          Steering& steering) {
  struct {
    iphdr ip;
    udphdr udp;
  } packet{};
  packet.ip.version = 4;
  packet.ip.ihl = sizeof packet.ip / 4;
  packet.ip.tot_len = htons(sizeof packet);
  packet.ip.ttl = IPDEFTTL;
  packet.ip.protocol = IPPROTO_UDP;
  packet.ip.saddr = htonl(peer);
  packet.ip.daddr = htonl(host_address);
  packet.udp.source = htons(kTestSourcePort);
  packet.udp.dest = htons(steering.get_state().receive_port);
  packet.udp.len = htons(sizeof packet.udp);
  const wire::Bytes bytes(reinterpret_cast<const uint8_t*>(&packet), sizeof packet);
  packet.ip.check = htons(wire::compute_checksum(bytes.first(sizeof packet.ip)));

  const common::FileDescriptor socket = open_probe_socket(IPPROTO_UDP, host_address);
  filter_source_port(socket, kTestSourcePort);
  Gate gate(netlink, steering);
  const std::vector<Link> links = netlink.list_links();
  for (const auto& [ifindex, device] : steering.list_devices()) {
    if (const Link* link = bridge::find_link(links, ifindex);
        link != nullptr && device.role == bridge::kRoleUplink) {
      gate.inject_packet(device.slot, link->mac, bytes);
    }
  }
  pollfd descriptor{.fd = socket.get(), .events = POLLIN};
  // The kernel's own VXLAN packets can have that source port too.
  const auto deadline =
      std::chrono::steady_clock::now() + std::chrono::milliseconds(kFirewallTimeoutMs);
  for (auto received = packet; poll(&descriptor, 1, kFirewallTimeoutMs) == 1;) {
    if (recv(socket.get(), &received, sizeof received, 0) == sizeof received &&
        received.udp.dest == packet.udp.dest) {
      return true;
    }
    if (std::chrono::steady_clock::now() > deadline) {
      break;
    }
  }
  return false;
}

}  // namespace

std::vector<std::string> list_delivery_problems(const HostView& view, Netlink& netlink,
                                                Steering& steering, LiveDaemon& daemon,
                                                const ListEchoHosts& list_echo_hosts) {
  const std::set<uint32_t> peers = view.list_peers();
  std::set<uint32_t> silent_peers = peers;
  bool has_answer = false;
  for (const auto deadline = std::chrono::steady_clock::now() + kPeerTimeout;
       !silent_peers.empty() && std::chrono::steady_clock::now() < deadline;) {
    const std::set<uint32_t> echo_hosts = list_echo_hosts();
    std::erase_if(silent_peers, [&](uint32_t peer) { return !echo_hosts.contains(peer); });
    const size_t asked_count = silent_peers.size();
    if (asked_count == 0) {
      break;
    }
    silent_peers = daemon.find_silent_peers(silent_peers, /*accepts_any_format=*/view.is_managed);
    has_answer |= silent_peers.size() < asked_count;
    if (!silent_peers.empty()) {
      // The kernel does not reach a peer either that alone answers no ICMP echo.
      const std::set<uint32_t> reachable_peers =
          EchoProber(view.address).probe_peers(peers, kIcmpTimeout);
      std::erase_if(silent_peers, [&](uint32_t peer) {
        return !reachable_peers.empty() && !reachable_peers.contains(peer);
      });
    }
  }

  std::set<uint32_t> sources = peers.empty() ? view.fleet_addresses : peers;
  sources.erase(view.address);
  if (!has_answer && !sources.empty() &&
      !is_receive_port_open(view.address, *sources.begin(), netlink, steering)) {
    return {fmt::format("this host's firewall drops packets from {} to vxlan_receive_port {}",
                        common::format_ipv4(*sources.begin()), daemon.receive_port)};
  }
  std::vector<std::string> problems;
  std::ranges::transform(silent_peers, std::back_inserter(problems), [](uint32_t peer) {
    return fmt::format(
        "the overlayd of {} does not answer this one; compare their control keys, and check that "
        "firewalls pass VXLAN from source ports {} and above",
        common::format_ipv4(peer), wire::kFirstLanePort);
  });
  return problems;
}

}  // namespace overlay::adopt
