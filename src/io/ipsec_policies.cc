#include "io/ipsec_policies.h"

#include <netinet/in.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include <algorithm>
#include <cstring>

#include "io/netlink.h"
#include "wire/udp_port.h"

namespace overlay::io {
namespace {

using Policy = IpsecPolicies::Policy;

bool matches_prefix(const xfrm_address_t& prefix, uint8_t length, wire::Ipv4Address address) {
  return uint64_t{ntohl(prefix.a4) ^ address} >> (32 - length) == 0;
}

bool matches_port(uint16_t selector, uint16_t mask, uint16_t port) {
  return ((htons(port) ^ selector) & mask) == 0;
}

/// Ignores the source port.
bool matches_destination(const Policy& policy, uint8_t direction, const UdpFlow& flow) {
  const xfrm_selector& selector = policy.info.sel;
  return policy.info.dir == direction && (selector.proto == 0 || selector.proto == IPPROTO_UDP) &&
         matches_prefix(selector.saddr, selector.prefixlen_s, flow.source) &&
         matches_prefix(selector.daddr, selector.prefixlen_d, flow.destination) &&
         matches_port(selector.dport, selector.dport_mask, flow.destination_port);
}

/// The selector of a route-based VPN has no port, and matches every packet of other routes too.
bool is_route_based(const Policy& policy) {
  return policy.is_conditional && policy.info.sel.dport_mask == 0;
}

/// Returns the policy that may apply a transform to VXLAN from any source port, or null.
const Policy* find_vxlan_policy(const std::vector<Policy>& policies, uint8_t direction,
                                wire::Ipv4Address source, wire::Ipv4Address destination) {
  for (const Policy& policy : policies) {
    if (is_route_based(policy) ||
        !matches_destination(policy, direction, {source, destination, 0, wire::get_vxlan_port()})) {
      continue;
    }
    if (policy.has_template) {
      return &policy;
    }
    if (!policy.is_conditional && policy.info.sel.sport_mask == 0) {
      break;
    }
  }
  return nullptr;
}

Policy parse_policy(nlmsghdr* message) {
  Policy policy{};
  std::memcpy(&policy.info, ::nlmsg_data(message), sizeof policy.info);
  const auto has_attribute = [&](int type) {
    return ::nlmsg_find_attr(message, sizeof policy.info, type) != nullptr;
  };
  policy.has_template = policy.info.action == XFRM_POLICY_ALLOW && has_attribute(XFRMA_TMPL);
  policy.is_conditional =
      has_attribute(XFRMA_MARK) || has_attribute(XFRMA_IF_ID) || policy.info.sel.ifindex != 0;
  xfrm_mark mark{};
  ::nla_memcpy(&mark, ::nlmsg_find_attr(message, sizeof policy.info, XFRMA_MARK), sizeof mark);
  policy.excludes_plain_packets = has_attribute(XFRMA_IF_ID) || (mark.v & mark.m) != 0;
  if (!has_attribute(XFRMA_IF_ID)) {
    policy.mark = {mark.m, mark.v & mark.m};
  }
  return policy;
}

}  // namespace

IpsecPolicies::IpsecPolicies(std::vector<Policy> policies) : policies_(std::move(policies)) {
  std::erase_if(policies_, [](const Policy& policy) { return policy.info.sel.family != AF_INET; });
  // Among equal priorities, the dump does not tell which policy the kernel selects. A bypass
  // therefore comes last, and would_expose() requires all of them to protect.
  std::ranges::sort(policies_, {}, [](const Policy& policy) {
    return std::pair(policy.info.priority, !policy.has_template);
  });
}

IpsecPolicies IpsecPolicies::read_from_kernel() {
  const NetlinkSocket socket(::nl_socket_alloc(), ::nl_socket_free);
  const int result = ::nl_connect(socket.get(), NETLINK_XFRM);
  if (result == -NLE_PROTO_MISMATCH) {
    return {};
  }
  constexpr std::string_view kOperation = "list the IPsec policies";
  check_netlink_result(result, kOperation);
  check_netlink_result(::nl_send_simple(socket.get(), XFRM_MSG_GETPOLICY, NLM_F_DUMP, nullptr, 0),
                       kOperation);
  std::vector<Policy> policies;
  check_netlink_result(
      receive_messages(socket.get(),
                       [&](nlmsghdr* message) { policies.push_back(parse_policy(message)); }),
      kOperation);
  IpsecPolicies state(std::move(policies));
  // Linux has no defaults before 5.15, and refuses the request.
  if (const int error =
          run_query(socket.get(), make_netlink_request(XFRM_MSG_GETDEFAULT, 0, state.defaults_),
                    [&](nlmsghdr* message) {
                      std::memcpy(&state.defaults_, ::nlmsg_data(message), sizeof state.defaults_);
                    });
      error != -NLE_INVAL) {
    check_netlink_result(error, "read the default IPsec policies");
  }
  return state;
}

bool IpsecPolicies::has_vxlan_port_policy() const {
  return std::ranges::any_of(policies_, [](const Policy& policy) {
    const xfrm_selector& selector = policy.info.sel;
    return policy.has_template && policy.info.dir == XFRM_POLICY_OUT && selector.dport_mask != 0 &&
           matches_port(selector.dport, selector.dport_mask, wire::get_vxlan_port());
  });
}

bool IpsecPolicies::protects_vxlan(wire::Ipv4Address host, wire::Ipv4Address peer) const {
  return find_vxlan_policy(policies_, XFRM_POLICY_OUT, host, peer) != nullptr ||
         find_vxlan_policy(policies_, XFRM_POLICY_IN, peer, host) != nullptr;
}

bool IpsecPolicies::may_restrict(uint8_t direction, const UdpFlow& flow) const {
  if ((direction == XFRM_POLICY_IN ? defaults_.in : defaults_.out) != XFRM_USERPOLICY_ACCEPT) {
    return true;
  }
  return std::ranges::any_of(policies_, [&](const Policy& policy) {
    return (policy.has_template || policy.info.action != XFRM_POLICY_ALLOW) &&
           !(is_route_based(policy) && policy.excludes_plain_packets) &&
           matches_destination(policy, direction, flow);
  });
}

std::set<MarkTest> IpsecPolicies::list_restricted_marks(const UdpFlow& flow) const {
  std::set<MarkTest> tests;
  for (const Policy& policy : policies_) {
    if (policy.mark.value != 0 &&
        (policy.has_template || policy.info.action != XFRM_POLICY_ALLOW) &&
        matches_destination(policy, XFRM_POLICY_OUT, flow)) {
      tests.insert(policy.mark);
    }
  }
  return tests;
}

bool IpsecPolicies::would_expose(const UdpFlow& flow) const {
  const Policy* vxlan_policy =
      find_vxlan_policy(policies_, XFRM_POLICY_OUT, flow.source, flow.destination);
  if (vxlan_policy == nullptr || vxlan_policy->info.sel.dport_mask == 0) {
    return false;
  }
  const Policy* selected = nullptr;
  for (const Policy& policy : policies_) {
    if (selected != nullptr && policy.info.priority != selected->info.priority) {
      break;
    }
    // Whatever has met a policy's condition for the kernel's VXLAN also does for overlayd's.
    const bool is_applicable =
        !policy.is_conditional ||
        (&policy == vxlan_policy && flow.destination_port == wire::get_vxlan_port());
    if (is_applicable && matches_destination(policy, XFRM_POLICY_OUT, flow) &&
        matches_port(policy.info.sel.sport, policy.info.sel.sport_mask, flow.source_port)) {
      selected = &policy;
    }
  }
  return selected == nullptr || !selected->has_template;
}

}  // namespace overlay::io
