#include "io/ipsec_policies.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <algorithm>

namespace overlay::io {
namespace {

using Policy = IpsecPolicies::Policy;

constexpr wire::Ipv4Address kHost = 0xC0000201;
constexpr wire::Ipv4Address kPeer = 0xC0000202;
constexpr wire::Ipv4Address kOutsideHost = 0xC6336401;
constexpr UdpFlow kVxlan = {kHost, kPeer, 61440, 4789};
constexpr UdpFlow kGeneve = {kHost, kPeer, 61440, 6081};
constexpr UdpFlow kRawSocket = {kHost, kPeer, 0, 0};

struct Selector {
  uint16_t port = 0;
  uint16_t source_port = 0;
  uint32_t priority = 100;
  bool has_template = true;
  bool has_mark = false;
  uint8_t direction = XFRM_POLICY_OUT;
};

/// For destinations in 192.0.2.0/24.
Policy make_policy(const Selector& selector) {
  Policy policy = {
      .info = {}, .has_template = selector.has_template, .is_conditional = selector.has_mark};
  policy.info.priority = selector.priority;
  policy.info.dir = selector.direction;
  policy.info.sel.family = AF_INET;
  policy.info.sel.daddr.a4 = htonl(0xC0000200);
  policy.info.sel.prefixlen_d = 24;
  policy.info.sel.dport = htons(selector.port);
  policy.info.sel.dport_mask = selector.port != 0 ? UINT16_MAX : 0;
  policy.info.sel.sport = htons(selector.source_port);
  policy.info.sel.sport_mask = selector.source_port != 0 ? UINT16_MAX : 0;
  return policy;
}

TEST(IpsecPoliciesTest, FlowIsExposedIfOnlyTheKernelsVxlanWouldBeProtected) {
  struct Case {
    const char* description;
    std::vector<Selector> selectors;
    UdpFlow flow;
    bool is_exposed;
  };
  const std::vector<Case> cases = {
      {"no policy", {}, kGeneve, false},
      {"VXLAN", {{.port = 4789}}, kVxlan, false},
      {"Geneve", {{.port = 4789}}, kGeneve, true},
      {"raw socket", {{.port = 4789}}, kRawSocket, true},
      {"other destination", {{.port = 4789}}, {kHost, kOutsideHost, 61440, 6081}, false},
      {"both ports", {{.port = 4789}, {.port = 6081}}, kGeneve, false},
      {"all ports", {{}}, kRawSocket, false},
      {"all ports behind 4789", {{.port = 4789}, {.priority = 200}}, kGeneve, false},
      {"inbound only", {{.port = 4789, .direction = XFRM_POLICY_IN}}, kGeneve, false},
      {"other source port", {{.port = 4789, .source_port = 50000}}, kVxlan, true},
      {"VXLAN bypasses", {{.port = 4789}, {.priority = 1, .has_template = false}}, kGeneve, false},
      {"Geneve bypasses",
       {{.port = 4789}, {.port = 6081}, {.port = 6081, .has_template = false}},
       kGeneve,
       true},
      {"marked VXLAN", {{.port = 4789, .has_mark = true}}, kVxlan, false},
      {"marked Geneve", {{.port = 4789}, {.port = 6081, .has_mark = true}}, kGeneve, true},
      {"route-based VPN", {{.has_mark = true}}, kGeneve, false},
  };
  for (const Case& entry : cases) {
    std::vector<Policy> policies;
    std::ranges::transform(entry.selectors, std::back_inserter(policies), make_policy);
    EXPECT_EQ(IpsecPolicies(policies).would_expose(entry.flow), entry.is_exposed)
        << entry.description;
  }
}

TEST(IpsecPoliciesTest, VxlanIsProtectedByAPolicyForItsPortOrForAllInEitherDirection) {
  const auto is_protected = [](const Selector& selector) {
    return IpsecPolicies({make_policy(selector)}).protects_vxlan(kHost, kPeer);
  };
  EXPECT_TRUE(is_protected({.port = 4789}));
  EXPECT_TRUE(is_protected({.direction = XFRM_POLICY_IN}));
  EXPECT_FALSE(is_protected({.port = 53}));
  EXPECT_FALSE(is_protected({.port = 4789, .has_template = false}));
  EXPECT_FALSE(is_protected({.has_mark = true}));
}

}  // namespace
}  // namespace overlay::io
