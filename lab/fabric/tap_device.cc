#include "lab/fabric/tap_device.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <netlink/route/addr.h>
#include <netlink/route/link.h>
#include <netlink/route/neighbour.h>
#include <netlink/route/qdisc.h>
#include <netlink/route/route.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <array>
#include <fstream>
#include <memory>

#include "common/system_error.h"

namespace overlay::fabric {
namespace {

constexpr const char* kInterfaceName = "eth0";

/// Keeps the calling thread in a network namespace.
class NamespaceScope {
 public:
  explicit NamespaceScope(int descriptor)
      : original_(common::check_descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC),
                                           "open /proc/thread-self/ns/net")) {
    common::check_system_call(setns(descriptor, CLONE_NEWNET), "enter the network namespace");
  }
  ~NamespaceScope() { setns(original_.get(), CLONE_NEWNET); }

 private:
  common::FileDescriptor original_;
};

template <typename Object>
using NetlinkPointer = std::unique_ptr<Object, void (*)(Object*)>;

void check_netlink(int result, std::string_view operation) {
  if (result < 0) {
    throw std::runtime_error(fmt::format("{}: {}", operation, nl_geterror(result)));
  }
}

NetlinkPointer<nl_sock> connect_netlink() {
  NetlinkPointer<nl_sock> socket(nl_socket_alloc(), nl_socket_free);
  check_netlink(nl_connect(socket.get(), NETLINK_ROUTE), "connect to netlink");
  return socket;
}

NetlinkPointer<rtnl_link> get_link(nl_sock* socket, const char* name) {
  rtnl_link* link = nullptr;
  check_netlink(rtnl_link_get_kernel(socket, 0, name, &link), fmt::format("look up {}", name));
  return {link, rtnl_link_put};
}

NetlinkPointer<nl_addr> build_ipv4(wire::Ipv4Address address, uint32_t prefix_length = 32) {
  const uint32_t bytes = wire::swap_big_endian(address);
  NetlinkPointer<nl_addr> result(nl_addr_build(AF_INET, &bytes, sizeof(bytes)), nl_addr_put);
  nl_addr_set_prefixlen(result.get(), prefix_length);
  return result;
}

NetlinkPointer<nl_addr> build_mac(wire::Ipv4Address address) {
  std::array<uint8_t, 6> bytes{};
  wire::store_mac(bytes.data(), derive_mac(address));
  return {nl_addr_build(AF_LLC, bytes.data(), bytes.size()), nl_addr_put};
}

void bring_up(nl_sock* socket, const char* name, NetlinkPointer<rtnl_link> changes) {
  rtnl_link_set_flags(changes.get(), IFF_UP);
  check_netlink(rtnl_link_change(socket, get_link(socket, name).get(), changes.get(), 0),
                fmt::format("bring {} up", name));
}

/// The default queueing discipline may reorder or drop packets without the device counting them.
void remove_queueing(nl_sock* socket, int interface_index) {
  const NetlinkPointer<rtnl_qdisc> discipline(rtnl_qdisc_alloc(), rtnl_qdisc_put);
  rtnl_tc_set_ifindex(TC_CAST(discipline.get()), interface_index);
  rtnl_tc_set_parent(TC_CAST(discipline.get()), TC_H_ROOT);
  rtnl_tc_set_kind(TC_CAST(discipline.get()), "noqueue");
  check_netlink(rtnl_qdisc_add(socket, discipline.get(), NLM_F_CREATE), "select noqueue");
}

void add_address(nl_sock* socket, int interface_index, const EndpointConfig& endpoint) {
  const NetlinkPointer<rtnl_addr> address(rtnl_addr_alloc(), rtnl_addr_put);
  rtnl_addr_set_ifindex(address.get(), interface_index);
  rtnl_addr_set_local(address.get(), build_ipv4(endpoint.address, endpoint.prefix_length).get());
  check_netlink(rtnl_addr_add(socket, address.get(), 0), "add the address");
}

void add_gateway(nl_sock* socket, int interface_index) {
  const auto gateway = build_ipv4(kGatewayAddress);
  const NetlinkPointer<rtnl_neigh> neighbor(rtnl_neigh_alloc(), rtnl_neigh_put);
  rtnl_neigh_set_ifindex(neighbor.get(), interface_index);
  rtnl_neigh_set_dst(neighbor.get(), gateway.get());
  rtnl_neigh_set_lladdr(neighbor.get(), build_mac(kGatewayAddress).get());
  rtnl_neigh_set_state(neighbor.get(), NUD_PERMANENT);
  check_netlink(rtnl_neigh_add(socket, neighbor.get(), NLM_F_CREATE), "add the gateway neighbor");

  const NetlinkPointer<rtnl_route> route(rtnl_route_alloc(), rtnl_route_put);
  rtnl_route_set_dst(route.get(), build_ipv4(0, 0).get());
  rtnl_route_set_scope(route.get(), RT_SCOPE_UNIVERSE);
  rtnl_nexthop* next_hop = rtnl_route_nh_alloc();
  rtnl_route_nh_set_ifindex(next_hop, interface_index);
  rtnl_route_nh_set_gateway(next_hop, gateway.get());
  rtnl_route_nh_set_flags(next_hop, RTNH_F_ONLINK);
  rtnl_route_add_nexthop(route.get(), next_hop);
  check_netlink(rtnl_route_add(socket, route.get(), 0), "add the default route");
}

}  // namespace

TapDevice::TapDevice(const EndpointConfig& endpoint, const Config& config)
    : namespace_descriptor_(
          common::check_descriptor(open(endpoint.namespace_path.c_str(), O_RDONLY | O_CLOEXEC),
                                   "open " + endpoint.namespace_path.string())) {
  const NamespaceScope scope(namespace_descriptor_.get());
  descriptor_ = common::check_descriptor(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC),
                                         "open /dev/net/tun");
  ifreq request{};
  std::strncpy(request.ifr_name, kInterfaceName, IFNAMSIZ - 1);
  request.ifr_flags = static_cast<int16_t>(IFF_TAP | IFF_NO_PI | IFF_TUN_EXCL);
  common::check_system_call(ioctl(descriptor_.get(), TUNSETIFF, &request),
                            "create eth0 in " + endpoint.namespace_path.string());
  // Removing devices one by one takes 50 to 90 ms each. Their namespaces remove them in one batch.
  common::check_system_call(ioctl(descriptor_.get(), TUNSETPERSIST, 1), "make eth0 persistent");

  const auto socket = connect_netlink();
  const int interface_index = rtnl_link_get_ifindex(get_link(socket.get(), kInterfaceName).get());
  remove_queueing(socket.get(), interface_index);
  NetlinkPointer<rtnl_link> settings(rtnl_link_alloc(), rtnl_link_put);
  rtnl_link_set_addr(settings.get(), build_mac(endpoint.address).get());
  rtnl_link_set_mtu(settings.get(), config.mtu);
  rtnl_link_set_txqlen(settings.get(), config.tap_queue_length);
  bring_up(socket.get(), kInterfaceName, std::move(settings));
  bring_up(socket.get(), "lo", {rtnl_link_alloc(), rtnl_link_put});
  add_address(socket.get(), interface_index, endpoint);
  add_gateway(socket.get(), interface_index);
}

wire::Bytes TapDevice::read_frame(wire::MutableBytes buffer) const {
  const ssize_t size = read(descriptor_.get(), buffer.data(), buffer.size());
  if (size < 0 && errno != EAGAIN) {
    common::throw_system_error("read from a TAP device");
  }
  return buffer.first(std::max<ssize_t>(size, 0));
}

bool TapDevice::write_frame(wire::Bytes frame) const {
  return write(descriptor_.get(), frame.data(), frame.size()) >= 0;
}

uint64_t TapDevice::read_overflow_count() const {
  // Netlink would wait for the RTNL lock, and delay the commands that start and end faults.
  constexpr int kTransmitDropColumn = 12;
  const NamespaceScope scope(namespace_descriptor_.get());
  std::ifstream statistics("/proc/thread-self/net/dev");
  for (std::string word; statistics >> word;) {
    if (word == std::string(kInterfaceName) + ":") {
      uint64_t count = 0;
      for (int column = 1; column <= kTransmitDropColumn; ++column) {
        statistics >> count;
      }
      return count;
    }
  }
  throw std::runtime_error(fmt::format("/proc/net/dev lacks {}", kInterfaceName));
}

}  // namespace overlay::fabric
