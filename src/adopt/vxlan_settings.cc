#include "adopt/vxlan_settings.h"

#include <fmt/format.h>
#include <linux/if_link.h>

#include <algorithm>
#include <array>

namespace overlay::adopt {
namespace {

// Debian 12's headers lack IFLA_VXLAN_LOCALBYPASS and IFLA_VXLAN_RESERVED_BITS.
constexpr uint16_t kLocalBypass = 31;
constexpr uint16_t kReservedBits = 33;
constexpr uint64_t kOverlayTimeToLive = 64;

/// Settings that the inventory replaces, that other checks cover, or that no peer depends on.
constexpr std::array<uint16_t, 16> kAcceptedTypes = {IFLA_VXLAN_ID,
                                                     IFLA_VXLAN_GROUP,
                                                     IFLA_VXLAN_LINK,
                                                     IFLA_VXLAN_LOCAL,
                                                     IFLA_VXLAN_LEARNING,
                                                     IFLA_VXLAN_AGEING,
                                                     IFLA_VXLAN_LIMIT,
                                                     IFLA_VXLAN_L2MISS,
                                                     IFLA_VXLAN_L3MISS,
                                                     IFLA_VXLAN_PORT,
                                                     IFLA_VXLAN_UDP_CSUM,
                                                     IFLA_VXLAN_UDP_ZERO_CSUM6_TX,
                                                     IFLA_VXLAN_UDP_ZERO_CSUM6_RX,
                                                     IFLA_VXLAN_DF,
                                                     kLocalBypass,
                                                     kReservedBits};

std::string describe_setting(uint16_t type, uint64_t value) {
  switch (type) {
    case IFLA_VXLAN_TTL:
      return fmt::format("ttl {}", value);
    case IFLA_VXLAN_TTL_INHERIT:
      return "ttl inherit";
    case IFLA_VXLAN_TOS:
      return value == 1 ? "tos inherit" : fmt::format("tos {:#x}", value);
    case IFLA_VXLAN_PORT_RANGE:
      return "srcport";
    case IFLA_VXLAN_PROXY:
      return "proxy";
    case IFLA_VXLAN_RSC:
      return "rsc";
    case IFLA_VXLAN_GROUP6:
    case IFLA_VXLAN_LOCAL6:
      return "an IPv6 underlay";
    case IFLA_VXLAN_REMCSUM_TX:
      return "remcsumtx";
    case IFLA_VXLAN_REMCSUM_RX:
      return "remcsumrx";
    case IFLA_VXLAN_GBP:
      return "gbp";
    case IFLA_VXLAN_GPE:
      return "gpe";
    default:
      return fmt::format("the unknown netlink attribute {}", type);
  }
}

}  // namespace

std::vector<std::string> list_unsupported_settings(const bridge::Attributes& settings) {
  std::vector<std::string> names;
  for (const auto& [type, payload] : settings) {
    const uint64_t value = settings.get_integer(type);
    // An attribute without a payload is a flag that is set.
    const bool is_zero = !payload.empty() && payload.find_first_not_of('\0') == std::string::npos;
    if (!is_zero && std::ranges::count(kAcceptedTypes, type) == 0 &&
        (type != IFLA_VXLAN_TTL || value != kOverlayTimeToLive)) {
      names.push_back(describe_setting(type, value));
    }
  }
  return names;
}

}  // namespace overlay::adopt
