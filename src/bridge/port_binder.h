// Keeps the classifier's maps and attachments in step with the host's devices and its adopted VMs.
// All state is in the kernel, so the next process continues where this one ends. A call binds only
// the groups of device_groups.h in which something has changed.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "bridge/device_groups.h"
#include "bridge/fast_path/connection_owner.h"
#include "bridge/other_bridges.h"
#include "bridge/port_identity.h"
#include "bridge/steering.h"
#include "bridge/tunnel_settings.h"
#include "bridge/tunnel_table.h"
#include "bridge/vxlan_network.h"
#include "io/bridge_port_filter.h"
#include "policy/policy.h"

namespace overlay::bridge {

class GuestDirectory;

struct AdoptedVm {
  std::string interface;
  /// The current name of the TAP device that overlayd has open for the VM. Empty selects
  /// get_relay_name().
  std::string relay_name;
  GuestLocation location = kLocal;
  /// A move from or to this host is armed.
  bool is_armed = false;
  std::vector<uint32_t> tags;
  /// Unless 0, a new port of the VM needs this PortMark::kTagHash.
  uint64_t tag_hash = 0;
  std::vector<uint64_t> extra_macs;
  bool is_gateway = false;
  /// For assign_connections(). Null unless the VM is reported and has a table.
  std::shared_ptr<policy::ConnectionTable> connections;
};

struct AdoptedNetwork {
  policy::Policy policy;
  std::map<uint64_t, AdoptedVm> vms_by_mac;
  /// The addresses of each of its VMs on all hosts. Needed only if one of `vms_by_mac` is a gateway
  /// or has `extra_macs`.
  std::multiset<uint64_t> listed_macs;
  /// The bridge that last had its VXLAN device. Empty if that is unknown.
  std::string bridge_name;
};

/// By VNI.
using AdoptedNetworks = std::map<uint32_t, AdoptedNetwork>;

/// True for the devices that PortBinder attaches.
inline bool is_bound_role(SteeringRole role) {
  return role == kRoleGuest || role == kRoleTunnel || role == kRoleBridge || role == kRoleRelay;
}

class PortBinder {
 public:
  /// Calls `on_arrival` with the ifindex of a migrated guest's port, just before the workers may
  /// write the frames of its downtime. `has_held_frames` tells whether frames from a port will
  /// return to it, and so show the arrival themselves.
  PortBinder(
      Netlink& netlink, Steering& steering, std::function<void(int)> on_arrival = [](int) {},
      std::function<bool(int)> has_held_frames = [](int) { return false; })
      : netlink_(netlink),
        steering_(steering),
        on_arrival_(std::move(on_arrival)),
        has_held_frames_(std::move(has_held_frames)) {}

  /// `directory` gets each new identity and further address before the classifier does. It must
  /// have loaded this classifier's slots.
  void set_guest_directory(GuestDirectory& directory) { guest_directory_ = &directory; }

  /// Returns nothing for a network without an adopted VM on this host.
  using NetworkReader = std::function<std::optional<AdoptedNetwork>(uint32_t vni)>;

  /// These select the work of the next bind_changed_ports(). This one also has the device's
  /// attachment checked, and its forwarding entries written.
  void invalidate_device(int ifindex);
  void invalidate_network(uint32_t vni) { changes_.vnis.insert(vni); }
  void invalidate_all_groups();
  /// The groups in which an operation has failed.
  void invalidate_failed_groups();
  /// Like invalidate_device() for all devices, and for what an earlier process has left.
  void invalidate_all_devices() { owner_.reset(); }

  /// Binds the invalidated groups, and those with a VM that moves or a port with new evidence. The
  /// first call, and the first after an owner change, bind all devices. With `fdb_entries`, the
  /// addresses that the bridges have seen count as evidence. Returns the groups' members.
  DeviceSet bind_changed_ports(const LinkIndex& links, const NetworkReader& read_network,
                               std::span<const FdbEntry> fdb_entries = {});
  /// Invalidates and binds all of `links` and `networks`, and returns list_problems().
  std::vector<std::string> bind_ports(std::vector<Link> links, const AdoptedNetworks& networks);
  /// Returns one sentence for each device that carries no traffic.
  std::vector<std::string> list_problems() const;
  /// True if one of those problems is a failed operation.
  bool has_failure() const;
  /// The addresses that have a static forwarding entry on the port with that slot.
  std::vector<uint64_t> list_static_macs(uint32_t slot_index) const;
  /// By VNI, the bridges with a VXLAN device that have been bound since the last call.
  std::map<uint32_t, std::string> take_bridge_names() { return std::exchange(bridge_names_, {}); }
  /// True if a slot's VM or location, or an address, may have changed since the last call.
  bool take_slot_changes() { return std::exchange(has_slot_changes_, false); }
  /// True while a guest's next frame may change a port's identity.
  bool is_waiting_for_frames() const { return !awaited_claims_.empty(); }
  /// True if such a frame has come since its port was bound.
  bool has_new_evidence() const { return !list_slots_with_evidence().empty(); }
  const AddressMap& get_addresses() const { return addresses_; }
  OtherBridges& get_other_bridges() { return other_bridges_; }

 private:
  /// What a group contributes to the host's state, until it is bound again.
  struct GroupState {
    std::vector<std::string> problems;
    io::BridgePortFilter::Contents filter_contents;
    SeparatedVms separated_vms;
    /// It has a bridge that is no network's.
    bool has_other_bridge = false;
    bool has_moving_vm = false;
    bool has_failure = false;
  };

  /// A group during one call.
  struct Group {
    GroupState& state;
    DeviceSet members;
    std::vector<Link> links;
    AdoptedNetworks networks;
    std::vector<VxlanNetwork> vxlan_networks;
  };

  std::vector<uint32_t> list_slots_with_evidence() const;
  /// Adds to `changes_` what needs no invalidation.
  void add_implicit_changes(const LinkIndex& links);
  void invalidate_groups(bool GroupState::*flag);
  /// Replaces the groups of `changes_`, and changes nothing in the kernel.
  std::vector<Group> read_groups(const LinkIndex& links, const NetworkReader& read_network,
                                 std::span<const FdbEntry> fdb_entries);
  void find_networks(Group& group, const std::multimap<int, FdbEntry>& fdb_entries);
  SeparatedVms merge_separated_vms() const;
  void bind_group(const Group& group, std::span<const Link> all_links);
  void count_running_vms(std::span<const Link> links);
  /// A bridge stays under the classifier without a VXLAN device. It keeps its VNI unless another
  /// bridge has that one. Otherwise its VNI is 0, which blocks its ports.
  void add_bridges_without_tunnel(std::span<const Link> links, const AdoptedNetworks& networks,
                                  std::vector<VxlanNetwork>& vxlan_networks);
  void attach_ports(const Group& group);
  /// Lets the bridges forward to the attached ports.
  void write_filter(std::span<const Link> all_links);
  void update_drop_counters(const Group& group);
  /// A port can have taught its bridge any address before it was attached.
  void remove_unchecked_entries(std::span<const Link> links);
  /// Removes the bridges' entries that contradict the VMs' addresses, after those have changed.
  void remove_outdated_entries(const Group& group);
  bool is_outdated(const FdbEntry& entry, const VxlanNetwork& bridge,
                   const AdoptedNetwork& network);
  void bind_network(const VxlanNetwork& vxlan_network, const AdoptedNetwork& network,
                    std::span<const Link> links, std::span<const Link> all_links);
  uint32_t assign_slot(const Link& port, uint32_t vni);
  void set_identity(SteeringSlot& slot, const PortEvidence& port, const AdoptedNetwork& network,
                    uint32_t vni, uint64_t mac);
  /// Keeps the bridge from learning an arriving guest's addresses on its unattached port, to which
  /// it forwards nothing.
  void pin_awaited_addresses(const VxlanNetwork& vxlan_network, const AdoptedNetwork& network,
                             const std::map<uint64_t, uint32_t>& slots);
  /// Removes the `pinned_entries_` that are not in `awaited_entries_`. A sticky entry does not
  /// expire while its address is in use on any port.
  void remove_obsolete_pins();
  /// Updates `tunnels_without_learning_` and `programmed_tunnels_`.
  void follow_tunnel_learning(const VxlanNetwork& network);
  /// True if the guest has sent from `mac` before its port was identified.
  bool has_sent_early(SteeringSlot& slot, uint64_t mac);
  void clear_identity(uint32_t slot_index, uint32_t vni);
  void write_addresses(uint32_t vni, const AdoptedNetwork& network,
                       const std::map<uint64_t, uint32_t>& slots);
  void remove_addresses(uint32_t vni, const AddressMap& kept_addresses);
  /// Only that VM may use `exclusive_macs`, so they get static forwarding entries.
  void set_location(SteeringSlot& slot, const std::vector<uint64_t>& exclusive_macs,
                    const AdoptedVm& vm);
  void remove_learned_entries(const SteeringSlot& slot, uint32_t ifindex, const AdoptedVm& vm,
                              size_t exclusive_count);
  void apply_tag_rules(const AdoptedNetwork& network, const std::map<uint64_t, uint32_t>& slots);
  void attach_tunnel(const VxlanNetwork& network, std::span<const Link> links);
  void attach_relays(const AdoptedNetwork& network, std::span<const Link> links,
                     const SteeringDevice& device, const std::map<uint64_t, uint32_t>& slots);
  /// Returns true if the device lacked a program.
  bool attach_device(const Link& link, const SteeringDevice& device);
  void detach_unused_devices(const Group& group);
  void remove_unused_relays(std::span<const Link> links, const AdoptedNetworks& networks);
  /// A device can vanish at any time, and that must not keep the others from being configured.
  void record_failure(const Link& link, const std::function<void()>& operation);

  Netlink& netlink_;
  Steering& steering_;
  std::function<void(int)> on_arrival_;
  std::function<bool(int)> has_held_frames_;
  GuestDirectory* guest_directory_ = nullptr;
  io::BridgePortFilter filter_;
  OtherBridges other_bridges_{steering_};
  DeviceGroups groups_;
  std::map<DeviceGroups::Id, GroupState> group_states_;
  /// It keeps a call's groups until that call has succeeded.
  DeviceSet changes_;
  /// During the last call.
  std::optional<SteeringOwner> owner_;
  SeparatedVms separated_vms_;
  /// The union of the groups' contents.
  io::BridgePortFilter::Contents filter_contents_;
  std::string filter_error_;
  bool has_slot_changes_ = true;
  std::map<uint32_t, std::string> bridge_names_;
  /// The devices that this process has attached.
  std::set<int> attached_ifindexes_;
  /// The addresses of the static forwarding entries that this process has written.
  std::map<const SteeringSlot*, std::vector<uint64_t>> static_macs_;
  /// The slots whose entries it has written since their ports were invalidated.
  std::set<const SteeringSlot*> written_slots_;
  /// The VM address that this process has last removed from each port's slot.
  std::map<const SteeringSlot*, uint64_t> previous_macs_;
  /// A copy of the classifier's map.
  AddressMap addresses_ = steering_.get_addresses().list_entries();
  std::map<uint32_t, std::set<AddressKey>> address_keys_by_vni_;
  /// The keys of the classifier's drop counters.
  std::map<uint32_t, std::set<uint64_t>> counted_macs_by_vni_;
  /// By ifindex. No frame from such a tunnel moves an entry, so its guests' entries are not sticky.
  /// FRR would announce a sticky one as an address that no other host may learn.
  std::set<uint32_t> tunnels_without_learning_;
  /// By ifindex: the VXLAN devices that do not learn, which a routing daemon may use at any time. A
  /// leaving guest's entries are not sticky there either.
  std::set<uint32_t> programmed_tunnels_;
  /// FdbEntry::is_movable of the entries in `static_macs_`.
  std::map<const SteeringSlot*, bool> movability_by_slot_;
  /// The networks whose addresses have not changed since remove_outdated_entries().
  std::set<uint32_t> checked_vnis_;
  /// The VXLAN device's ifindex, the address and the VLAN, for each entry of
  /// pin_awaited_addresses(). The next process calls make_tunnel_entries_movable() instead.
  std::set<std::tuple<int, uint64_t, uint16_t>> pinned_entries_;
  /// By slot.
  std::map<uint32_t, uint64_t> awaited_claims_;
  TunnelTable tunnel_table_;

  /// These belong to one call of bind_changed_ports().
  std::map<int, SteeringDevice> devices_;
  /// By VNI, the VMs that had a port with a carrier when the call began.
  std::map<uint32_t, size_t> running_vm_counts_;
  std::set<int> used_ifindexes_;
  std::map<int, uint32_t> slot_by_ifindex_;
  std::set<int> new_ifindexes_;
  std::set<std::tuple<int, uint64_t, uint16_t>> awaited_entries_;
  /// Of the group that is being bound.
  GroupState* state_ = nullptr;
  GroupState deleted_group_state_;
};

/// Lets the bridges learn the guests' further addresses on any port again.
void remove_further_entries(Netlink& netlink, Steering& steering);

}  // namespace overlay::bridge
