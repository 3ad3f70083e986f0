#include "io/sending_interfaces.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include <array>
#include <cstring>
#include <memory>

#include "common/system_error.h"
#include "io/netlink.h"

namespace overlay::io {
namespace {

bool is_tenant_type(std::string_view type) {
  return type == "bridge" || type == "geneve" || type == "tun" || type == "vxlan";
}

bool is_about_tenant_device(nlmsghdr* header, const std::set<int>& known_ifindexes) {
  if (header->nlmsg_type != RTM_NEWLINK && header->nlmsg_type != RTM_DELLINK) {
    return false;
  }
  const auto* link = static_cast<const ifinfomsg*>(::nlmsg_data(header));
  const nlattr* info = ::nlmsg_find_attr(header, sizeof *link, IFLA_LINKINFO);
  const nlattr* kind = find_nested(info, IFLA_INFO_KIND);
  return !known_ifindexes.contains(link->ifi_index) &&
         (link->ifi_family == AF_BRIDGE ||
          ::nlmsg_find_attr(header, sizeof *link, IFLA_MASTER) != nullptr ||
          (kind != nullptr && is_tenant_type(::nla_get_string(kind))));
}

/// Routes are no evidence, because a routing daemon may install them after the start.
void add_unnumbered_interfaces(std::set<std::string>& names) {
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
        ::rtnl_link_get_master(link) == 0 && (type == nullptr || !is_tenant_type(type))) {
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

bool read_host_notifications(int socket, const std::set<int>& known_ifindexes) {
  alignas(nlmsghdr) std::array<char, 8192> buffer;
  auto* header = reinterpret_cast<nlmsghdr*>(buffer.data());
  bool has_host_notification = false;
  ssize_t size = 0;
  while ((size = ::recv(socket, buffer.data(), buffer.size(), 0)) >= 0 || errno == ENOBUFS) {
    has_host_notification |= size < 0 || ::nlmsg_ok(header, static_cast<int>(size)) == 0 ||
                             !is_about_tenant_device(header, known_ifindexes);
  }
  return has_host_notification;
}

}  // namespace overlay::io
