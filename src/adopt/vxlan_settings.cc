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
/// The value of IFLA_VXLAN_TOS for `tos inherit`.
constexpr uint64_t kInheritedTos = 1;

/// Settings that overlayd preserves, that the inventory replaces, that other checks cover, or that
/// no peer depends on.
constexpr std::array<uint16_t, 20> kAcceptedTypes = {IFLA_VXLAN_ID,
                                                     IFLA_VXLAN_COLLECT_METADATA,
                                                     IFLA_VXLAN_VNIFILTER,
                                                     IFLA_VXLAN_TTL,
                                                     IFLA_VXLAN_PROXY,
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

UnsupportedSetting describe_setting(uint16_t type) {
  switch (type) {
    case IFLA_VXLAN_TTL_INHERIT:
      return {"ttl inherit",
              "packets would have a TTL of 64, which changes only how many routers they can pass"};
    case IFLA_VXLAN_TOS:
      return {
          "tos inherit",
          "packets would lose their guests' DSCP; list the values that the underlay tells apart "
          "in overlayd's configuration, as in `dscp_classes = [8, 10, 18, 26, 34, 46]`"};
    case IFLA_VXLAN_PORT_RANGE:
      return {"srcport",
              "packets would have source ports from 61440, and a firewall that expects the range "
              "would drop them"};
    case IFLA_VXLAN_RSC:
      return {"rsc", "packets would go to their router instead of directly to their destination"};
    case IFLA_VXLAN_GROUP6:
    case IFLA_VXLAN_LOCAL6:
      return {"an IPv6 underlay", "its guests would be cut off, because overlayd uses only IPv4"};
    case IFLA_VXLAN_REMCSUM_TX:
      return {"remcsumtx", "the peers would get complete inner checksums, at more CPU time"};
    case IFLA_VXLAN_REMCSUM_RX:
      return {"remcsumrx", "the frames of a peer with remcsumtx would arrive with wrong checksums"};
    case IFLA_VXLAN_GBP:
      return {"gbp",
              "frames would lose their group policy marks, so the rules that test those would no "
              "longer match"};
    case IFLA_VXLAN_GPE:
      return {"gpe", "its guests would be cut off, because overlayd does not have that header"};
    default:
      return {fmt::format("the unknown netlink attribute {}", type), "whatever it does would end"};
  }
}

}  // namespace

std::vector<UnsupportedSetting> list_unsupported_settings(const bridge::Attributes& settings) {
  std::vector<UnsupportedSetting> unsupported;
  for (const auto& [type, payload] : settings) {
    const uint64_t value = settings.get_integer(type);
    // An attribute without a payload is a flag that is set.
    const bool is_zero = !payload.empty() && payload.find_first_not_of('\0') == std::string::npos;
    if (!is_zero && std::ranges::count(kAcceptedTypes, type) == 0 &&
        (type != IFLA_VXLAN_TOS || value == kInheritedTos)) {
      unsupported.push_back(describe_setting(type));
    }
  }
  return unsupported;
}

}  // namespace overlay::adopt
