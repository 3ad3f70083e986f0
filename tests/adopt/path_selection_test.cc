// Writes real rules, filters and routes, and checks the paths that are selected for them.
#include "bridge/fast_path/path_selection.h"

#include <arpa/inet.h>

#include "bridge/fast_path/filter_monitor.h"
#include "bridge/fast_path/routes.h"
#include "tests/adopt/private_network.h"

// This conflicts with the C library's headers unless it comes after them.
#include <linux/netfilter_arp/arp_tables.h>

namespace overlay::adopt {
namespace {

using namespace bridge;

constexpr wire::Ipv4Address kHostAddress = 0xC0000201;
constexpr wire::Ipv4Address kPeerAddress = 0xC0000202;
constexpr TunnelEndpoint kHost = {kHostAddress, 4789};

struct Case {
  const char* name;
  const char* script;
  bool sends_vxlan = true;
  bool sends_geneve = true;
  ReceiveMode vxlan_mode = kReceiveDirect;
  ReceiveMode geneve_mode = kReceiveDirect;
  FastPathMode port_mode = kBypassPath;
};

constexpr const char* kSetupScript = R"(
  ip link add eth0 up type veth peer eth1
  ip link set eth1 up
  ip address add 192.0.2.1/24 dev eth0
  ip link add br0 up type bridge
  ip link add vx0 up master br0 type vxlan id 7 dstport 4789
  ip link add vm0 up master br0 type veth peer guest0
  ip link set guest0 up
  until bridge link show dev vm0 | grep -q forwarding; do :; done
  sysctl -qe net.bridge.bridge-nf-call-iptables=0 net.bridge.bridge-nf-call-ip6tables=0)";

/// `chain FAMILY HOOK POLICY RULE...` adds a base chain.
constexpr const char* kFunctions = R"sh(
  chain() {
    family=$1 hook=$2 name=${2%% *}
    nft "add table $family t; add chain $family t $name { type filter hook $hook priority 0; policy $3; }"
    shift 3
    for rule; do nft "add rule $family t $name $rule"; done
  }
  ordinary_firewall() {
    $1 -N services
    $1 -A INPUT -i lo -j ACCEPT
    $1 -A INPUT -m conntrack --ctstate ESTABLISHED,RELATED -j ACCEPT
    $1 -A INPUT -m conntrack --ctstate INVALID -j DROP
    $1 -A INPUT -m physdev --physdev-in vm0 -j DROP
    $1 -A INPUT -m addrtype --dst-type BROADCAST -j DROP
    $1 -A INPUT -f -j DROP
    $1 -A INPUT -j services
    $1 -A services -p tcp --dport 22 -j ACCEPT
    $1 -A services -p udp --sport 67 -j DROP
    $1 -A services -s 192.0.2.0/24 -i eth+ -p udp -m multiport --dports $2 -m comment --comment x -j ACCEPT
    $1 -A INPUT -j REJECT
    $1 -P OUTPUT DROP
    $1 -A OUTPUT -p udp -m conntrack --ctstate NEW -j ACCEPT
    $1 -t nat -A POSTROUTING -s 192.168.122.0/24 ! -d 192.168.122.0/24 -j MASQUERADE
    $1 -t nat -A OUTPUT ! -d 127.0.0.0/8 -m addrtype --dst-type LOCAL -j REDIRECT
  }
)sh";

const std::vector<Case> kCases = {
    {"NoFilter", ""},
    {"RulesForOtherPackets",
     "chain inet input accept 'tcp dport 22 drop' 'udp dport { 53, 100-4788, 6082-65535 } drop';"
     "chain inet output accept 'ip daddr != 192.0.2.0/24 drop' 'udp sport < 1024 log'"},
    {"IptablesFirewall", "ordinary_firewall iptables-nft 4789,6000:6100", true, true, kReceiveStack,
     kReceiveStack},
    {"LegacyFirewall", "ordinary_firewall iptables-legacy 4789,6000:6100", true, true,
     kReceiveStack, kReceiveStack},
    {"IptablesFirewallWithoutVxlan", "ordinary_firewall iptables-nft 6081", true, true,
     kReceiveStack, kReceiveSlow},
    {"LegacyFirewallWithoutGeneve", "ordinary_firewall iptables-legacy 4789", true, true,
     kReceiveStack, kReceiveSlow},
    {"VerdictMapsAndSets",
     "nft 'add table inet t; add chain inet t zone';"
     "nft 'add rule inet t zone ip saddr { 10.0.0.0/8, 192.0.2.0/24 } udp dport { 4789, 6081 } "
     "accept';"
     "chain inet input drop 'ct state vmap { established : accept, invalid : drop }'"
     "  'meta l4proto . th dport { udp . 53, tcp . 4789 } drop'"
     "  'iifname vmap { \"lo\" : drop, \"eth0\" : goto zone }'",
     true, true, kReceiveStack, kReceiveStack},
    {"PeerOutsideTheAcceptedSet",
     "chain ip output drop 'ip daddr { 10.0.0.0/8, 192.0.2.3-192.0.2.9 } accept'", false, false},
    {"ConcatenatedDrop", "chain ip output accept 'meta l4proto . th dport { udp . 6081 } drop'",
     true, false},
    {"UntrackedPackets",
     "iptables-nft -t raw -A OUTPUT -p udp --dport 4789 -j NOTRACK;"
     "chain inet output drop 'ct state untracked accept'",
     true, false},
    {"DroppedPeer", "chain inet input accept 'ip saddr 192.0.2.2 drop'", true, true, kReceiveStack,
     kReceiveStack},
    {"AccountingRule", "chain inet output accept 'udp dport 4789 counter'", false, true},
    {"LegacyAccountingRule", "iptables-legacy -A OUTPUT -p udp --dport 6081", true, false},
    {"LegacyPolicy", "iptables-legacy -P OUTPUT DROP", false, false},
    {"RandomDrop", "chain inet output accept 'numgen random mod 10 0 drop'", false, false},
    {"SizeLimit", "chain inet postrouting accept 'udp dport 6081 ip length > 1400 drop'", true,
     false},
    {"OneLanePort", "chain inet output accept 'udp sport 61445 drop'", false, false},
    {"SourceTranslation", "iptables-nft -t nat -A POSTROUTING -o eth0 -j MASQUERADE", false, false},
    {"DscpRule", "chain ip postrouting accept 'udp dport 4789 ip dscp set cs1'", false, true},
    {"DormantTable", "chain ip output drop; nft 'add table ip t { flags dormant; }'"},
    {"UplinkEgressChain", "chain netdev 'egress device eth0' drop", false, false},
    {"OtherDeviceChain", "chain netdev 'ingress device eth1' drop"},
    {"UplinkIngressChain", "chain netdev 'ingress device eth0' accept 'udp dport 6081 drop'", true,
     true, kReceiveDirect, kReceiveSlow},
    {"UplinkIngressFilter",
     "tc qdisc add dev eth0 ingress; tc filter add dev eth0 ingress u32 match u32 0 0 flowid 1",
     true, true, kReceiveStack, kReceiveSlow},
    {"UplinkEgressFilter",
     "tc qdisc add dev eth0 clsact; tc filter add dev eth0 egress u32 match u32 0 0 flowid 1"},
    {"OutboundIpsec",
     "ip xfrm policy add dst 192.0.2.2 proto udp dport 6081 dir out tmpl proto esp mode transport",
     true, false},
    {"InboundIpsec", "ip xfrm policy add src 192.0.2.0/24 dir in action block", true, true,
     kReceiveSlow, kReceiveSlow},
    {"IpsecPolicyOfTheUplink", "ip xfrm policy add dst 192.0.2.2 dev eth0 dir out action block",
     false, false},
    {"IpsecForMarkedPackets", "ip xfrm policy add dst 192.0.2.2 dir out mark 7 action block"},
    {"InboundIpsecDefault", "ip xfrm policy setdefault in block", true, true, kReceiveSlow,
     kReceiveSlow},
    {"ForwardingIpsecDefault", "ip xfrm policy setdefault fwd block"},
    {"SetThatCounts",
     "nft 'add table ip t; add set ip t s { type ipv4_addr; counter; elements = { 192.0.2.2 } }';"
     "chain ip output accept 'ip daddr @s'",
     false, false},
    {"BlocklistThatIsNotRead",
     "nft 'add table ip t; add set ip t s { type ipv4_addr; timeout 1h; }';"
     "chain ip input drop 'ip saddr @s drop' 'udp dport { 4789, 6081 } accept'",
     true, true, kReceiveStack, kReceiveStack},
    {"BlocklistForOneFormat",
     "nft 'add table ip t; add set ip t s { type ipv4_addr; timeout 1h; }';"
     "chain ip input accept 'udp dport 6081 ip saddr @s drop'",
     true, true, kReceiveDirect, kReceiveSlow},
    {"LargeSet",
     "{ echo 'table ip t { set s { type inet_service; elements = {'; seq -s, 6000 30000;"
     "  echo '}; }; }'; } | nft -f -; chain ip output accept 'udp dport @s drop'",
     false, false},
    {.name = "RuleForAnAbsentDevice",
     .script = "chain bridge postrouting accept 'iifname != { vm0, vx0 } drop'",
     .port_mode = kBridgedPath},
    {"IpsecForOtherHosts", "ip xfrm policy add dst 10.0.0.0/8 dir out action block"},
    {.name = "BridgeRule",
     .script = "chain bridge forward accept 'tcp dport 25 drop'",
     .port_mode = kBridgedPath},
    {.name = "EbtablesRuleForThePort",
     .script = "ebtables-nft -t nat -A POSTROUTING -o vm0 -p ARP -j DROP",
     .port_mode = kBridgedPath},
    {"EbtablesRuleForAnotherPort", "ebtables-nft -t nat -A PREROUTING -i vm1 -j DROP"},
    {"ForwardRuleWithoutBridgeNetfilter", "iptables-nft -A FORWARD -p tcp -j DROP"},
    {.name = "ForwardRuleWithBridgeNetfilter",
     .script = "iptables-legacy -A FORWARD -m physdev --physdev-in vm0 -j DROP;"
               "sysctl -q net.bridge.bridge-nf-call-iptables=1",
     .port_mode = kBridgedPath},
    {.name = "BridgeThatCallsIptables",
     .script = "iptables-nft -P FORWARD DROP; ip link set br0 type bridge nf_call_iptables 1",
     .port_mode = kBridgedPath},
    {"BridgeNetfilterWithRulesForAnotherBridge",
     "iptables-nft -A FORWARD -i virbr0 -j REJECT; sysctl -q net.bridge.bridge-nf-call-iptables=1"},
    {.name = "PortIngressChain",
     .script = "chain netdev 'ingress device vm0' accept 'counter'",
     .port_mode = kBridgedPath},
    {.name = "PortIngressFilter",
     .script =
         "tc qdisc add dev vm0 ingress; tc filter add dev vm0 ingress u32 match u32 0 0 flowid 1",
     .port_mode = kBridgedPath},
    {"PortShaper", "tc qdisc add dev vm0 root tbf rate 1mbit burst 10k limit 10k"},
    {"OneIsolatedPort", "bridge link set dev vm0 isolated on"},
    {.name = "TwoIsolatedPorts",
     .script = "bridge link set dev vm0 isolated on; bridge link set dev vx0 isolated on",
     .port_mode = kBridgedPath},
    {.name = "DisabledPort",
     .script = "bridge link set dev vm0 state 0",
     .port_mode = kBridgedPath},
    {.name = "TunnelThatIsDown", .script = "ip link set vx0 down", .port_mode = kBridgedPath},
};

class PathSelectionTest : public PrivateNetworkTest, public testing::WithParamInterface<Case> {};

TEST_P(PathSelectionTest, SelectsThePathThatTheFiltersSee) {
  const Case& expected = GetParam();
  run_shell(kSetupScript);
  FilterMonitor monitor;
  monitor.read_announced_changes();
  run_shell(std::string(kFunctions) + expected.script);
  const Link uplink = netlink_.get_link("eth0");
  const Link tunnel = netlink_.get_link("vx0");
  const Link port = netlink_.get_link("vm0");
  monitor.read_announced_changes();
  monitor.poll_unannounced_changes();
  monitor.read_device_filters(netlink_, std::array{uplink.ifindex, tunnel.ifindex, port.ifindex},
                              HookType::kTcx);
  const HostFilters& filters = monitor.get_filters();

  for (const bool is_geneve : {false, true}) {
    SCOPED_TRACE(is_geneve ? "Geneve" : "VXLAN");
    const std::optional<std::string> obstacle =
        find_transmit_obstacle(filters,
                               {kHostAddress, kPeerAddress, wire::kFirstLanePort,
                                is_geneve ? kGeneveUdpPort : kHost.vxlan_port},
                               uplink);
    EXPECT_EQ(!obstacle, is_geneve ? expected.sends_geneve : expected.sends_vxlan)
        << obstacle.value_or("");
    const auto [mode, reason] =
        select_receive_mode(filters, kHost, is_geneve, {&uplink, 1}, {&kPeerAddress, 1});
    EXPECT_EQ(mode, is_geneve ? expected.geneve_mode : expected.vxlan_mode) << reason;
    EXPECT_EQ(reason.empty(), mode == kReceiveDirect);
  }
  const auto [mode, reason] = select_port_mode(filters, netlink_.get_link("br0"), tunnel, port);
  EXPECT_EQ(mode, expected.port_mode) << reason;
  EXPECT_EQ(reason.empty(), mode == kBypassPath);
}

INSTANTIATE_TEST_SUITE_P(, PathSelectionTest, testing::ValuesIn(kCases),
                         [](const auto& info) { return info.param.name; });

using UnknownSettingTest = PrivateNetworkTest;

TEST_F(UnknownSettingTest, EndsTheBypassUnlessItIsZero) {
  run_shell(kSetupScript);
  constexpr uint16_t kType = 200;
  for (const std::string& payload : {std::string(), std::string(1, 0), std::string(1, 1)}) {
    for (size_t index = 0; index < 3; ++index) {
      std::array links = {netlink_.get_link("br0"), netlink_.get_link("vx0"),
                          netlink_.get_link("vm0")};
      (index == 0 ? links[index].settings : links[index].port_settings)[kType] = payload;
      EXPECT_EQ(select_port_mode({}, links[0], links[1], links[2]).mode,
                payload == std::string(1, 0) ? kBypassPath : kBridgedPath);
    }
  }
}

using MarkTest = PrivateNetworkTest;

TEST_F(MarkTest, ListsOnlyTheMarksThatStopTunnelPackets) {
  run_shell(kSetupScript);
  run_shell(std::string(kFunctions) + R"(
    chain inet output accept 'meta mark 1 drop' 'meta mark 2 tcp dport 25 drop' 'meta mark 3 accept'
    chain ip forward accept 'meta mark 4 drop' 'meta mark set mark | 8'
    chain ip postrouting accept 'meta mark & 0x300 != 0 drop'
    iptables-legacy -A OUTPUT -m mark --mark 0x10/0x30 -j REJECT
    ip xfrm policy add dst 192.0.2.2 dir out mark 5 tmpl proto esp mode transport
    ip xfrm policy add dst 192.0.2.3 dir out mark 6 action block)");
  FilterMonitor monitor;
  monitor.read_announced_changes();
  monitor.poll_unannounced_changes();
  EXPECT_EQ(list_restricted_marks(monitor.get_filters(),
                                  {kHostAddress, kPeerAddress, wire::kFirstLanePort, 4789},
                                  netlink_.get_link("eth0")),
            (std::set<io::MarkTest>{{UINT32_MAX, 1}, {0x30, 0x10}, {0x300, 0}, {UINT32_MAX, 5}}));
}

using LegacyArpTest = PrivateNetworkTest;

TEST_F(LegacyArpTest, ForwardPolicyEndsTheBypass) {
  run_shell(kSetupScript);
  const auto get_port_mode = [&] {
    FilterMonitor monitor;
    monitor.poll_unannounced_changes();
    return select_port_mode(monitor.get_filters(), netlink_.get_link("br0"),
                            netlink_.get_link("vx0"), netlink_.get_link("vm0"))
        .mode;
  };
  const common::FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM, 0));
  arpt_getinfo info = {.name = "filter"};
  socklen_t size = sizeof info;
  ASSERT_EQ(getsockopt(socket.get(), SOL_IP, ARPT_SO_GET_INFO, &info, &size), 0);
  EXPECT_EQ(get_port_mode(), kBypassPath);

  using io::firewall::make_bytes;
  std::string entries =
      make_bytes(arpt_get_entries{.name = "filter", .size = info.size}) + std::string(info.size, 0);
  size = entries.size();
  ASSERT_EQ(getsockopt(socket.get(), SOL_IP, ARPT_SO_GET_ENTRIES, entries.data(), &size), 0);
  entries.erase(0, sizeof(arpt_get_entries));
  entries.replace(
      info.underflow[NF_ARP_FORWARD] + sizeof(arpt_entry) + offsetof(xt_standard_target, verdict),
      sizeof(int), make_bytes(-NF_DROP - 1));
  std::vector<xt_counters> counters(info.num_entries);
  arpt_replace header = {.name = "filter",
                         .valid_hooks = info.valid_hooks,
                         .num_entries = info.num_entries,
                         .size = info.size,
                         .num_counters = info.num_entries,
                         .counters = counters.data()};
  std::ranges::copy(info.hook_entry, header.hook_entry);
  std::ranges::copy(info.underflow, header.underflow);
  const std::string request = make_bytes(header) + entries;
  ASSERT_EQ(setsockopt(socket.get(), SOL_IP, ARPT_SO_SET_REPLACE, request.data(), request.size()),
            0);
  EXPECT_EQ(get_port_mode(), kBridgedPath);
}

class RoutesTest : public PrivateNetworkTest {
 protected:
  void SetUp() override {
    run_shell(R"(
      ip link set lo up
      ip address add 192.0.2.1/32 dev lo
      for index in 0 1; do
        ip link add eth$index up type veth peer switch$index
        ip link set switch$index up
        ip address add 10.0.$index.1/24 dev eth$index
      done)");
  }

  io::UdpFlow flow_ = {kHostAddress, kPeerAddress, wire::kFirstLanePort, 4789};
  Routes routes_;
};

TEST_F(RoutesTest, FollowsTheRouteOfAnAddressOnLoopback) {
  EXPECT_FALSE(routes_.find_next_hop(flow_));
  routes_.consume_changes();
  run_shell("ip route add 192.0.2.0/24 via 10.0.1.9");
  const std::vector<Routes::Prefix> changes = routes_.consume_changes();
  ASSERT_EQ(changes.size(), 1);
  EXPECT_TRUE(changes[0].contains(kPeerAddress));
  EXPECT_FALSE(changes[0].contains(0xC0000302));
  const auto ifindex = static_cast<uint32_t>(netlink_.get_link("eth1").ifindex);
  EXPECT_EQ(routes_.find_next_hop(flow_), (NextHop{ifindex, 0, AF_INET, {htonl(0x0A000109)}}));

  run_shell("ip route replace 192.0.2.0/24 via inet6 fe80::9 dev eth1");
  EXPECT_EQ(routes_.find_next_hop(flow_),
            (NextHop{ifindex, 0, AF_INET6, {htonl(0xFE800000), 0, 0, htonl(9)}}));
  run_shell("ip route replace 192.0.2.0/24 dev eth1");
  EXPECT_EQ(routes_.find_next_hop(flow_), (NextHop{ifindex, 0, AF_INET, {htonl(kPeerAddress)}}));
  run_shell("ip route add blackhole 192.0.2.2");
  EXPECT_FALSE(routes_.find_next_hop(flow_));
}

TEST_F(RoutesTest, ObeysRulesAndTheWholeRoute) {
  run_shell(
      "ip route add default via 10.0.0.9; ip route add default via 10.0.1.9 mtu 1400 table 7");
  const auto change_routes = [&](const std::string& script) {
    run_shell(script);
    routes_.consume_changes();
  };
  const auto get_mtu = [&](uint8_t traffic_class) {
    return routes_.find_next_hop(flow_, traffic_class).value_or(NextHop{.mtu = 1}).mtu;
  };
  change_routes("ip rule add tos 0x10 table 7");
  EXPECT_EQ(get_mtu(0), 0);
  EXPECT_EQ(get_mtu(0x10), 1400);
  EXPECT_FALSE(routes_.is_hashed_by_ports(flow_));

  change_routes("ip rule add sport 61441 table 7");
  EXPECT_TRUE(routes_.is_hashed_by_ports(flow_));
  ++flow_.source_port;
  EXPECT_EQ(get_mtu(0), 1400);

  for (const std::string option : {"hoplimit 3", "realm 4"}) {
    change_routes("ip route replace default via 10.0.1.9 table 7 " + option);
    EXPECT_EQ(routes_.find_next_hop(flow_).value_or(NextHop{1}).ifindex, 0) << option;
  }
}

TEST_F(RoutesTest, SpreadsLanePortsOverEqualCostRoutes) {
  run_shell("ip route add default nexthop via 10.0.0.9 nexthop via 10.0.1.9");
  EXPECT_FALSE(routes_.is_hashed_by_ports(flow_));
  run_shell("sysctl -q net.ipv4.fib_multipath_hash_policy=1");
  EXPECT_TRUE(routes_.is_hashed_by_ports(flow_));
  std::set<uint32_t> ifindexes;
  for (; wire::is_lane_port(flow_.source_port); ++flow_.source_port) {
    ifindexes.insert(routes_.find_next_hop(flow_).value_or(NextHop()).ifindex);
  }
  EXPECT_EQ(ifindexes,
            (std::set<uint32_t>{static_cast<uint32_t>(netlink_.get_link("eth0").ifindex),
                                static_cast<uint32_t>(netlink_.get_link("eth1").ifindex)}));
}

}  // namespace
}  // namespace overlay::adopt
