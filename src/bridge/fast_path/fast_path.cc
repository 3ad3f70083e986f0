#include "bridge/fast_path/fast_path.h"

#include <bpf/libbpf.h>
#include <fmt/format.h>

#include <atomic>

#include "bridge/fast_path/tunnel_detours.h"

namespace overlay::bridge {
namespace {

constexpr size_t kPolledPeerCount = 4;
constexpr const char* kDisabledReason = "the configuration has fast_path = false";

template <typename Mode>
void store_mode(Mode& field, Mode mode) {
  std::atomic_ref(field).store(mode);
}

}  // namespace

bool FastPath::has_maps(const Steering& steering) {
  return steering.get_receiver_sets() != nullptr;
}

void FastPath::stop_sending(const Steering& steering) {
  if (!has_maps(steering)) {
    return;
  }
  HashMap<wire::Ipv4Address, NextHop> next_hops(steering.get_egress_program(), "next_hop_map");
  for (const auto& [peer, hop] : next_hops.list_entries()) {
    next_hops.remove_entry(peer);
  }
}

FastPath::FastPath(Steering& steering, Netlink& netlink, const Settings& settings)
    : steering_(steering),
      netlink_(netlink),
      settings_(settings),
      modes_(std::static_pointer_cast<FastPathModes>(
          map_array(steering.get_egress_program(), "mode_map", sizeof(FastPathModes)))),
      count_map_(open_map(steering.get_egress_program(), "path_count_map")),
      next_hops_(steering.get_egress_program(), routes_) {}

std::vector<int> FastPath::list_descriptors() const {
  std::vector<int> descriptors = filters_.list_descriptors();
  descriptors.push_back(routes_.get_descriptor());
  return descriptors;
}

void FastPath::set_peers(std::vector<wire::Ipv4Address> sorted_peers) {
  needs_peers_ |= sorted_peers != peers_;
  peers_ = std::move(sorted_peers);
}

void FastPath::set_captured_vms(std::set<AddressKey> vms) {
  // A captured VM's port may have changed too.
  needs_ports_ |= !vms.empty() || !captured_vms_.empty();
  captured_vms_ = std::move(vms);
}

void FastPath::update_paths(std::span<const Link> links) {
  try {
    apply_changes(links);
    host_obstacle_.clear();
  } catch (const std::runtime_error& error) {
    select_slow_path(fmt::format("cannot {}", error.what()));
  }
}

void FastPath::apply_changes(std::span<const Link> links) {
  for (const Routes::Prefix& prefix : routes_.consume_changes()) {
    next_hops_.invalidate_peers(prefix);
  }
  bool have_filters_changed = filters_.read_announced_changes();
  if (std::exchange(needs_poll_, false)) {
    have_filters_changed |= filters_.poll_unannounced_changes();
    next_hops_.invalidate_next_peers(kPolledPeerCount);
  }
  if (have_filters_changed) {
    next_hops_.invalidate_peers({});
  }
  const bool have_devices_changed = needs_devices_ && read_devices(links);
  if (have_filters_changed || needs_devices_ || needs_ports_) {
    select_port_modes(links);
  }
  if (needs_devices_) {
    update_tunnel_detours(steering_, netlink_, links, filters_.get_filters(), *modes_);
  }
  if (have_filters_changed || have_devices_changed || needs_peers_) {
    select_receive_modes();
  }
  if (needs_peers_) {
    next_hops_.set_peers(settings_.is_enabled ? std::span(peers_) : std::span<wire::Ipv4Address>());
  }
  next_hops_.update_entries(
      {.endpoint = settings_.host,
       .lane_port_count = static_cast<uint32_t>(settings_.worker_count * wire::kLaneCount),
       .filters = filters_.get_filters(),
       .queues = queues_,
       .links = links});
  needs_devices_ = needs_peers_ = needs_ports_ = false;
}

bool FastPath::read_devices(std::span<const Link> links) {
  devices_ = steering_.list_devices();
  std::vector<int> ifindexes;
  std::vector<Link> uplinks;
  std::map<int, RouteState> route_states;
  for (const Link& link : links) {
    const auto device = devices_.find(link.ifindex);
    const SteeringRole role = device != devices_.end() ? device->second.role : kRoleOtherPort;
    if (role == kRoleUplink || role == kRoleGuest || role == kRoleTunnel) {
      ifindexes.push_back(link.ifindex);
    }
    if (role == kRoleUplink) {
      uplinks.push_back(link);
    }
    if (role == kRoleUplink || (role == kRoleOtherPort && link.master_ifindex == 0)) {
      route_states[link.ifindex] = {link.is_up, link.has_carrier, link.mtu, link.name,
                                    link.addresses};
    }
  }
  const bool have_queues_changed = queues_.verify_devices(links);
  if (std::exchange(route_states_, route_states) != route_states || have_queues_changed) {
    next_hops_.invalidate_peers({});
  }
  const auto get_identity = [](const Link& link) {
    return std::tie(link.ifindex, link.name, link.master_ifindex);
  };
  const bool have_uplinks_changed =
      !std::ranges::equal(uplinks, uplinks_, {}, get_identity, get_identity);
  uplinks_ = std::move(uplinks);
  return filters_.read_device_filters(netlink_, ifindexes,
                                      static_cast<HookType>(steering_.get_state().hook_type)) ||
         have_uplinks_changed;
}

void FastPath::select_receive_modes() {
  const auto select_mode = [&](bool is_geneve) {
    return settings_.is_enabled ? select_receive_mode(filters_.get_filters(), settings_.host,
                                                      is_geneve, uplinks_, peers_)
                                : Selection<ReceiveMode>{kReceiveSlow, kDisabledReason};
  };
  vxlan_receive_ = select_mode(false);
  geneve_receive_ = select_mode(true);
  store_mode(modes_->vxlan_receive_mode, vxlan_receive_.mode);
  store_mode(modes_->geneve_receive_mode, geneve_receive_.mode);
}

void FastPath::select_port_modes(std::span<const Link> links) {
  std::map<int, const Link*> links_by_ifindex;
  for (const Link& link : links) {
    links_by_ifindex[link.ifindex] = &link;
  }
  port_selections_.clear();
  for (const auto& [ifindex, device] : devices_) {
    const Link* port = links_by_ifindex[ifindex];
    if (device.role != kRoleGuest || device.slot == 0 || port == nullptr) {
      continue;
    }
    const SteeringSlot& slot = steering_.get_slots()[device.slot];
    const Link* bridge = links_by_ifindex[port->master_ifindex];
    const Link* tunnel = links_by_ifindex[static_cast<int>(slot.tunnel_ifindex)];
    Selection<FastPathMode>& selection = port_selections_[device.slot];
    if (!settings_.is_enabled) {
      selection = {kSlowPath, kDisabledReason};
    } else if (bridge == nullptr || tunnel == nullptr) {
      selection = {kSlowPath, "its bridge has no VXLAN device"};
    } else if (captured_vms_.contains({slot.mac, device.vni, 0})) {
      selection = {kSlowPath, "a capture is running"};
    } else {
      selection = select_port_mode(filters_.get_filters(), *bridge, *tunnel, *port);
    }
  }
  for (uint32_t slot = 0; slot < kSlotCount; ++slot) {
    const auto selection = port_selections_.find(slot);
    const FastPathMode mode =
        selection != port_selections_.end() ? selection->second.mode : kSlowPath;
    // A store would take the cache line from every CPU that forwards.
    if (modes_->port_modes[slot] != mode) {
      store_mode(modes_->port_modes[slot], mode);
    }
  }
}

void FastPath::select_slow_path(const std::string& reason) {
  if (std::exchange(host_obstacle_, reason).empty()) {
    modes_->vxlan_receive_mode = modes_->geneve_receive_mode = kReceiveSlow;
    std::ranges::fill(modes_->port_modes, kSlowPath);
    uplinks_.clear();
    route_states_.clear();
  }
  needs_devices_ = needs_poll_ = needs_peers_ = true;
}

void FastPath::extend_bypass(std::chrono::steady_clock::time_point end_time) {
  std::atomic_ref(modes_->bypass_end_ns)
      .store(end_time.time_since_epoch() / std::chrono::nanoseconds(1));
}

FastPathStatus FastPath::get_status() const {
  FastPathStatus status = {.vxlan_receive = vxlan_receive_,
                           .geneve_receive = geneve_receive_,
                           .peer_count = peers_.size()};
  status.slow_peers = next_hops_.get_obstacles();
  if (!host_obstacle_.empty()) {
    status.vxlan_receive = status.geneve_receive = {kReceiveSlow, host_obstacle_};
  }
  for (const auto& [ifindex, device] : steering_.list_devices()) {
    const auto selection = port_selections_.find(device.slot);
    const uint64_t mac = device.role == kRoleGuest ? steering_.get_slots()[device.slot].mac : 0;
    if (mac != 0) {
      status.ports[{mac, device.vni, 0}] =
          host_obstacle_.empty() && selection != port_selections_.end()
              ? selection->second
              : Selection<FastPathMode>{kSlowPath, host_obstacle_};
    }
  }
  return status;
}

FastPathCounts FastPath::get_counts() const {
  std::vector<FastPathCounts> counts_by_cpu(libbpf_num_possible_cpus());
  const uint32_t key = 0;
  common::check_system_call(bpf_map_lookup_elem(count_map_.get(), &key, counts_by_cpu.data()),
                            "read the fast path's counters");
  FastPathCounts total{};
  for (const FastPathCounts& counts : counts_by_cpu) {
    for (size_t index = 0; index < kFastPathCounterCount; ++index) {
      total.counts[index] += counts.counts[index];
    }
  }
  return total;
}

}  // namespace overlay::bridge
