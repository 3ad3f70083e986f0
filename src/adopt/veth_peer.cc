#include "adopt/veth_peer.h"

#include <linux/if_link.h>
#include <net/ethernet.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include <optional>

#include "io/netlink.h"
#include "wire/inner_frame.h"

namespace overlay::adopt {
namespace {

struct LinkAddress {
  int ifindex = 0;
  std::optional<int> namespace_id;
};

struct VethEnd {
  uint64_t mac = 0;
  LinkAddress peer;
};

VethEnd parse_end(nlmsghdr* message) {
  const auto find_attribute = [&](int type) {
    return nlmsg_find_attr(message, sizeof(ifinfomsg), type);
  };
  VethEnd end;
  if (const nlattr* mac = find_attribute(IFLA_ADDRESS);
      mac != nullptr && nla_len(mac) == ETH_ALEN) {
    end.mac = wire::load_mac(static_cast<const uint8_t*>(nla_data(mac)));
  }
  const nlattr* ifindex = find_attribute(IFLA_LINK);
  const nlattr* namespace_id = find_attribute(IFLA_LINK_NETNSID);
  if (ifindex != nullptr && namespace_id != nullptr) {
    end.peer = {nla_get_s32(ifindex), nla_get_s32(namespace_id)};
  }
  return end;
}

/// The result is empty if the device has gone.
VethEnd read_end(const LinkAddress& address) {
  const io::NetlinkSocket socket = io::open_netlink_socket(NETLINK_ROUTE);
  const io::NetlinkMessage request =
      io::make_netlink_request(RTM_GETLINK, 0, ifinfomsg{.ifi_index = address.ifindex});
  if (address.namespace_id) {
    nla_put_s32(request.get(), IFLA_TARGET_NETNSID, *address.namespace_id);
  }
  VethEnd end;
  io::run_query(socket.get(), request, [&](nlmsghdr* reply) { end = parse_end(reply); });
  return end;
}

}  // namespace

uint64_t find_veth_peer_mac(int ifindex) {
  const LinkAddress peer = read_end({ifindex}).peer;
  return peer.namespace_id ? read_end(peer).mac : 0;
}

}  // namespace overlay::adopt
