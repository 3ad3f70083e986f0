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

/// Returns null if `parent` is null or has no attribute `type`.
const nlattr* find_child(const nlattr* parent, int type) {
  return parent != nullptr
             ? ::nla_find(static_cast<const nlattr*>(::nla_data(parent)), ::nla_len(parent), type)
             : nullptr;
}

void add_action_targets(const nlattr* actions, std::set<int>& ifindexes) {
  for (int index = 0; index <= TCA_ACT_MAX_PRIO; ++index) {
    const nlattr* action = find_child(actions, index);
    const nlattr* kind = find_child(action, TCA_ACT_KIND);
    if (kind == nullptr || ::nla_strcmp(kind, "mirred") != 0) {
      continue;
    }
    tc_mirred parameters{};
    ::nla_memcpy(&parameters, find_child(find_child(action, TCA_ACT_OPTIONS), TCA_MIRRED_PARMS),
                 sizeof parameters);
    if (parameters.eaction == TCA_EGRESS_REDIR) {
      ifindexes.insert(static_cast<int>(parameters.ifindex));
    }
  }
}

int add_filter_targets(nl_msg* message, void* ifindexes) {
  const nlattr* kind = ::nlmsg_find_attr(::nlmsg_hdr(message), sizeof(tcmsg), TCA_KIND);
  const nlattr* options = ::nlmsg_find_attr(::nlmsg_hdr(message), sizeof(tcmsg), TCA_OPTIONS);
  for (const auto& [name, type] : kActionAttributes) {
    if (kind != nullptr && ::nla_strcmp(kind, name) == 0) {
      add_action_targets(find_child(options, type), *static_cast<std::set<int>*>(ifindexes));
    }
  }
  return NL_OK;
}

}  // namespace

std::set<int> list_redirect_targets(int ifindex) {
  constexpr std::string_view kOperation = "list the tc filters of a port";
  std::set<int> ifindexes;
  const NetlinkSocket socket = open_netlink_socket(NETLINK_ROUTE);
  ::nl_socket_modify_cb(socket.get(), NL_CB_VALID, NL_CB_CUSTOM, add_filter_targets, &ifindexes);
  for (const uint32_t direction : {TC_H_MIN_INGRESS, TC_H_MIN_EGRESS}) {
    tcmsg request = {.tcm_ifindex = ifindex, .tcm_parent = TC_H_MAKE(TC_H_CLSACT, direction)};
    check_netlink_result(
        ::nl_send_simple(socket.get(), RTM_GETTFILTER, NLM_F_DUMP, &request, sizeof request),
        kOperation);
    check_netlink_result(::nl_recvmsgs_default(socket.get()), kOperation);
  }
  return ifindexes;
}

}  // namespace overlay::io
