// Decides which VM is behind each guest port of one network's bridge. Interface names are reused,
// so a port's identity is the bridge's network and a MAC address. The evidence, strongest first:
//
//   1. The port has the mark of the VM's address (port_marks.h). Without a mark, its own address is
//      the VM's with the first byte fe, as libvirt sets it.
//   2. The port has the VM's interface name, and the guest has sent from the VM's address.
//   3. The port is the VM's already, and the guest has sent from the VM's address.
//
// A guest chooses its source address and names go stale, so either alone could give a guest the
// tags or the frames of another VM. Each is enough only in a network without tag rules:
//
//   4. The guest has sent from the VM's address.
//   5. The port has the VM's interface name, and nothing indicates another VM.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>

#include "bridge/netlink.h"

namespace overlay::bridge {

struct PortEvidence {
  const Link* link = nullptr;
  /// Addresses from which the guest has sent.
  std::set<uint64_t> source_macs;
  /// The VM that the port has now, or 0.
  uint64_t current_mac = 0;
};

/// The interface name of each adopted VM of the network on this host, by MAC address.
using InterfaceByMac = std::map<uint64_t, std::string>;

/// Returns the address that libvirt gives the host's end of the interface with `guest_mac`.
uint64_t get_port_address(uint64_t guest_mac);

/// True if `port` has an address that a hypervisor has derived from its guest's, with the first
/// byte fe. One in 64 of the addresses that Linux chooses at random also begins with fe.
bool has_derived_address(const Link& port);

/// True if `port` has the first kind of evidence for `guest_mac`.
bool is_assigned_address(const Link& port, uint64_t guest_mac);

/// Returns the MAC address of each identified port's VM, by ifindex. No VM has two ports.
std::map<int, uint64_t> identify_ports(std::span<const PortEvidence> ports,
                                       const InterfaceByMac& vms, bool has_tag_rules);

/// Returns why `port` is not in `mac_by_ifindex`, the result of identify_ports(), and the remedy.
std::string explain_missing_identity(const PortEvidence& port, const InterfaceByMac& vms,
                                     const std::map<int, uint64_t>& mac_by_ifindex, uint32_t vni);

/// Returns the evidence in the bridge's forwarding entries. A sticky entry is none: it follows from
/// an earlier identification, and stays on its port whatever the guests send.
std::vector<PortEvidence> collect_evidence(std::span<const Link> guest_ports,
                                           std::span<const FdbEntry> fdb_entries);

}  // namespace overlay::bridge
