#include "adopt/fdb_sync.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/address.h"

namespace overlay::adopt {
namespace {

std::vector<FdbChange> list_expected_entries(const NetworkView& view, const VxlanNetwork& network) {
  std::vector<FdbChange> additions;
  const auto add_entry = [&](const Link& device, uint64_t mac, std::optional<uint32_t> address) {
    additions.push_back({.entry = {device.ifindex, mac, address}, .device_name = device.name});
  };
  std::set<uint32_t> flood_addresses;
  for (const auto& [mac, address] : view.remote_address_by_mac) {
    add_entry(network.vxlan_device, mac, address);
    add_entry(network.vxlan_device, mac, std::nullopt);
    if (flood_addresses.insert(address).second) {
      add_entry(network.vxlan_device, 0, address);
    }
  }
  for (const auto& [ifindex, mac] : view.identify_ports(network, /*needs_strong_evidence=*/false)) {
    add_entry(*bridge::find_link(network.guest_ports, ifindex), mac, std::nullopt);
  }
  return additions;
}

void plan_network(const HostView& host, const NetworkView& view, const VxlanNetwork& network,
                  FdbPlan& plan) {
  const std::set<FdbEntry> present_entries(network.fdb_entries.begin(), network.fdb_entries.end());
  std::set<FdbEntry> expected_entries;
  // The unicast MAC addresses whose entry an addition replaces, in the VXLAN device or the bridge.
  std::set<std::pair<uint64_t, bool>> replaced_keys;
  for (const FdbChange& addition : list_expected_entries(view, network)) {
    expected_entries.insert(addition.entry);
    if (addition.entry.mac != 0) {
      replaced_keys.emplace(addition.entry.mac, addition.entry.remote_address.has_value());
    }
    if (!present_entries.contains(addition.entry)) {
      plan.changes.push_back(addition);
    }
  }
  for (const FdbEntry& entry : present_entries) {
    const bool is_foreign = entry.remote_address && *entry.remote_address != host.address &&
                            !host.fleet_addresses.contains(*entry.remote_address);
    if (entry.ifindex != network.vxlan_device.ifindex || expected_entries.contains(entry) ||
        replaced_keys.contains({entry.mac, entry.remote_address.has_value()}) ||
        (entry.kind == FdbEntry::Kind::kLearned && !is_foreign)) {
      continue;
    }
    (is_foreign ? plan.foreign_removals : plan.changes)
        .push_back({FdbChange::Action::kRemove, entry, network.vxlan_device.name});
  }
}

}  // namespace

FdbPlan plan_fdb_changes(const HostView& view, std::span<const VxlanNetwork> networks) {
  FdbPlan plan;
  for (const VxlanNetwork& network : networks) {
    if (const auto found = view.networks_by_vni.find(network.vni);
        found != view.networks_by_vni.end()) {
      plan_network(view, found->second, network, plan);
    }
  }
  return plan;
}

void apply_fdb_changes(Netlink& netlink, std::span<const FdbChange> changes) {
  for (const FdbChange& change : changes) {
    if (change.action == FdbChange::Action::kAdd) {
      netlink.add_fdb_entry(change.entry);
    } else {
      netlink.remove_fdb_entry(change.entry);
    }
  }
}

uint64_t get_host_mac(uint32_t host_address) { return uint64_t{0x024f} << 32 | host_address; }

void set_host_macs(Netlink& netlink, const HostView& view, std::span<const VxlanNetwork> networks) {
  const uint64_t mac = get_host_mac(view.address);
  for (const VxlanNetwork& network : networks) {
    if (!view.networks_by_vni.contains(network.vni) || !network.bridge.address_texts.empty()) {
      continue;
    }
    for (const Link* link : {&network.bridge, &network.vxlan_device}) {
      if (link->mac != mac) {
        netlink.set_mac(link->ifindex, mac);
      }
    }
  }
}

std::string format_fdb_change(const FdbChange& change) {
  const FdbEntry& entry = change.entry;
  const char* addition_verb = entry.mac == 0 ? "append" : "replace";
  return fmt::format(
      "fdb {} {} dev {} {}", change.action == FdbChange::Action::kAdd ? addition_verb : "del",
      common::format_mac(entry.mac), change.device_name,
      entry.remote_address ? "self permanent dst " + common::format_ipv4(*entry.remote_address)
                           : "master static");
}

}  // namespace overlay::adopt
