#include "adopt/underlay_check.h"

#include <fmt/format.h>
#include <linux/if_link.h>
#include <poll.h>

#include <algorithm>
#include <chrono>

#include "bridge/uplink_verdict.h"
#include "common/address.h"
#include "io/ipsec_policies.h"
#include "io/socket_option.h"
#include "io/udp/socket.h"

namespace overlay::adopt {
namespace {

using common::format_ipv4;

constexpr auto kSampleDuration = std::chrono::milliseconds(250);
constexpr size_t kMaxProblemCount = 16;
/// The longest IPv4 header, and the tunnel's headers.
constexpr uint32_t kSampleSize = 60 + bridge::kTunnelHeaderSize;

/// It gets the packets that the firewall and IPsec have passed, for any address of the host.
common::FileDescriptor open_sampling_socket() {
  auto socket = common::check_descriptor(
      ::socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_UDP), "open a raw socket");
  io::attach_socket_filter(
      socket.get(), SO_ATTACH_FILTER,
      {BPF_STMT(BPF_LDX | BPF_B | BPF_MSH, 0), BPF_STMT(BPF_LD | BPF_H | BPF_IND, 2),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, bridge::kVxlanUdpPort, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, kSampleSize), BPF_STMT(BPF_RET | BPF_K, 0)});
  return socket;
}

/// Returns the source address that the route to `peer` selects, or 0 if there is no route.
/// `ifindex` is the device that the route must use, or 0.
uint32_t get_route_source(uint32_t peer, int ifindex) {
  const common::FileDescriptor socket = io::udp::create_socket();
  io::set_socket_option(socket.get(), SOL_SOCKET, SO_BINDTOIFINDEX, ifindex);
  sockaddr_in address = io::udp::make_socket_address(peer, bridge::kVxlanUdpPort);
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  return connect(socket.get(), generic_address, size) == 0 &&
                 getsockname(socket.get(), generic_address, &size) == 0
             ? ntohl(address.sin_addr.s_addr)
             : 0;
}

/// Returns 0 if the routes to all peers select the host's address.
uint32_t find_other_route_source(const HostView& view, int ifindex) {
  for (const uint32_t peer : view.list_peers()) {
    if (const uint32_t source = get_route_source(peer, ifindex);
        source != 0 && source != view.address) {
      return source;
    }
  }
  return 0;
}

}  // namespace

std::vector<std::string> list_ipsec_problems(const HostView& view) {
  const auto policies = io::IpsecPolicies::read_from_kernel();
  for (const uint32_t peer : view.fleet_addresses) {
    if (peer != view.address && policies.protects_vxlan(view.address, peer)) {
      return {fmt::format(
          "an IPsec policy protects the VXLAN packets of {}; in transport mode, the classifier "
          "cannot keep them in order when a host changes its owner, and in tunnel mode or with ESP "
          "offload, those from an unmanaged host would be lost",
          format_ipv4(peer))};
    }
  }
  return {};
}

std::vector<std::string> list_arrival_problems(const HostView& view,
                                               std::span<const VxlanNetwork> networks) {
  const common::FileDescriptor socket = open_sampling_socket();
  std::set<uint32_t> vnis;
  for (const VxlanNetwork& network : networks) {
    if (!network.guest_ports.empty()) {
      vnis.insert(network.vni);
    }
  }
  std::set<std::string> problems;
  for (const auto deadline = std::chrono::steady_clock::now() + kSampleDuration;
       !vnis.empty() && std::chrono::steady_clock::now() < deadline &&
       problems.size() < kMaxProblemCount;) {
    std::array<uint8_t, kSampleSize> packet{};
    if (recv(socket.get(), packet.data(), packet.size(), 0) < 0) {
      pollfd descriptor{.fd = socket.get(), .events = POLLIN};
      poll(&descriptor, 1, 10);
      continue;
    }
    const uint8_t* tunnel = &packet[size_t{4} * (packet[0] & 0x0f)];
    const uint32_t vni = wire::load_big_endian<uint32_t>(tunnel + 12) >> 8;
    const auto source = wire::load_big_endian<uint32_t>(&packet[12]);
    const auto destination = wire::load_big_endian<uint32_t>(&packet[16]);
    if (!bridge::is_vxlan_packet(tunnel) || !vnis.contains(vni)) {
      continue;
    }
    if (!view.fleet_addresses.contains(source)) {
      problems.insert(fmt::format(
          "VXLAN packets arrive from {}, which is no host's address in the inventory, so overlayd "
          "would drop them; give the sender's VXLAN devices its address as `local`, and exempt "
          "them from NAT",
          format_ipv4(source)));
    } else if (destination != view.address && !IN_MULTICAST(destination)) {
      problems.insert(fmt::format(
          "{} sends VXLAN packets to {} instead of {}, so they would be dropped; run `sync` there",
          format_ipv4(source), format_ipv4(destination), format_ipv4(view.address)));
    }
  }
  return {problems.begin(), problems.end()};
}

std::vector<std::string> list_source_address_problems(const HostView& view,
                                                      std::span<const VxlanNetwork> networks) {
  std::map<int, uint32_t> route_sources_by_ifindex;
  std::vector<std::string> problems;
  for (const VxlanNetwork& network : networks) {
    if (!view.networks_by_vni.contains(network.vni)) {
      continue;
    }
    uint32_t source = network.local_address;
    if (source == 0) {
      const auto ifindex =
          static_cast<int>(network.vxlan_device.settings.get_integer(IFLA_VXLAN_LINK));
      const auto [entry, is_new] = route_sources_by_ifindex.try_emplace(ifindex);
      source = entry->second = is_new ? find_other_route_source(view, ifindex) : entry->second;
    }
    if (source != 0 && source != view.address) {
      problems.push_back(fmt::format(
          "VXLAN device {0} sends from {1}, so adopted hosts drop its packets; give it `local {2}`",
          network.vxlan_device.name, format_ipv4(source), format_ipv4(view.address)));
    }
  }
  return problems;
}

}  // namespace overlay::adopt
