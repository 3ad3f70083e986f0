#include "bridge/fragment_risks.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <net/ethernet.h>
#include <net/if.h>

#include <algorithm>

#include "bridge/fast_path/path_selection.h"
#include "io/firewall/evaluation.h"
#include "io/fragment_masks.h"

namespace overlay::bridge {
namespace {

using namespace io::firewall;

/// NF_IP_PRI_CONNTRACK, which the bridge family uses too.
constexpr int kTrackingPriority = -200;

bool sees_masked_addresses(const Chain& chain) {
  return chain.family <= Family::kInet && chain.hook == Hook::kPrerouting &&
         chain.priority >= io::kAddMaskPriority && chain.priority <= io::kLastMaskedPriority;
}

/// Linux then reassembles the datagrams of all bridges in the tracking hook, where only a zone
/// separates them.
bool tracks_bridged_frames(const Chain& chain) {
  return chain.family == Family::kBridge && chain.uses_tracking;
}

std::set<uint32_t> list_port_zones(const Ruleset& firewall, const NetworkPort& port) {
  std::set<uint32_t> zones;
  for (const uint16_t ether_type : {ETHERTYPE_IP, ETHERTYPE_IPV6}) {
    PacketDescription frame;
    frame.set_input_device(port.port->name, port.port->ifindex);
    frame.set_output_device({}, 0);
    std::string bridge_name = port.bridge->name;
    bridge_name.resize(IFNAMSIZ);
    frame.set_field(Field::kInputBridgeName, bridge_name);
    frame.set_field(Field::kEtherType, make_bytes(htons(ether_type)));
    frame.fields[Field::kLinkHeader].set_bytes(offsetof(ether_header, ether_type),
                                               make_bytes(htons(ether_type)));
    zones.merge(list_zones(firewall, frame, [](const Chain& chain) {
      return chain.family == Family::kBridge && chain.hook == Hook::kPrerouting &&
             chain.priority < kTrackingPriority;
    }));
  }
  return zones;
}

void add_zone_risks(const Ruleset& firewall, const Chain& tracking_chain,
                    std::span<const NetworkPort> ports, FragmentRisks& risks) {
  std::map<uint32_t, std::set<uint32_t>> vnis_by_zone;
  for (const NetworkPort& port : ports) {
    for (const uint32_t zone : list_port_zones(firewall, port)) {
      vnis_by_zone[zone].insert(port.vni);
    }
  }
  for (const auto& [zone, vnis] : vnis_by_zone) {
    // The host's other bridges have the default zone.
    if (zone != 0 && zone != kUnknownZone && vnis.size() == 1) {
      continue;
    }
    risks.vnis.insert(vnis.begin(), vnis.end());
    constexpr size_t kMaxNamedCount = 8;
    std::vector<uint32_t> named_vnis(vnis.begin(), vnis.end());
    named_vnis.resize(std::min(vnis.size(), kMaxNamedCount));
    risks.problems.push_back(fmt::format(
        "{} tracks connections, and frames of VNI {}{} can have {}, so Linux can give one tenant "
        "another's fragments; give each bridge a zone of its own with `ct zone set`, by the name "
        "of the bridge or its ports",
        tracking_chain.description, fmt::join(named_vnis, ", "),
        named_vnis.size() < vnis.size() ? " and others" : "",
        zone == kUnknownZone ? "a zone that the rules do not tell"
                             : fmt::format("the zone {}", zone)));
  }
}

}  // namespace

bool may_have_fragment_risks(const Ruleset& firewall) {
  return std::ranges::any_of(firewall, sees_masked_addresses) ||
         std::ranges::any_of(firewall, tracks_bridged_frames);
}

FragmentRisks find_fragment_risks(const Ruleset& firewall, bool has_bridge_netfilter,
                                  std::span<const NetworkPort> ports) {
  FragmentRisks risks;
  for (const Chain& chain : firewall) {
    if (!sees_masked_addresses(chain)) {
      continue;
    }
    risks.problems.push_back(
        fmt::format("chain {} of table {} has the prerouting priority {}, where it would see "
                    "masked addresses in fragments; give "
                    "it one below {} or above {}",
                    chain.name, chain.table_name, chain.priority, io::kAddMaskPriority,
                    io::kLastMaskedPriority));
    for (const NetworkPort& port : ports) {
      PacketDescription fragment;
      fragment.set_input_device(port.bridge->name, port.bridge->ifindex);
      if ((has_bridge_netfilter || calls_ip_hooks(*port.bridge)) &&
          evaluate_ruleset(
              firewall, fragment, [&](const Chain& other) { return &other == &chain; },
              /*stops_at_match=*/true)
                  .chain != nullptr) {
        risks.vnis.insert(port.vni);
      }
    }
  }
  if (const auto chain = std::ranges::find_if(firewall, tracks_bridged_frames);
      chain != firewall.end()) {
    add_zone_risks(firewall, *chain, ports, risks);
  }
  return risks;
}

}  // namespace overlay::bridge
