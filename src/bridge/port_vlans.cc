#include "bridge/port_vlans.h"

#include <linux/if_bridge.h>
#include <linux/if_link.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include <array>

namespace overlay::bridge {
namespace {

/// A range has one attribute for its first VLAN and one for its last.
void add_tunnel_mapping(nlattr* mapping, std::map<uint16_t, uint32_t>& vnis_by_vlan) {
  std::array<nlattr*, IFLA_BRIDGE_VLAN_TUNNEL_MAX + 1> fields{};
  if (nla_parse_nested(fields.data(), IFLA_BRIDGE_VLAN_TUNNEL_MAX, mapping, nullptr) < 0 ||
      fields[IFLA_BRIDGE_VLAN_TUNNEL_ID] == nullptr ||
      fields[IFLA_BRIDGE_VLAN_TUNNEL_VID] == nullptr) {
    return;
  }
  const uint16_t last_vlan = nla_get_u16(fields[IFLA_BRIDGE_VLAN_TUNNEL_VID]);
  const uint32_t last_vni = nla_get_u32(fields[IFLA_BRIDGE_VLAN_TUNNEL_ID]);
  const nlattr* flags = fields[IFLA_BRIDGE_VLAN_TUNNEL_FLAGS];
  const bool ends_range = flags != nullptr && !vnis_by_vlan.empty() &&
                          (nla_get_u16(flags) & BRIDGE_VLAN_INFO_RANGE_END) != 0;
  for (uint16_t vlan = ends_range ? vnis_by_vlan.rbegin()->first : last_vlan; vlan <= last_vlan;
       ++vlan) {
    vnis_by_vlan[vlan] = last_vni - (last_vlan - vlan);
  }
}

PortVlans parse_vlans(nlmsghdr* message) {
  constexpr uint16_t kAccessFlags = BRIDGE_VLAN_INFO_PVID | BRIDGE_VLAN_INFO_UNTAGGED;
  PortVlans vlans;
  const nlattr* list = nlmsg_find_attr(message, sizeof(ifinfomsg), IFLA_AF_SPEC);
  if (list == nullptr) {
    return vlans;
  }
  int size = nla_len(list);
  for (auto* attribute = static_cast<nlattr*>(nla_data(list)); nla_ok(attribute, size) != 0;
       attribute = nla_next(attribute, &size)) {
    if (nla_type(attribute) == IFLA_BRIDGE_VLAN_TUNNEL_INFO) {
      add_tunnel_mapping(attribute, vlans.vnis_by_vlan);
    } else if (nla_type(attribute) == IFLA_BRIDGE_VLAN_INFO) {
      bridge_vlan_info vlan{};
      nla_memcpy(&vlan, attribute, sizeof vlan);
      if (vlan.flags == kAccessFlags) {
        vlans.access_vlan = vlan.vid;
      } else {
        vlans.has_other_vlans = true;
      }
    }
  }
  return vlans;
}

}  // namespace

uint16_t get_default_vlan(const Link& bridge) {
  return bridge.settings.get_integer(IFLA_BR_VLAN_FILTERING) != 0
             ? bridge.settings.get_integer(IFLA_BR_VLAN_DEFAULT_PVID)
             : 0;
}

std::map<int, PortVlans> list_port_vlans() {
  constexpr std::string_view kOperation = "list the VLANs of the bridges' ports";
  const io::NetlinkMessage request =
      io::make_netlink_request(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{.ifi_family = AF_BRIDGE});
  // A range of VLANs then has two entries.
  nla_put_u32(request.get(), IFLA_EXT_MASK, RTEXT_FILTER_BRVLAN_COMPRESSED);
  const io::NetlinkSocket socket = io::open_netlink_socket(NETLINK_ROUTE);
  std::map<int, PortVlans> vlans_by_port;
  const auto add_port = [&](nlmsghdr* message) {
    vlans_by_port[static_cast<const ifinfomsg*>(nlmsg_data(message))->ifi_index] =
        parse_vlans(message);
  };
  io::check_netlink_result(io::run_query(socket.get(), request, add_port), kOperation);
  return vlans_by_port;
}

bool is_shared_tunnel(const Link& link) {
  return link.vxlan && link.settings.get_integer(IFLA_VXLAN_COLLECT_METADATA) != 0;
}

void add_port_vlans(std::span<Link> links) {
  std::set<int> bridges;
  for (const Link& link : links) {
    if (link.master_ifindex != 0 && is_shared_tunnel(link)) {
      bridges.insert(link.master_ifindex);
    }
  }
  std::map<int, PortVlans> vlans = bridges.empty() ? std::map<int, PortVlans>() : list_port_vlans();
  for (Link& link : links) {
    if (bridges.contains(link.master_ifindex)) {
      link.vlans = std::move(vlans[link.ifindex]);
    }
  }
}

std::vector<uint32_t> list_tunnel_vnis(const Link& link) {
  if (link.vxlan && !is_shared_tunnel(link)) {
    return {link.vxlan->vni};
  }
  std::vector<uint32_t> vnis;
  for (const auto& [vlan, vni] : link.vlans.vnis_by_vlan) {
    vnis.push_back(vni);
  }
  return vnis;
}

}  // namespace overlay::bridge
