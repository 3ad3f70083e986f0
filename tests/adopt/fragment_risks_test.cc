// Writes real rules, and checks the networks whose fragments they endanger.
#include "bridge/fragment_risks.h"

#include "io/firewall/nftables_reader.h"
#include "tests/adopt/private_network.h"

namespace overlay::adopt {
namespace {

using namespace bridge;

struct Case {
  const char* name;
  /// Of a prerouting chain of the bridge family. VNI N has the ports vmN and vxN.
  const char* rules;
  std::set<uint32_t> expected_vnis;
  int priority = -300;
};

constexpr const char* kDistinctZones =
    "ct zone set iifname map { vm1: 1, vx1: 1, vm2: 2, vx2: 2, vm3: 3, vx3: 3 }";

const std::vector<Case> kCases = {
    {"NoTracking", "tcp dport 25 drop", {}},
    {"NoZone", "ct state invalid drop", {1, 2, 3}},
    {"OneZoneForAll", "ct zone set 7", {1, 2, 3}},
    {"DistinctZones", kDistinctZones, {}},
    {"ZonesBehindTheTracking", kDistinctZones, {1, 2, 3}, -100},
    {"TwoEqualZones",
     "ct zone set iifname map { vm1: 1, vx1: 1, vm2: 2, vx2: 1, vm3: 3, vx3: 3 }",
     {1, 2}},
    {"PortWithoutZone", "ct zone set iifname map { vm1: 1, vx1: 1, vm2: 2, vx2: 2, vm3: 3 }", {3}},
    {"FirstZoneWins",
     "counter; tcp dport 25 drop; iifname { vm1, vx1 } ct zone set 1;"
     "iifname { vm2, vx2 } ct zone set 2; ct zone set 3",
     {}},
    {"ZoneForOneIpVersion",
     "iifname { vm1, vx1 } meta protocol ip ct zone set 1; iifname { vm2, vx2 } notrack;"
     "iifname { vm3, vx3 } meta protocol { ip, ip6 } ct zone set 3",
     {1}},
    {"ZoneThatAGuestChooses", "ct zone set ip saddr map { 10.0.0.1: 1 }", {1, 2, 3}},
};

class FragmentRisksTest : public PrivateNetworkTest, public testing::WithParamInterface<Case> {};

TEST_P(FragmentRisksTest, FindsTheNetworksThatShareAZone) {
  run_shell("nft 'table inet t { chain c { type filter hook prerouting priority " +
            std::to_string(GetParam().priority) + "; " + GetParam().rules + "; }; }'");
  std::map<std::string, Link> links;
  std::vector<NetworkPort> ports;
  for (const uint32_t vni : {1, 2, 3}) {
    const auto add_link = [&](const std::string& prefix) {
      const std::string name = prefix + std::to_string(vni);
      return &(links[name] = {.name = name});
    };
    const Link* bridge = add_link("br");
    ports.insert(ports.end(), {{vni, bridge, add_link("vm")}, {vni, bridge, add_link("vx")}});
  }
  // Only a kernel with CONFIG_NF_CONNTRACK_BRIDGE accepts the rules in that family.
  io::firewall::Ruleset firewall = io::firewall::NftablesMonitor().read_chains();
  firewall.at(0).family = io::firewall::Family::kBridge;
  const FragmentRisks risks = find_fragment_risks(firewall,
                                                  /*has_bridge_netfilter=*/false, ports);
  EXPECT_EQ(risks.vnis, GetParam().expected_vnis);
  EXPECT_EQ(risks.problems.empty(), risks.vnis.empty());
}

INSTANTIATE_TEST_SUITE_P(, FragmentRisksTest, testing::ValuesIn(kCases),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace overlay::adopt
