// The part of the inventory that concerns one host.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "adopt/bridge_types.h"

namespace overlay::schema {
class InventorySpec;
class TableUpdate;
}  // namespace overlay::schema

namespace overlay::adopt {

struct LocalVm {
  std::string name;
  uint64_t mac = 0;
  bool is_adopted = false;
  std::string interface;
  std::set<uint64_t> extra_macs;
  bool is_gateway = false;
  /// The host has reported that the VM has no port.
  bool is_stopped = false;
};

struct NetworkView {
  std::vector<LocalVm> local_vms;
  /// A VM whose move is armed is at its old host, unless that is this one.
  std::map<uint64_t, uint32_t> remote_address_by_mac;
  /// The new hosts of the armed moves between two other hosts.
  std::map<uint64_t, uint32_t> next_address_by_mac;
  /// The VMs whose move from this host is armed. They are both local and remote.
  std::set<uint64_t> departing_macs;
  /// Those whose arrival on another host has been reported, until their move has finished.
  std::set<uint64_t> departed_macs;
  /// The VMs whose move to this host is armed.
  std::set<uint64_t> arriving_macs;
  /// The remote VMs that await the acknowledgements of unmanaged hosts.
  std::set<uint64_t> awaiting_macs;
  /// The remote VMs that a managed host reports as running, and that are not moving.
  std::set<uint64_t> running_macs;
  /// The hosts of the VMs that list each further address, and those of the gateways.
  std::map<uint64_t, std::set<uint32_t>> hosts_by_further_mac;
  std::set<uint32_t> gateway_hosts;
  /// The hosts that have a VM on a bridge, and so have joined the network's multicast group.
  std::set<uint32_t> bridged_hosts;
  /// The primary and further addresses of all its VMs.
  std::set<uint64_t> listed_macs;
  /// Those that it has had recently, and no longer has. Only the agent knows them.
  std::set<uint64_t> removed_macs;
  bool has_tag_rules = false;
  /// False for a network of which the host's tables have only the VNI.
  bool has_all_vms = true;

  /// Returns the MAC address of the adopted VM behind each identified port, by ifindex.
  std::map<int, uint64_t> identify_ports(const VxlanNetwork& network,
                                         bool needs_strong_evidence) const;
};

struct HostView {
  uint32_t address = 0;
  bool is_managed = false;
  /// The fleet's, or 0 while no host has named one.
  uint16_t vxlan_port = 0;
  /// The VMs whose move from or to this host has not finished.
  std::vector<std::string> moving_vms;
  /// The addresses of all known hosts.
  std::set<uint32_t> fleet_addresses;
  std::set<uint32_t> managed_addresses;
  /// The hosts that report their ports.
  std::set<uint32_t> reporting_addresses;
  /// The inventory may have further hosts.
  bool has_only_peers = false;
  /// All known networks, with or without a VM on this host.
  std::map<uint32_t, NetworkView> networks_by_vni;

  /// The hosts that share a network with this one.
  std::set<uint32_t> list_peers() const;
  /// Returns an empty view for a VNI that the inventory lacks.
  const NetworkView& get_network(uint32_t vni) const;
};

/// Throws common::InputError if `inventory` has no host `host_name`.
HostView build_host_view(const schema::InventorySpec& inventory, const std::string& host_name);
/// From a snapshot of the host's own tables, which know only its networks and its peers.
HostView build_host_view(const schema::TableUpdate& tables, const std::string& host_name);

/// Returns the device that has `address`. Throws RefusalError if this is another machine.
const Link& get_address_holder(std::span<const Link> links, uint32_t address);

}  // namespace overlay::adopt
