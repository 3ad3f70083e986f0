#include "bridge/fast_path/routes.h"

#include <arpa/inet.h>
#include <linux/fib_rules.h>
#include <linux/rtnetlink.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include <algorithm>
#include <cstring>
#include <fstream>

namespace overlay::bridge {
namespace {

const nlattr* find_attribute(nlmsghdr* route, int type) {
  return nlmsg_find_attr(route, sizeof(rtmsg), type);
}

const rtmsg& get_header(nlmsghdr* route) { return *static_cast<const rtmsg*>(nlmsg_data(route)); }

/// FRA_DSCP_MASK, which Debian 12's headers lack. A query has every field that the attributes up to
/// it can test.
constexpr int kLastKnownRuleAttribute = 30;

/// `header_size` is that of the fixed part of `message`.
bool has_attribute(nlmsghdr* message, int header_size, const auto& predicate) {
  nlattr* attribute = nullptr;
  int remaining_size = 0;
  nlmsg_for_each_attr(attribute, message, header_size, remaining_size) {
    if (predicate(nla_type(attribute))) {
      return true;
    }
  }
  return false;
}

bool is_plain_route(nlmsghdr* route) {
  constexpr std::array kKnownTypes = {
      RTA_DST, RTA_SRC,     RTA_OIF,       RTA_GATEWAY,  RTA_VIA, RTA_TABLE, RTA_PREFSRC,
      RTA_UID, RTA_METRICS, RTA_CACHEINFO, RTA_PRIORITY, RTA_PAD, RTA_MARK};
  const nlattr* metrics = find_attribute(route, RTA_METRICS);
  nlattr* metric = nullptr;
  int remaining_size = 0;
  if (metrics != nullptr) {
    nla_for_each_nested(metric, metrics, remaining_size) {
      // The other known ones are the MTU and those of TCP.
      if (nla_type(metric) == RTAX_HOPLIMIT || nla_type(metric) > RTAX_FASTOPEN_NO_COOKIE) {
        return false;
      }
    }
  }
  return !has_attribute(route, sizeof(rtmsg),
                        [&](int type) { return std::ranges::count(kKnownTypes, type) == 0; });
}

}  // namespace

Routes::Routes() {
  nl_socket_disable_auto_ack(socket_.get());
  nl_socket_disable_seq_check(monitor_.get());
  nl_socket_set_nonblocking(monitor_.get());
  io::check_netlink_result(nl_socket_add_memberships(monitor_.get(), RTNLGRP_IPV4_ROUTE,
                                                     RTNLGRP_IPV4_RULE, RTNLGRP_NEXTHOP, 0),
                           "subscribe to route changes");
}

const Routes::RuleSummary& Routes::get_rules() {
  if (!rules_) {
    RuleSummary rules;
    const int result = io::run_query(
        socket_.get(),
        io::make_netlink_request(RTM_GETRULE, NLM_F_DUMP, fib_rule_hdr{.family = AF_INET}),
        [&](nlmsghdr* rule) {
          if (const nlattr* mask = nlmsg_find_attr(rule, sizeof(fib_rule_hdr), FRA_FWMASK)) {
            const nlattr* value = nlmsg_find_attr(rule, sizeof(fib_rule_hdr), FRA_FWMARK);
            rules.mark_tests.insert(
                {nla_get_u32(mask), value != nullptr ? nla_get_u32(value) & nla_get_u32(mask) : 0});
          }
          rules.tests_source_port |=
              nlmsg_find_attr(rule, sizeof(fib_rule_hdr), FRA_SPORT_RANGE) != nullptr;
          rules.has_unknown_attribute |= has_attribute(
              rule, sizeof(fib_rule_hdr), [](int type) { return type > kLastKnownRuleAttribute; });
        });
    // A kernel without policy routing has no rules.
    if (result != -NLE_OPNOTSUPP && result != -NLE_AF_NOSUPPORT) {
      io::check_dump_result(result, "list the routing rules");
    }
    rules_ = rules;
  }
  return *rules_;
}

void Routes::query_route(const io::UdpFlow& flow, uint8_t traffic_class, uint32_t mark,
                         uint32_t flags, std::function<void(nlmsghdr*)> read_route,
                         int input_ifindex) {
  const std::unique_ptr<nl_msg, decltype(&nlmsg_free)> request(
      nlmsg_alloc_simple(RTM_GETROUTE, NLM_F_REQUEST), nlmsg_free);
  rtmsg header = {.rtm_family = AF_INET,
                  .rtm_dst_len = 32,
                  .rtm_src_len = 32,
                  .rtm_tos = traffic_class,
                  .rtm_flags = flags};
  nlmsg_append(request.get(), &header, sizeof header, NLMSG_ALIGNTO);
  nla_put_u32(request.get(), RTA_SRC, htonl(flow.source));
  nla_put_u32(request.get(), RTA_DST, htonl(flow.destination));
  nla_put_u32(request.get(), RTA_MARK, mark);
  nla_put_u32(request.get(), RTA_IIF, input_ifindex);
  nla_put_u8(request.get(), RTA_IP_PROTO, IPPROTO_UDP);
  nla_put_u16(request.get(), RTA_SPORT, htons(flow.source_port));
  nla_put_u16(request.get(), RTA_DPORT, htons(flow.destination_port));
  io::check_netlink_result(nl_send_auto(socket_.get(), request.get()), "query a route");
  // The error is the route's: unreachable, prohibited or a black hole.
  io::receive_messages(socket_.get(), std::move(read_route));
}

std::optional<NextHop> Routes::find_next_hop(const io::UdpFlow& flow, uint8_t traffic_class,
                                             uint32_t mark) {
  const bool has_unknown_rule = get_rules().has_unknown_attribute;
  std::optional<NextHop> hop;
  query_route(flow, traffic_class, mark, 0, [&](nlmsghdr* route) {
    const nlattr* device = find_attribute(route, RTA_OIF);
    if (get_header(route).rtm_type != RTN_UNICAST || device == nullptr) {
      return;
    }
    const nlattr* mtu = io::find_nested(find_attribute(route, RTA_METRICS), RTAX_MTU);
    hop = {.ifindex = is_plain_route(route) && !has_unknown_rule ? nla_get_u32(device) : 0,
           .mtu = mtu != nullptr ? nla_get_u32(mtu) : 0,
           .family = AF_INET,
           .address = {htonl(flow.destination)}};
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

bool Routes::accepts_input(const io::UdpFlow& flow, int ifindex) {
  bool is_local = false;
  query_route(
      flow, 0, 0, 0, [&](nlmsghdr* route) { is_local = get_header(route).rtm_type == RTN_LOCAL; },
      ifindex);
  return is_local;
}

bool Routes::is_hashed_by_ports(const io::UdpFlow& flow, uint8_t traffic_class) {
  if (get_rules().tests_source_port) {
    return true;
  }
  bool is_multipath = false;
  query_route(flow, traffic_class, 0, RTM_F_FIB_MATCH, [&](nlmsghdr* route) {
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
      rules_.reset();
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
  if (result != -NLE_AGAIN) {
    rules_.reset();
    prefixes.assign(1, {});
  }
  return prefixes;
}

}  // namespace overlay::bridge
