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
  /// The other end of the port's veth pair has `mac`. Not determined for a confirmed address.
  bool is_peer_address = false;
  /// The port matches a known VM better than any other port does.
  bool is_best_match = false;
  /// The hypervisor has the guest of this port on another host, and is not migrating it.
  bool is_leftover = false;
  /// If not 0, the guest has given its end of the veth pair this other address, and sent from it.
  uint64_t new_peer_mac = 0;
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
  /// By ifindex: the address that the classifier has seen the port's present guest send from.
  std::map<int, uint64_t> confirmed_macs;
  /// By ifindex: a source address that the classifier has kept from the bridge.
  std::map<int, uint64_t> dropped_macs;
  /// udev, too, gives some ports an address that begins with fe. `import` asks the operator
  /// instead.
  bool accepts_any_port_address = false;
  /// The VNI and MAC of each known VM with inventory::has_shared_address().
  std::set<std::pair<uint32_t, uint64_t>> shared_vms = {};
};

/// Returns an entry for each guest port of `network`. `known_vms` are the inventory's VMs of that
/// network on this host. The result points into `network` and `evidence`.
std::vector<DiscoveredPort> discover_ports(const VxlanNetwork& network,
                                           const bridge::InterfaceByMac& known_vms,
                                           const HostEvidence& evidence);

}  // namespace overlay::adopt
