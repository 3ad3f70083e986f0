#include "adopt/host_view.h"

#include <algorithm>

namespace overlay::adopt {

std::set<uint32_t> HostView::list_peers() const {
  std::set<uint32_t> peers;
  for (const auto& [vni, network] : networks_by_vni) {
    if (!network.local_vms.empty()) {
      for (const auto& [mac, remote_address] : network.remote_address_by_mac) {
        peers.insert(remote_address);
      }
    }
  }
  return peers;
}

const LocalVm* HostView::find_adopted_vm(uint32_t vni, const std::string& interface) const {
  const auto network = networks_by_vni.find(vni);
  if (network == networks_by_vni.end()) {
    return nullptr;
  }
  const auto vm = std::ranges::find(network->second.local_vms, interface, &LocalVm::interface);
  return vm == network->second.local_vms.end() ? nullptr : &*vm;
}

}  // namespace overlay::adopt
