#include "adopt/fdb_sync.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/if_link.h>
#include <linux/neighbour.h>
#include <net/if.h>

#include <algorithm>
#include <array>

#include "adopt/preconditions.h"
#include "bridge/port_identity.h"
#include "common/address.h"

namespace overlay::adopt {
namespace {

/// Returns the entries of the guests that may still run here although they are to leave. They are
/// not sticky, so a guest's first frame from its new host moves its entry to the VXLAN device.
std::map<uint64_t, FdbEntry> find_departing_entries(const NetworkView& view,
                                                    const VxlanNetwork& network) {
  std::map<uint64_t, FdbEntry> entries;
  for (const FdbEntry& entry : network.fdb_entries) {
    const Link* port = bridge::find_link(network.guest_ports, entry.ifindex);
    if (port == nullptr || !port->has_carrier) {
      continue;
    }
    const auto vm = view.unconfirmed_vms.find(entry.mac);
    if (view.departing_macs.contains(entry.mac) ||
        (vm != view.unconfirmed_vms.end() &&
         (port->mac == bridge::get_port_address(entry.mac) || port->name == vm->second))) {
      (entries[entry.mac] = entry).is_movable = true;
    }
  }
  return entries;
}

bool is_learning(const VxlanNetwork& network) {
  return network.vxlan_device.settings.get_integer(IFLA_VXLAN_LEARNING) != 0;
}

/// The VXLAN device's entry for a VM on the host `address`. A learning device discards the frames
/// that contradict a permanent entry, so it gets one that follows the VM's frames.
FdbEntry make_vm_entry(const NetworkView& view, const VxlanNetwork& network, uint64_t mac,
                       uint32_t address) {
  FdbEntry entry = {network.vxlan_device.ifindex, mac, address};
  if (!is_learning(network)) {
    return entry;
  }
  entry.kind = FdbEntry::Kind::kLearned;
  entry.is_movable = true;
  // The kernel can learn of an arrival before the inventory has it.
  if (const auto next = view.next_address_by_mac.find(mac);
      next != view.next_address_by_mac.end() &&
      std::ranges::any_of(network.fdb_entries, [&](const FdbEntry& present) {
        return present.mac == mac && present.remote_address == next->second && present.is_movable;
      })) {
    entry.remote_address = next->second;
  }
  return entry;
}

std::vector<FdbEntry> list_expected_entries(const NetworkView& view, const VxlanNetwork& network) {
  const int tunnel_ifindex = network.vxlan_device.ifindex;
  const std::map<uint64_t, FdbEntry> departing_entries = find_departing_entries(view, network);
  std::vector<FdbEntry> entries;
  std::set<uint32_t> flood_addresses;
  for (const auto& [mac, address] : view.remote_address_by_mac) {
    entries.push_back(make_vm_entry(view, network, mac, address));
    if (departing_entries.contains(mac)) {
      entries.push_back(departing_entries.at(mac));
    } else if (!view.departing_macs.contains(mac)) {
      entries.push_back({tunnel_ifindex, mac});
    }
    if (flood_addresses.insert(address).second) {
      entries.push_back({tunnel_ifindex, 0, address});
    }
  }
  // Names are reused, and a guest chooses its source address. So unless the port's own address
  // identifies the VM, a bridge that can learn the entry does.
  for (const auto& [ifindex, mac] : view.identify_ports(network, /*needs_strong_evidence=*/false)) {
    const Link& port = *bridge::find_link(network.guest_ports, ifindex);
    if (!view.departing_macs.contains(mac) &&
        (port.mac == bridge::get_port_address(mac) ||
         port.port_settings.get_integer(IFLA_BRPORT_LEARNING) == 0)) {
      entries.push_back({ifindex, mac});
    }
  }
  return entries;
}

/// True if the VXLAN device's learned `entry` leads to no host on which a VM may use its address.
/// Further addresses get no static entry, because a VM that does not list one may take it over.
bool is_outdated(const HostView& host, const NetworkView& view, const FdbEntry& entry) {
  const auto further = view.hosts_by_further_mac.find(entry.mac);
  const bool is_further = further != view.hosts_by_further_mac.end();
  if (!is_further && view.listed_macs.contains(entry.mac)) {
    return !view.remote_address_by_mac.contains(entry.mac);
  }
  const std::set<uint32_t>& hosts = is_further ? further->second : view.gateway_hosts;
  if (hosts.empty() || is_host_mac(host, entry.mac)) {
    return false;
  }
  return entry.remote_address ? !hosts.contains(*entry.remote_address)
                              : hosts == std::set{host.address};
}

/// True if the entry is for an address of its port's VM, and the port cannot do without it.
bool is_needed_by_guest(const NetworkView& view, const VxlanNetwork& network,
                        const FdbEntry& entry) {
  if (!bridge::needs_static_entries(*bridge::find_link(network.guest_ports, entry.ifindex))) {
    return false;
  }
  const uint64_t mac = view.identify_ports(network, /*needs_strong_evidence=*/false)[entry.ifindex];
  const auto vm = std::ranges::find(view.local_vms, mac, &LocalVm::mac);
  return vm != view.local_vms.end() && !view.departing_macs.contains(mac) &&
         (entry.mac == mac || vm->extra_macs.contains(entry.mac));
}

void plan_network(const HostView& host, const NetworkView& view, const VxlanNetwork& network,
                  FdbPlan& plan) {
  const auto make_change = [&](FdbChange::Action action, const FdbEntry& entry) {
    const Link* port = bridge::find_link(network.guest_ports, entry.ifindex);
    return FdbChange{action, entry, port != nullptr ? port->name : network.vxlan_device.name};
  };
  std::set<FdbEntry> surplus_entries;
  for (FdbEntry entry : network.fdb_entries) {
    entry.is_unanswered = false;
    surplus_entries.insert(std::move(entry));
  }
  // The unicast MAC addresses whose entry an addition replaces, in the VXLAN device or the bridge.
  std::set<std::pair<uint64_t, bool>> replaced_keys;
  for (const FdbEntry& entry : list_expected_entries(view, network)) {
    if (entry.mac != 0) {
      replaced_keys.emplace(entry.mac, entry.remote_address.has_value());
    }
    // An entry that differs only in its outgoing device sorts next, and serves as well.
    const auto present = surplus_entries.lower_bound(entry);
    const auto ignore_device = [](FdbEntry other) {
      other.destination_attributes.clear();
      return other;
    };
    if (present != surplus_entries.end() && ignore_device(*present) == entry) {
      surplus_entries.erase(present);
      continue;
    }
    // Linux does not let `extern_learn` replace the state of an entry that was added without it.
    for (auto other = surplus_entries.lower_bound({entry.ifindex, entry.mac, 0});
         entry.remote_address && entry.is_movable && other != surplus_entries.end() &&
         other->ifindex == entry.ifindex && other->mac == entry.mac;
         ++other) {
      if (!other->is_movable) {
        plan.changes.push_back(make_change(FdbChange::Action::kRemove, *other));
      }
    }
    plan.changes.push_back(make_change(FdbChange::Action::kAdd, entry));
  }
  for (const FdbEntry& entry : surplus_entries) {
    if (replaced_keys.contains({entry.mac, entry.remote_address.has_value()})) {
      continue;
    }
    const FdbChange removal = make_change(FdbChange::Action::kRemove, entry);
    if (entry.ifindex != network.vxlan_device.ifindex) {
      if (!entry.is_movable && view.listed_macs.contains(entry.mac) &&
          !is_needed_by_guest(view, network, entry)) {
        plan.changes.push_back(removal);
      }
    } else if (entry.remote_address && !host.fleet_addresses.contains(*entry.remote_address)) {
      plan.foreign_removals.push_back(removal);
    } else if (entry.kind != FdbEntry::Kind::kLearned ||
               (entry.remote_address && entry.is_movable && is_learning(network)) ||
               is_outdated(host, view, entry)) {
      plan.changes.push_back(removal);
    }
  }
}

std::string format_destination(const FdbEntry& entry) {
  const bridge::Attributes attributes{entry.destination_attributes};
  std::array<char, INET6_ADDRSTRLEN> buffer{};
  std::string text =
      attributes.contains(NDA_DST)
          ? inet_ntop(AF_INET6, attributes.at(NDA_DST).data(), buffer.data(), buffer.size())
          : common::format_ipv4(entry.remote_address.value_or(0));
  if (attributes.contains(NDA_PORT)) {
    text += fmt::format(" port {}", ntohs(attributes.get_integer(NDA_PORT)));
  }
  if (attributes.contains(NDA_VNI)) {
    text += fmt::format(" vni {}", attributes.get_integer(NDA_VNI));
  }
  if (if_indextoname(attributes.get_integer(NDA_IFINDEX), buffer.data()) != nullptr) {
    text += fmt::format(" via {}", buffer.data());
  }
  return text;
}

}  // namespace

std::vector<FdbChange> FdbPlan::list_changes(bool removes_foreign_entries) const {
  std::vector<FdbChange> all_changes = changes;
  if (removes_foreign_entries) {
    std::ranges::copy(foreign_removals, std::back_inserter(all_changes));
  }
  return all_changes;
}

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

size_t synchronize_entries(Netlink& netlink, const HostView& view, bool removes_foreign_entries) {
  // A port can appear between two plans, and a removal can take an expected entry with it.
  constexpr int kMaxPlanCount = 4;
  size_t change_count = 0;
  for (int plan_count = 1;; ++plan_count) {
    std::vector<FdbChange> changes =
        plan_fdb_changes(view, read_usable_networks(netlink, netlink.list_links()))
            .list_changes(removes_foreign_entries);
    if (plan_count > 1) {
      // The kernel has learned such an entry again from a new frame.
      std::erase_if(changes, [](const FdbChange& change) {
        return change.entry.kind == FdbEntry::Kind::kLearned;
      });
    }
    if (changes.empty()) {
      return change_count;
    }
    if (plan_count == kMaxPlanCount) {
      throw std::runtime_error(
          fmt::format("{} changes of forwarding entries have had no lasting effect, such as: {}",
                      changes.size(), format_fdb_change(changes.front())));
    }
    apply_fdb_changes(netlink, changes);
    change_count += changes.size();
  }
}

uint64_t get_host_mac(uint32_t host_address) { return uint64_t{0x024f} << 32 | host_address; }

bool is_host_mac(const HostView& view, uint64_t mac) {
  const auto address = static_cast<uint32_t>(mac);
  return mac == get_host_mac(address) && view.fleet_addresses.contains(address);
}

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
  const char* tunnel_state = entry.kind == FdbEntry::Kind::kLearned && entry.is_movable
                                 ? "self dynamic extern_learn dst "
                                 : "self permanent dst ";
  return fmt::format("fdb {} {} dev {} {}",
                     change.action == FdbChange::Action::kAdd ? addition_verb : "del",
                     common::format_mac(entry.mac), change.device_name,
                     entry.remote_address ? tunnel_state + format_destination(entry)
                     : entry.is_movable   ? "master static"
                                          : "master static sticky");
}

}  // namespace overlay::adopt
