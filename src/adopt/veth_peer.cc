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

int parse_end(nl_msg* message, void* result) {
  const auto find_attribute = [&](int type) {
    return nlmsg_find_attr(nlmsg_hdr(message), sizeof(ifinfomsg), type);
  };
  VethEnd& end = *static_cast<VethEnd*>(result);
  if (const nlattr* mac = find_attribute(IFLA_ADDRESS);
      mac != nullptr && nla_len(mac) == ETH_ALEN) {
    end.mac = wire::load_mac(static_cast<const uint8_t*>(nla_data(mac)));
  }
  const nlattr* ifindex = find_attribute(IFLA_LINK);
  const nlattr* namespace_id = find_attribute(IFLA_LINK_NETNSID);
  if (ifindex != nullptr && namespace_id != nullptr) {
    end.peer = {nla_get_s32(ifindex), nla_get_s32(namespace_id)};
  }
  return NL_OK;
}

/// The result is empty if the device has gone.
VethEnd read_end(const LinkAddress& address) {
  const io::NetlinkSocket socket = io::open_netlink_socket(NETLINK_ROUTE);
  VethEnd end;
  nl_socket_modify_cb(socket.get(), NL_CB_VALID, NL_CB_CUSTOM, parse_end, &end);
  ifinfomsg info{.ifi_index = address.ifindex};
  nl_msg* message = nlmsg_alloc_simple(RTM_GETLINK, 0);
  nlmsg_append(message, &info, sizeof info, NLMSG_ALIGNTO);
  if (address.namespace_id) {
    nla_put_s32(message, IFLA_TARGET_NETNSID, *address.namespace_id);
  }
  return nl_send_sync(socket.get(), message) < 0 ? VethEnd() : end;
}

}  // namespace

uint64_t find_veth_peer_mac(int ifindex) {
  const LinkAddress peer = read_end({ifindex}).peer;
  return peer.namespace_id ? read_end(peer).mac : 0;
}

}  // namespace overlay::adopt
