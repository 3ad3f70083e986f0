#include "daemon/adopted/shared_address_monitor.h"

#include <spdlog/spdlog.h>

#include "bridge/residency.h"
#include "bridge/tunnel_table.h"

namespace overlay::daemon {
namespace {

constexpr protocol::Duration kPollInterval = std::chrono::milliseconds(50);

}  // namespace

SharedAddressMonitor::SharedAddressMonitor(EventLoop& loop, bridge::Netlink& netlink,
                                           bridge::Steering& steering)
    : netlink_(netlink), steering_(steering), timer_(loop, [this] { remove_stale_entries(); }) {}

void SharedAddressMonitor::set_addresses(const bridge::AddressMap& addresses,
                                         datapath::AddressOwners& owners) {
  candidates_.clear();
  for (const auto& [key, index] : addresses) {
    if (const auto exclusive_slot = addresses.find({key.mac, key.vni, 0});
        key.slot != 0 && exclusive_slot != addresses.end() && exclusive_slot->second == 0) {
      candidates_.push_back({key, owners.get_or_create({key.vni, key.mac})});
    }
  }
  if (!candidates_.empty() && !timer_.is_pending()) {
    timer_.start(kPollInterval);
  }
}

void SharedAddressMonitor::remove_stale_entries() {
  if (candidates_.empty() || steering_.get_owner() != bridge::kOwnerDaemon) {
    return;
  }
  timer_.start(kPollInterval);
  for (const auto& [key, owner] : candidates_) {
    bridge::SteeringSlot& slot = steering_.get_slots()[key.slot];
    if (slot.mac == 0 || owner->load() != slot.mac ||
        bridge::load_shared(slot.location) < bridge::kArrived ||
        !steering_.is_learned_on_tunnel(key.vni, key.mac)) {
      continue;
    }
    try {
      netlink_.remove_fdb_entry({.ifindex = static_cast<int>(slot.tunnel_ifindex),
                                 .mac = key.mac,
                                 .vlan = bridge::find_network_vlan(steering_, key.vni)});
    } catch (const std::runtime_error& error) {
      // The entry has gone with the VXLAN device.
      spdlog::debug("{}", error.what());
    }
  }
}

}  // namespace overlay::daemon
