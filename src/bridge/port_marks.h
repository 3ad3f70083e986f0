// What the agent knows of a guest's port from its hypervisor, for overlayd. Each mark is an
// alternative name of the port, so it needs no controller and ends with the device:
//
//   overlay-guest-MAC-IFINDEX   The guest's address, if the port's own does not show it.
//   overlay-tags-HASH-IFINDEX   The tags of the guest's libvirt domain, and the port's carrier ID.
//                               A domain without tags has it only in a network that accepts them.
//   overlay-chosen-MAC-IFINDEX  See bridge/chosen_address.h.
//
// A VM's entry outlives its domain until the host's report reaches a controller, and the next
// domain may have the same address. overlayd therefore gives the entry of a domain only to a port
// with the mark of that domain's tags.
#pragma once

#include <span>

#include "bridge/netlink.h"

namespace overlay::schema {
class Network;
class ReportedPort;
class Vm;
}  // namespace overlay::schema

namespace overlay::bridge {

enum class PortMark : uint8_t { kGuestAddress, kTagHash, kChosenAddress };

/// Returns 0 if `port` has no such mark.
uint64_t read_port_mark(const Link& port, PortMark mark);
/// Replaces that mark of `port`. A `value` of 0 only removes it.
void write_port_mark(Netlink& netlink, const Link& port, PortMark mark, uint64_t value);

/// A port can outlast its guest, if it is a persistent TAP device or leads to a firewall bridge.
/// The result changes whenever a hypervisor opens or closes the guest's device. It is never 0.
uint32_t get_carrier_id(std::span<const Link> links, const Link& port);
/// Returns the value of PortMark::kTagHash for a result of hash_domain_tags(), or 0 if that is 0.
uint64_t make_tag_mark(uint64_t tag_hash, uint32_t carrier_id);

/// Returns 0 if `port` needs no mark.
uint64_t hash_domain_tags(const schema::ReportedPort& port, bool is_accepted_by_network);
/// Returns 0 unless the tags of `vm` depend on its domain.
uint64_t hash_domain_tags(const schema::Vm& vm, const schema::Network& network);

/// Stands for the address of a guest that has sent no frame, so that the guest gets its network's
/// broadcasts and can answer one.
uint64_t make_placeholder_address(const Link& port);

}  // namespace overlay::bridge
