#include "adopt/host_sync.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "adopt/adoption.h"
#include "adopt/preconditions.h"
#include "adopt/underlay_check.h"
#include "adopt/vxlan_port.h"
#include "bridge/tunnel_settings.h"
#include "common/address.h"
#include "common/file.h"
#include "io/bridge_port_filter.h"
#include "wire/udp_port.h"

namespace overlay::adopt {
namespace {

std::string describe_layout_problems(const HostView& view, std::vector<Link> links) {
  std::erase_if(links, [&](const Link& link) {
    return link.vxlan && !view.networks_by_vni.contains(link.vxlan->vni) &&
           link.master_ifindex == 0;
  });
  std::vector<std::string> problems = bridge::list_layout_problems(links);
  std::ranges::move(list_vm_port_problems(view, links), std::back_inserter(problems));
  return problems.empty() ? "" : fmt::format("not synchronized: {}", fmt::join(problems, "\n  "));
}

/// True if the bridge has learned `mac` from a guest that is no other VM.
bool has_guest(const NetworkView& view, const VxlanNetwork& network, uint64_t mac) {
  const std::map<int, uint64_t> other_ports =
      view.identify_ports(network, /*needs_strong_evidence=*/false);
  return std::ranges::any_of(network.fdb_entries, [&](const FdbEntry& entry) {
    const Link* port = bridge::find_link(network.guest_ports, entry.ifindex);
    return entry.mac == mac && port != nullptr && port->has_carrier &&
           !other_ports.contains(entry.ifindex);
  });
}

SyncResult inspect_moves(const HostView& view, std::span<const VxlanNetwork> networks) {
  SyncResult result;
  for (const auto& [vni, network_view] : view.networks_by_vni) {
    const auto network = std::ranges::find(networks, vni, &VxlanNetwork::vni);
    if (network == networks.end()) {
      // Its guests may send through a device whose entries are unknown.
      result.acknowledges_moves &=
          network_view.awaiting_macs.empty() ||
          std::ranges::all_of(network_view.local_vms, &LocalVm::is_stopped);
      continue;
    }
    for (const uint64_t mac : network_view.arriving_macs) {
      if (has_guest(network_view, *network, mac)) {
        result.arrived_vms.emplace_back(vni, mac);
      }
    }
  }
  return result;
}

}  // namespace

std::optional<SyncResult> HostSync::apply_view(const HostView& view) {
  const common::FileDescriptor lock = acquire_entry_lock(options_.waits_for_lock);
  if (!lock) {
    return SyncResult{.is_postponed = true};
  }
  if (is_daemon_owner()) {
    return std::nullopt;
  }
  Netlink netlink;
  const std::vector<Link> links = netlink.list_links();
  get_address_holder(links, view.address);
  wire::set_vxlan_port(select_vxlan_port(view, links));
  const std::vector<VxlanNetwork> networks = read_usable_networks(netlink, links);
  const FdbPlan plan = plan_fdb_changes(view, networks, options_.is_forced);
  if (!options_.is_forced && !view.has_only_peers) {
    warn_of_foreign_entries(plan);
  }
  if (options_.is_dry_run) {
    for (const FdbChange& change : plan.list_changes(options_.is_forced)) {
      common::write_all(STDOUT_FILENO, format_fdb_change(change) + "\n", "standard output");
    }
  } else {
    if (!view.is_managed) {
      // The boot filter of a host that has rebooted without overlayd. See
      // daemon/adopted/boot_filter.h.
      io::BridgePortFilter().remove_tables();
    }
    set_host_macs(netlink, view, networks);
    for (const VxlanNetwork& network : networks) {
      if (view.networks_by_vni.contains(network.vni)) {
        bridge::flood_multicast_to_tunnel(netlink, network);
      }
    }
    if (const size_t change_count = write_entries(netlink, view, plan)) {
      spdlog::info("changed {} forwarding entries", change_count);
    }
  }
  SyncResult result = inspect_moves(view, networks);
  result.acknowledges_moves &= !plan.has_stale_entries && !options_.is_dry_run;
  result.error = describe_layout_problems(view, links);
  if (result.error.empty()) {
    result.error = fmt::to_string(fmt::join(list_source_address_problems(view, networks), "\n  "));
  }
  return result;
}

size_t HostSync::write_entries(Netlink& netlink, const HostView& view, const FdbPlan& plan) {
  std::vector<FdbChange> changes = plan.list_changes(options_.is_forced);
  const auto make_key = [](const FdbEntry& entry) {
    return std::pair(entry.ifindex, entry.remote_address.value_or(0));
  };
  for (const FdbChange& change : changes) {
    if (change.entry.mac == 0 && change.action == FdbChange::Action::kAdd) {
      flood_destinations_.insert(make_key(change.entry));
    }
  }
  for (const FdbChange& removal : plan.flood_removals) {
    if (removal.entry.mac == 0 && !removal.entry.has_overrides &&
        flood_destinations_.erase(make_key(removal.entry)) != 0) {
      changes.push_back(removal);
    }
  }
  if (changes.empty()) {
    return 0;
  }
  apply_fdb_changes(netlink, changes);
  return changes.size() + synchronize_entries(netlink, view, options_.is_forced);
}

void warn_of_foreign_entries(const FdbPlan& plan) {
  std::set<uint32_t> addresses;
  for (const FdbChange& removal : plan.foreign_removals) {
    addresses.insert(removal.entry.remote_address.value_or(0));
  }
  for (const uint32_t address : addresses) {
    spdlog::warn("the kernel forwards to {}, which is not a host in the inventory",
                 common::format_ipv4(address));
  }
}

}  // namespace overlay::adopt
