#include "daemon/migration/migration_queue_manager.h"

#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include <algorithm>

#include "bridge/port_identity.h"
#include "bridge/residency.h"
#include "bridge/vxlan_network.h"
#include "io/filter_redirects.h"
#include "protocol/migration/move_timer.h"

namespace overlay::daemon {
namespace {

/// For a hypervisor that closes its device without exiting.
constexpr protocol::Duration kExitCheckInterval = std::chrono::seconds(1);
/// After a hypervisor's exit, for the frames that are on their way to its device. Until its
/// release, the device keeps its name, and the guest's next port from being identified.
constexpr protocol::Duration kReleaseDelay = std::chrono::milliseconds(10);
/// Holds 50,000 packets a second for QEMU's default downtime of 300 ms.
constexpr uint32_t kQueuePackets = 16384;
/// The new host writes the old host's queue and the frames that the senders have held at once.
/// Linux accepts no longer queue.
constexpr uint32_t kArrivalQueuePackets = 32767;
/// For a backlog that overlayd delivers at once, as after a stall or a peer's move.
constexpr uint32_t kMinQueuePackets = 8192;
/// Each change takes the control thread about a millisecond.
constexpr int kMaxChangeCount = 32;
/// For the frames that are still on their way when a move ends.
constexpr protocol::Duration kQueueRestoreDelay = std::chrono::seconds(1);
constexpr protocol::Duration kShaperPollInterval = std::chrono::milliseconds(2);

bool has_move(const schema::Vm& vm) {
  return vm.previous_host_address() != 0 || vm.next_host_address() != 0;
}

/// Linux discards the frames beyond a TAP device's new queue length.
bool is_queue_empty(const bridge::Link& link) {
  try {
    if (!link.has_carrier) {
      return true;
    }
    // A busy guest's queue is empty only now and then.
    constexpr int kSampleCount = 1000;
    const io::tap::GuestQueues queues(link.name);
    int sample_count = 0;
    while (sample_count < kSampleCount && queues.has_frames()) {
      ++sample_count;
    }
    return sample_count < kSampleCount;
  } catch (const std::runtime_error& error) {
    spdlog::debug("cannot read the queue of {}: {}", link.name, error.what());
    return false;
  }
}

}  // namespace

std::vector<std::string> MigrationQueueManager::follow_tables(bridge::Steering& steering,
                                                              const bridge::LinkIndex& index,
                                                              std::set<int> changed_ifindexes) {
  const std::span<const bridge::Link> links = index.get_links();
  const wire::Ipv4Address address = host_.state.get_address();
  const auto& vms = host_.state.get_tables().get_vms();
  const auto& ports = host_.data_plane->get_ports().get_entries();
  std::map<int, Guest> previous_guests = std::exchange(guests_, {});
  const bool is_timer_running = !previous_guests.empty();
  restore_saved_shapers();
  std::vector<std::string> problems;
  std::set<int> moving_ifindexes;
  std::set<datapath::VmKey> leaving_vms;
  int change_count = 0;
  changed_ifindexes.merge(std::exchange(unsettled_ports_, {}));
  for (const int ifindex : changed_ifindexes) {
    firewall_ports_.erase(ifindex);
  }
  for (const int ifindex : changed_ifindexes) {
    const std::optional<bridge::SteeringDevice> device = steering.find_device(ifindex);
    if (!device || device->role != bridge::kRoleGuest || index.find_link(ifindex) == nullptr) {
      continue;
    }
    const bridge::Link& port_link = *index.find_link(ifindex);
    const std::vector<const bridge::Link*> taps = list_guest_taps(links, port_link);
    if (taps.empty()) {
      continue;
    }
    const datapath::VmKey key = {device->vni, steering.get_slots()[device->slot].mac};
    const auto own_tap =
        std::ranges::find(taps, bridge::get_port_address(key.mac), &bridge::Link::mac);
    const bridge::Link& link = own_tap != taps.end() ? **own_tap : *taps.front();
    const auto vm = vms.find({key.vni, key.mac});
    const auto port = ports.find(key);
    auto previous = previous_guests.extract(link.ifindex);
    const bool is_identified = vm != vms.end() && port != ports.end();
    const bool is_moving = is_identified && has_move(vm->second);
    const bool is_leaving =
        is_moving &&
        (vm->second.previous_host_address() == address ||
         (vm->second.host_address() == address && vm->second.next_host_address() != 0));
    const bool has_short_queue = is_identified && &link == &port_link &&
                                 link.queue_length < kMinQueuePackets &&
                                 steering.get_owner() == bridge::kOwnerDaemon;
    if (is_moving || has_short_queue) {
      unsettled_ports_.insert(ifindex);
    }
    if (taps.size() > 1 && own_tap == taps.end()) {
      if (is_leaving) {
        problems.push_back(fmt::format(
            "a migration of VM '{}' will lose frames: the bridge behind port {} has {} TAP "
            "devices, and none has the VM's fe address",
            vm->second.name(), port_link.name, taps.size()));
      }
      continue;
    }
    if (&link != &port_link) {
      firewall_ports_[link.ifindex] = port_link.ifindex;
    }
    try {
      if (is_moving) {
        moving_ifindexes.insert({link.ifindex, port_link.ifindex});
        raise_queue(steering, link, is_leaving ? kQueuePackets : kArrivalQueuePackets);
      } else if (has_short_queue && change_count < kMaxChangeCount &&
                 netlink_.get_shaper_backlog(link.ifindex).value_or(0) == 0) {
        ++change_count;
        set_queue_length(steering, link.ifindex, kMinQueuePackets);
      }
    } catch (const std::runtime_error& error) {
      problems.push_back(
          fmt::format("cannot change the queue length of port {}: {}", link.name, error.what()));
    }
    if (is_identified && !is_leaving) {
      exited_vms_.erase(key);
    }
    if (is_leaving && link.has_carrier) {
      Guest& guest = guests_[link.ifindex] =
          previous ? std::move(previous.mapped()) : open_guest(key, link);
      if (exited_vms_.contains(key) && vm->second.host_address() == address) {
        follow_restart(guest, link, steering.get_slots()[device->slot]);
      }
      if (!guest.has_left) {
        read_shapers(link, links, guest);
      }
      guest.has_left =
          bridge::load_shared(steering.get_slots()[device->slot].location) < bridge::kArrived;
      port->second.port->set_guest_queues(guest.queues);
      leaving_vms.insert(key);
      if (!guest.error.empty()) {
        problems.push_back(fmt::format("a migration of VM '{}' will lose frames: {}",
                                       vm->second.name(), guest.error));
      }
    }
  }
  for (const auto& [key, entry] : ports) {
    if (!leaving_vms.contains(key)) {
      entry.port->set_guest_queues({});
    }
  }
  std::erase_if(exited_vms_, [&](datapath::VmKey key) { return !ports.contains(key); });
  host_.inherited_guest_queues.clear();
  std::erase_if(host_.guest_queues, [](const auto& entry) { return entry.second.expired(); });
  std::erase_if(raised_queues_,
                [&](const auto& entry) { return index.find_link(entry.first) == nullptr; });
  end_arrivals(moving_ifindexes);
  restore_oldest_queue(steering, links);
  check_shapers(/*is_poll=*/true);
  if (!is_timer_running && !guests_.empty()) {
    timer_.start(kExitCheckInterval);
  }
  return problems;
}

void MigrationQueueManager::restore_saved_shapers() {
  if (!std::exchange(has_restored_shapers_, true)) {
    io::ShaperOverride::restore_saved_shapers(runtime_directory_);
  }
}

std::shared_ptr<io::ShaperOverride> MigrationQueueManager::override_shaper(int ifindex) {
  restore_saved_shapers();
  std::erase_if(shaper_overrides_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<io::ShaperOverride> shaper_override = shaper_overrides_[ifindex].lock();
  if (!shaper_override) {
    shaper_overrides_[ifindex] = shaper_override =
        std::make_shared<io::ShaperOverride>(ifindex, runtime_directory_);
  }
  return shaper_override;
}

void MigrationQueueManager::on_guest_arrival(int port_ifindex) {
  std::vector<int> ifindexes = {port_ifindex};
  for (const auto& [tap_ifindex, firewall_port_ifindex] : firewall_ports_) {
    if (firewall_port_ifindex == port_ifindex) {
      ifindexes.push_back(tap_ifindex);
    }
  }
  for (const int ifindex : ifindexes) {
    try {
      if (netlink_.get_shaper_backlog(ifindex)) {
        arrivals_[ifindex] = {std::chrono::steady_clock::now(), override_shaper(ifindex)};
      }
    } catch (const std::runtime_error& error) {
      spdlog::warn("cannot lift the shaper of device {}: {}", ifindex, error.what());
    }
  }
}

void MigrationQueueManager::end_arrivals(const std::set<int>& moving_ifindexes) {
  std::erase_if(arrivals_, [&](const auto& entry) {
    return std::chrono::steady_clock::now() - entry.second.time >
           kQueueRestoreDelay + (moving_ifindexes.contains(entry.first) ? protocol::kMoveTimeout
                                                                        : protocol::Duration{});
  });
}

void MigrationQueueManager::raise_queue(bridge::Steering& steering, const bridge::Link& link,
                                        uint32_t min_length) {
  if (link.queue_length < min_length) {
    raised_queues_.try_emplace(link.ifindex, RaisedQueue{.original_length = std::max(
                                                             link.queue_length, kMinQueuePackets)});
    set_queue_length(steering, link.ifindex, min_length);
  }
  if (const auto raised = raised_queues_.find(link.ifindex); raised != raised_queues_.end()) {
    raised->second.last_move_time = std::chrono::steady_clock::now();
  }
}

void MigrationQueueManager::restore_oldest_queue(bridge::Steering& steering,
                                                 std::span<const bridge::Link> links) {
  const auto now = std::chrono::steady_clock::now();
  const auto oldest = std::ranges::min_element(
      raised_queues_, {}, [](const auto& entry) { return entry.second.last_move_time; });
  if (oldest == raised_queues_.end() || now - oldest->second.last_move_time < kQueueRestoreDelay) {
    return;
  }
  oldest->second.last_move_time = now;
  const bridge::Link& link = *find_link(links, oldest->first);
  try {
    if (is_queue_empty(link) &&
        set_queue_length(steering, link.ifindex, oldest->second.original_length)) {
      raised_queues_.erase(oldest);
    }
  } catch (const std::runtime_error& error) {
    spdlog::debug("cannot restore the queue length of {}: {}", link.name, error.what());
  }
}

bool MigrationQueueManager::set_queue_length(bridge::Steering& steering, int ifindex,
                                             uint32_t length) {
  if (!port_queues_) {
    port_queues_ = std::make_unique<bridge::PortQueues>(netlink_, steering);
  }
  const auto port = firewall_ports_.find(ifindex);
  try {
    return port_queues_->set_queue_length(port != firewall_ports_.end() ? port->second : ifindex,
                                          ifindex, length);
  } catch (const std::runtime_error&) {
    // Its device may have been deleted.
    port_queues_.reset();
    throw;
  }
}

MigrationQueueManager::Guest MigrationQueueManager::open_guest(datapath::VmKey vm,
                                                               const bridge::Link& link) {
  Guest guest = {.vm = vm};
  try {
    if (auto inherited = host_.inherited_guest_queues.extract(link.ifindex)) {
      auto& [interface, descriptors] = inherited.mapped();
      guest.queues = std::make_shared<io::tap::GuestQueues>(interface, std::move(descriptors));
    } else {
      guest.queues = std::make_shared<io::tap::GuestQueues>(link.name);
    }
    host_.guest_queues[link.ifindex] = guest.queues;
    watch_exit(guest);
  } catch (const std::runtime_error& error) {
    guest.error = error.what();
  }
  return guest;
}

void MigrationQueueManager::read_shapers(const bridge::Link& link,
                                         std::span<const bridge::Link> links, Guest& guest) {
  try {
    guest.ifb_ifindexes = io::list_redirect_targets(link.ifindex);
    const auto port = firewall_ports_.find(link.ifindex);
    if (port != firewall_ports_.end()) {
      guest.ifb_ifindexes.merge(io::list_redirect_targets(port->second));
    }
    std::erase_if(guest.ifb_ifindexes, [&](int ifindex) {
      const bridge::Link* target = find_link(links, ifindex);
      return target == nullptr || target->kind != "ifb";
    });
    if (port != firewall_ports_.end()) {
      guest.ifb_ifindexes.insert(port->second);
    }
    if (guest.queues) {
      guest.queues->set_shaper_backlogged(get_shaper_backlog(link.ifindex, guest).has_value());
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot read the shapers of {}: {}", link.name, error.what());
  }
}

std::optional<uint64_t> MigrationQueueManager::get_shaper_backlog(int ifindex, const Guest& guest) {
  std::optional<uint64_t> packet_count = netlink_.get_shaper_backlog(ifindex);
  for (const int ifb_ifindex : guest.ifb_ifindexes) {
    packet_count = std::max(packet_count, netlink_.get_shaper_backlog(ifb_ifindex));
  }
  return packet_count;
}

void MigrationQueueManager::follow_restart(Guest& guest, const bridge::Link& link,
                                           bridge::SteeringSlot& slot) {
  if (!guest.queues) {
    // The carrier may be that of the previous guest, so a failure is no problem to report.
    guest = open_guest(guest.vm, link);
    guest.error.clear();
  }
  if (guest.queues && !guest.release_time) {
    exited_vms_.erase(guest.vm);
    // As the classifier does at the guest's first frame.
    bridge::GuestLocation expected = bridge::kArriving;
    std::atomic_ref(slot.location).compare_exchange_strong(expected, bridge::kArrived);
  }
}

void MigrationQueueManager::watch_exit(Guest& guest) {
  const pid_t pid = guest.queues->get_holder_pid();
  if (pid == 0 || (guest.exit_watch && guest.exit_watch->pid == pid)) {
    return;
  }
  guest.exit_watch.reset();
  if (common::FileDescriptor pidfd(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0))); pidfd) {
    io::Poller::Watch watch = loop_.watch_descriptor(
        pidfd.get(), [this] { timer_.start(protocol::Duration()); }, io::Poller::Trigger::kEdge);
    guest.exit_watch =
        std::make_unique<ExitWatch>(ExitWatch{pid, std::move(pidfd), std::move(watch)});
  }
}

void MigrationQueueManager::leave_bridge(datapath::VmKey vm) {
  const auto& ports = host_.data_plane->get_ports().get_entries();
  if (const auto entry = ports.find(vm); entry != ports.end() && entry->second.port->bridge) {
    host_.data_plane->run_on_worker(entry->second.worker_index,
                                    [&](Worker&) { entry->second.port->bridge->leave_bridge(); });
    // No worker writes to the relay after its present batch.
    host_.data_plane->run_on_workers([](Worker&) {});
  }
}

void MigrationQueueManager::release_device(Guest& guest) {
  DataPlane& data_plane = *host_.data_plane;
  const auto& ports = data_plane.get_ports().get_entries();
  if (const auto entry = ports.find(guest.vm); entry != ports.end()) {
    // That worker answers the new host's pull, which must not run between the two steps.
    data_plane.run_on_worker(entry->second.worker_index, [&](Worker&) {
      datapath::ReceiveQueue::Frames frames;
      for (const datapath::OwnedFrame& frame : entry->second.port->take_unread_frames()) {
        frames.push_back({get_monotonic_time(), {frame.begin(), frame.end()}});
      }
      data_plane.get_receive_queues().get_or_create(guest.vm)->prepend_frames(std::move(frames));
    });
  }
  guest.queues.reset();
  guest.exit_watch.reset();
}

void MigrationQueueManager::release_exited_guests() {
  if (is_paused_()) {
    timer_.start(kReleaseDelay);
    return;
  }
  const auto now = std::chrono::steady_clock::now();
  protocol::Duration interval = kExitCheckInterval;
  for (auto& [ifindex, guest] : guests_) {
    if (guest.queues && !guest.release_time) {
      guest.queues->refresh_header_size();
      if (guest.queues->is_open_in_other_process()) {
        watch_exit(guest);
        continue;
      }
      if (!guest.has_left) {
        exited_vms_.insert(guest.vm);
      }
      leave_bridge(guest.vm);
      guest.has_left = true;
      guest.release_time = std::chrono::steady_clock::now() + kReleaseDelay;
    } else if (guest.queues && now >= *guest.release_time &&
               !guest.queues->has_frames_in_shaper()) {
      release_device(guest);
    }
    interval = guest.queues ? kReleaseDelay : interval;
  }
  check_shapers(/*is_poll=*/false);
  if (!guests_.empty()) {
    timer_.start(interval);
  }
}

void MigrationQueueManager::check_shapers(bool is_poll) {
  for (auto& [ifindex, guest] : guests_) {
    if (!guest.queues || (guest.has_left ? !guest.queues->has_frames_in_shaper() : is_poll)) {
      guest.shaper_overrides.clear();
      continue;
    }
    try {
      const std::optional<uint64_t> packet_count = get_shaper_backlog(ifindex, guest);
      const bool is_empty = guest.has_left && packet_count == 0;
      // A frame that has left an ifb device's qdisc is still on its way to the relay.
      const bool is_drained =
          (std::exchange(guest.were_shapers_empty, is_empty) || guest.ifb_ifindexes.empty()) &&
          is_empty;
      guest.queues->set_shaper_backlogged(packet_count && !is_drained);
      if (!guest.has_left || !guest.queues->has_frames_in_shaper()) {
        guest.shaper_overrides.clear();
      } else if (guest.shaper_overrides.empty()) {
        guest.shaper_overrides.push_back(override_shaper(ifindex));
        for (const int ifb_ifindex : guest.ifb_ifindexes) {
          guest.shaper_overrides.push_back(override_shaper(ifb_ifindex));
        }
      }
    } catch (const std::runtime_error& error) {
      spdlog::debug("cannot read the shaper of device {}: {}", ifindex, error.what());
    }
    if (guest.has_left && guest.queues->has_frames_in_shaper()) {
      guest.queues->start_shaper_timeout();
      shaper_timer_.start(kShaperPollInterval);
    }
  }
}

}  // namespace overlay::daemon
