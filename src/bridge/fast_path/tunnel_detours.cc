#include "bridge/fast_path/tunnel_detours.h"

#include <netinet/in.h>

#include <atomic>

#include "bridge/port_vlans.h"

namespace overlay::bridge {
namespace {

void add_detour_entries(Netlink& netlink, const Link& tunnel) {
  for (const uint32_t vni : list_tunnel_vnis(tunnel)) {
    for (const wire::MacAddress mac : {kDetourMac, kGroupDetourMac}) {
      netlink.add_fdb_entry({.ifindex = tunnel.ifindex,
                             .mac = mac,
                             .remote_address = INADDR_LOOPBACK,
                             .source_vni = is_shared_tunnel(tunnel) ? vni : 0});
    }
  }
}

}  // namespace

void remove_detour_entries(Netlink& netlink, int tunnel_ifindex) {
  // A device that learns also has one for each guest whose frames have taken the detour.
  for (const FdbEntry& entry : netlink.list_fdb_entries(tunnel_ifindex)) {
    if (entry.remote_address == INADDR_LOOPBACK) {
      netlink.remove_fdb_entry(entry);
    }
  }
}

void update_tunnel_detours(const Steering& steering, Netlink& netlink, const LinkIndex& links,
                           const std::map<int, SteeringDevice>& devices, const HostFilters& filters,
                           FastPathModes& modes) {
  // A hand-back removes the entries, after the frames in the qdisc have used them.
  if (steering.get_owner() != kOwnerDaemon) {
    return;
  }
  std::set<int> tunnels;
  std::set<int> plain_tunnels;
  for (const auto& [ifindex, device] : devices) {
    const Link* link = device.role == kRoleTunnel ? links.find_link(ifindex) : nullptr;
    if (link != nullptr && needs_detour(filters, *link)) {
      add_detour_entries(netlink, *link);
      tunnels.insert(ifindex);
    }
  }
  for (const auto& [ifindex, device] : devices) {
    if (device.role != kRoleGuest) {
      continue;
    }
    const auto tunnel = static_cast<int>(steering.get_slots()[device.slot].tunnel_ifindex);
    const bool has_detour = tunnels.contains(tunnel);
    if (modes.has_detour[device.slot] != has_detour) {
      std::atomic_ref(modes.has_detour[device.slot]).store(has_detour);
      if (!has_detour && tunnel != 0) {
        plain_tunnels.insert(tunnel);
      }
    }
  }
  for (const int tunnel : plain_tunnels) {
    remove_detour_entries(netlink, tunnel);
  }
}

}  // namespace overlay::bridge
