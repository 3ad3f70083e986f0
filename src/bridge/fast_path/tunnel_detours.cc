#include "bridge/fast_path/tunnel_detours.h"

#include <netinet/in.h>

#include <atomic>

namespace overlay::bridge {

void remove_detour_entries(Netlink& netlink, const std::set<int>& kept_tunnels) {
  // A device that learns also has one for each guest whose frames have taken the detour.
  for (const FdbEntry& entry : netlink.list_fdb_entries()) {
    if (entry.remote_address == INADDR_LOOPBACK && !kept_tunnels.contains(entry.ifindex)) {
      netlink.remove_fdb_entry(entry);
    }
  }
}

void update_tunnel_detours(const Steering& steering, Netlink& netlink, std::span<const Link> links,
                           const HostFilters& filters, FastPathModes& modes) {
  // A hand-back removes the entries, after the frames in the qdisc have used them.
  if (steering.get_owner() != kOwnerDaemon) {
    return;
  }
  const std::map<int, SteeringDevice> devices = steering.list_devices();
  std::set<int> tunnels;
  for (const Link& link : links) {
    const auto device = devices.find(link.ifindex);
    if (device != devices.end() && device->second.role == kRoleTunnel &&
        needs_detour(filters, link)) {
      for (const wire::MacAddress mac : {kDetourMac, kGroupDetourMac}) {
        netlink.add_fdb_entry({link.ifindex, mac, INADDR_LOOPBACK});
      }
      tunnels.insert(link.ifindex);
    }
  }
  bool has_detour_ended = false;
  for (const auto& [ifindex, device] : devices) {
    if (device.role != kRoleGuest) {
      continue;
    }
    const auto tunnel = static_cast<int>(steering.get_slots()[device.slot].tunnel_ifindex);
    const bool has_detour = tunnels.contains(tunnel);
    if (modes.has_detour[device.slot] != has_detour) {
      std::atomic_ref(modes.has_detour[device.slot]).store(has_detour);
      has_detour_ended |= !has_detour;
    }
  }
  if (has_detour_ended) {
    remove_detour_entries(netlink, tunnels);
  }
}

}  // namespace overlay::bridge
