#include "adopt/removed_addresses.h"

#include <utility>

namespace overlay::adopt {
namespace {

/// A cloud may stop a guest some time after it has removed the VM.
constexpr auto kRetentionTime = std::chrono::minutes(1);

}  // namespace

void RemovedAddresses::update_view(HostView& view) {
  const Clock::time_point now = Clock::now();
  const auto previous_macs_by_vni = std::exchange(listed_macs_by_vni_, {});
  for (const auto& [vni, macs] : previous_macs_by_vni) {
    const NetworkView& network = view.get_network(vni);
    for (const uint64_t mac : macs) {
      if (network.has_all_vms && !network.listed_macs.contains(mac)) {
        removal_times_[{vni, mac}] = now;
      }
    }
  }
  for (const auto& [vni, network] : view.networks_by_vni) {
    listed_macs_by_vni_[vni] = network.listed_macs;
  }
  std::erase_if(removal_times_, [&](const auto& entry) {
    const auto& [vni, mac] = entry.first;
    return now - entry.second > kRetentionTime || !view.networks_by_vni.contains(vni) ||
           view.get_network(vni).listed_macs.contains(mac);
  });
  for (const auto& [key, time] : removal_times_) {
    view.networks_by_vni.at(key.first).removed_macs.insert(key.second);
  }
}

}  // namespace overlay::adopt
