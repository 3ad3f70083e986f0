#include "io/sending_interfaces.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <cstring>
#include <memory>

#include "common/system_error.h"

namespace overlay::io {

SendingInterfaces find_sending_interfaces(wire::Ipv4Address address) {
  ifaddrs* first = nullptr;
  common::check_system_call(::getifaddrs(&first), "list the interface addresses");
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> list(first, ::freeifaddrs);
  SendingInterfaces interfaces;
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
    if (has_address) {
      return {true, {name}};
    }
    interfaces.names.insert(name);
  }
  return interfaces;
}

}  // namespace overlay::io
