#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "datapath/membership/address_owners.h"
#include "schema/tables.pb.h"

namespace overlay::datapath {

struct Vm;

/// The MAC addresses of one network that are no VM's primary one: those that VMs list as further
/// addresses, and all others, which belong to the gateway if there is one.
///
/// Several VMs may list one address, as in VRRP. Frames for it go to the one that last sent from
/// it, or to all of them until one has. Nothing else is learned, so a guest can neither take an
/// address that the inventory does not give it nor make this table grow.
///
/// No `mac` below may be a VM's primary address.
class ExtraAddresses {
 public:
  void set_vm(Vm& vm, const schema::Vm& entry, AddressOwners& owners);
  void remove_vm(Vm& vm);

  /// The VMs that may send from `mac`, in the order of their primary addresses.
  std::span<Vm* const> get_candidates(wire::MacAddress mac) const;
  /// True if exactly one VM lists `mac`.
  bool is_exclusive(wire::MacAddress mac) const {
    const auto entry = entries_.find(mac);
    return entry != entries_.end() && entry->second.vms.size() == 1;
  }
  bool is_listed(wire::MacAddress mac) const { return entries_.contains(mac); }
  bool has_listed_addresses() const { return !entries_.empty(); }
  /// True if `vm` and another VM list `mac`.
  bool is_shared_by(const Vm& vm, wire::MacAddress mac) const;
  /// The VM that lists the address with this wire::AliasKind::kListedAddress alias, or null.
  Vm* find_alias(wire::MacAddress alias) const;
  Vm* get_gateway() const { return gateway_; }
  /// The VMs that get a frame for `mac`.
  std::span<Vm* const> get_receivers(wire::MacAddress mac) const;
  /// For a frame without an alias: the VM that has sent it from `mac` on `host`, or null. Of
  /// several candidates it is the owner, or else the first of those that most certainly run on
  /// `host`.
  Vm* find_sender(wire::MacAddress mac, wire::Ipv4Address host) const;
  /// Returns false unless `vm` is a candidate for `mac`. Otherwise it becomes the owner.
  bool claim_address(const Vm& vm, wire::MacAddress mac) const;
  /// For a frame without an alias from `mac` on `host`. Unless only one candidate can have sent it,
  /// the address has no owner afterward.
  void claim_address_for_host(wire::Ipv4Address host, wire::MacAddress mac) const;
  /// Call for a multicast frame from `mac` on another host, after it has claimed the address. A
  /// bridge may have learned `mac` from a local frame that overlayd has not seen.
  void announce_owner(wire::MacAddress mac) const;

 private:
  struct Entry {
    std::vector<Vm*> vms;
    AddressOwners::Owner owner;
  };

  void remove_address(Vm& vm, wire::MacAddress mac);
  void set_owner(wire::MacAddress mac, wire::MacAddress owner) const;

  absl::flat_hash_map<wire::MacAddress, Entry> entries_;
  absl::flat_hash_map<wire::MacAddress, Vm*> aliases_;
  Vm* gateway_ = nullptr;
};

}  // namespace overlay::datapath
