#include "io/filter_redirects.h"

#include <linux/pkt_cls.h>
#include <linux/rtnetlink.h>
#include <linux/tc_act/tc_mirred.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include <array>

#include "io/netlink.h"

namespace overlay::io {
namespace {

/// The attribute with the actions, by the kind of filter. libnl parses only some of these kinds.
constexpr std::array<std::pair<const char*, int>, 6> kActionAttributes = {{
    {"u32", TCA_U32_ACT},
    {"matchall", TCA_MATCHALL_ACT},
    {"flower", TCA_FLOWER_ACT},
    {"basic", TCA_BASIC_ACT},
    {"fw", TCA_FW_ACT},
    {"bpf", TCA_BPF_ACT},
}};

void add_action_targets(const nlattr* actions, std::set<int>& ifindexes) {
  for (int index = 0; index <= TCA_ACT_MAX_PRIO; ++index) {
    const nlattr* action = find_nested(actions, index);
    const nlattr* kind = find_nested(action, TCA_ACT_KIND);
    if (kind == nullptr || ::nla_strcmp(kind, "mirred") != 0) {
      continue;
    }
    tc_mirred parameters{};
    ::nla_memcpy(&parameters, find_nested(find_nested(action, TCA_ACT_OPTIONS), TCA_MIRRED_PARMS),
                 sizeof parameters);
    if (parameters.eaction == TCA_EGRESS_REDIR) {
      ifindexes.insert(static_cast<int>(parameters.ifindex));
    }
  }
}

void add_filter_targets(nlmsghdr* message, std::set<int>& ifindexes) {
  const nlattr* kind = ::nlmsg_find_attr(message, sizeof(tcmsg), TCA_KIND);
  const nlattr* options = ::nlmsg_find_attr(message, sizeof(tcmsg), TCA_OPTIONS);
  for (const auto& [name, type] : kActionAttributes) {
    if (kind != nullptr && ::nla_strcmp(kind, name) == 0) {
      add_action_targets(find_nested(options, type), ifindexes);
    }
  }
}

}  // namespace

std::set<int> list_redirect_targets(int ifindex) {
  constexpr std::string_view kOperation = "list the tc filters of a port";
  std::set<int> ifindexes;
  const NetlinkSocket socket = open_netlink_socket(NETLINK_ROUTE);
  const auto read_filter = [&](nlmsghdr* message) { add_filter_targets(message, ifindexes); };
  for (const uint32_t direction : {TC_H_MIN_INGRESS, TC_H_MIN_EGRESS}) {
    const NetlinkMessage request = make_netlink_request(
        RTM_GETTFILTER, NLM_F_DUMP,
        tcmsg{.tcm_ifindex = ifindex, .tcm_parent = TC_H_MAKE(TC_H_CLSACT, direction)});
    check_netlink_result(run_query(socket.get(), request, read_filter), kOperation);
  }
  return ifindexes;
}

}  // namespace overlay::io
