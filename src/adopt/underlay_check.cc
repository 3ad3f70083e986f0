#include "adopt/underlay_check.h"

#include <fmt/format.h>
#include <linux/if_link.h>

#include <algorithm>
#include <chrono>

#include "bridge/arrival_sample.h"
#include "bridge/uplink_verdict.h"
#include "common/address.h"
#include "io/ipsec_policies.h"
#include "io/socket_option.h"
#include "io/udp/socket.h"
#include "wire/udp_port.h"

namespace overlay::adopt {
namespace {

using common::format_ipv4;

constexpr auto kSampleDuration = std::chrono::milliseconds(250);
constexpr size_t kMaxProblemCount = 16;

/// Returns the source address that the route to `peer` selects, or 0 if there is no route.
/// `ifindex` is the device that the route must use, or 0.
uint32_t get_route_source(uint32_t peer, int ifindex) {
  const common::FileDescriptor socket = io::udp::create_socket();
  io::set_socket_option(socket.get(), SOL_SOCKET, SO_BINDTOIFINDEX, ifindex);
  sockaddr_in address = io::udp::make_socket_address(peer, wire::get_vxlan_port());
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

uint32_t find_source_address(const VxlanNetwork& network, std::span<const Link> links) {
  if (network.local_address != 0) {
    return network.local_address;
  }
  const auto ifindex = static_cast<int>(network.vxlan_device.settings.get_integer(IFLA_VXLAN_LINK));
  if (const Link* lower = bridge::find_link(links, ifindex);
      lower != nullptr && lower->addresses.size() == 1) {
    return lower->addresses.front();
  }
  const auto entry = std::ranges::find_if(network.fdb_entries, [](const FdbEntry& candidate) {
    return candidate.remote_address.value_or(0) != 0;
  });
  return entry != network.fdb_entries.end()
             ? get_route_source(entry->remote_address.value_or(0), ifindex)
             : 0;
}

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
  std::set<uint32_t> vnis;
  for (const VxlanNetwork& network : networks) {
    if (!network.guest_ports.empty()) {
      vnis.insert(network.vni);
    }
  }
  if (vnis.empty()) {
    return {};
  }
  std::set<std::string> problems;
  for (const auto& [source, destination, vni] : bridge::sample_arrivals(kSampleDuration)) {
    if (!vnis.contains(vni) || problems.size() == kMaxProblemCount) {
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
