#include "adopt/vxlan_port.h"

#include <algorithm>

#include "bridge/port_vlans.h"
#include "wire/format.h"

namespace overlay::adopt {

uint16_t select_vxlan_port(const HostView& view, std::span<const Link> links) {
  if (view.vxlan_port != 0) {
    return view.vxlan_port;
  }
  // The devices with a local VM, all devices, and whether it is the default port.
  using Rank = std::tuple<size_t, size_t, bool>;
  std::map<uint16_t, Rank> rank_by_port = {{wire::kKernelFormatInfo.udp_port, {0, 0, true}}};
  const bool has_networks = !view.networks_by_vni.empty();
  for (const Link& link : links) {
    for (const uint32_t vni : bridge::list_tunnel_vnis(link)) {
      if (link.vxlan && link.master_ifindex != 0 &&
          (!has_networks || view.networks_by_vni.contains(vni))) {
        auto& [used_count, device_count, is_default] = rank_by_port[link.vxlan->udp_port];
        used_count += view.get_network(vni).local_vms.empty() ? 0 : 1;
        ++device_count;
      }
    }
  }
  return std::ranges::max_element(rank_by_port, {}, [](const auto& entry) { return entry.second; })
      ->first;
}

}  // namespace overlay::adopt
