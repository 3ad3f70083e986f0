#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "datapath/local_ports.h"
#include "datapath/peer.h"
#include "datapath/policy.h"

namespace overlay::datapath {

struct Network;
struct Move;

/// The fields that a frame needs share the first cache line.
struct alignas(64) Vm {
  /// Where frames for the VM go: one of these two, or neither if its host is unknown. A VM that is
  /// moving to or from this host has both, and `move` decides.
  Peer* peer = nullptr;
  LocalPort* port = nullptr;
  /// Null unless the VM is moving.
  Move* move = nullptr;
  Network* network = nullptr;
  /// Built for local VMs, and on demand for sources of relayed frames.
  std::shared_ptr<const Encapsulation> encapsulation;
  wire::Ipv4Address host = 0;
  wire::Ipv4Address next_host = 0;
  wire::Ipv4Address previous_host = 0;
  /// The VM has just moved to this host, and relayed frames may still arrive.
  mutable bool accepts_late_relays = false;
  VmKey key;
  std::vector<uint32_t> tags;

  wire::Ipv4Address get_final_host() const { return next_host != 0 ? next_host : host; }
  bool is_on_host(wire::Ipv4Address address) const {
    return address == host || (address != 0 && (address == next_host || address == previous_host));
  }
};

struct Network {
  Policy policy;
  bool may_omit_tags = false;
  std::string name;
  absl::btree_map<wire::MacAddress, std::unique_ptr<Vm>> vms;
  /// Receivers of a broadcast, derived from `vms` by Tables::update_members().
  bool are_members_current = false;
  std::vector<Vm*> local_vms;
  std::vector<Peer*> peers;
  /// VMs that get a copy of their own: those in a relayed move, and those that share a remote host
  /// with one. Their hosts are not in `peers`.
  std::vector<Vm*> directed_vms;
};

/// Lets moves follow the tables.
class VmListener {
 public:
  virtual ~VmListener() = default;
  /// The entry has its new hosts and peer, but still its port from before.
  virtual void on_vm_changed(Vm& vm) = 0;
  virtual void on_vm_removed(Vm& vm) = 0;
};

/// The hosts, networks and VMs that this host knows. Iteration is in key order, so that a
/// simulation is deterministic.
class Tables {
 public:
  Tables(Context& context, Transmitter& transmitter, PeerSchedule& schedule, LocalPorts& ports);

  /// No packet or frame may be batched.
  void apply(const schema::TableUpdate& update, VmListener& listener);

  [[gnu::always_inline]] Vm* find_vm(VmKey key) const {
    const auto entry = vm_index_.find(key, KeyHash()(key));
    return entry == vm_index_.end() ? nullptr : entry->second;
  }

  void prefetch_vm(VmKey key) const { vm_index_.prefetch(key); }

  Peer* find_peer(wire::Ipv4Address address) const {
    const auto entry = peers_.find(address);
    return entry == peers_.end() ? nullptr : entry->second.get();
  }

  Network* find_network(uint32_t vni) const {
    const auto entry = networks_.find(vni);
    return entry == networks_.end() ? nullptr : entry->second.get();
  }

  const auto& get_peers() const { return peers_; }
  const schema::WitnessList& get_witness_list() const { return witness_list_; }
  /// True if the VM moves between two hosts that run overlayd. Its broadcasts then take the path of
  /// its unicast frames, so it gets each once and in order.
  bool is_in_relayed_move(const Vm& vm) const;
  void update_members(Network& network) const;
  const std::shared_ptr<const Encapsulation>& get_encapsulation(Vm& vm) const;

 private:
  /// One multiplication. Only the inventory inserts keys, so a guest cannot force collisions.
  struct KeyHash {
    size_t operator()(VmKey key) const {
      const __uint128_t product =
          __uint128_t{key.mac ^ uint64_t{key.vni} << 40} * 0x9E3779B97F4A7C15;
      return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
    }
  };

  /// Lists what a snapshot removes.
  schema::TableUpdate get_removals(const schema::TableUpdate& snapshot) const;
  void remove_entries(const schema::TableUpdate& update, VmListener& listener);
  void set_network(const schema::Network& entry, VmListener& listener);
  void set_vm(const schema::Vm& entry, VmListener& listener);
  void remove_network(uint32_t vni, VmListener& listener);
  void remove_vm(Vm& vm, VmListener& listener);
  void set_local(Vm& vm, bool is_local);
  void set_unmanaged(bool is_unmanaged);
  void link_peers();

  Context& context_;
  Transmitter& transmitter_;
  PeerSchedule& schedule_;
  LocalPorts& ports_;
  absl::btree_map<wire::Ipv4Address, std::unique_ptr<Peer>> peers_;
  absl::btree_map<uint32_t, std::unique_ptr<Network>> networks_;
  absl::flat_hash_map<VmKey, Vm*, KeyHash> vm_index_;
  schema::WitnessList witness_list_;
};

}  // namespace overlay::datapath
