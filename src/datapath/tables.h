#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>

#include "datapath/local_ports.h"
#include "datapath/membership/extra_addresses.h"
#include "datapath/remote_host.h"
#include "datapath/vm_index.h"
#include "policy/policy.h"
#include "protocol/migration/placement.h"

namespace overlay::datapath {

struct Network;

/// The fields that a frame needs share the first cache line.
struct alignas(64) Vm {
  /// Frames for the VM go to `peer` or, if that is null, to `port`. Both are null if its host is
  /// unknown. A VM that is moving to or from this host has both.
  PeerPointer peer;
  LocalPort* port = nullptr;
  Network* network = nullptr;
  /// These four follow from `placement`.
  wire::Ipv4Address host = 0;
  bool is_moving = false;
  /// Every frame from the VM needs a route.
  bool is_routed = false;
  /// So does every frame for it.
  bool needs_grants = false;
  VmKey key;
  /// Only for local VMs.
  std::shared_ptr<const Encapsulation> encapsulation;
  std::vector<uint32_t> tags;
  std::vector<wire::MacAddress> extra_macs;
  protocol::Placement placement;
  /// What Context::option_usage counts for a local VM.
  std::optional<FrameOptions> counted_options;
};

struct Network {
  policy::Policy policy;
  bool may_omit_tags = false;
  bool has_loss_repair = false;
  protocol::Time loss_repair_ended_at = protocol::kDistantPast;
  std::string name;
  absl::btree_map<wire::MacAddress, std::unique_ptr<Vm>> vms;
  ExtraAddresses extra_addresses;
  /// By host: when a VM last left it, by a move or a removal.
  absl::flat_hash_map<wire::Ipv4Address, protocol::Time> departure_times;
  /// Receivers of a broadcast, derived from `vms` by Tables::update_members().
  bool are_members_current = false;
  std::vector<Vm*> local_vms;
  std::vector<PeerPointer> peers;
  /// VMs that get a copy of their own: those that have not settled, and those that share a remote
  /// host with one. Their hosts are not in `peers`.
  std::vector<Vm*> directed_vms;
  /// For a source that is routed: every VM, but only one for each unmanaged host.
  std::vector<Vm*> routed_vms;
};

/// Lets moves follow the tables.
class VmListener {
 public:
  virtual ~VmListener() = default;
  /// `vm` is as it was before.
  virtual void on_placement_changing(Vm& vm, const protocol::Placement& placement) = 0;
  virtual void on_vm_removed(Vm& vm) = 0;
};

/// The hosts, networks and VMs that this host knows. Iteration is in key order, so that a
/// simulation is deterministic.
class Tables {
 public:
  Tables(Context& context, Transmitter& transmitter, PeerSchedule& schedule, LocalPorts& ports);

  /// No packet or frame may be batched.
  void apply(const schema::TableUpdate& update, VmListener& listener);
  /// Optional before apply(): builds the update's new networks aside, which changes no lookup. Call
  /// stage_slice() until it returns true.
  void start_staging(const schema::TableUpdate& update);
  bool stage_slice(const schema::TableUpdate& update);
  /// False for a location that the tables contradict.
  bool is_plausible(VmKey key, const protocol::Location& location) const;
  /// True if `location` is plausible, and newer than any that has been learned.
  bool is_new_location(VmKey key, const protocol::Location& location) const;
  /// True if an earlier boot of this host may have known `location`.
  bool predates_boot(const protocol::Location& location) const {
    return location.host != 0 && location.version <= protocol::to_version(boot_revision_);
  }
  /// Keeps a new location, which a host has announced, until the tables supersede it.
  void learn_location(VmKey key, const protocol::Location& location, VmListener& listener);
  /// The tables of `peer` say so at `revision`. If this host's are older, that overrides them.
  void learn_owner(Peer& peer, bool is_unmanaged, uint64_t revision);

  Vm* find_vm(VmKey key) const { return vm_index_.find_entry(key); }
  const VmIndex<Vm>& get_vm_index() const { return vm_index_; }

  /// The VM that has sent a frame without an alias from `address` on `host`, or null. A primary
  /// address gives its VM on any host.
  Vm* find_sender(VmKey address, wire::Ipv4Address host) const;
  /// True if `vm` may send from `mac`, which is not its primary address. It then owns `mac`.
  bool claim_address(const Vm& vm, wire::MacAddress mac) const {
    return find_vm({vm.key.vni, mac}) == nullptr &&
           vm.network->extra_addresses.claim_address(vm, mac);
  }
  /// True if a frame for `address`, which can be an alias, may be meant for `vm`.
  bool has_address(const Vm& vm, VmKey address) const;

  /// True if a VM of this host may send from another address than its primary one.
  bool has_local_further_addresses() const;

  RemoteHost* find_host(wire::Ipv4Address address) const {
    const auto entry = hosts_.find(address);
    return entry == hosts_.end() ? nullptr : entry->second.get();
  }
  /// Null only for an unknown host: it creates the Peer of a known one.
  Peer* find_peer(wire::Ipv4Address address) const {
    RemoteHost* host = find_host(address);
    return host != nullptr ? &host->get_peer() : nullptr;
  }
  /// In ascending order.
  std::vector<wire::Ipv4Address> list_host_addresses() const;

  /// A VM can move to a host that the tables do not list yet.
  Peer& get_or_add_peer(wire::Ipv4Address address);

  Network* find_network(uint32_t vni) const {
    const auto entry = networks_.find(vni);
    return entry == networks_.end() ? nullptr : entry->second.get();
  }

  uint64_t get_revision() const { return revision_; }
  const auto& get_networks() const { return networks_; }
  /// Those that have been created, which includes all unmanaged and exempt ones.
  const auto& get_peers() const { return peers_; }
  const schema::WitnessList& get_witness_list() const { return witness_list_; }
  void update_members(Network& network) const;
  const std::shared_ptr<const Encapsulation>& get_encapsulation(Vm& vm) const;

  /// Called before a VM is removed, or its further addresses change.
  std::function<void(const Vm&)> on_addresses_changing = [](const Vm&) {};
  /// Called before a VM is removed, changes its host or its port, or begins or ends a move.
  std::function<void(const Vm&)> on_location_changing = [](const Vm&) {};
  /// Called after learn_location() has changed a VM.
  std::function<void(VmKey)> on_location_learned = [](VmKey) {};
  /// Called before the peer with that address is destroyed.
  std::function<void(wire::Ipv4Address)> on_peer_removed = [](wire::Ipv4Address) {};

 private:
  friend class RemoteHost;

  struct StagedEntries {
    uint64_t revision = 0;
    /// The progress through the update's `hosts` and `vms`.
    int host_count = 0;
    std::vector<bool> is_vm_staged;
    absl::flat_hash_map<wire::Ipv4Address, std::unique_ptr<RemoteHost>> hosts;
    /// For the unmanaged ones of `hosts`, which need them at once.
    absl::flat_hash_map<wire::Ipv4Address, std::unique_ptr<Peer>> peers;
    absl::btree_map<uint32_t, std::unique_ptr<Network>> networks;
    /// The successor of `vm_index_`.
    VmIndex<Vm> vm_index;
  };

  /// Returns false if set_vm() must add the VM.
  bool stage_vm(const schema::Vm& entry);
  /// Adds the staged networks, whose VNIs stay in `staged_`. It is left empty unless it is complete
  /// for `update`.
  void commit_staged_entries(const schema::TableUpdate& update);
  std::unique_ptr<RemoteHost> create_host(wire::Ipv4Address address);
  /// Adds the result to `peers_`.
  std::unique_ptr<Peer> create_peer(wire::Ipv4Address address);
  void create_all_peers();
  /// Returns true if `entry` changes whether `host` is unmanaged.
  bool configure_host(RemoteHost& host, RemoteHost::Entry entry);
  /// Replaces the owner in the entry of `peer` until the tables reach `revision`.
  void override_owner(Peer& peer, bool is_unmanaged, uint64_t revision);
  /// Restores the entries whose override has expired, because an update omits an unchanged entry.
  /// Returns true if that changes whether a peer is unmanaged.
  bool expire_owner_overrides();
  void update_boot_revision();
  /// True if the host `address` has reported a hand-back that is newer than the tables.
  bool has_missed_hand_back(wire::Ipv4Address address) const;
  /// Lists what a snapshot removes.
  schema::TableUpdate get_removals(const schema::TableUpdate& snapshot) const;
  void remove_entries(const schema::TableUpdate& update, VmListener& listener);
  void set_network(const schema::Network& entry, VmListener& listener);
  void set_vm(const schema::Vm& entry, VmListener& listener);
  void set_placement(Vm& vm, protocol::Placement placement, VmListener& listener);
  void remove_network(uint32_t vni, VmListener& listener);
  void remove_vm(Vm& vm, VmListener& listener);
  void set_local(Vm& vm, bool is_local);
  void set_unmanaged(bool is_unmanaged);
  void link_peers(bool skips_staged_networks = false);

  Context& context_;
  Transmitter& transmitter_;
  PeerSchedule& schedule_;
  LocalPorts& ports_;
  absl::flat_hash_map<wire::Ipv4Address, std::unique_ptr<RemoteHost>> hosts_;
  /// A peer can be created during an iteration, which std::map allows.
  std::map<wire::Ipv4Address, Peer*> peers_;
  /// By peer: the `revision` of override_owner().
  absl::btree_map<wire::Ipv4Address, uint64_t> owner_override_revisions_;
  absl::btree_map<uint32_t, std::unique_ptr<Network>> networks_;
  VmIndex<Vm> vm_index_;
  std::unique_ptr<StagedEntries> staged_;
  schema::WitnessList witness_list_;
  uint64_t revision_ = 0;
  /// The lowest revision with which this host has forwarded since its boot.
  uint64_t boot_revision_ = 0;
  absl::btree_map<VmKey, protocol::Location> learned_locations_;
};

}  // namespace overlay::datapath
