// Finds the rules of other software under which the host cannot keep the tenants' fragments both
// apart and filtered. See docs/bridge-isolation.md. No I/O.
#pragma once

#include <set>
#include <span>

#include "bridge/netlink.h"
#include "io/firewall/ruleset.h"

namespace overlay::bridge {

/// A guest's port or a VXLAN device.
struct NetworkPort {
  uint32_t vni;
  const Link* bridge;
  const Link* port;
};

struct FragmentRisks {
  std::vector<std::string> problems;
  /// The networks whose fragments could reach another tenant, or pass a rule that denies them.
  std::set<uint32_t> vnis;
};

/// False if find_fragment_risks() finds none, whatever the ports.
bool may_have_fragment_risks(const io::firewall::Ruleset& firewall);
/// See HostFilters for `has_bridge_netfilter`.
FragmentRisks find_fragment_risks(const io::firewall::Ruleset& firewall, bool has_bridge_netfilter,
                                  std::span<const NetworkPort> ports);

}  // namespace overlay::bridge
