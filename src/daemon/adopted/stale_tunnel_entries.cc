#include "daemon/adopted/stale_tunnel_entries.h"

#include <linux/if_link.h>
#include <spdlog/spdlog.h>

namespace overlay::daemon {
namespace {

wire::Ipv4Address get_only_host(const schema::Vm& vm) {
  return vm.next_host_address() == 0 ? vm.host_address() : 0;
}

void remove_device_entries(bridge::Netlink& netlink, const bridge::Link& tunnel, uint32_t vni,
                           const TableSet& tables) {
  for (const bridge::FdbEntry& entry : netlink.list_fdb_entries(tunnel.ifindex)) {
    const auto vm =
        tables.get_vms().find({entry.source_vni != 0 ? entry.source_vni : vni, entry.mac});
    if (entry.remote_address && entry.kind == bridge::FdbEntry::Kind::kStatic &&
        vm != tables.get_vms().end() && *entry.remote_address != get_only_host(vm->second)) {
      spdlog::info("removing the static entry of VM {} from {}, because the VM has another host",
                   vm->second.name(), tunnel.name);
      netlink.remove_fdb_entry(entry);
    }
  }
}

}  // namespace

void StaleTunnelEntries::remove_entries(bridge::Netlink& netlink, const bridge::LinkIndex& links,
                                        const TableSet& tables) {
  if (revision_ == tables.get_revision()) {
    return;
  }
  decltype(hosts_) hosts, changed_hosts;
  for (const auto& [key, vm] : tables.get_vms()) {
    hosts.emplace_back(key, get_only_host(vm));
  }
  std::ranges::set_difference(hosts, hosts_, std::back_inserter(changed_hosts));
  std::map<int, uint32_t> vni_by_ifindex;
  for (const auto& [key, address] : changed_hosts) {
    for (const int ifindex : links.list_vxlan_devices(key.first)) {
      vni_by_ifindex[ifindex] = key.first;
    }
  }
  for (const auto& [ifindex, vni] : vni_by_ifindex) {
    if (const bridge::Link& tunnel = *links.find_link(ifindex);
        tunnel.settings.get_integer(IFLA_VXLAN_LEARNING) != 0) {
      remove_device_entries(netlink, tunnel, vni, tables);
    }
  }
  hosts_ = std::move(hosts);
  revision_ = tables.get_revision();
}

}  // namespace overlay::daemon
