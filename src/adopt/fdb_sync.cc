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
#include "bridge/tunnel_table.h"
#include "common/address.h"
#include "wire/inner_frame.h"

namespace overlay::adopt {
namespace {

using Action = FdbChange::Action;

bool is_multicast_group(uint32_t address) { return IN_MULTICAST(address); }

/// A pair of entries marks a MAC address as written here: one in the VXLAN device, and a static one
/// for that device in the bridge. Neither is sticky, so both follow the guest's frames.
class NetworkPlanner {
 public:
  NetworkPlanner(const HostView& host, const NetworkView& view, const VxlanNetwork& network,
                 bool is_forced)
      : host_(host),
        view_(view),
        network_(network),
        is_forced_(is_forced && view.has_all_vms),
        tunnel_ifindex_(network.vxlan_device.ifindex),
        is_learning_(network.vxlan_device.settings.get_integer(IFLA_VXLAN_LEARNING) != 0) {
    for (const FdbEntry& entry : network.fdb_entries) {
      if (!entry.remote_address) {
        entries_[entry.mac].bridge = &entry;
      } else if (entry.mac == 0 || wire::is_multicast(entry.mac)) {
        flood_entries_.push_back(&entry);
      } else {
        entries_[entry.mac].tunnel = &entry;
      }
    }
  }

  void add_changes(FdbPlan& plan) && {
    const bool is_left_alone = !is_forced_ && has_routing_daemon();
    plan.has_stale_entries |= is_left_alone && has_stale_entries();
    for (const auto& [mac, address] : view_.remote_address_by_mac) {
      plan_remote_vm(mac, address, entries_[mac]);
    }
    for (const auto& [mac, entries] : entries_) {
      if (!view_.remote_address_by_mac.contains(mac)) {
        plan_other_address(mac, entries);
      }
    }
    plan_local_vms();
    plan_flood_list();
    if (!is_left_alone) {
      std::ranges::move(plan_.changes, std::back_inserter(plan.changes));
    }
    if (view_.has_all_vms) {
      std::ranges::move(plan_.flood_removals, std::back_inserter(plan.flood_removals));
      std::ranges::move(plan_.foreign_removals, std::back_inserter(plan.foreign_removals));
    }
  }

 private:
  /// Those of one unicast address. Each may be null.
  struct Entries {
    const FdbEntry* tunnel = nullptr;
    const FdbEntry* bridge = nullptr;
  };

  /// As FRR, which writes `extern_learn` entries to a device that does not learn.
  bool has_routing_daemon() const {
    return !is_learning_ && std::ranges::any_of(entries_, [&](const auto& entry) {
      const FdbEntry* tunnel = entry.second.tunnel;
      return tunnel != nullptr && tunnel->is_movable && !has_tunnel_mark(entry.second);
    });
  }

  bool has_stale_entries() const {
    return std::ranges::any_of(view_.awaiting_macs, [&](uint64_t mac) {
      const uint32_t address = view_.remote_address_by_mac.at(mac);
      const auto entries = entries_.find(mac);
      return (entries != entries_.end() && entries->second.tunnel != nullptr &&
              entries->second.tunnel->remote_address != address) ||
             std::ranges::none_of(flood_entries_, [&](const FdbEntry* entry) {
               return entry->remote_address == address;
             });
    });
  }

  bool has_tunnel_mark(const Entries& entries) const {
    return entries.bridge != nullptr && entries.bridge->ifindex == tunnel_ifindex_ &&
           entries.bridge->kind == FdbEntry::Kind::kStatic;
  }

  static bool is_learned(const FdbEntry& entry) { return entry.kind == FdbEntry::Kind::kLearned; }
  bool leads_to_managed_host(const FdbEntry& entry) const {
    return host_.managed_addresses.contains(entry.remote_address.value_or(0));
  }
  bool leads_outside(const FdbEntry& entry) const {
    return !host_.fleet_addresses.contains(entry.remote_address.value_or(0));
  }
  bool is_own(const Entries& entries) const {
    return entries.tunnel != nullptr && has_tunnel_mark(entries) &&
           (!is_learned(*entries.tunnel) || entries.tunnel->is_movable);
  }

  FdbChange make_change(Action action, const FdbEntry& entry) const {
    const Link* port = bridge::find_link(network_.guest_ports, entry.ifindex);
    return {action, network_.restrict_entry(entry),
            port != nullptr ? port->name : network_.vxlan_device.name};
  }
  void add_entry(const FdbEntry& entry) {
    plan_.changes.push_back(make_change(Action::kAdd, entry));
  }
  void remove_entry(const FdbEntry& entry) {
    plan_.changes.push_back(make_change(Action::kRemove, entry));
  }
  void add_bridge_entry(int ifindex, uint64_t mac) {
    add_entry({.ifindex = ifindex, .mac = mac, .is_movable = true});
  }

  /// A learning device discards the frames that contradict a permanent entry, so it gets one that
  /// follows the VM's frames.
  void write_tunnel_entry(uint64_t mac, uint32_t address, const FdbEntry* present) {
    FdbEntry entry = {tunnel_ifindex_, mac, address};
    entry.kind = is_learning_ ? FdbEntry::Kind::kLearned : FdbEntry::Kind::kStatic;
    entry.is_movable = is_learning_;
    // The kernel or the cloud can learn of an arrival before the inventory has it.
    if (const auto next = view_.next_address_by_mac.find(mac);
        next != view_.next_address_by_mac.end() && present != nullptr &&
        present->remote_address == next->second) {
      entry.remote_address = next->second;
    }
    if (present != nullptr && present->remote_address == entry.remote_address &&
        present->kind == entry.kind && present->is_movable == entry.is_movable &&
        !present->has_overrides) {
      return;
    }
    // Linux does not let `extern_learn` replace the state of an entry that was added without it.
    if (present != nullptr && entry.is_movable && !present->is_movable) {
      remove_entry(*present);
    }
    add_entry(entry);
  }

  /// Returns whether the address has an entry of this plan afterwards.
  bool plan_tunnel_entry(uint64_t mac, uint32_t address, const Entries& entries) {
    const FdbEntry* present = entries.tunnel;
    const bool is_managed = host_.managed_addresses.contains(address);
    // A managed host takes no frames for a VM that the inventory does not give it.
    if (present != nullptr && !leads_to_managed_host(*present) &&
        !(is_learning_ && is_learned(*present) && view_.running_macs.contains(mac))) {
      if (is_learning_ && is_learned(*present)) {
        // Either the entry or the inventory is outdated, and a flood finds the guest in both cases.
        if (present->is_movable && present->remote_address != address) {
          remove_entry(*present);
        }
        return has_tunnel_mark(entries);
      }
      if (!is_forced_ && !is_own(entries) && !is_learned(*present)) {
        return false;
      }
    }
    if (is_learning_ && !is_managed && present == nullptr && has_tunnel_mark(entries)) {
      return true;
    }
    if (is_learning_ || is_managed || is_forced_) {
      write_tunnel_entry(mac, address, present);
      return present == nullptr || is_learning_ || is_forced_ || is_own(entries) ||
             view_.departed_macs.contains(mac);
    }
    if (present != nullptr) {
      remove_entry(*present);
    }
    return false;
  }

  void plan_remote_vm(uint64_t mac, uint32_t address, const Entries& entries) {
    const bool is_written = plan_tunnel_entry(mac, address, entries);
    const FdbEntry* present = entries.bridge;
    const Link* port =
        present != nullptr ? bridge::find_link(network_.guest_ports, present->ifindex) : nullptr;
    if (port != nullptr && port->has_carrier && !view_.departed_macs.contains(mac)) {
      // The guest may run here. If it has left, its next frame moves the entry.
      if (!present->is_movable) {
        add_bridge_entry(port->ifindex, mac);
      }
    } else if (is_written && !view_.departing_macs.contains(mac)) {
      if (!has_tunnel_mark(entries) || !present->is_movable) {
        add_bridge_entry(tunnel_ifindex_, mac);
      }
    } else if (present != nullptr && (is_own(entries) || !present->is_movable ||
                                      (port != nullptr && view_.departed_macs.contains(mac)))) {
      remove_entry(*present);
    }
  }

  /// True if the learned `entry` of the VXLAN device leads to no host on which a VM may use its
  /// address. Further addresses get no static entry, because a VM that does not list one may take
  /// it over.
  bool is_outdated(const FdbEntry& entry) const {
    if (view_.removed_macs.contains(entry.mac)) {
      return true;
    }
    const auto further = view_.hosts_by_further_mac.find(entry.mac);
    const bool is_further = further != view_.hosts_by_further_mac.end();
    if (!is_further && view_.listed_macs.contains(entry.mac)) {
      return leads_to_managed_host(entry);
    }
    const std::set<uint32_t>& hosts = is_further ? further->second : view_.gateway_hosts;
    if (hosts.empty() || is_host_mac(host_, entry.mac)) {
      return false;
    }
    return entry.remote_address ? !hosts.contains(*entry.remote_address)
                                : hosts == std::set{host_.address};
  }

  /// True if the port of `entry` is that of a VM with its address, and if that is the VM's own or
  /// the port cannot do without the entry.
  bool belongs_to_guest(const FdbEntry& entry) const {
    const Link& port = *bridge::find_link(network_.guest_ports, entry.ifindex);
    const uint64_t mac =
        view_.identify_ports(network_, /*needs_strong_evidence=*/false)[entry.ifindex];
    const auto vm = std::ranges::find(view_.local_vms, mac, &LocalVm::mac);
    return vm != view_.local_vms.end() &&
           (bridge::needs_static_entries(port)
                ? entry.mac == mac || vm->extra_macs.contains(entry.mac)
                : entry.mac == mac && port.mac == bridge::get_port_address(mac));
  }

  /// For the address of a local VM, a further address, or one that no VM has.
  void plan_other_address(uint64_t mac, const Entries& entries) {
    const bool is_pair_removed =
        is_own(entries) && (view_.listed_macs.contains(mac) || !leads_outside(*entries.tunnel) ||
                            (!view_.has_all_vms && !entries.bridge->is_movable));
    if (const FdbEntry* tunnel = entries.tunnel) {
      const bool is_written = !is_learned(*tunnel) || (tunnel->is_movable && is_learning_);
      if (!is_pair_removed && leads_outside(*tunnel)) {
        plan_.foreign_removals.push_back(make_change(Action::kRemove, *tunnel));
      } else if (is_pair_removed || (is_written ? is_forced_ : is_outdated(*tunnel))) {
        remove_entry(*tunnel);
      }
    }
    const FdbEntry* entry = entries.bridge;
    if (entry == nullptr) {
      return;
    }
    if (entry->ifindex != tunnel_ifindex_) {
      if (!entry->is_movable && view_.listed_macs.contains(mac) && !belongs_to_guest(*entry)) {
        remove_entry(*entry);
      }
    } else if (is_learned(*entry)
                   ? is_outdated(*entry)
                   : is_pair_removed || !entry->is_movable ||
                         (is_forced_ && !(is_learning_ && entries.tunnel != nullptr))) {
      remove_entry(*entry);
    }
  }

  /// Names are reused, and a guest chooses its source address. So unless the port's own address
  /// identifies the VM, a bridge that can learn the entry does.
  void plan_local_vms() {
    for (const auto& [ifindex, mac] :
         view_.identify_ports(network_, /*needs_strong_evidence=*/false)) {
      const Link& port = *bridge::find_link(network_.guest_ports, ifindex);
      const bool can_learn = port.port_settings.get_integer(IFLA_BRPORT_LEARNING) != 0;
      const auto [tunnel, present] = entries_[mac];
      // An entry for the VXLAN device shows that the guest has left.
      const bool is_missing =
          present == nullptr
              ? tunnel == nullptr || !can_learn
              : present->ifindex != ifindex && (present->ifindex != tunnel_ifindex_ || !can_learn);
      if (is_missing && !view_.departing_macs.contains(mac) &&
          (port.mac == bridge::get_port_address(mac) || !can_learn)) {
        add_bridge_entry(ifindex, mac);
      }
    }
  }

  /// True for a host that does not receive the network's multicast group.
  bool needs_own_copy(uint32_t address) const {
    return host_.managed_addresses.contains(address) && !view_.bridged_hosts.contains(address);
  }

  void plan_flood_list() {
    std::set<uint32_t> addresses;
    for (const auto* hosts : {&view_.remote_address_by_mac, &view_.next_address_by_mac}) {
      for (const auto& [mac, address] : *hosts) {
        addresses.insert(address);
      }
    }
    const auto is_own_group = [&](const FdbEntry* entry) {
      return entry->mac == 0 && !entry->has_overrides && !is_forced_ &&
             is_multicast_group(entry->remote_address.value_or(0)) &&
             entry->remote_address == bridge::get_tunnel_group(network_.vxlan_device);
    };
    if (std::ranges::any_of(flood_entries_, is_own_group)) {
      std::erase_if(addresses, [&](uint32_t address) { return !needs_own_copy(address); });
    }
    std::vector<FdbChange> removals;
    for (const FdbEntry* entry : flood_entries_) {
      const uint32_t address = entry->remote_address.value_or(0);
      if (is_own_group(entry)) {
        continue;
      }
      // An entry with its own outgoing device serves as well.
      if (entry->mac != 0 || entry->has_overrides || addresses.erase(address) == 0) {
        (leads_outside(*entry) ? plan_.foreign_removals
         : is_forced_          ? removals
                               : plan_.flood_removals)
            .push_back(make_change(Action::kRemove, *entry));
      }
    }
    for (const uint32_t address : addresses) {
      add_entry({tunnel_ifindex_, 0, address});
    }
    std::ranges::move(removals, std::back_inserter(plan_.changes));
  }

  const HostView& host_;
  const NetworkView& view_;
  const VxlanNetwork& network_;
  const bool is_forced_;
  const int tunnel_ifindex_;
  const bool is_learning_;
  std::map<uint64_t, Entries> entries_;
  std::vector<const FdbEntry*> flood_entries_;
  FdbPlan plan_;
};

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

FdbPlan plan_fdb_changes(const HostView& view, std::span<const VxlanNetwork> networks,
                         bool is_forced) {
  FdbPlan plan;
  for (const VxlanNetwork& network : networks) {
    if (const auto found = view.networks_by_vni.find(network.vni);
        found != view.networks_by_vni.end()) {
      NetworkPlanner(view, found->second, network, is_forced).add_changes(plan);
    }
  }
  return plan;
}

void apply_fdb_changes(Netlink& netlink, std::span<const FdbChange> changes) {
  for (const FdbChange& change : changes) {
    if (change.action == Action::kAdd) {
      netlink.add_fdb_entry(change.entry);
    } else {
      netlink.remove_fdb_entry(change.entry);
    }
  }
}

size_t synchronize_entries(Netlink& netlink, const HostView& view, bool is_forced) {
  // A port can appear between two plans, and a removal can take an expected entry with it.
  constexpr int kMaxPlanCount = 4;
  size_t change_count = 0;
  for (int plan_count = 1;; ++plan_count) {
    std::vector<FdbChange> changes =
        plan_fdb_changes(view, read_usable_networks(netlink, netlink.list_links()), is_forced)
            .list_changes(is_forced);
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
  if (view.reporting_addresses.contains(view.address)) {
    return;
  }
  const uint64_t mac = get_host_mac(view.address);
  for (const VxlanNetwork& network : networks) {
    if (!view.networks_by_vni.contains(network.vni) || !network.bridge.address_texts.empty() ||
        network.vlan != 0) {
      continue;
    }
    for (const Link* link : {&network.bridge, &network.vxlan_device}) {
      // A new address would flush the neighbor entries from which a `proxy` device answers.
      if (link->mac != mac && !(link->vxlan && link->settings.get_integer(IFLA_VXLAN_PROXY) != 0)) {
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
  return fmt::format("fdb {} {} dev {} {}{}",
                     change.action == FdbChange::Action::kAdd ? addition_verb : "del",
                     common::format_mac(entry.mac), change.device_name,
                     entry.remote_address ? tunnel_state + format_destination(entry)
                     : entry.is_movable   ? "master static"
                                          : "master static sticky",
                     entry.source_vni != 0 ? fmt::format(" src_vni {}", entry.source_vni)
                     : entry.vlan != 0     ? fmt::format(" vlan {}", entry.vlan)
                                           : "");
}

}  // namespace overlay::adopt
