#include "bridge/device_identity.h"

#include <absl/strings/escaping.h>

#include <array>

#include "io/tap/interface.h"
#include "wire/bytes.h"

namespace overlay::bridge {

std::string get_relay_name(uint32_t vni, uint64_t mac) {
  // Nine bytes are twelve characters, which fill an interface name.
  std::array<uint8_t, 10> bytes{};
  wire::store_big_endian(bytes.data(), vni);
  wire::store_mac(&bytes[4], mac);
  return "ovr" + absl::WebSafeBase64Escape({reinterpret_cast<const char*>(&bytes[1]), 9});
}

void remove_if_closed_relay(Netlink& netlink, const Link& link) {
  if (link.kind == "tun" && io::tap::is_relay_name(link.name) && link.is_up && !link.has_carrier &&
      io::tap::is_own_interface(link.name)) {
    netlink.delete_link(link.ifindex);
  }
}

}  // namespace overlay::bridge
