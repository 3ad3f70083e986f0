#include "daemon/leaving_guests.h"

#include <spdlog/spdlog.h>

#include "bridge/residency.h"

namespace overlay::daemon {
namespace {

/// The hypervisor can exit before the new host has asked for the frames. Its device then stays for
/// one or two of these intervals, and keeps a restarted guest's port from being identified.
constexpr protocol::Duration kExitCheckInterval = std::chrono::seconds(1);
/// Holds 50,000 packets a second for QEMU's default downtime of 300 ms.
constexpr uint32_t kQueuePackets = 16384;
constexpr protocol::Duration kShaperPollInterval = std::chrono::milliseconds(2);

}  // namespace

std::vector<std::string> LeavingGuests::follow_tables(const bridge::Steering& steering,
                                                      std::span<const bridge::Link> links) {
  const wire::Ipv4Address address = host_.state.get_address();
  const auto& vms = host_.state.get_tables().get_vms();
  const auto& ports = host_.data_plane->get_ports().get_entries();
  const std::map<int, bridge::SteeringDevice> devices = steering.list_devices();
  std::map<int, Guest> previous_guests = std::exchange(guests_, {});
  const bool is_timer_running = !previous_guests.empty();
  std::vector<std::string> problems;
  for (const bridge::Link& link : links) {
    const auto device = devices.find(link.ifindex);
    if (link.kind != "tun" || device == devices.end() ||
        device->second.role != bridge::kRoleGuest) {
      continue;
    }
    const datapath::VmKey key = {device->second.vni, steering.get_slots()[device->second.slot].mac};
    const auto vm = vms.find({key.vni, key.mac});
    const auto port = ports.find(key);
    auto previous = previous_guests.extract(link.ifindex);
    if (vm != vms.end() && port != ports.end() && link.has_carrier &&
        (vm->second.previous_host_address() == address ||
         (vm->second.host_address() == address && vm->second.next_host_address() != 0))) {
      Guest& guest = guests_[link.ifindex] =
          previous ? std::move(previous.mapped()) : open_guest(link);
      guest.has_left = bridge::load_shared(steering.get_slots()[device->second.slot].location) !=
                       bridge::kResident;
      port->second.port->set_guest_queues(guest.queues);
      if (!guest.error.empty()) {
        problems.push_back(fmt::format("a migration of VM '{}' will lose frames: {}",
                                       vm->second.name(), guest.error));
      }
    } else if (previous) {
      try {
        netlink_.set_queue_length(link.ifindex, previous.mapped().original_queue_length);
      } catch (const std::runtime_error& error) {
        spdlog::debug("{} has gone with its guest: {}", link.name, error.what());
      }
    }
  }
  check_shapers(/*is_poll=*/true);
  if (!is_timer_running && !guests_.empty()) {
    timer_.start(kExitCheckInterval);
  }
  return problems;
}

LeavingGuests::Guest LeavingGuests::open_guest(const bridge::Link& link) {
  Guest guest = {.original_queue_length = link.queue_length};
  try {
    guest.queues = std::make_shared<io::tap::GuestQueues>(link.name);
    guest.queues->set_shaper_backlogged(netlink_.get_shaper_backlog(link.ifindex).has_value());
    netlink_.set_queue_length(link.ifindex, std::max(link.queue_length, kQueuePackets));
  } catch (const std::runtime_error& error) {
    guest.error = error.what();
  }
  return guest;
}

void LeavingGuests::release_exited_guests() {
  for (auto& [ifindex, guest] : guests_) {
    if (guest.has_exited) {
      guest.queues.reset();
    } else if (guest.queues) {
      guest.queues->refresh_header_size();
    }
    guest.has_exited = guest.queues && guest.queues->has_process_exited();
  }
  check_shapers(/*is_poll=*/false);
  if (!guests_.empty()) {
    timer_.start(kExitCheckInterval);
  }
}

void LeavingGuests::check_shapers(bool is_poll) {
  for (const auto& [ifindex, guest] : guests_) {
    if (!guest.queues || (guest.has_left ? !guest.queues->has_frames_in_shaper() : is_poll)) {
      continue;
    }
    try {
      const std::optional<uint64_t> packet_count = netlink_.get_shaper_backlog(ifindex);
      guest.queues->set_shaper_backlogged(packet_count && (*packet_count != 0 || !guest.has_left));
    } catch (const std::runtime_error& error) {
      spdlog::debug("cannot read the shaper of device {}: {}", ifindex, error.what());
    }
    if (guest.has_left && guest.queues->has_frames_in_shaper()) {
      shaper_timer_.start(kShaperPollInterval);
    }
  }
}

}  // namespace overlay::daemon
