#include "bridge/port_vlans.h"

#include <linux/if_bridge.h>
#include <linux/if_link.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

namespace overlay::bridge {
namespace {

std::vector<bridge_vlan_info> parse_vlans(nlmsghdr* message) {
  std::vector<bridge_vlan_info> vlans;
  const nlattr* list = nlmsg_find_attr(message, sizeof(ifinfomsg), IFLA_AF_SPEC);
  if (list == nullptr) {
    return vlans;
  }
  int size = nla_len(list);
  for (const auto* attribute = static_cast<const nlattr*>(nla_data(list));
       nla_ok(attribute, size) != 0; attribute = nla_next(attribute, &size)) {
    if (nla_type(attribute) == IFLA_BRIDGE_VLAN_INFO) {
      nla_memcpy(&vlans.emplace_back(), attribute, sizeof(bridge_vlan_info));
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

std::map<int, uint16_t> list_access_ports() {
  constexpr std::string_view kOperation = "list the VLANs of the bridges' ports";
  constexpr uint16_t kAccessFlags = BRIDGE_VLAN_INFO_PVID | BRIDGE_VLAN_INFO_UNTAGGED;
  struct {
    ifinfomsg link = {.ifi_family = AF_BRIDGE};
    nlattr attribute = {NLA_HDRLEN + sizeof(uint32_t), IFLA_EXT_MASK};
    // A range of VLANs then has two entries.
    uint32_t mask = RTEXT_FILTER_BRVLAN_COMPRESSED;
  } request;
  const io::NetlinkSocket socket = io::open_netlink_socket(NETLINK_ROUTE);
  io::check_netlink_result(
      nl_send_simple(socket.get(), RTM_GETLINK, NLM_F_DUMP, &request, sizeof request), kOperation);
  std::map<int, uint16_t> vlan_by_port;
  const auto add_port = [&](nlmsghdr* message) {
    if (const std::vector<bridge_vlan_info> vlans = parse_vlans(message);
        vlans.size() == 1 && vlans[0].flags == kAccessFlags) {
      vlan_by_port[static_cast<const ifinfomsg*>(nlmsg_data(message))->ifi_index] = vlans[0].vid;
    }
  };
  io::check_netlink_result(io::receive_messages(socket.get(), add_port), kOperation);
  return vlan_by_port;
}

}  // namespace overlay::bridge
