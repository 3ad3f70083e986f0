// Decides which ports forward on the bridges that are no network's.
//
// A hypervisor can start VMs on a bridge that has no VXLAN device yet, where no tag rule would
// separate them. Neither names nor addresses tell such VMs from the guests of a host-only bridge.
// So while two VMs of a network with rules have no port, only one new port of such a bridge is
// admitted. The operator exempts a bridge with kHostBridgeAlias.
#pragma once

#include "bridge/steering.h"
#include "bridge/vxlan_network.h"
#include "io/bridge_port_filter.h"

namespace overlay::bridge {

inline constexpr std::string_view kHostBridgeAlias = "overlay-host-bridge";

/// True if `bridge` has kHostBridgeAlias, an IP address or a NIC. Blocking it could cut off the
/// host.
bool is_host_bridge(const VxlanNetwork& bridge);
/// True if `port` is a veth device whose peer is a port of another bridge.
bool is_linked_to_bridge(const Link& port, std::span<const Link> links);
/// True for a firewall bridge, and for the bridge above a `tap` port.
bool leads_to_other_network(const VxlanNetwork& bridge, std::span<const Link> links);

/// The local VMs of the networks with rules.
struct SeparatedVms {
  bool exist = false;
  /// Such a network in which two of them have no running port.
  std::optional<uint32_t> absent_vni;

  bool operator==(const SeparatedVms&) const = default;
};

class OtherBridges {
 public:
  explicit OtherBridges(Steering& steering) : steering_(steering) {}

  /// Adds the bridges that are not in `contents.adopted_bridge_names`, and their ports. Returns one
  /// sentence for each blocked port. `ifindexes` has those of `links` and of deleted devices.
  std::vector<std::string> admit_ports(std::span<const Link> links, const std::set<int>& ifindexes,
                                       const SeparatedVms& vms,
                                       io::BridgePortFilter::Contents& contents);
  /// Call once admit_ports() has had all changed bridges.
  void finish_round();

  /// While it is false, admit_ports() takes no port to be known for later calls.
  void set_vms_known(bool are_vms_known) { are_vms_known_ = are_vms_known; }
  bool are_vms_known() const { return are_vms_known_; }
  /// Release 0.4.0 has recorded the bridges without adopted VMs by name. The next round
  /// takes their ports to be known.
  void import_bridge_names(std::set<std::string> names) { imported_names_ = std::move(names); }

 private:
  Steering& steering_;
  bool are_vms_known_ = true;
  std::set<std::string> imported_names_;
};

}  // namespace overlay::bridge
