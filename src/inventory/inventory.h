// The hosts, networks and VMs of the fleet, indexed so that a change costs time in proportion to
// its own size.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <map>
#include <set>
#include <string>

#include "inventory/tag_names.h"
#include "schema/inventory.pb.h"

namespace overlay::inventory {

using AddressSet = absl::flat_hash_set<uint32_t>;

/// A lost history may have used any VNI. The quarantine with this key covers all that have no
/// network, until every host has saved the recovery.
inline constexpr uint32_t kEveryUnusedVni = 0;

struct HostEntry {
  schema::Host host;
  /// The networks that have a port on the host, or a VM that has left it and has not settled,
  /// or for which it relays.
  std::set<uint32_t> vnis;
  /// The VM that uses each TAP or adopted interface.
  absl::flat_hash_map<std::string, const schema::Vm*> interfaces;
  /// The revision of the last change to the host's networks, VMs or peers.
  uint64_t required_revision = 1;
  /// See schema::Acknowledgement.
  uint64_t acknowledged_revision = 0;
  /// See schema::Witness. A snapshot lacks them.
  std::vector<schema::TakenAddress> taken_addresses;
};

using RevisionVerifier = absl::InlinedVector<const HostEntry*, 5>;

struct NetworkEntry {
  schema::Network network;
  std::map<uint64_t, const schema::Vm*> vms_by_mac;
  /// The gateway, and the VMs with extra_macs.
  std::set<const schema::Vm*> vms_with_extra_addresses;
  /// By host address. Only member hosts are listed.
  absl::flat_hash_map<uint32_t, uint32_t> port_counts;
  /// Current members, and former ones until they are released. An absent host may still hold a
  /// network that it has left.
  AddressSet all_time_members;
  /// The revision that added it. For a network without rules, a snapshot's can replace it.
  uint64_t added_revision = 0;
};

/// The keys that a series of changes wrote or removed.
struct DirtyKeys {
  struct Network {
    bool is_record_dirty = false;
    std::set<uint64_t> macs;
  };
  absl::flat_hash_map<uint32_t, Network> networks;
  AddressSet hosts;
  /// The hosts whose tables changed. Incomplete if `hosts` has any.
  AddressSet affected_hosts;
  /// The hosts of the VMs that were written or removed.
  AddressSet port_hosts;

  bool is_empty() const { return networks.empty() && hosts.empty(); }
};

/// The addresses of the one or two hosts that have the VM's port.
absl::InlinedVector<uint32_t, 2> get_locations(const schema::Vm& vm);
/// Those, and the hosts that the VM has left and that still need its network's tables.
std::set<uint32_t> get_member_hosts(const schema::Vm& vm);
/// The host that a moving VM leaves. For any other VM, its host.
uint32_t get_initial_location(const schema::Vm& vm);
/// True if the two hosts of a moving VM have different devices.
bool has_old_device(const schema::Vm& vm);
/// The type of the VM's port on the host at `address`.
schema::PortType get_port_type(const schema::Vm& vm, uint32_t address);
/// The name of the VM's device on the host at `address`.
const std::string& get_interface(const schema::Vm& vm, uint32_t address);
/// The host on which the VM will be once any move has finished.
uint32_t get_final_location(const schema::Vm& vm);

class Inventory {
 public:
  Inventory() = default;
  // The indexes hold pointers into the entries, which a move preserves and a copy would not.
  Inventory(Inventory&&) = default;
  Inventory& operator=(Inventory&&) = default;

  /// `change` must have passed validate_change(). Adds the keys that it touches to `dirty_keys`.
  void apply_change(const schema::InventoryChange& change, DirtyKeys& dirty_keys);
  /// The change that turns an empty inventory into this one.
  schema::InventoryChange make_snapshot() const;
  /// Sorted by name. A moving VM is listed on its new host.
  schema::InventorySpec make_spec() const;
  /// The same with every host, but without tag names, and with only those of the networks `vnis`
  /// that exist, and their VMs.
  schema::InventorySpec make_spec(const std::set<uint32_t>& vnis) const;
  /// The hosts whose tables `change` alters.
  AddressSet find_affected_hosts(const schema::InventoryChange& change) const;
  /// The other hosts that share a network with `host`.
  AddressSet find_peers(const HostEntry& host) const;
  /// The unmanaged hosts that have the tables of the network `vni`, which may be unknown.
  std::vector<const HostEntry*> list_unmanaged_members(uint32_t vni) const;
  /// `host` and up to four other managed hosts, each of which has `host` in its own list.
  RevisionVerifier find_witnesses(const HostEntry& host) const;
  schema::WitnessList make_witness_list(const HostEntry& host) const;

  uint64_t get_revision() const { return revision_; }
  const auto& get_hosts() const { return hosts_; }
  const AddressSet& get_exempt_addresses() const { return exempt_addresses_; }
  const auto& get_networks() const { return networks_; }
  const auto& get_vms() const { return vms_; }
  const TagNames& get_tag_names() const { return tag_names_; }
  /// The networks that deny some frames, or that release 0.4.0 would misread.
  const auto& get_vnis_with_rules() const { return vnis_with_rules_; }
  /// The sum of measure_rules().
  size_t get_rule_count() const { return rule_count_; }
  size_t get_extra_mac_count() const { return extra_mac_count_; }
  const auto& get_moves() const { return moves_; }
  /// The VMs whose move is finished, and that have not settled.
  const auto& get_retired_vms() const { return retired_vms_; }
  /// The VMs with an awaited_revision.
  const auto& get_awaiting_vms() const { return awaiting_vms_; }
  const auto& get_vnis_with_former_members() const { return vnis_with_former_members_; }
  const auto& get_quarantines() const { return quarantines_; }
  /// True if the host was removed or evicted, and not added again.
  bool is_former_host(const std::string& name) const { return former_host_names_.contains(name); }

  // Each returns null if there is no such entry.
  const HostEntry* find_host(const std::string& name) const;
  const HostEntry* find_host(uint32_t address) const;
  const NetworkEntry* find_network(const std::string& name) const;
  const NetworkEntry* find_network(uint32_t vni) const;
  const schema::Vm* find_vm(const std::string& name) const;
  const schema::Vm* find_vm(uint32_t vni, uint64_t mac) const;
  /// The host from which the guest of `vm` was removed, if it is one of the last few to leave a
  /// stateful network. A snapshot lacks those. Only its guest_id tells a guest that has migrated
  /// from a new one with the same addresses, so the result is null without one.
  const HostEntry* find_last_host(const schema::Vm& vm) const;

 private:
  /// The addresses that the VMs of `change` do not have on their hosts yet, with those hosts.
  std::vector<std::pair<uint32_t, schema::TakenAddress>> list_new_addresses(
      const schema::InventoryChange& change) const;
  /// Does nothing unless the host at `host_address` is unmanaged and has the network's gateway.
  void record_taken_address(uint32_t host_address, const schema::TakenAddress& address);
  void record_removal(const std::string& vm_name);
  void insert_vm(const schema::Vm& vm, DirtyKeys& dirty_keys);
  void erase_vm(const std::string& name, DirtyKeys& dirty_keys);
  /// Takes the host at `address` from the relay hosts of every VM.
  void end_relays(uint32_t address, DirtyKeys& dirty_keys);
  void index_former_members(const NetworkEntry& network);
  void erase_network(uint32_t vni, DirtyKeys& dirty_keys);

  uint64_t revision_ = 0;
  size_t rule_count_ = 0;
  size_t extra_mac_count_ = 0;
  std::map<std::string, HostEntry> hosts_;
  absl::flat_hash_map<uint32_t, HostEntry*> hosts_by_address_;
  AddressSet exempt_addresses_;
  /// The managed hosts, by get_ring_position().
  std::map<uint32_t, const HostEntry*> witness_ring_;
  absl::node_hash_map<uint32_t, NetworkEntry> networks_;
  absl::flat_hash_map<std::string, uint32_t> vnis_by_name_;
  absl::node_hash_map<std::string, schema::Vm> vms_;
  std::map<std::string, schema::Move> moves_;
  std::set<std::string> retired_vms_;
  std::set<std::string> awaiting_vms_;
  std::set<uint32_t> vnis_with_former_members_;
  std::map<uint32_t, schema::VniHistory> quarantines_;
  std::set<std::string> former_host_names_;
  /// The VNI, the MAC address and the guest_id of each removed VM, and its host. The latest is
  /// first.
  std::deque<std::pair<std::tuple<uint32_t, uint64_t, uint64_t>, uint32_t>> last_hosts_;
  TagNames tag_names_;
  absl::flat_hash_set<uint32_t> vnis_with_rules_;
};

}  // namespace overlay::inventory
