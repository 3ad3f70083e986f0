#include "bridge/fast_path/routes.h"

#include <arpa/inet.h>
#include <linux/rtnetlink.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include <cstring>
#include <fstream>

namespace overlay::bridge {
namespace {

const nlattr* find_attribute(nlmsghdr* route, int type) {
  return nlmsg_find_attr(route, sizeof(rtmsg), type);
}

const rtmsg& get_header(nlmsghdr* route) { return *static_cast<const rtmsg*>(nlmsg_data(route)); }

}  // namespace

Routes::Routes() {
  nl_socket_disable_auto_ack(socket_.get());
  nl_socket_disable_seq_check(monitor_.get());
  nl_socket_set_nonblocking(monitor_.get());
  io::check_netlink_result(nl_socket_add_memberships(monitor_.get(), RTNLGRP_IPV4_ROUTE,
                                                     RTNLGRP_IPV4_RULE, RTNLGRP_NEXTHOP, 0),
                           "subscribe to route changes");
}

void Routes::query_route(const io::UdpFlow& flow, uint32_t flags,
                         std::function<void(nlmsghdr*)> read_route) {
  const std::unique_ptr<nl_msg, decltype(&nlmsg_free)> request(
      nlmsg_alloc_simple(RTM_GETROUTE, NLM_F_REQUEST), nlmsg_free);
  rtmsg header = {.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_src_len = 32, .rtm_flags = flags};
  nlmsg_append(request.get(), &header, sizeof header, NLMSG_ALIGNTO);
  nla_put_u32(request.get(), RTA_SRC, htonl(flow.source));
  nla_put_u32(request.get(), RTA_DST, htonl(flow.destination));
  nla_put_u8(request.get(), RTA_IP_PROTO, IPPROTO_UDP);
  nla_put_u16(request.get(), RTA_SPORT, htons(flow.source_port));
  nla_put_u16(request.get(), RTA_DPORT, htons(flow.destination_port));
  io::check_netlink_result(nl_send_auto(socket_.get(), request.get()), "query a route");
  // The error is the route's: unreachable, prohibited or a black hole.
  io::receive_messages(socket_.get(), std::move(read_route));
}

std::optional<NextHop> Routes::find_next_hop(const io::UdpFlow& flow) {
  std::optional<NextHop> hop;
  query_route(flow, 0, [&](nlmsghdr* route) {
    const nlattr* device = find_attribute(route, RTA_OIF);
    if (get_header(route).rtm_type != RTN_UNICAST || device == nullptr ||
        find_attribute(route, RTA_ENCAP) != nullptr) {
      return;
    }
    hop = {.ifindex = nla_get_u32(device), .family = AF_INET, .address = {htonl(flow.destination)}};
    if (const nlattr* gateway = find_attribute(route, RTA_GATEWAY)) {
      hop->address = {nla_get_u32(gateway)};
    } else if (const nlattr* via = find_attribute(route, RTA_VIA)) {
      hop->family = AF_INET6;
      std::memcpy(hop->address.data(), static_cast<const rtvia*>(nla_data(via))->rtvia_addr,
                  sizeof hop->address);
    }
  });
  return hop;
}

bool Routes::is_hashed_by_ports(const io::UdpFlow& flow) {
  bool is_multipath = false;
  query_route(flow, RTM_F_FIB_MATCH, [&](nlmsghdr* route) {
    is_multipath = find_attribute(route, RTA_MULTIPATH) != nullptr ||
                   find_attribute(route, RTA_NH_ID) != nullptr;
  });
  int policy = 0;
  return is_multipath && std::ifstream("/proc/sys/net/ipv4/fib_multipath_hash_policy") >> policy &&
         policy != 0;
}

std::vector<Routes::Prefix> Routes::consume_changes() {
  std::vector<Prefix> prefixes;
  const auto read_notification = [&](nlmsghdr* header) {
    Prefix& prefix = prefixes.emplace_back();
    if (header->nlmsg_type != RTM_NEWROUTE && header->nlmsg_type != RTM_DELROUTE) {
      return;
    }
    if (const nlattr* destination = find_attribute(header, RTA_DST)) {
      prefix = {ntohl(nla_get_u32(destination)), get_header(header).rtm_dst_len};
    }
  };
  int result = 0;
  while (result >= 0) {
    result = io::receive_messages(monitor_.get(), read_notification);
  }
  // Any other error means that notifications were lost.
  return result == -NLE_AGAIN ? prefixes : std::vector<Prefix>(1);
}

}  // namespace overlay::bridge
