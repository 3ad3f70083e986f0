// Redirects the tunnel packets for this host to the AF_XDP sockets, within their networks' shares
// of the ring (io/queue_shares.h). Everything else goes to the kernel.
#include <linux/if_ether.h>
#include <linux/ip.h>
#include <linux/udp.h>

#include "io/bpf/admission.h"
#include "io/xdp/charged_vni.h"

using namespace overlay;
using namespace overlay::io::bpf;

/// Only a datagram's first fragment has the UDP port. So a map, by source address and
/// identification, tells each fragment where an earlier one of its datagram has gone.
struct FragmentRoute {
  uint64_t time_ns;
  uint64_t is_redirected;
};

// program.cc supplies the first three, with their real capacities.
extern "C" {
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_XSKMAP, uint32_t, int, 1, 0> socket_map;
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_HASH, uint16_t, uint8_t, 1, 0> port_map;
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, io::QueueShares, 1, BPF_F_MMAPABLE>
    share_map;
/// The host's address, in network byte order.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, uint32_t, 1, 0> address_map;
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_LRU_HASH, uint64_t, FragmentRoute, 16384, 0> route_map;
}

namespace {

constexpr uint64_t kRedirectedRouteTimeoutNs = 2'000'000'000;
/// A first fragment follows a later one that has overtaken it to the kernel.
constexpr uint64_t kPassedRouteTimeoutNs = 100'000'000;

[[gnu::always_inline]] inline uint64_t get_route_key(const iphdr& ip) {
  return uint64_t{ip.id} << 32 | ip.saddr;
}

[[gnu::always_inline]] inline bool has_route(const iphdr& ip, bool is_redirected) {
  const FragmentRoute* route = find_value(route_map, get_route_key(ip));
  return route != nullptr && route->is_redirected == uint64_t{is_redirected} &&
         get_time_ns() <=
             route->time_ns + (is_redirected ? kRedirectedRouteTimeoutNs : kPassedRouteTimeoutNs);
}

/// Returns `is_redirected`.
[[gnu::always_inline]] inline bool store_route(const iphdr& ip, bool is_redirected) {
  set_value(route_map, get_route_key(ip), {get_time_ns(), is_redirected});
  return is_redirected;
}

[[gnu::always_inline]] inline bool is_tunnel_packet(const iphdr& ip, const void* end) {
  const uint16_t fragment_field = __builtin_bswap16(ip.frag_off);
  if ((fragment_field & wire::kFragmentOffsetMask) != 0) {
    return has_route(ip, true) || store_route(ip, false);
  }
  const auto* udp = reinterpret_cast<const udphdr*>(&ip + 1);
  if (udp + 1 > end) {
    return false;
  }
  const bool is_fragment = (fragment_field & wire::kMoreFragments) != 0;
  if (find_value(port_map, udp->dest) != nullptr) {
    return !is_fragment || (!has_route(ip, false) && store_route(ip, true));
  }
  // The first fragment of the host's own datagram ends the route of an earlier one with its key.
  return is_fragment && has_route(ip, true) && store_route(ip, false);
}

}  // namespace

extern "C" [[gnu::section("xdp")]] int overlay_uplink(xdp_md* context) {
  // NOLINTBEGIN(performance-no-int-to-ptr)
  const auto* frame = reinterpret_cast<const uint8_t*>(uintptr_t{context->data});
  const auto* end = reinterpret_cast<const void*>(uintptr_t{context->data_end});
  // NOLINTEND(performance-no-int-to-ptr)
  const auto* ip = reinterpret_cast<const iphdr*>(frame + sizeof(ethhdr));
  const uint32_t* address = find_value(address_map, 0);
  // A queue that was added after the start has neither shares nor a socket.
  io::QueueShares* shares = find_value(share_map, context->rx_queue_index);
  if (address == nullptr || ip + 1 > end ||
      reinterpret_cast<const ethhdr*>(frame)->h_proto != __builtin_bswap16(wire::kEtherTypeIpv4) ||
      ip->version != 4 || ip->ihl != 5 || ip->protocol != wire::kProtocolUdp ||
      ip->daddr != *address || !is_tunnel_packet(*ip, end) || shares == nullptr) {
    return XDP_PASS;
  }
  const uint32_t vni =
      frame + io::xdp::kChargedHeaderSize > end ? 0 : io::xdp::get_charged_vni(frame);
  if (!is_within_share(*shares, vni)) {
    count_drop(*shares, vni, 1);
    return XDP_DROP;
  }
  charge_packet(*shares, vni, 1);
  return call_helper<BPF_FUNC_redirect_map, int>(&socket_map, context->rx_queue_index,
                                                 uint64_t{XDP_PASS});
}
