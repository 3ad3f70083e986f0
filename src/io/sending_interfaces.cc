#include "io/sending_interfaces.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <cstring>
#include <memory>

#include "common/system_error.h"
#include "io/netlink.h"

namespace overlay::io {
namespace {

/// Routes are no evidence, because a routing daemon may install them after the start.
void add_unnumbered_interfaces(std::set<std::string>& names) {
  static const std::set<std::string_view> tenant_types = {"bridge", "geneve", "tun", "vxlan"};
  nl_cache* cache = nullptr;
  check_netlink_result(
      ::rtnl_link_alloc_cache(open_netlink_socket(NETLINK_ROUTE).get(), AF_UNSPEC, &cache),
      "list the interfaces");
  const std::unique_ptr<nl_cache, decltype(&::nl_cache_free)> owner(cache, ::nl_cache_free);
  for (nl_object* entry = ::nl_cache_get_first(cache); entry != nullptr;
       entry = ::nl_cache_get_next(entry)) {
    auto* link = reinterpret_cast<rtnl_link*>(entry);
    const char* type = ::rtnl_link_get_type(link);
    if ((::rtnl_link_get_flags(link) & (IFF_UP | IFF_LOOPBACK | IFF_NOARP)) == IFF_UP &&
        ::rtnl_link_get_master(link) == 0 && (type == nullptr || !tenant_types.contains(type))) {
      names.insert(::rtnl_link_get_name(link));
    }
  }
}

}  // namespace

SendingInterfaces find_sending_interfaces(wire::Ipv4Address address) {
  ifaddrs* first = nullptr;
  common::check_system_call(::getifaddrs(&first), "list the interface addresses");
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> list(first, ::freeifaddrs);
  SendingInterfaces interfaces;
  std::string own_name;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) {
      continue;
    }
    const bool has_address =
        ntohl(reinterpret_cast<const sockaddr_in*>(entry->ifa_addr)->sin_addr.s_addr) == address;
    interfaces.has_address |= has_address;
    if ((entry->ifa_flags & (IFF_LOOPBACK | IFF_NOARP)) != 0) {
      continue;
    }
    // An address label has the form INTERFACE:SUFFIX.
    const std::string name(entry->ifa_name, std::strcspn(entry->ifa_name, ":"));
    const uint32_t host_mask =
        ~ntohl(reinterpret_cast<const sockaddr_in*>(entry->ifa_netmask)->sin_addr.s_addr);
    uint64_t& subnet_size = interfaces.subnet_sizes[name];
    subnet_size = std::max(subnet_size, uint64_t{host_mask} + 1);
    if (has_address && own_name.empty()) {
      own_name = name;
    }
    interfaces.names.insert(name);
  }
  if (!own_name.empty()) {
    interfaces.names = {own_name};
    return interfaces;
  }
  // A loopback address is for tests on one machine, and no interface sends from it.
  if (interfaces.has_address && address >> IN_CLASSA_NSHIFT != IN_LOOPBACKNET) {
    interfaces.is_routed = true;
    add_unnumbered_interfaces(interfaces.names);
  }
  return interfaces;
}

}  // namespace overlay::io
