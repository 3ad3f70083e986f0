#include "bridge/device_identity.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <net/if.h>

#include <array>

#include "bridge/tc_hook.h"
#include "bridge/vxlan_network.h"
#include "io/tap/interface.h"
#include "wire/bytes.h"

namespace overlay::bridge {
namespace {

/// 48 bits of an FNV-1a hash.
std::string get_previous_relay_name(std::string_view interface) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const unsigned char character : interface) {
    hash = (hash ^ character) * 0x100000001b3;
  }
  return fmt::format("ovr{:012x}", hash & 0xffffffffffff);
}

}  // namespace

std::string get_relay_name(uint32_t vni, uint64_t mac) {
  // Nine bytes are twelve characters, which fill an interface name.
  std::array<uint8_t, 10> bytes{};
  wire::store_big_endian(bytes.data(), vni);
  wire::store_mac(&bytes[4], mac);
  return "ovr" + absl::WebSafeBase64Escape({reinterpret_cast<const char*>(&bytes[1]), 9});
}

std::string resolve_relay_name(const schema::Vm& vm) {
  std::string name = get_relay_name(vm.vni(), vm.mac());
  std::array<char, IFNAMSIZ> primary_name{};
  const bool is_taken =
      if_indextoname(if_nametoindex(name.c_str()), primary_name.data()) != nullptr;
  std::string previous_name = get_previous_relay_name(vm.interface());
  if (if_nametoindex(previous_name.c_str()) != 0) {
    Netlink netlink;
    const Link link = netlink.get_link(previous_name);
    if (link.alternative_names.empty() && !is_taken) {
      netlink.add_alternative_name(link.ifindex, name);
      return previous_name;
    }
  }
  return is_taken ? primary_name.data() : name;
}

void remove_if_closed_relay(Netlink& netlink, const Link& link) {
  if (link.kind == "tun" && link.name.starts_with("ovr") && link.name.size() == IFNAMSIZ - 1 &&
      link.is_up && !link.has_carrier && io::tap::is_own_interface(link.name)) {
    netlink.delete_link(link.ifindex);
  }
}

}  // namespace overlay::bridge
