#include "adopt/reused_ports.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "adopt/bridge_types.h"
#include "adopt/daemon_client.h"
#include "bridge/port_marks.h"
#include "bridge/residency.h"
#include "bridge/steering.h"

namespace overlay::adopt {
namespace {

using namespace std::chrono_literals;
using bridge::load_shared;
using bridge::store_shared;

/// For an overlayd that runs, but is paused or has no tables.
constexpr auto kDaemonTimeout = 1s;
constexpr auto kPollInterval = 1ms;

/// The next overlayd removes the addresses and the forwarding entries that lead to `slot`.
void clear_identity(Steering& steering, bridge::SteeringSlot& slot) {
  // A restarted overlayd delivers the queued frames before it has bound the ports.
  const auto relay_ifindex = static_cast<int>(load_shared(slot.relay_ifindex));
  if (auto relay = steering.find_device(relay_ifindex);
      relay && relay->role == bridge::kRoleRelay) {
    relay->slot = 0;
    steering.record_device(relay_ifindex, *relay);
  }
  bridge::end_residency(steering.get_state(), slot, bridge::kRemote);
  store_shared(slot.location, bridge::kRemote);
  store_shared(slot.mac, 0);
  store_shared(slot.relay_ifindex, 0);
  store_shared(slot.is_confirmed, 0);
  store_shared(slot.claimed_mac, 0);
}

/// Linux announces a change of the outdated mark at once, together with the carrier.
void announce_carrier(Netlink& netlink, const Link& port) {
  try {
    write_port_mark(netlink, port, bridge::PortMark::kTagHash, 0);
  } catch (const std::runtime_error& error) {
    // Another process has changed the mark or deleted the port, which is announced too.
    spdlog::debug("{}", error.what());
  }
}

}  // namespace

void block_reused_ports(const std::filesystem::path& runtime_directory) {
  std::optional<Steering> steering = Steering::find_classifier();
  if (!steering || steering->get_owner() != bridge::kOwnerDaemon) {
    return;
  }
  // Before the links, so that no recorded carrier ID is newer than they are.
  const std::map<int, bridge::SteeringDevice> devices = steering->list_devices();
  Netlink netlink;
  const std::vector<Link> links = netlink.list_links();
  for (const Link& port : links) {
    const auto entry = devices.find(port.ifindex);
    if (entry == devices.end() || entry->second.role != bridge::kRoleGuest ||
        read_port_mark(port, bridge::PortMark::kTagHash) == 0) {
      continue;
    }
    const bridge::SteeringDevice& device = entry->second;
    bridge::SteeringSlot& slot = steering->get_slots()[device.slot];
    const auto is_unchecked = [&] {
      return load_shared(slot.mac) != 0 && steering->find_device(port.ifindex) == device;
    };
    if (device.tunnel_ifindex == 0 || device.tunnel_ifindex == get_carrier_id(links, port) ||
        !is_unchecked()) {
      continue;
    }
    announce_carrier(netlink, port);
    // A running overlayd must do it, because its workers have their own copy of the identities.
    if (is_daemon_running(runtime_directory)) {
      for (const auto deadline = std::chrono::steady_clock::now() + kDaemonTimeout;
           is_unchecked() && std::chrono::steady_clock::now() < deadline;) {
        std::this_thread::sleep_for(kPollInterval);
      }
    }
    if (is_unchecked()) {
      clear_identity(*steering, slot);
      spdlog::info("port {} is blocked until overlayd has identified its next guest", port.name);
    }
  }
}

}  // namespace overlay::adopt
