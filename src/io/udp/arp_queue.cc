#include "io/udp/arp_queue.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netlink/route/neightbl.h>
#include <spdlog/spdlog.h>

#include <set>

#include "common/file.h"
#include "common/system_error.h"

namespace overlay::io::udp {
namespace {

/// The kernel's timers can fire an eighth late.
constexpr int kMaxResolutionTimeMs = 900;

/// The interface that has `address`. If that one has no ARP, as when a routed host keeps its
/// address on lo, every other interface with an IPv4 address.
std::set<std::string> find_sending_interfaces(wire::Ipv4Address address) {
  ifaddrs* first = nullptr;
  common::check_system_call(::getifaddrs(&first), "list the interface addresses");
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> list(first, ::freeifaddrs);
  std::set<std::string> names;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET ||
        (entry->ifa_flags & (IFF_LOOPBACK | IFF_NOARP)) != 0) {
      continue;
    }
    // An address label has the form INTERFACE:SUFFIX.
    const std::string name(entry->ifa_name, std::strcspn(entry->ifa_name, ":"));
    if (ntohl(reinterpret_cast<const sockaddr_in*>(entry->ifa_addr)->sin_addr.s_addr) == address) {
      return {name};
    }
    names.insert(name);
  }
  return names;
}

int read_parameter(const std::string& interface, std::string_view name) {
  return std::stoi(
      common::read_file(fmt::format("/proc/sys/net/ipv4/neigh/{}/{}", interface, name)));
}

/// Returns a libnl error code. The service's /proc/sys is read-only.
int set_retransmission_interval(const std::string& interface, int interval_ms) {
  const std::unique_ptr<nl_sock, decltype(&::nl_socket_free)> socket(::nl_socket_alloc(),
                                                                     ::nl_socket_free);
  using Table = std::unique_ptr<rtnl_neightbl, decltype(&::rtnl_neightbl_put)>;
  const Table table(::rtnl_neightbl_alloc(), ::rtnl_neightbl_put);
  const Table changes(::rtnl_neightbl_alloc(), ::rtnl_neightbl_put);
  ::rtnl_neightbl_set_family(table.get(), AF_INET);
  ::rtnl_neightbl_set_name(table.get(), "arp_cache");
  ::rtnl_neightbl_set_dev(table.get(), static_cast<int>(::if_nametoindex(interface.c_str())));
  ::rtnl_neightbl_set_retrans_time(changes.get(), interval_ms);
  const int result = ::nl_connect(socket.get(), NETLINK_ROUTE);
  return result < 0 ? result : ::rtnl_neightbl_change(socket.get(), table.get(), changes.get());
}

}  // namespace

void limit_arp_queue_time(wire::Ipv4Address address) {
  if (address >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET) {
    return;
  }
  for (const std::string& interface : find_sending_interfaces(address)) {
    const int request_count =
        read_parameter(interface, "mcast_solicit") + read_parameter(interface, "app_solicit");
    const int interval_ms = kMaxResolutionTimeMs / std::max(request_count, 1);
    if (read_parameter(interface, "retrans_time_ms") <= interval_ms) {
      continue;
    }
    if (const int result = set_retransmission_interval(interface, interval_ms); result < 0) {
      spdlog::warn(
          "cannot set net.ipv4.neigh.{}.retrans_time_ms to {}: {}; until it is set, a packet that "
          "waits for ARP can be reordered or lost",
          interface, interval_ms, ::nl_geterror(result));
    } else {
      spdlog::info("set net.ipv4.neigh.{}.retrans_time_ms to {}", interface, interval_ms);
    }
  }
}

}  // namespace overlay::io::udp
