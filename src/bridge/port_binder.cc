#include "bridge/port_binder.h"

#include <fmt/format.h>
#include <linux/if_link.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bitset>
#include <random>
#include <utility>

#include "bridge/chosen_address.h"
#include "bridge/device_identity.h"
#include "bridge/guest_directory.h"
#include "bridge/port_marks.h"
#include "bridge/port_vlans.h"
#include "bridge/residency.h"
#include "bridge/tap_marks.h"
#include "wire/udp_port.h"

namespace overlay::bridge {
namespace {

/// Takes the burst that the gate releases while overlayd waits for a lease or for the CPU.
constexpr uint32_t kRelayQueuePackets = 16384;

/// In SteeringSlot::claimed_mac until the guest's next frame. The claim still identifies the port,
/// but shows no arrival.
constexpr uint64_t kStaleClaimFlag = kMacMask + 1;

void mark_claim_stale(SteeringSlot& slot, uint64_t mac) {
  uint64_t expected = mac;
  std::atomic_ref(slot.claimed_mac).compare_exchange_strong(expected, mac | kStaleClaimFlag);
}

/// A new port gets the bridge's floods until the classifier is attached, and a migrating guest has
/// had those on its old host. Linux discards the frames that exceed a TAP device's new queue
/// length.
void purge_tap_queues(Netlink& netlink, const Link& link) {
  constexpr uint32_t kDefaultQueuePackets = 1000;
  if (link.kind == "tun") {
    netlink.set_queue_length(link.ifindex, 0);
    // The length is still 0 if the previous process crashed here.
    netlink.set_queue_length(link.ifindex,
                             link.queue_length != 0 ? link.queue_length : kDefaultQueuePackets);
  }
}

uint32_t get_checked_carrier_id(const std::map<int, SteeringDevice>& devices, int ifindex) {
  const auto device = devices.find(ifindex);
  return device != devices.end() && device->second.role == kRoleGuest
             ? device->second.tunnel_ifindex
             : 0;
}

/// The VM's primary address, and the further ones that no other VM lists.
std::vector<uint64_t> list_exclusive_macs(const AdoptedNetwork& network, uint64_t mac) {
  std::vector<uint64_t> macs = {mac};
  std::ranges::copy_if(
      network.vms_by_mac.at(mac).extra_macs, std::back_inserter(macs),
      [&](uint64_t extra_mac) { return network.listed_macs.count(extra_mac) == 1; });
  return macs;
}

/// Sets the value of each further address in `expected`. Frames in a relay carry those indexes, so
/// an address keeps its own, and a new one takes none that its port has in `current`.
void assign_address_indexes(const AddressMap& current, AddressMap& expected) {
  std::map<uint32_t, std::bitset<kAddressIndexCount>> used_by_slot;
  for (auto& [key, index] : expected) {
    if (key.slot == 0) {
      continue;
    }
    if (const auto found = current.find(key); found != current.end()) {
      index = found->second;
      continue;
    }
    const auto [used, is_new] = used_by_slot.try_emplace(key.slot, 1);
    if (is_new) {
      for (const auto& [current_key, current_index] : current) {
        if (current_key.slot == key.slot) {
          used->second.set(current_index);
        }
      }
    }
    while (used->second.test(index)) {
      ++index;
    }
    used->second.set(index);
  }
}

void remove_entry_if_present(Netlink& netlink, uint32_t ifindex, uint64_t mac, uint16_t vlan = 0) {
  try {
    netlink.remove_fdb_entry({.ifindex = static_cast<int>(ifindex), .mac = mac, .vlan = vlan});
  } catch (const std::runtime_error&) {
    // The entry has gone with the port.
  }
}

/// Removes the static forwarding entry that belongs to this entry of the address map, if it is that
/// of a further address.
void remove_further_entry(Netlink& netlink, const Steering& steering, const AddressKey& key,
                          uint32_t value) {
  if (key.slot == 0 && value != 0 && steering.get_slots()[value].mac != key.mac) {
    remove_entry_if_present(netlink, steering.get_slots()[value].ifindex, key.mac);
  }
}

/// True if a port of `bridge` has the port address or the interface name of a VM of `network`, and
/// no port of `own_bridge` has. `own_bridge` has the network's VXLAN device, or is null. Where
/// `bridge` leads to another network, only a port that links two bridges counts.
bool has_guest_of(const VxlanNetwork& bridge, const AdoptedNetwork& network,
                  const VxlanNetwork* own_bridge, std::span<const Link> links) {
  const bool needs_link = leads_to_other_network(bridge, links);
  return std::ranges::any_of(network.vms_by_mac, [&](const auto& vm) {
    const auto is_guest = [&](const Link& port) {
      return port.mac == get_port_address(vm.first) || port.name == vm.second.interface;
    };
    const auto is_running_guest = [&](const Link& port) {
      return port.has_carrier && is_guest(port);
    };
    return std::ranges::any_of(bridge.guest_ports,
                               [&](const Link& port) {
                                 return is_guest(port) &&
                                        (!needs_link || is_linked_to_bridge(port, links));
                               }) &&
           (own_bridge == nullptr ||
            std::ranges::none_of(own_bridge->guest_ports, is_running_guest));
  });
}

/// A source that the VM with the port's name may use is no sign of another VM.
void remove_further_sources(const AdoptedNetwork& network, PortEvidence& port) {
  for (const auto& [mac, vm] : network.vms_by_mac) {
    if (vm.interface == port.link->name) {
      std::erase_if(port.source_macs, [&, &named_vm = vm](uint64_t source) {
        return std::ranges::count(named_vm.extra_macs, source) != 0 ||
               (named_vm.is_gateway && !network.listed_macs.contains(source) &&
                !network.vms_by_mac.contains(source));
      });
    }
  }
}

/// True if the kernel could carry the frames of a VM of `network` through a tunnel of `bridge`.
bool may_tunnel_guest_of(const VxlanNetwork& bridge, uint32_t vni, const AdoptedNetwork& network,
                         bool has_own_tunnel, size_t running_vm_count,
                         std::span<const Link> links) {
  if (bridge.bridge.alias == kHostBridgeAlias) {
    return false;
  }
  return std::ranges::any_of(bridge.guest_ports, [&](const Link& port) {
    return (std::ranges::count(list_tunnel_vnis(port), vni) != 0 &&
            running_vm_count < network.vms_by_mac.size()) ||
           (is_ethernet_tunnel(port) && !has_own_tunnel &&
            has_guest_of(bridge, network, nullptr, links));
  });
}

std::string describe_blocked_tunnel(const Link& tunnel, const Link& bridge) {
  const std::string cause = tunnel.vxlan && tunnel.vxlan->udp_port != wire::get_vxlan_port()
                                ? fmt::format("it has dstport {}, and the fleet uses {}",
                                              tunnel.vxlan->udp_port, wire::get_vxlan_port())
                                : "overlayd replaces only one VXLAN device for each bridge";
  return fmt::format("{} device {} of bridge {} is blocked: {}", tunnel.kind, tunnel.name,
                     bridge.name, cause);
}

/// The segmenter's addresses are random, reach no tenant, and last as long as the adoption.
io::FragmentMaskSeed get_fragment_mask_seed(std::span<const Link> links) {
  const Link* input = find_link(links, kSegmenterInputName);
  const Link* output = input != nullptr ? find_link(links, input->parent_ifindex) : nullptr;
  if (output == nullptr) {
    std::random_device device;
    std::uniform_int_distribution<uint64_t> distribution;
    return {distribution(device), distribution(device)};
  }
  return {input->mac, output->mac};
}

}  // namespace

void PortBinder::bind_group(const Group& group, std::span<const Link> all_links) {
  const AdoptedNetwork empty_network;
  std::set<uint32_t> vnis_without_bridge = group.members.vnis;
  for (const VxlanNetwork& network : group.vxlan_networks) {
    const auto found = group.networks.find(network.vni);
    bind_network(network, found == group.networks.end() ? empty_network : found->second,
                 group.links, all_links);
    vnis_without_bridge.erase(network.vni);
  }
  for (const uint32_t vni : vnis_without_bridge) {
    if (const auto network = group.networks.find(vni); network != group.networks.end()) {
      attach_relays(network->second, group.links, {.role = kRoleRelay, .vni = vni}, {});
    }
    remove_addresses(vni, {});
  }
  update_drop_counters(group);
  remove_unchecked_entries(group.links);
  remove_outdated_entries(group);
  detach_unused_devices(group);
  remove_unused_relays(group.links, group.networks);
}

void PortBinder::count_running_vms(std::span<const Link> links) {
  for (const Link& link : links) {
    const auto port = devices_.find(link.ifindex);
    const auto bridge = devices_.find(link.master_ifindex);
    if (link.has_carrier && port != devices_.end() && port->second.role == kRoleGuest &&
        steering_.get_slots()[port->second.slot].mac != 0 && bridge != devices_.end() &&
        (bridge->second.vni == port->second.vni || bridge->second.vni == kAnyVni)) {
      ++running_vm_counts_[port->second.vni];
    }
  }
}

void PortBinder::add_bridges_without_tunnel(std::span<const Link> links,
                                            const AdoptedNetworks& networks,
                                            std::vector<VxlanNetwork>& vxlan_networks) {
  std::set<uint32_t> tunnel_vnis;
  std::set<int> tunnel_bridges;
  for (const VxlanNetwork& network : vxlan_networks) {
    tunnel_vnis.insert(network.vni);
    tunnel_bridges.insert(network.bridge.ifindex);
  }
  for (const Link& link : links) {
    if (link.kind != "bridge" || tunnel_bridges.contains(link.ifindex)) {
      continue;
    }
    const auto device = devices_.find(link.ifindex);
    const bool is_known = device != devices_.end() && device->second.role == kRoleBridge;
    const bool keeps_vni =
        is_known && device->second.vni != kAnyVni &&
        std::ranges::count(vxlan_networks, device->second.vni, &VxlanNetwork::vni) == 0;
    VxlanNetwork bridge = read_bridge(link, keeps_vni ? device->second.vni : 0, links);
    // Tenants reuse addresses and names, so the ports of a new bridge do not tell its network.
    if (!networks.contains(bridge.vni) && std::ranges::none_of(networks, [&](const auto& network) {
          const bool is_candidate = !tunnel_vnis.contains(network.first) && !is_host_bridge(bridge);
          const auto own = std::ranges::find(vxlan_networks, network.first, &VxlanNetwork::vni);
          const VxlanNetwork* own_bridge = tunnel_vnis.contains(network.first) ? &*own : nullptr;
          return may_tunnel_guest_of(bridge, network.first, network.second, own_bridge != nullptr,
                                     running_vm_counts_[network.first], links) ||
                 (is_candidate && link.name == network.second.bridge_name &&
                  !bridge.guest_ports.empty()) ||
                 ((is_known || is_candidate) &&
                  has_guest_of(bridge, network.second, own_bridge, links));
        })) {
      continue;
    }
    if (!bridge.guest_ports.empty() &&
        std::ranges::none_of(bridge.guest_ports, is_ethernet_tunnel)) {
      state_->problems.push_back(
          fmt::format("bridge {} has no VXLAN device, so its guests reach {}", link.name,
                      bridge.vni != 0 ? "no other host" : "nothing"));
    }
    vxlan_networks.push_back(std::move(bridge));
  }
}

void PortBinder::attach_ports(const Group& group) {
  // A port that has left its network gives up its VM before any other port takes it.
  std::map<int, uint32_t> vni_by_port;
  for (const VxlanNetwork& network : group.vxlan_networks) {
    for (const Link& port : network.guest_ports) {
      vni_by_port[port.ifindex] = network.vni;
    }
  }
  for (const int ifindex : group.members.ifindexes) {
    const auto device = devices_.find(ifindex);
    if (device == devices_.end() || device->second.role != kRoleGuest) {
      continue;
    }
    awaited_claims_.erase(device->second.slot);
    if (const auto port = vni_by_port.find(ifindex);
        port == vni_by_port.end() || port->second != device->second.vni) {
      clear_identity(device->second.slot, device->second.vni);
    }
  }

  io::BridgePortFilter::Contents& contents = group.state.filter_contents;
  for (const VxlanNetwork& network : group.vxlan_networks) {
    contents.adopted_bridge_names.insert(network.bridge.name);
    contents.attached_ifindexes.insert(network.vxlan_device.ifindex);
    for (const Link& port : network.guest_ports) {
      slot_by_ifindex_[port.ifindex] = assign_slot(port, network.vni);
      if (attached_ifindexes_.contains(port.ifindex)) {
        contents.attached_ifindexes.insert(port.ifindex);
      }
    }
  }
  contents.attached_ifindexes.erase(0);
  std::ranges::move(
      other_bridges_.admit_ports(group.links, group.members.ifindexes, separated_vms_, contents),
      std::back_inserter(group.state.problems));
  filter_contents_.add_elements(contents);
}

void PortBinder::write_filter(std::span<const Link> all_links) {
  filter_contents_.opens_new_bridges = !separated_vms_.exist;
  filter_contents_.are_vms_known = other_bridges_.are_vms_known();
  filter_contents_.fragment_mask_seed = get_fragment_mask_seed(all_links);
  try {
    if (steering_.get_owner() == kOwnerDaemon) {
      filter_.write_tables(filter_contents_);
    } else {
      filter_.remove_tables();
    }
    filter_error_.clear();
  } catch (const std::runtime_error& error) {
    filter_error_ = error.what();
  }
}

void PortBinder::update_drop_counters(const Group& group) {
  const std::shared_ptr<GuestDropMap>& drops = steering_.get_guest_drops();
  if (!drops) {
    return;
  }
  for (const uint32_t vni : group.members.vnis) {
    const auto network = group.networks.find(vni);
    std::set<uint64_t>& macs = counted_macs_by_vni_[vni];
    std::erase_if(macs, [&](uint64_t mac) {
      if (network != group.networks.end() && network->second.vms_by_mac.contains(mac)) {
        return false;
      }
      drops->remove_entry({mac, vni, 0});
      return true;
    });
    if (network == group.networks.end()) {
      counted_macs_by_vni_.erase(vni);
      continue;
    }
    for (const auto& [mac, vm] : network->second.vms_by_mac) {
      if (!macs.contains(mac) && !drops->find_entry({mac, vni, 0})) {
        drops->set_entry({mac, vni, 0}, {});
      }
      macs.insert(mac);
    }
  }
}

void PortBinder::remove_unchecked_entries(std::span<const Link> links) {
  for (const Link& port : links) {
    if (!new_ifindexes_.contains(port.ifindex) || steering_.get_owner() != kOwnerDaemon) {
      continue;
    }
    std::vector<uint64_t> removed_macs;
    for (const FdbEntry& entry : netlink_.list_fdb_entries(port.ifindex)) {
      // The entry for the guest's own address can still show its arrival.
      if (entry.kind == FdbEntry::Kind::kLearned && !is_assigned_address(port, entry.mac)) {
        remove_entry_if_present(netlink_, entry.ifindex, entry.mac, entry.vlan);
        removed_macs.push_back(entry.mac);
      }
    }
    // The ingress program has not seen those frames, which wait until the port is identified.
    if (const auto index = slot_by_ifindex_.find(port.ifindex);
        removed_macs.size() == 1 && index != slot_by_ifindex_.end() && index->second != 0) {
      if (SteeringSlot& slot = steering_.get_slots()[index->second]; slot.mac == 0) {
        uint64_t no_claim = 0;
        std::atomic_ref(slot.claimed_mac).compare_exchange_strong(no_claim, removed_macs.front());
      }
    }
  }
}

void PortBinder::remove_outdated_entries(const Group& group) {
  if (steering_.get_owner() != kOwnerDaemon) {
    checked_vnis_.clear();
    return;
  }
  for (const VxlanNetwork& bridge : group.vxlan_networks) {
    const auto network = group.networks.find(bridge.vni);
    if (network == group.networks.end() || checked_vnis_.contains(bridge.vni)) {
      continue;
    }
    std::vector<int> ifindexes;
    std::ranges::transform(bridge.guest_ports, std::back_inserter(ifindexes), &Link::ifindex);
    if (bridge.vxlan_device.ifindex != 0 && addresses_.contains({kGatewayKeyMac, bridge.vni, 0})) {
      ifindexes.push_back(bridge.vxlan_device.ifindex);
    }
    for (const int ifindex : ifindexes) {
      for (const FdbEntry& entry : netlink_.list_fdb_entries(ifindex)) {
        if (is_outdated(entry, bridge, network->second)) {
          remove_entry_if_present(netlink_, entry.ifindex, entry.mac, entry.vlan);
        }
      }
    }
    checked_vnis_.insert(bridge.vni);
  }
}

bool PortBinder::is_outdated(const FdbEntry& entry, const VxlanNetwork& bridge,
                             const AdoptedNetwork& network) {
  if (!entry.is_movable || entry.kind == FdbEntry::Kind::kBridgeAddress) {
    return false;
  }
  const bool is_listed = network.listed_macs.contains(entry.mac);
  if (bridge.includes_tunnel_entry(entry)) {
    const auto gateway = addresses_.find({kGatewayKeyMac, bridge.vni, 0});
    return !is_listed && gateway != addresses_.end() &&
           load_shared(steering_.get_slots()[gateway->second].location) >= kArrived;
  }
  if (entry.kind != FdbEntry::Kind::kLearned || !find_link(bridge.guest_ports, entry.ifindex)) {
    return false;
  }
  const auto vm =
      network.vms_by_mac.find(steering_.get_slots()[slot_by_ifindex_[entry.ifindex]].mac);
  return vm != network.vms_by_mac.end() && entry.mac != vm->first &&
         std::ranges::count(vm->second.extra_macs, entry.mac) == 0 &&
         (is_listed || !vm->second.is_gateway);
}

void PortBinder::bind_network(const VxlanNetwork& vxlan_network, const AdoptedNetwork& network,
                              std::span<const Link> links, std::span<const Link> all_links) {
  const uint32_t vni = vxlan_network.vni;
  const auto tunnel_ifindex = static_cast<uint32_t>(vxlan_network.vxlan_device.ifindex);
  // Several networks can share the bridge and its tunnel.
  const bool is_first_network = !used_ifindexes_.contains(vxlan_network.bridge.ifindex);
  if (tunnel_ifindex == 0) {
    attach_device(vxlan_network.bridge, {.role = kRoleBridge, .vni = vni});
  } else if (is_first_network) {
    attach_tunnel(vxlan_network, all_links);
  }

  follow_tunnel_learning(vxlan_network);

  if (is_first_network && steering_.get_owner() == kOwnerDaemon) {
    std::ranges::move(list_upper_guest_problems(vxlan_network.bridge, links),
                      std::back_inserter(state_->problems));
  }

  std::vector<PortEvidence> ports =
      collect_evidence(vxlan_network.guest_ports, vxlan_network.fdb_entries);
  for (PortEvidence& port : ports) {
    const uint32_t slot_index = slot_by_ifindex_[port.link->ifindex];
    SteeringSlot& slot = steering_.get_slots()[slot_index];
    store_shared(slot.tunnel_ifindex, tunnel_ifindex);
    if (!port.link->has_carrier) {
      store_shared(slot.claimed_mac, 0);
    }
    // An address that a guest has chosen says nothing of the port's next guest, and neither does
    // the static entry that was written for it.
    if (const ChosenAddress chosen = read_chosen_address(*port.link); chosen.mac != 0) {
      if (slot.mac != 0 && !list_guest_taps(links, *port.link).empty() &&
          get_checked_carrier_id(devices_, port.link->ifindex) !=
              get_carrier_id(links, *port.link)) {
        store_shared(slot.is_confirmed, 0);
        store_shared(slot.claimed_mac, 0);
      }
      port.source_macs.erase(slot.mac);
      if (chosen.guest_stamp == get_guest_stamp(links, *port.link)) {
        port.source_macs.insert(chosen.mac);
      }
    }
    // A guest can still send after its VM has left this host.
    if (const auto previous = previous_macs_.find(&slot);
        previous != previous_macs_.end() && !network.vms_by_mac.contains(previous->second)) {
      mark_claim_stale(slot, previous->second);
    }
    port.current_mac = slot.mac;
    awaited_claims_[slot_index] = load_shared(slot.claimed_mac);
    port.source_macs.insert({awaited_claims_[slot_index] & kMacMask,
                             load_shared(slot.is_confirmed) != 0 ? slot.mac : 0});
    port.source_macs.erase(0);
    remove_further_sources(network, port);
  }
  std::erase_if(ports, [&](const PortEvidence& port) {
    if (is_ethernet_tunnel(*port.link)) {
      awaited_claims_.erase(slot_by_ifindex_[port.link->ifindex]);
      state_->problems.push_back(describe_blocked_tunnel(*port.link, vxlan_network.bridge));
      return true;
    }
    return slot_by_ifindex_[port.link->ifindex] == 0;
  });
  InterfaceByMac interfaces;
  for (const auto& [mac, vm] : network.vms_by_mac) {
    interfaces[mac] = vm.interface;
  }
  std::map<int, uint64_t> mac_by_ifindex =
      identify_ports(ports, interfaces, network.policy.is_enforced());

  std::map<uint64_t, uint32_t> slot_by_mac;
  std::vector<const Link*> reused_ports;
  for (const PortEvidence& port : ports) {
    const uint32_t slot_index = slot_by_ifindex_[port.link->ifindex];
    uint64_t& mac = mac_by_ifindex[port.link->ifindex];
    if (mac != port.current_mac) {
      clear_identity(slot_index, vni);
    }
    const uint64_t tag_hash = mac != 0 ? network.vms_by_mac.at(mac).tag_hash : 0;
    const uint32_t carrier_id = get_carrier_id(links, *port.link);
    const uint32_t checked_carrier_id = get_checked_carrier_id(devices_, port.link->ifindex);
    const bool is_same_guest =
        mac == port.current_mac && (checked_carrier_id == 0 || checked_carrier_id == carrier_id);
    if (tag_hash != 0 && !is_same_guest &&
        read_port_mark(*port.link, PortMark::kTagHash) != make_tag_mark(tag_hash, carrier_id)) {
      clear_identity(slot_index, vni);
      if (std::exchange(mac, 0) == port.current_mac) {
        reused_ports.push_back(port.link);
      }
      if (port.link->has_carrier) {
        state_->problems.push_back(
            fmt::format("port {} of bridge {} is blocked: the agent has not found the tags of its "
                        "VM's entry in its libvirt domain",
                        port.link->name, vxlan_network.bridge.name));
      }
    } else if (mac != 0) {
      slot_by_mac[mac] = slot_index;
    } else if (port.link->has_carrier && vni == 0) {
      state_->problems.push_back(fmt::format("port {} of bridge {} is blocked", port.link->name,
                                             vxlan_network.bridge.name));
    } else if (port.link->has_carrier) {
      state_->problems.push_back(fmt::format(
          "port {} of bridge {} is blocked: {}", port.link->name, vxlan_network.bridge.name,
          explain_missing_identity(port, interfaces, mac_by_ifindex, vni)));
    }
    if (carrier_id != checked_carrier_id) {
      attach_device(
          *port.link,
          {.role = kRoleGuest, .slot = slot_index, .vni = vni, .tunnel_ifindex = carrier_id});
    }
  }
  write_addresses(vni, network, slot_by_mac);
  apply_tag_rules(network, slot_by_mac);
  if (const Link& tunnel = vxlan_network.vxlan_device;
      tunnel_ifindex != 0 && steering_.get_owner() == kOwnerDaemon) {
    record_failure(tunnel, [&] { pin_awaited_addresses(vxlan_network, network, slot_by_mac); });
  }
  attach_relays(network, links, {.role = kRoleRelay, .vni = vni, .tunnel_ifindex = tunnel_ifindex},
                slot_by_mac);
  // Linux announces a carrier up to a second late, so the next guest's queue can have frames for
  // the previous one. No relay leads to these ports any more.
  for (const Link* port : reused_ports) {
    for (const Link* tap : list_guest_taps(links, *port)) {
      record_failure(*tap, [&] { purge_tap_queues(netlink_, *tap); });
    }
  }
  for (const PortEvidence& port : ports) {
    const uint32_t slot_index = slot_by_ifindex_[port.link->ifindex];
    SteeringSlot& slot = steering_.get_slots()[slot_index];
    if (const uint64_t mac = mac_by_ifindex[port.link->ifindex]) {
      // The bridge has no report of an arriving guest, nor of one that the rules deny the queries.
      if (steering_.get_owner() == kOwnerDaemon &&
          (network.vms_by_mac.at(mac).location == kArriving || !network.policy.allows_all())) {
        record_failure(*port.link, [&] {
          flood_multicast_to_port(netlink_, vxlan_network.bridge, *port.link);
        });
      }
      if (const auto& connections = network.vms_by_mac.at(mac).connections) {
        assign_connections(*connections, links, *port.link);
      }
      record_failure(*port.link, [&] { set_identity(slot, port, network, vni, mac); });
      if (slot.is_confirmed != 0 || is_assigned_address(*port.link, mac)) {
        awaited_claims_.erase(slot_index);
      }
    }
  }
}

std::vector<uint32_t> PortBinder::list_slots_with_evidence() const {
  std::vector<uint32_t> slot_indexes;
  for (const auto& [slot_index, claimed_mac] : awaited_claims_) {
    if (SteeringSlot& slot = steering_.get_slots()[slot_index];
        load_shared(slot.claimed_mac) != claimed_mac || load_shared(slot.is_confirmed) != 0) {
      slot_indexes.push_back(slot_index);
    }
  }
  return slot_indexes;
}

/// Slot 0 belongs to no VM, so it blocks the ports for which there is no other.
uint32_t PortBinder::assign_slot(const Link& port, uint32_t vni) {
  const std::span<SteeringSlot> slots = steering_.get_slots();
  const auto device = devices_.find(port.ifindex);
  uint32_t slot_index =
      device != devices_.end() && device->second.role == kRoleGuest ? device->second.slot : 0;
  if (slot_index == 0) {
    const auto slot = std::ranges::find(slots.subspan(kFirstGuestSlot), 0U, &SteeringSlot::ifindex);
    if (slot == slots.end()) {
      state_->problems.push_back(
          fmt::format("port {} is blocked: a host can have at most {} guest ports", port.name,
                      kSlotCount - kFirstGuestSlot));
      state_->has_failure = true;
    } else {
      *slot = {.ifindex = static_cast<uint32_t>(port.ifindex)};
      previous_macs_.erase(&*slot);
      slot_index = slot - slots.begin();
    }
  }
  // A device without the programs may be a new one with the ifindex of a deleted port.
  if (attach_device(port, {.role = kRoleGuest,
                           .slot = slot_index,
                           .vni = vni,
                           .tunnel_ifindex = get_checked_carrier_id(devices_, port.ifindex)})) {
    new_ifindexes_.insert(port.ifindex);
    if (slots[slot_index].mac != 0) {
      store_shared(slots[slot_index].is_confirmed, 0);
      store_shared(slots[slot_index].claimed_mac, 0);
    }
  }
  return slot_index;
}

void PortBinder::set_identity(SteeringSlot& slot, const PortEvidence& port,
                              const AdoptedNetwork& network, uint32_t vni, uint64_t mac) {
  const AdoptedVm& vm = network.vms_by_mac.at(mac);
  const std::vector<uint64_t> exclusive_macs = list_exclusive_macs(network, mac);
  store_shared(slot.is_gateway, vm.is_gateway);
  const bool is_new_arrival = slot.mac == 0 && vm.location == kArriving;
  // Each identification consumes the entry, or else it would count at the VM's next arrival.
  const bool is_early_sender =
      slot.mac == 0 && std::cmp_equal(steering_.take_early_sender(vni, mac), slot.ifindex) &&
      port.link->has_carrier;
  if (is_new_arrival) {
    purge_tap_queues(netlink_, *port.link);
  }
  set_location(slot, exclusive_macs, vm);
  has_slot_changes_ |= slot.mac != mac;
  if (guest_directory_ != nullptr && slot.mac != mac) {
    guest_directory_->announce_slot({vni, mac}, &slot - steering_.get_slots().data());
  }
  store_shared(slot.mac, mac);
  if (port.source_macs.contains(mac)) {
    store_shared(slot.is_confirmed, 1);
  }
  if (is_new_arrival && (is_early_sender || has_sent_early(slot, mac)) &&
      !has_held_frames_(port.link->ifindex)) {
    store_shared(slot.location, kArrived);
    set_location(slot, exclusive_macs, vm);
  }
}

void PortBinder::pin_awaited_addresses(const VxlanNetwork& vxlan_network,
                                       const AdoptedNetwork& network,
                                       const std::map<uint64_t, uint32_t>& slots) {
  for (const auto& [mac, vm] : network.vms_by_mac) {
    if (vm.location != kArriving) {
      continue;
    }
    for (const uint64_t exclusive_mac : list_exclusive_macs(network, mac)) {
      const FdbEntry entry = {.ifindex = vxlan_network.vxlan_device.ifindex,
                              .mac = exclusive_mac,
                              .kind = FdbEntry::Kind::kLearned,
                              .vlan = vxlan_network.vlan};
      awaited_entries_.emplace(entry.ifindex, entry.mac, entry.vlan);
      if (!slots.contains(mac)) {
        pinned_entries_.emplace(entry.ifindex, entry.mac, entry.vlan);
        netlink_.add_fdb_entry(entry);
      }
    }
  }
}

void PortBinder::remove_obsolete_pins() {
  for (const auto& [tunnel, mac, vlan] : pinned_entries_) {
    if (awaited_entries_.contains({tunnel, mac, vlan})) {
      continue;
    }
    for (const FdbEntry& entry : netlink_.list_fdb_entries(tunnel)) {
      if (entry.mac == mac && (vlan == 0 || entry.vlan == vlan) &&
          entry.kind == FdbEntry::Kind::kLearned && !entry.remote_address && !entry.is_movable) {
        remove_entry_if_present(netlink_, tunnel, mac, vlan);
      }
    }
  }
  std::erase_if(pinned_entries_, [&](const auto& key) { return !awaited_entries_.contains(key); });
}

void PortBinder::follow_tunnel_learning(const VxlanNetwork& network) {
  const Link& tunnel = network.vxlan_device;
  if (tunnel.ifindex != 0 && tunnel.settings.get_integer(IFLA_VXLAN_LEARNING) == 0) {
    programmed_tunnels_.insert(tunnel.ifindex);
  } else {
    programmed_tunnels_.erase(tunnel.ifindex);
  }
  if (tunnel.ifindex == 0 || tunnel.port_settings.get_integer(IFLA_BRPORT_LEARNING) != 0) {
    tunnels_without_learning_.erase(tunnel.ifindex);
    return;
  }
  tunnels_without_learning_.insert(tunnel.ifindex);
  // A port can have moved an entry that is not sticky before it was attached.
  if (std::ranges::any_of(network.guest_ports, [&](const Link& port) {
        return new_ifindexes_.contains(port.ifindex);
      })) {
    for (const Link& port : network.guest_ports) {
      written_slots_.erase(&steering_.get_slots()[slot_by_ifindex_[port.ifindex]]);
    }
  }
}

bool PortBinder::has_sent_early(SteeringSlot& slot, uint64_t mac) {
  // Before the port was attached, only the bridge and its other ports have seen the frames.
  return load_shared(slot.claimed_mac) == mac ||
         std::ranges::any_of(netlink_.list_fdb_entries(static_cast<int>(slot.ifindex)),
                             [&](const FdbEntry& entry) {
                               return entry.mac == mac && entry.kind == FdbEntry::Kind::kLearned;
                             });
}

/// A slot goes from one VM to another only through this state.
void PortBinder::clear_identity(uint32_t slot_index, uint32_t vni) {
  SteeringSlot& slot = steering_.get_slots()[slot_index];
  if (slot.mac != 0) {
    // A frame from before a departure must not count as the guest's next arrival.
    if (load_shared(slot.location) != kLocal) {
      store_shared(slot.claimed_mac, 0);
    }
    mark_claim_stale(slot, slot.mac);
    // Otherwise the guest's next frame would restore the awaited value, and cause no update.
    if (const auto claim = awaited_claims_.find(slot_index);
        claim != awaited_claims_.end() && claim->second == slot.mac) {
      claim->second |= kStaleClaimFlag;
    }
    previous_macs_[&slot] = slot.mac;
    has_slot_changes_ = true;
    set_location(slot, {slot.mac}, {.location = kRemote});
    if (guest_directory_ != nullptr) {
      guest_directory_->record_former_port({vni, slot.mac}, slot_index);
    }
    store_shared(slot.mac, 0);
    store_shared(slot.relay_ifindex, 0);
    store_shared(slot.is_confirmed, 0);
  }
}

void PortBinder::write_addresses(uint32_t vni, const AdoptedNetwork& network,
                                 const std::map<uint64_t, uint32_t>& slots) {
  AddressMap expected;
  if (std::ranges::any_of(network.vms_by_mac,
                          [](const auto& vm) { return vm.second.is_gateway; })) {
    expected[{kGatewayKeyMac, vni, 0}] = 0;
    for (const uint64_t mac : network.listed_macs) {
      expected[{mac, vni, 0}] = 0;
    }
  }
  for (const auto& [mac, vm] : network.vms_by_mac) {
    expected[{mac, vni, 0}] = 0;
    for (const uint64_t extra_mac : vm.extra_macs) {
      expected[{extra_mac, vni, 0}] = 0;
    }
  }
  for (const auto& [mac, slot_index] : slots) {
    for (const uint64_t exclusive_mac : list_exclusive_macs(network, mac)) {
      expected[{exclusive_mac, vni, 0}] = slot_index;
    }
    for (const uint64_t extra_mac : network.vms_by_mac.at(mac).extra_macs) {
      expected[{extra_mac, vni, slot_index}] = 0;
    }
    if (network.vms_by_mac.at(mac).is_gateway) {
      expected[{kGatewayKeyMac, vni, 0}] = slot_index;
    }
  }
  assign_address_indexes(addresses_, expected);
  remove_addresses(vni, expected);
  for (const auto& [key, value] : expected) {
    const auto found = addresses_.find(key);
    if (found != addresses_.end() && found->second == value) {
      continue;
    }
    if (found != addresses_.end()) {
      remove_further_entry(netlink_, steering_, key, found->second);
    }
    if (guest_directory_ != nullptr && key.slot != 0) {
      guest_directory_->announce_address(key, value);
    }
    steering_.get_addresses().set_entry(key, value);
    addresses_[key] = value;
    address_keys_by_vni_[vni].insert(key);
    has_slot_changes_ = true;
    checked_vnis_.erase(vni);
  }
}

void PortBinder::remove_addresses(uint32_t vni, const AddressMap& kept_addresses) {
  std::set<AddressKey>& keys = address_keys_by_vni_[vni];
  std::erase_if(keys, [&](const AddressKey& key) {
    if (kept_addresses.contains(key)) {
      return false;
    }
    remove_further_entry(netlink_, steering_, key, addresses_.extract(key).mapped());
    steering_.get_addresses().remove_entry(key);
    checked_vnis_.erase(vni);
    has_slot_changes_ = true;
    return true;
  });
  if (keys.empty()) {
    address_keys_by_vni_.erase(vni);
  }
}

/// A resident's sticky forwarding entries replace any that still lead to the VM's previous host or
/// port, and the frames that still come from that host do not move them.
void PortBinder::set_location(SteeringSlot& slot, const std::vector<uint64_t>& exclusive_macs,
                              const AdoptedVm& vm) {
  SteeringState& state = steering_.get_state();
  // During a move, the guest's frames and the workers know its location before the tables do.
  const GuestLocation observed = load_shared(slot.location);
  const GuestLocation location = vm.is_armed && observed != kRemote ? observed : vm.location;
  if (location == kArrived || location == kLocal) {
    const bool is_leaving = vm.is_armed && vm.location == kLocal;
    const bool is_movable = tunnels_without_learning_.contains(slot.tunnel_ifindex) ||
                            (is_leaving && programmed_tunnels_.contains(slot.tunnel_ifindex));
    // A routing daemon announces each write as a move to this host, also if the guest has left.
    if (steering_.get_owner() == kOwnerDaemon &&
        (static_macs_[&slot] != exclusive_macs || movability_by_slot_[&slot] != is_movable ||
         (!is_leaving && !written_slots_.contains(&slot)))) {
      for (const uint64_t mac : exclusive_macs) {
        netlink_.add_fdb_entry(
            {.ifindex = static_cast<int>(slot.ifindex), .mac = mac, .is_movable = is_movable});
      }
      static_macs_[&slot] = exclusive_macs;
      movability_by_slot_[&slot] = is_movable;
      written_slots_.insert(&slot);
    }
    if (observed == kArriving || observed == kArrived) {
      remove_learned_entries(slot, slot.tunnel_ifindex, vm, exclusive_macs.size());
      on_arrival_(static_cast<int>(slot.ifindex));
    }
    if (observed != kLocal) {
      begin_residency(state, slot);
    }
    return;
  }
  if (location != observed) {
    end_residency(state, slot, location);
    store_shared(slot.location, location);
  }
  if (static_macs_.erase(&slot) != 0) {
    remove_learned_entries(slot, slot.ifindex, vm, exclusive_macs.size());
  }
  if (load_shared(slot.end_generation) != 0) {
    for (const uint64_t mac : exclusive_macs) {
      remove_entry_if_present(netlink_, slot.ifindex, mac);
    }
  }
}

/// An address that can fail over to another VM has no static entry. After a move, the bridge floods
/// the frames for it until it has learned it again.
void PortBinder::remove_learned_entries(const SteeringSlot& slot, uint32_t ifindex,
                                        const AdoptedVm& vm, size_t exclusive_count) {
  if (!vm.is_gateway && exclusive_count > vm.extra_macs.size()) {
    return;
  }
  const uint16_t vlan = find_network_vlan(
      steering_,
      steering_.find_device(static_cast<int>(slot.ifindex)).value_or(SteeringDevice()).vni);
  for (const FdbEntry& entry : netlink_.list_fdb_entries(static_cast<int>(ifindex))) {
    if (std::cmp_equal(entry.ifindex, ifindex) && entry.is_movable &&
        (vlan == 0 || entry.vlan == vlan) && entry.kind != FdbEntry::Kind::kBridgeAddress &&
        (vm.is_gateway || std::ranges::count(vm.extra_macs, entry.mac) != 0)) {
      remove_entry_if_present(netlink_, ifindex, entry.mac, entry.vlan);
    }
  }
}

void PortBinder::apply_tag_rules(const AdoptedNetwork& network,
                                 const std::map<uint64_t, uint32_t>& slots) {
  for (const auto& [mac, slot_index] : slots) {
    SteeringSlot& slot = steering_.get_slots()[slot_index];
    std::array<uint64_t, std::extent_v<decltype(slot.denied_sources)>> denied_sources{};
    for (const auto& [source_mac, source_index] : slots) {
      if (!network.policy.allows_all() && source_mac != mac &&
          !network.policy.delivers_all_frames(network.vms_by_mac.at(source_mac).tags,
                                              network.vms_by_mac.at(mac).tags)) {
        denied_sources[source_index / 64] |= uint64_t{1} << source_index % 64;
      }
    }
    for (size_t index = 0; index < denied_sources.size(); ++index) {
      store_shared(slot.denied_sources[index], denied_sources[index]);
    }
  }
}

/// A bridge silently drops a frame that exceeds the MTU of the VXLAN device, and overlayd must get
/// it in order to signal it.
void PortBinder::attach_tunnel(const VxlanNetwork& network, std::span<const Link> links) {
  const Link& tunnel = network.vxlan_device;
  const auto get_entry = [&](const Link& link) {
    const auto found = devices_.find(link.ifindex);
    return found != devices_.end() ? found->second : SteeringDevice{};
  };
  const uint32_t raised_from_mtu = get_entry(tunnel).original_mtu;
  const uint32_t previous_limit = get_entry(tunnel).tunnel_ifindex;
  const uint32_t max_mtu = get_max_tunnel_mtu(tunnel, links);
  const uint32_t vni = network.vlan != 0 ? kAnyVni : network.vni;
  SteeringDevice device{.role = kRoleTunnel, .vni = vni, .original_mtu = raised_from_mtu};
  const bool suppresses_neighbors =
      tunnel.port_settings.get_integer(IFLA_BRPORT_NEIGH_SUPPRESS) != 0;
  SteeringDevice bridge{
      .role = kRoleBridge, .slot = suppresses_neighbors ? kLearnsNeighbors : 0, .vni = vni};
  if (steering_.get_owner() != kOwnerDaemon) {
    attach_device(network.bridge, bridge);
    attach_device(tunnel, device);
    return;
  }
  const bool has_lower_device = max_mtu < tunnel.max_mtu;
  const auto record_mtu = [&](uint32_t mtu) {
    // The MTU that an earlier limit of the lower device allowed is not the operator's.
    if (mtu < max_mtu &&
        (!has_lower_device || (tunnel.is_up && (raised_from_mtu == 0 || mtu != previous_limit)))) {
      record_failure(network.bridge,
                     [&] { follow_tunnel_mtu(netlink_, network, device.original_mtu, mtu); });
      device.original_mtu = mtu;
    }
    attach_device(tunnel, device);
  };
  device.tunnel_ifindex = has_lower_device ? std::max(tunnel.mtu, max_mtu) : 0;
  record_mtu(tunnel.mtu);
  // A device that is down gets no frames, and the operator may be about to set its MTU.
  const bool is_deferred = !tunnel.is_up && tunnel.mtu < max_mtu;
  bridge.tunnel_ifindex = is_deferred ? 0 : tunnel.ifindex;
  uint32_t tunnel_mtu = tunnel.mtu;
  // This causes link events and so another call, so it is not repeated after a failure.
  if (!is_deferred && get_entry(network.bridge) != bridge) {
    record_failure(network.bridge,
                   [&] { tunnel_mtu = fix_bridge_mtu(netlink_, network, device.original_mtu); });
  }
  attach_device(network.bridge, bridge);
  record_failure(tunnel, [&] {
    flood_multicast_to_tunnel(netlink_, network);
    if (!is_deferred && tunnel_mtu < max_mtu) {
      record_mtu(netlink_.exchange_mtu(tunnel, max_mtu));
    }
  });
  if (!tunnel.is_up &&
      (network.vlan != 0 || std::ranges::any_of(network.guest_ports, &Link::has_carrier))) {
    state_->problems.push_back(fmt::format("VXLAN device {} is down", tunnel.name));
  }
}

void PortBinder::attach_relays(const AdoptedNetwork& network, std::span<const Link> links,
                               const SteeringDevice& device,
                               const std::map<uint64_t, uint32_t>& slots) {
  for (const auto& [mac, vm] : network.vms_by_mac) {
    const std::string relay_name =
        vm.relay_name.empty() ? get_relay_name(device.vni, mac) : vm.relay_name;
    const Link* relay = find_link(links, relay_name);
    const auto slot = slots.find(mac);
    SteeringDevice relay_device = device;
    if (slot != slots.end()) {
      relay_device.slot = slot->second;
    }
    if (relay != nullptr) {
      attach_device(*relay, relay_device);
      if (!relay->is_up) {
        record_failure(*relay, [&] { netlink_.set_link_up(relay->ifindex, true); });
      }
      if (relay->queue_length < kRelayQueuePackets) {
        record_failure(*relay,
                       [&] { netlink_.set_queue_length(relay->ifindex, kRelayQueuePackets); });
      }
    }
    if (slot != slots.end()) {
      if (relay == nullptr) {
        state_->problems.push_back(fmt::format("the relay {} is missing", relay_name));
      }
      store_shared(steering_.get_slots()[slot->second].relay_ifindex,
                   relay != nullptr ? relay->ifindex : 0);
    }
  }
}

bool PortBinder::attach_device(const Link& link, const SteeringDevice& device) {
  used_ifindexes_.insert(link.ifindex);
  const auto found = devices_.find(link.ifindex);
  bool is_new = false;
  if (found == devices_.end() || found->second != device ||
      !attached_ifindexes_.contains(link.ifindex)) {
    record_failure(link, [&] {
      is_new = steering_.attach_device(link.ifindex, device);
      attached_ifindexes_.insert(link.ifindex);
    });
  }
  return is_new;
}

void PortBinder::detach_unused_devices(const Group& group) {
  for (const int ifindex : group.members.ifindexes) {
    const auto entry = devices_.find(ifindex);
    if (entry == devices_.end()) {
      continue;
    }
    const SteeringDevice& device = entry->second;
    if (!is_bound_role(device.role) || used_ifindexes_.contains(ifindex)) {
      continue;
    }
    if (const Link* link = find_link(group.links, ifindex);
        link && link->vxlan && device.original_mtu != 0) {
      record_failure(*link,
                     [&, mtu = device.original_mtu] { netlink_.set_mtu(link->ifindex, mtu); });
    }
    steering_.detach_device(ifindex);
    attached_ifindexes_.erase(ifindex);
    if (device.role == kRoleGuest) {
      store_shared(steering_.get_slots()[device.slot].ifindex, 0);
    }
  }
}

/// Relays are persistent, so one stays if its VM leaves while overlayd is down. A renamed one gets
/// its name back as an alternative name, by which the next process opens it.
void PortBinder::remove_unused_relays(std::span<const Link> links,
                                      const AdoptedNetworks& networks) {
  for (const Link& link : links) {
    if (!used_ifindexes_.contains(link.ifindex)) {
      record_failure(link, [&] { remove_if_closed_relay(netlink_, link); });
    }
  }
  for (const auto& [vni, network] : networks) {
    for (const auto& [mac, vm] : network.vms_by_mac) {
      const std::string name = get_relay_name(vni, mac);
      const Link* relay = vm.relay_name != name ? find_link(links, vm.relay_name) : nullptr;
      if (relay != nullptr && find_link(links, name) == nullptr) {
        record_failure(*relay, [&] { netlink_.add_alternative_name(relay->ifindex, name); });
      }
    }
  }
}

void PortBinder::record_failure(const Link& link, const std::function<void()>& operation) {
  try {
    operation();
  } catch (const std::runtime_error& error) {
    state_->problems.push_back(fmt::format("{}: {}", link.name, error.what()));
    state_->has_failure = true;
  }
}

void remove_further_entries(Netlink& netlink, Steering& steering) {
  const LinkIndex links(netlink.list_links());
  for (const auto& [key, value] : steering.get_addresses().list_entries()) {
    const Link* port = links.find_link(static_cast<int>(steering.get_slots()[value].ifindex));
    if (port != nullptr && !needs_static_entries(*port)) {
      remove_further_entry(netlink, steering, key, value);
    }
  }
}

}  // namespace overlay::bridge
