// Selects the groups that PortBinder binds, and merges their results.
#include <algorithm>

#include "bridge/device_identity.h"
#include "bridge/port_binder.h"
#include "bridge/residency.h"
#include "bridge/stacked_devices.h"

namespace overlay::bridge {
namespace {

NetworkKeys list_keys(uint32_t vni, const AdoptedNetwork& network) {
  NetworkKeys keys = {.names = {network.bridge_name}};
  for (const auto& [mac, vm] : network.vms_by_mac) {
    keys.names.insert(keys.names.end(), {vm.interface, vm.relay_name, get_relay_name(vni, mac)});
    keys.port_macs.push_back(get_port_address(mac));
  }
  std::erase(keys.names, "");
  return keys;
}

uint32_t get_recorded_vni(const SteeringDevice& device) {
  return is_bound_role(device.role) && device.vni != kAnyVni ? device.vni : 0;
}

}  // namespace

void PortBinder::invalidate_device(int ifindex) {
  changes_.ifindexes.insert(ifindex);
  attached_ifindexes_.erase(ifindex);
  if (const std::optional<SteeringDevice> device = steering_.find_device(ifindex);
      device && device->role == kRoleGuest) {
    written_slots_.erase(&steering_.get_slots()[device->slot]);
  }
}

void PortBinder::invalidate_all_groups() {
  for (const auto& [id, state] : group_states_) {
    changes_.add_members(groups_.get_members(id));
  }
}

void PortBinder::invalidate_failed_groups() { invalidate_groups(&GroupState::has_failure); }

void PortBinder::invalidate_groups(bool GroupState::*flag) {
  for (const auto& [id, state] : group_states_) {
    if (state.*flag) {
      changes_.add_members(groups_.get_members(id));
    }
  }
}

void PortBinder::add_implicit_changes(const LinkIndex& links) {
  if (const SteeringOwner owner = steering_.get_owner(); std::exchange(owner_, owner) != owner) {
    for (const Link& link : links.get_links()) {
      invalidate_device(link.ifindex);
    }
    // An earlier process may have left entries for devices and networks that are gone.
    for (const auto& [ifindex, device] : steering_.list_devices()) {
      changes_.ifindexes.insert(ifindex);
    }
    for (const auto& [key, value] : addresses_) {
      address_keys_by_vni_[key.vni].insert(key);
      changes_.vnis.insert(key.vni);
    }
    if (const std::shared_ptr<GuestDropMap>& drops = steering_.get_guest_drops()) {
      for (const auto& [key, counts] : drops->list_entries()) {
        counted_macs_by_vni_[key.vni].insert(key.mac);
        changes_.vnis.insert(key.vni);
      }
    }
    has_slot_changes_ = true;
    changes_.vnis.merge(tunnel_table_.load_table(steering_));
  }
  invalidate_groups(&GroupState::has_moving_vm);
  const std::span<SteeringSlot> slots = steering_.get_slots();
  for (const uint32_t slot_index : list_slots_with_evidence()) {
    changes_.ifindexes.insert(static_cast<int>(slots[slot_index].ifindex));
  }
  // The classifier and the workers change a guest's location before the tables do.
  for (SteeringSlot& slot : slots.subspan(kFirstGuestSlot)) {
    if (slot.mac != 0 && load_shared(slot.location) != kLocal) {
      changes_.ifindexes.insert(static_cast<int>(slot.ifindex));
      has_slot_changes_ = true;
    }
  }
}

std::vector<PortBinder::Group> PortBinder::read_groups(const LinkIndex& links,
                                                       const NetworkReader& read_network,
                                                       std::span<const FdbEntry> fdb_entries) {
  devices_.clear();
  running_vm_counts_.clear();
  AdoptedNetworks networks;
  const auto read_recorded_vni = [&](int ifindex) {
    const std::optional<SteeringDevice> device = steering_.find_device(ifindex);
    return device ? get_recorded_vni(devices_[ifindex] = *device) : 0;
  };
  const auto read_keys = [&](uint32_t vni) {
    std::optional<AdoptedNetwork> network = read_network(vni);
    return network ? list_keys(vni, networks.emplace(vni, *std::move(network)).first->second)
                   : NetworkKeys();
  };
  DeviceGroups::Update update =
      groups_.update_groups(changes_, {links, read_recorded_vni, read_keys});
  for (const DeviceGroups::Id id : update.removed_ids) {
    if (const auto state = group_states_.extract(id)) {
      filter_contents_.remove_elements(state.mapped().filter_contents);
    }
  }
  std::multimap<int, FdbEntry> entries_by_port;
  for (const FdbEntry& entry : fdb_entries) {
    entries_by_port.emplace(entry.ifindex, entry);
  }
  std::vector<Group> groups;
  for (auto& [id, members] : update.new_groups) {
    changes_.add_members(members);
    // A group that has only deleted members lasts for this call.
    GroupState& state = groups_.has_group(id) ? group_states_[id] : (deleted_group_state_ = {});
    Group& group = groups.emplace_back(Group{state, std::move(members)});
    for (const int ifindex : group.members.ifindexes) {
      if (const Link* link = links.find_link(ifindex)) {
        group.links.push_back(*link);
      }
    }
    for (const uint32_t vni : group.members.vnis) {
      group.networks.insert(networks.extract(vni));
    }
    find_networks(group, entries_by_port);
  }
  return groups;
}

void PortBinder::find_networks(Group& group, const std::multimap<int, FdbEntry>& fdb_entries) {
  std::vector<FdbEntry> entries;
  for (const Link& link : group.links) {
    for (auto [entry, end] = fdb_entries.equal_range(link.ifindex); entry != end; ++entry) {
      entries.push_back(entry->second);
    }
  }
  state_ = &group.state;
  state_->problems = list_layout_problems(group.links);
  std::ranges::move(list_unmapped_port_problems(group.links), std::back_inserter(state_->problems));
  group.vxlan_networks = find_vxlan_networks(group.links, entries);
  std::set<int> checked_bridges;
  for (const VxlanNetwork& network : group.vxlan_networks) {
    bridge_names_[network.vni] = network.bridge.name;
    if (owner_ == kOwnerDaemon && checked_bridges.insert(network.bridge.ifindex).second) {
      std::ranges::move(list_stacked_port_problems(network.bridge, group.links),
                        std::back_inserter(state_->problems));
    }
  }
  count_running_vms(group.links);
  if (owner_ == kOwnerDaemon) {
    add_bridges_without_tunnel(group.links, group.networks, group.vxlan_networks);
  }
  state_->has_other_bridge = std::ranges::any_of(group.links, [&](const Link& link) {
    return link.kind == "bridge" &&
           std::ranges::none_of(group.vxlan_networks, [&](const VxlanNetwork& network) {
             return network.bridge.ifindex == link.ifindex;
           });
  });
  for (const auto& [vni, network] : group.networks) {
    state_->has_moving_vm |= std::ranges::any_of(network.vms_by_mac, [](const auto& vm) {
      return vm.second.is_armed || vm.second.location != kLocal;
    });
    if (owner_ == kOwnerDaemon && !network.policy.allows_all()) {
      state_->separated_vms.exist = true;
      if (network.vms_by_mac.size() > running_vm_counts_[vni] + 1) {
        state_->separated_vms.absent_vni = vni;
      }
    }
  }
  has_slot_changes_ |= state_->has_moving_vm;
}

SeparatedVms PortBinder::merge_separated_vms() const {
  SeparatedVms vms;
  for (const auto& [id, state] : group_states_) {
    vms.exist |= state.separated_vms.exist;
    vms.absent_vni = std::max(vms.absent_vni, state.separated_vms.absent_vni);
  }
  return vms;
}

DeviceSet PortBinder::bind_changed_ports(const LinkIndex& links, const NetworkReader& read_network,
                                         std::span<const FdbEntry> fdb_entries) {
  add_implicit_changes(links);
  std::vector<Group> groups = read_groups(links, read_network, fdb_entries);
  if (const SeparatedVms vms = merge_separated_vms(); std::exchange(separated_vms_, vms) != vms) {
    invalidate_groups(&GroupState::has_other_bridge);
    groups = read_groups(links, read_network, fdb_entries);
  }

  used_ifindexes_.clear();
  slot_by_ifindex_.clear();
  new_ifindexes_.clear();
  awaited_entries_.clear();
  for (const Group& group : groups) {
    state_ = &group.state;
    tunnel_table_.update_networks(group.members.vnis, group.vxlan_networks);
    attach_ports(group);
  }
  tunnel_table_.publish_outer_settings();
  other_bridges_.finish_round();
  write_filter(links.get_links());
  for (const Group& group : groups) {
    state_ = &group.state;
    bind_group(group, links.get_links());
  }
  remove_obsolete_pins();
  return std::exchange(changes_, {});
}

std::vector<std::string> PortBinder::bind_ports(std::vector<Link> links,
                                                const AdoptedNetworks& networks) {
  invalidate_all_devices();
  for (const auto& [vni, network] : networks) {
    invalidate_network(vni);
  }
  bind_changed_ports(LinkIndex(std::move(links)), [&](uint32_t vni) {
    return networks.contains(vni) ? std::optional(networks.at(vni)) : std::nullopt;
  });
  return list_problems();
}

std::vector<std::string> PortBinder::list_problems() const {
  std::vector<std::string> problems;
  if (!filter_error_.empty()) {
    problems.push_back(filter_error_);
  }
  for (const auto& [id, state] : group_states_) {
    problems.insert(problems.end(), state.problems.begin(), state.problems.end());
  }
  return problems;
}

bool PortBinder::has_failure() const {
  return !filter_error_.empty() || std::ranges::any_of(group_states_, [](const auto& entry) {
    return entry.second.has_failure;
  });
}

std::vector<uint64_t> PortBinder::list_static_macs(uint32_t slot_index) const {
  const auto macs = static_macs_.find(&steering_.get_slots()[slot_index]);
  return macs != static_macs_.end() && owner_ == kOwnerDaemon ? macs->second
                                                              : std::vector<uint64_t>();
}

}  // namespace overlay::bridge
