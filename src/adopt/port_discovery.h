// Finds the guest behind each port of a host's bridges, for `import` and for the agent.
#pragma once

#include <set>
#include <span>

#include "adopt/bridge_types.h"
#include "adopt/libvirt_domains.h"
#include "bridge/port_identity.h"

namespace overlay::adopt {

struct DiscoveredPort {
  const Link* link = nullptr;
  /// 0 if the guest has not shown its address yet, or if there is a problem.
  uint64_t mac = 0;
  /// The hypervisor has given the port this address. Otherwise the guest has chosen it.
  bool is_assigned = false;
  /// The guest has sent from `mac`.
  bool is_confirmed = false;
  uint32_t guest_mtu = 0;
  /// Null unless a hypervisor describes the port's guest.
  const DomainInterface* domain = nullptr;
  /// Why the guest's address is ambiguous.
  std::string problem;
};

/// The evidence beside a bridge's forwarding entries.
struct HostEvidence {
  std::span<const Link> links;
  DomainInterfaces domains;
  /// By ifindex: the address that the guest has been seen to send from, and that its port has kept.
  std::map<int, uint64_t> confirmed_macs;
  /// By ifindex: a source address that the classifier has kept from the bridge.
  std::map<int, uint64_t> dropped_macs;
};

/// Returns an entry for each guest port of `network`. `known_vms` are the inventory's VMs of that
/// network on this host. The result points into `network` and `evidence`.
std::vector<DiscoveredPort> discover_ports(const VxlanNetwork& network,
                                           const bridge::InterfaceByMac& known_vms,
                                           const HostEvidence& evidence);

}  // namespace overlay::adopt
