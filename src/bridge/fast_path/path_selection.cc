#include "bridge/fast_path/path_selection.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>

#include "bridge/tunnel_settings.h"
#include "common/address.h"
#include "io/firewall/evaluation.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/if_bridge.h>
#include <linux/if_packet.h>
#include <linux/netfilter.h>
#include <linux/rtnetlink.h>

namespace overlay::bridge {
namespace {

using namespace io::firewall;

// Debian 12's headers lack IFLA_BRPORT_BACKUP_NHID, IFLA_BR_FDB_MAX_LEARNED and
// BR_BOOLOPT_FDB_LOCAL_VLAN_0. The settings up to these are checked here, or change the way of no
// unicast frame between a guest and the VXLAN device without `vlan_filtering`.
constexpr uint16_t kLastKnownPortSetting = 44;
constexpr uint16_t kLastKnownBridgeSetting = 49;
constexpr uint32_t kLastKnownBridgeOption = 4;

/// An address of 0 stands for any.
PacketDescription describe_tunnel_packet(const io::UdpFlow& flow, bool is_inbound) {
  PacketDescription packet;
  packet.set_field(Field::kFamily, {NFPROTO_IPV4});
  packet.set_field(Field::kEtherType, make_bytes(htons(ETH_P_IP)));
  packet.set_field(Field::kTransportProtocol, {IPPROTO_UDP});
  packet.set_field(Field::kMark, make_bytes(uint32_t{0}));
  packet.set_field(Field::kPacketType, {PACKET_HOST});
  packet.set_field(Field::kIsBridged, make_bytes(false));
  // No tunnel packet has the reversed ports of another.
  packet.set_field(Field::kConnectionState, make_bytes(kNewConnection));
  packet.set_field(Field::kSourceType, make_bytes(is_inbound ? RTN_UNICAST + 0U : RTN_LOCAL + 0U));
  packet.set_field(Field::kDestinationType,
                   make_bytes(is_inbound ? RTN_LOCAL + 0U : RTN_UNICAST + 0U));
  PartialValue& ip = packet.fields[Field::kNetworkHeader];
  ip.set_bytes(0, {0x45});
  // The fast path takes no fragments. DF is unknown.
  ip.set_bytes(6, {0, 0});
  ip.known_bits[6] = '\xbf';
  ip.set_bytes(9, {IPPROTO_UDP});
  if (flow.source != 0) {
    ip.set_bytes(12, make_bytes(htonl(flow.source)));
  }
  ip.set_bytes(16, make_bytes(htonl(flow.destination)));
  PartialValue& udp = packet.fields[Field::kTransportHeader];
  udp.set_bytes(2, make_bytes(htons(flow.destination_port)));
  if (wire::is_lane_port(flow.source_port)) {
    udp.set_bytes(0, make_bytes(htons(wire::kFirstLanePort)));
    udp.known_bits[1] = static_cast<char>(~(kLanePortCount - 1));
  }
  return packet;
}

bool is_device_chain(const Chain& chain, Hook hook, const Link& device) {
  const auto matches_device = [&](const DevicePattern& pattern) {
    const auto matches_name = [&](const std::string& name) {
      return pattern.is_prefix ? name.starts_with(pattern.name) : name == pattern.name;
    };
    return matches_name(device.name) || std::ranges::any_of(device.alternative_names, matches_name);
  };
  return chain.hook == hook &&
         (chain.devices.empty() || std::ranges::any_of(chain.devices, matches_device));
}

bool is_ipv4_chain(const Chain& chain, Hook first_hook, Hook last_hook) {
  return (chain.family == Family::kIpv4 || chain.family == Family::kInet) &&
         chain.hook >= first_hook && chain.hook <= last_hook;
}

/// Returns each possible value of Field::kAddressLookups, as far as their number stays small.
std::vector<std::string> list_lookup_results(const Ruleset& firewall) {
  constexpr uint32_t kMaxLookupCount = 4;
  uint32_t lookup_count = 0;
  for (const Chain& chain : firewall) {
    for (const Rule& rule : chain.rules) {
      lookup_count += std::ranges::count_if(rule, [](const Expression& expression) {
        const auto* load = std::get_if<Load>(&expression);
        return load != nullptr && load->field == Field::kAddressLookups;
      });
    }
  }
  std::vector<std::string> results = {""};
  for (uint32_t index = 0; index < std::min(lookup_count, kMaxLookupCount); ++index) {
    for (const std::string& result : std::exchange(results, {})) {
      results.insert(results.end(), {result + make_bytes(false), result + make_bytes(true)});
    }
  }
  return results;
}

Evaluation evaluate_inbound(const Ruleset& firewall, const io::UdpFlow& flow, const Link& uplink,
                            const std::string& lookup_results = {}) {
  PacketDescription packet = describe_tunnel_packet(flow, /*is_inbound=*/true);
  packet.set_field(Field::kAddressLookups, lookup_results);
  packet.set_input_device(uplink.name, uplink.ifindex);
  packet.set_output_device({}, 0);
  return evaluate_ruleset(firewall, packet, [&](const Chain& chain) {
    return is_device_chain(chain, Hook::kIngress, uplink) ||
           is_ipv4_chain(chain, Hook::kPrerouting, Hook::kInput);
  });
}

Evaluation evaluate_outbound(const Ruleset& firewall, const io::UdpFlow& flow, const Link& device,
                             uint32_t mark = 0) {
  PacketDescription packet = describe_tunnel_packet(flow, /*is_inbound=*/false);
  packet.set_field(Field::kMark, make_bytes(mark));
  packet.set_input_device({}, 0);
  packet.set_output_device(device.name, device.ifindex);
  return evaluate_ruleset(firewall, packet, [&](const Chain& chain) {
    return is_device_chain(chain, Hook::kEgress, device) ||
           is_ipv4_chain(chain, Hook::kOutput, Hook::kPostrouting);
  });
}

/// Returns why the uplink's packets must go up the IP stack.
std::optional<std::string> find_receive_observer(const HostFilters& filters,
                                                 const io::UdpFlow& flow, const Link& uplink) {
  if (filters.devices.ingress_ifindexes.contains(uplink.ifindex)) {
    return fmt::format("{} has an ingress filter", uplink.name);
  }
  if (uplink.master_ifindex != 0) {
    return fmt::format("{} is below another device", uplink.name);
  }
  if (const Chain* chain = evaluate_inbound(filters.firewall, flow, uplink).chain) {
    return fmt::format("{} can match tunnel packets", chain->description);
  }
  return std::nullopt;
}

/// Returns why Geneve from `peers` may not go up the IP stack as VXLAN.
std::optional<std::string> find_geneve_obstacle(const HostFilters& filters,
                                                const TunnelEndpoint& host, const Link& uplink,
                                                std::span<const wire::Ipv4Address> peers) {
  if (filters.devices.ingress_ifindexes.contains(uplink.ifindex)) {
    return fmt::format("{} has an ingress filter", uplink.name);
  }
  const auto find_difference = [&](wire::Ipv4Address peer,
                                   const std::string& lookup_results) -> const Chain* {
    const auto evaluate = [&](uint16_t port) {
      return evaluate_inbound(filters.firewall, {peer, host.address, wire::kFirstLanePort, port},
                              uplink, lookup_results);
    };
    const auto [milder, stricter] =
        std::minmax({evaluate(host.vxlan_port), evaluate(kGeneveUdpPort)},
                    [](const Evaluation& left, const Evaluation& right) {
                      return left.treatment < right.treatment;
                    });
    const bool is_alike =
        stricter.treatment <= Treatment::kAccepted ||
        (stricter.treatment == Treatment::kDropped && milder.treatment == Treatment::kDropped);
    return is_alike ? nullptr : stricter.chain;
  };
  for (const std::string& lookup_results : list_lookup_results(filters.firewall)) {
    if (find_difference(0, lookup_results) == nullptr) {
      continue;
    }
    for (const wire::Ipv4Address peer : peers) {
      if (const Chain* chain = find_difference(peer, lookup_results)) {
        return fmt::format("{} does not simply accept UDP ports {} and {} from {}",
                           chain->description, host.vxlan_port, kGeneveUdpPort,
                           common::format_ipv4(peer));
      }
    }
  }
  return std::nullopt;
}

/// Returns the first attribute above `last_known_type` that is not 0.
std::optional<uint16_t> find_unknown_setting(const Attributes& settings, uint16_t last_known_type) {
  for (auto entry = settings.upper_bound(last_known_type); entry != settings.end(); ++entry) {
    // An attribute without a payload is a flag that is set.
    if (entry->second.empty() || entry->second.find_first_not_of('\0') != std::string::npos) {
      return entry->first;
    }
  }
  return std::nullopt;
}

/// Returns why the bridge must forward the frames that enter or leave through `port`.
std::optional<std::string> find_port_obstacle(const HostFilters& filters, const Link& port) {
  const auto get_setting = [&](uint16_t type) { return port.port_settings.get_integer(type); };
  if (get_setting(IFLA_BRPORT_STATE) != BR_STATE_FORWARDING) {
    return fmt::format("port {} is not in the forwarding state", port.name);
  }
  for (const auto& [type, name] : {std::pair(IFLA_BRPORT_LOCKED, "locked"),
                                   {IFLA_BRPORT_NEIGH_SUPPRESS, "neigh_suppress"},
                                   {IFLA_BRPORT_PROXYARP, "proxy_arp"},
                                   {IFLA_BRPORT_PROXYARP_WIFI, "proxy_arp_wifi"}}) {
    if (get_setting(type) != 0) {
      return fmt::format("port {} has the flag {}", port.name, name);
    }
  }
  if (get_setting(IFLA_BRPORT_UNICAST_FLOOD) == 0) {
    return fmt::format("port {} has flood off", port.name);
  }
  if (filters.devices.ingress_ifindexes.contains(port.ifindex)) {
    return fmt::format("{} has an ingress filter", port.name);
  }
  if (const auto type = find_unknown_setting(port.port_settings, kLastKnownPortSetting)) {
    return fmt::format("port {} has the unknown netlink attribute {}", port.name, *type);
  }
  if (std::ranges::any_of(filters.lower_by_upper_ifindex,
                          [&](const auto& entry) { return entry.second == port.ifindex; })) {
    return fmt::format("{} is below another device", port.name);
  }
  return std::nullopt;
}

/// Returns a chain that can match a frame that `bridge` forwards from `input` to `output`, or null.
const Chain* find_matching_chain(const HostFilters& filters, const Link& bridge, const Link& input,
                                 const Link& output) {
  if (filters.firewall.empty()) {
    return nullptr;
  }
  const Link no_device;
  for (const Hook hook :
       {Hook::kIngress, Hook::kPrerouting, Hook::kForward, Hook::kPostrouting, Hook::kEgress}) {
    const bool has_input = hook != Hook::kPostrouting && hook != Hook::kEgress;
    const bool has_output = hook != Hook::kIngress && hook != Hook::kPrerouting;
    const auto find_chain = [&](const Link& input_device, const Link& output_device,
                                const std::function<bool(const Chain&)>& is_traversed) {
      PacketDescription frame;
      const Link& visible_input = has_input ? input_device : no_device;
      const Link& visible_output = has_output ? output_device : no_device;
      frame.set_input_device(visible_input.name, visible_input.ifindex);
      frame.set_output_device(visible_output.name, visible_output.ifindex);
      return evaluate_ruleset(filters.firewall, frame, is_traversed, /*stops_at_match=*/true).chain;
    };
    const bool is_device_hook = hook == Hook::kIngress || hook == Hook::kEgress;
    const Chain* chain = find_chain(input, output, [&](const Chain& candidate) {
      return is_device_hook ? is_device_chain(candidate, hook, has_input ? input : output)
                            : candidate.family == Family::kBridge && candidate.hook == hook;
    });
    if (chain == nullptr && !is_device_hook &&
        (filters.has_bridge_netfilter || calls_ip_hooks(bridge))) {
      chain = find_chain(bridge, bridge, [&](const Chain& candidate) {
        return candidate.family <= Family::kInet && candidate.hook == hook;
      });
    }
    if (chain != nullptr) {
      return chain;
    }
  }
  return nullptr;
}

std::optional<std::string> find_bypass_obstacle(const HostFilters& filters, const Link& bridge,
                                                const Link& tunnel, const Link& port) {
  if (bridge.settings.get_integer(IFLA_BR_VLAN_FILTERING) != 0) {
    return fmt::format("bridge {} has vlan_filtering", bridge.name);
  }
  if (const auto type = find_unknown_setting(bridge.settings, kLastKnownBridgeSetting)) {
    return fmt::format("bridge {} has the unknown netlink attribute {}", bridge.name, *type);
  }
  if (const uint32_t options =
          std::bit_cast<br_boolopt_multi>(bridge.settings.get_integer(IFLA_BR_MULTI_BOOLOPT))
              .optval;
      options >> kLastKnownBridgeOption > 1) {
    return fmt::format("bridge {} has unknown bits in its options {:#x}", bridge.name, options);
  }
  // That of a guest's port runs before the classifier.
  if (tunnel.has_xdp_program) {
    return fmt::format("{} has an XDP program", tunnel.name);
  }
  if (tunnel.port_settings.get_integer(IFLA_BRPORT_ISOLATED) != 0 &&
      port.port_settings.get_integer(IFLA_BRPORT_ISOLATED) != 0) {
    return fmt::format("ports {} and {} are isolated", port.name, tunnel.name);
  }
  for (const auto& [input, output] : {std::pair(&port, &tunnel), std::pair(&tunnel, &port)}) {
    if (std::optional<std::string> obstacle = find_port_obstacle(filters, *input)) {
      return obstacle;
    }
    if (const Chain* chain = find_matching_chain(filters, bridge, *input, *output)) {
      return fmt::format("{} can match its frames", chain->description);
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_transmit_obstacle(const HostFilters& filters,
                                                  const io::UdpFlow& flow, const Link& device) {
  if (device.mac == 0) {
    return fmt::format("its route leads to {}, which is not an Ethernet device", device.name);
  }
  if (filters.ipsec.may_restrict(XFRM_POLICY_OUT, flow)) {
    return "an IPsec policy selects its tunnel packets";
  }
  if (filters.firewall.empty()) {
    return std::nullopt;
  }
  const Evaluation evaluation = evaluate_outbound(filters.firewall, flow, device);
  if (evaluation.treatment > Treatment::kAccepted) {
    return fmt::format("{} does not simply accept UDP port {}", evaluation.chain->description,
                       flow.destination_port);
  }
  return std::nullopt;
}

std::set<io::MarkTest> list_restricted_marks(const HostFilters& filters, const io::UdpFlow& flow,
                                             const Link& device) {
  std::set<io::MarkTest> tests = filters.ipsec.list_restricted_marks(flow);
  if (filters.mark_tests.empty()) {
    return tests;
  }
  const auto may_drop = [&](uint32_t mark) {
    return evaluate_outbound(filters.firewall, flow, device, mark).may_drop;
  };
  if (may_drop(0)) {
    return tests;
  }
  uint32_t tested_bits = 0;
  for (const io::MarkTest& test : filters.mark_tests) {
    if (test.value == 0) {
      tested_bits |= test.mask;
    } else if (may_drop(test.value)) {
      tests.insert(test);
    }
  }
  // A comparison with 0 covers many marks, of which the rules may drop only some.
  uint32_t dropped_bits = 0;
  for (uint32_t bit = 1; bit != 0; bit <<= 1) {
    const bool is_covered = std::ranges::any_of(
        tests, [&](const io::MarkTest& test) { return test.distinguishes(bit); });
    dropped_bits |= (tested_bits & bit) != 0 && !is_covered && may_drop(bit) ? bit : 0;
  }
  if (dropped_bits != 0) {
    tests.insert({dropped_bits, 0});
  }
  return tests;
}

Selection<ReceiveMode> select_receive_mode(const HostFilters& filters, const TunnelEndpoint& host,
                                           bool is_geneve, std::span<const Link> uplinks,
                                           std::span<const wire::Ipv4Address> peers) {
  const auto has_ipsec_policy = [&](uint16_t port) {
    return std::ranges::any_of(peers, [&](wire::Ipv4Address peer) {
      return filters.ipsec.may_restrict(XFRM_POLICY_IN, {peer, host.address, 0, port});
    });
  };
  if (has_ipsec_policy(host.vxlan_port) || (is_geneve && has_ipsec_policy(kGeneveUdpPort))) {
    return {kReceiveSlow, "an IPsec policy selects tunnel packets"};
  }
  Selection<ReceiveMode> selection = {kReceiveDirect};
  for (const Link& uplink : uplinks) {
    if (is_geneve) {
      if (std::optional<std::string> obstacle =
              find_geneve_obstacle(filters, host, uplink, peers)) {
        return {kReceiveSlow, *std::move(obstacle)};
      }
    }
    const io::UdpFlow flow = {0, host.address, 0, is_geneve ? kGeneveUdpPort : host.vxlan_port};
    if (std::optional<std::string> observer = find_receive_observer(filters, flow, uplink)) {
      selection = {kReceiveStack, *std::move(observer)};
    }
  }
  return selection;
}

bool calls_ip_hooks(const Link& bridge) {
  return bridge.settings.get_integer(IFLA_BR_NF_CALL_IPTABLES) != 0 ||
         bridge.settings.get_integer(IFLA_BR_NF_CALL_IP6TABLES) != 0;
}

bool needs_detour(const HostFilters& filters, const Link& tunnel) {
  return filters.devices.egress_ifindexes.contains(tunnel.ifindex) || has_root_qdisc(tunnel);
}

Selection<FastPathMode> select_port_mode(const HostFilters& filters, const Link& bridge,
                                         const Link& tunnel, const Link& port) {
  if (needs_detour(filters, tunnel)) {
    return {kSlowPath, fmt::format("{} has a qdisc or an egress filter", tunnel.name)};
  }
  if (std::optional<std::string> obstacle = find_bypass_obstacle(filters, bridge, tunnel, port)) {
    return {kBridgedPath, *std::move(obstacle)};
  }
  return {kBypassPath};
}

}  // namespace overlay::bridge
