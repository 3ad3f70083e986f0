#include "bridge/fast_path/fast_path.h"

#include <bpf/libbpf.h>
#include <fmt/format.h>

#include <atomic>
#include <bitset>

#include "bridge/fast_path/tunnel_detours.h"
#include "bridge/fragment_risks.h"
#include "bridge/uplink_offloads.h"
#include "bridge/vxlan_network.h"
#include "common/address.h"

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
      fragment_blocks_(std::static_pointer_cast<FragmentBlocks>(
          map_array(steering.get_egress_program(), "block_map", sizeof(FragmentBlocks)))),
      mark_blocks_(std::static_pointer_cast<MarkBlocks>(
          map_array(steering.get_egress_program(), "mark_map", sizeof(MarkBlocks)))),
      count_map_(open_map(steering.get_egress_program(), "path_count_map")),
      next_hops_(steering.get_egress_program(), routes_) {}

std::vector<int> FastPath::list_descriptors() const {
  std::vector<int> descriptors = {filters_.get_nftables_descriptor(),
                                  filters_.get_ipsec_descriptor(), routes_.get_descriptor()};
  std::erase(descriptors, -1);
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

void FastPath::invalidate_devices(const LinkCache::Changes& changes) {
  invalid_devices_.insert(changes.ifindexes.begin(), changes.ifindexes.end());
  unbound_link_time_ = changes.read_time;
}

void FastPath::invalidate_ports(const std::set<int>& ifindexes) {
  invalid_ports_.insert(ifindexes.begin(), ifindexes.end());
  link_read_time_ = unbound_link_time_;
}

void FastPath::add_expected_state(ExpectedDevice& device) const {
  const int ifindex = device.link.ifindex;
  device.tcx_program_counts = filters_.find_tcx_program_counts(ifindex);
  device.transmit_queue_count = queues_.find_queue_count(ifindex);
  if (const auto entry = devices_.find(ifindex);
      entry != devices_.end() && entry->second.role == kRoleTunnel &&
      steering_.get_owner() == kOwnerDaemon && needs_detour(filters_.get_filters(), device.link)) {
    device.static_macs = {kDetourMac, kGroupDetourMac};
  }
}

void FastPath::append_expected_programs(const LinkIndex& links,
                                        std::vector<ExpectedDevice>& devices) const {
  for (const auto& [ifindex, device] : devices_) {
    if (const Link* link = links.find_link(ifindex); link != nullptr && link->is_up) {
      devices.push_back({.link = {.ifindex = ifindex,
                                  .is_up = true,
                                  .has_xdp_program = link->has_xdp_program,
                                  .vxlan = link->vxlan},
                         .tcx_program_counts = filters_.find_tcx_program_counts(ifindex)});
    }
  }
}

void FastPath::update_paths(const LinkIndex& links) {
  try {
    const ChangeFilter::Time start_time = std::chrono::steady_clock::now();
    apply_changes(links);
    change_filter_.set_read_times(link_read_time_, start_time);
    host_obstacle_.clear();
  } catch (const std::runtime_error& error) {
    select_slow_path(fmt::format("cannot {}", error.what()));
  }
}

void FastPath::apply_changes(const LinkIndex& links) {
  for (const Routes::Prefix& prefix : routes_.consume_changes()) {
    next_hops_.invalidate_peers(prefix);
  }
  if (needs_all_devices_) {
    needs_host_devices_ = true;
    for (const Link& link : links.get_links()) {
      invalid_devices_.insert(link.ifindex);
    }
    invalid_ports_.insert(invalid_devices_.begin(), invalid_devices_.end());
  }
  for (const int ifindex : invalid_devices_) {
    needs_ports_ |= filters_.follow_link(ifindex, links.find_link(ifindex));
  }
  bool have_filters_changed = filters_.read_announced_changes();
  if (std::exchange(needs_poll_, false)) {
    have_filters_changed |= filters_.poll_unannounced_changes();
    next_hops_.invalidate_next_peers(kPolledPeerCount);
  }
  if (have_filters_changed) {
    next_hops_.invalidate_obstacles();
  }
  const std::map<int, SteeringDevice> changed_devices = read_ports();
  bool have_devices_changed = needs_host_devices_ && read_host_devices(links);
  have_devices_changed |= read_device_filters(links);
  select_port_modes(links, have_filters_changed || needs_ports_ ? devices_ : changed_devices);
  if (have_filters_changed || needs_all_devices_ ||
      (!invalid_ports_.empty() && may_have_fragment_risks(filters_.get_filters().firewall))) {
    block_fragments(links);
  }
  if (needs_all_devices_) {
    // An earlier process has written the modes of other slots.
    for (uint32_t slot_index = 0; slot_index < kSlotCount; ++slot_index) {
      if (!port_selections_.contains(slot_index)) {
        set_port_mode(slot_index, kSlowPath);
      }
    }
  }
  update_tunnel_detours(steering_, netlink_, links, changed_devices, filters_.get_filters(),
                        *modes_);
  const SteeringOwner owner = steering_.get_owner();
  const bool has_owner_changed = std::exchange(owner_, owner) != owner;
  if (have_filters_changed || have_devices_changed || has_owner_changed || needs_peers_) {
    select_receive_modes();
  }
  if (needs_peers_) {
    next_hops_.set_peers(peers_);
  }
  next_hops_.update_entries(
      {.endpoint = settings_.host,
       .lane_port_count = static_cast<uint32_t>(settings_.worker_count * wire::kLaneCount),
       .dscp_classes = dscp_classes_,
       .is_enabled = settings_.is_enabled,
       .filters = filters_.get_filters(),
       .queues = queues_,
       .links = links.get_links(),
       .uplinks = uplinks_});
  if (const bool has_refused_source = !next_hops_.get_refused_sources().empty();
      std::exchange(has_refused_source_, has_refused_source) != has_refused_source) {
    select_receive_modes();
  }
  block_marks();
  needs_all_devices_ = needs_host_devices_ = needs_peers_ = needs_ports_ = false;
  invalid_devices_.clear();
  invalid_ports_.clear();
}

std::map<int, SteeringDevice> FastPath::read_ports() {
  std::map<int, SteeringDevice> devices;
  for (const int ifindex : invalid_ports_) {
    const auto previous = devices_.extract(ifindex);
    const std::optional<SteeringDevice> device = steering_.find_device(ifindex);
    if (device && (device->role == kRoleGuest || device->role == kRoleTunnel)) {
      devices_[ifindex] = devices[ifindex] = *device;
    }
    if (previous.empty() == devices.contains(ifindex)) {
      invalid_devices_.insert(ifindex);
    }
    if (previous && previous.mapped().role == kRoleGuest &&
        (!device || device->role != kRoleGuest || device->slot != previous.mapped().slot)) {
      port_selections_.erase(previous.mapped().slot);
      set_port_mode(previous.mapped().slot, kSlowPath);
    }
  }
  return devices;
}

bool FastPath::read_device_filters(const LinkIndex& links) {
  std::vector<int> ifindexes;
  for (const int ifindex : invalid_devices_) {
    if (links.find_link(ifindex) != nullptr &&
        (devices_.contains(ifindex) || find_link(uplinks_, ifindex) != nullptr)) {
      ifindexes.push_back(ifindex);
    } else {
      filters_.forget_device(ifindex);
    }
  }
  return filters_.read_device_filters(netlink_, ifindexes,
                                      static_cast<HookType>(steering_.get_state().hook_type));
}

bool FastPath::read_host_devices(const LinkIndex& links) {
  const std::map<int, SteeringDevice> devices = steering_.list_devices();
  std::vector<Link> uplinks;
  std::map<int, RouteState> route_states;
  for (const Link& link : links.get_links()) {
    const auto device = devices.find(link.ifindex);
    const SteeringRole role = device != devices.end() ? device->second.role : kRoleOtherPort;
    if (role == kRoleUplink) {
      uplinks.push_back(link);
      invalid_devices_.insert(link.ifindex);
    }
    if (role == kRoleUplink || (role == kRoleOtherPort && link.master_ifindex == 0)) {
      route_states[link.ifindex] = {link.is_up, link.has_carrier, link.mtu, link.name,
                                    link.addresses};
    }
  }
  std::ranges::sort(uplinks, {}, &Link::ifindex);
  const bool have_queues_changed = queues_.verify_devices(links.get_links());
  if (std::exchange(route_states_, route_states) != route_states || have_queues_changed) {
    next_hops_.invalidate_peers({});
    next_hops_.invalidate_obstacles();
  }
  const auto get_identity = [](const Link& link) {
    return std::tie(link.ifindex, link.name, link.master_ifindex);
  };
  const bool have_uplinks_changed =
      !std::ranges::equal(uplinks, uplinks_, {}, get_identity, get_identity);
  uplinks_ = std::move(uplinks);
  return have_uplinks_changed;
}

void FastPath::select_receive_modes() {
  const auto select_mode = [&](bool is_geneve) {
    return settings_.is_enabled ? select_receive_mode(filters_.get_filters(), settings_.host,
                                                      is_geneve, uplinks_, peers_)
                                : Selection<ReceiveMode>{kReceiveSlow, kDisabledReason};
  };
  vxlan_receive_ = select_mode(false);
  geneve_receive_ = select_mode(true);
  for (Selection<ReceiveMode>* selection : {&vxlan_receive_, &geneve_receive_}) {
    if (const auto& peers = next_hops_.get_refused_sources();
        selection->mode == kReceiveDirect && !peers.empty()) {
      *selection = {
          kReceiveStack,
          fmt::format("rp_filter or a routing rule discards the packets of {} on an uplink",
                      common::format_ipv4(*peers.begin()))};
    }
  }
  store_mode(modes_->vxlan_receive_mode, vxlan_receive_.mode);
  store_mode(modes_->geneve_receive_mode, geneve_receive_.mode);
  // Linux gives the packets that it has decrypted in tunnel mode to the uplink's GRO.
  if (steering_.get_owner() == kOwnerDaemon &&
      std::ranges::any_of(peers_, [&](wire::Ipv4Address peer) {
        return filters_.get_filters().ipsec.protects_vxlan(settings_.host.address, peer);
      })) {
    std::ranges::for_each(uplinks_, turn_off_gro);
  }
}

void FastPath::select_port_modes(const LinkIndex& links,
                                 const std::map<int, SteeringDevice>& devices) {
  for (const auto& [ifindex, device] : devices) {
    const Link* port = links.find_link(ifindex);
    if (device.role != kRoleGuest || device.slot == 0 || port == nullptr) {
      continue;
    }
    const SteeringSlot& slot = steering_.get_slots()[device.slot];
    const Link* bridge = links.find_link(port->master_ifindex);
    const Link* tunnel = links.find_link(static_cast<int>(slot.tunnel_ifindex));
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
    set_port_mode(device.slot, selection.mode);
  }
}

void FastPath::block_fragments(const LinkIndex& links) {
  std::vector<NetworkPort> ports;
  for (const auto& [ifindex, device] : devices_) {
    const Link* port = device.role == kRoleGuest ? links.find_link(ifindex) : nullptr;
    const Link* bridge = port != nullptr ? links.find_link(port->master_ifindex) : nullptr;
    if (bridge == nullptr) {
      continue;
    }
    ports.push_back({device.vni, bridge, port});
    if (const Link* tunnel =
            links.find_link(static_cast<int>(steering_.get_slots()[device.slot].tunnel_ifindex))) {
      ports.push_back({device.vni, bridge, tunnel});
    }
  }
  const HostFilters& filters = filters_.get_filters();
  FragmentRisks risks = find_fragment_risks(filters.firewall, filters.has_bridge_netfilter, ports);
  std::bitset<kSlotCount> is_blocked;
  for (const auto& [ifindex, device] : devices_) {
    if (device.role == kRoleGuest && risks.vnis.contains(device.vni)) {
      is_blocked.set(device.slot);
    }
  }
  for (uint32_t slot_index = 0; slot_index < kSlotCount; ++slot_index) {
    if (fragment_blocks_->is_blocked[slot_index] != is_blocked[slot_index]) {
      store_mode<bool>(fragment_blocks_->is_blocked[slot_index], is_blocked[slot_index]);
    }
  }
  fragment_problems_ = std::move(risks.problems);
  if (!risks.vnis.empty()) {
    fragment_problems_.push_back(
        fmt::format("the bridges of {} networks drop all fragments until then", risks.vnis.size()));
  }
}

void FastPath::block_marks() {
  std::array<io::MarkTest, std::extent_v<decltype(MarkBlocks::tests)>> tests{};
  size_t count = 0;
  for (const io::MarkTest& test : next_hops_.list_restricted_marks()) {
    // The last entry also covers the tests that do not fit.
    tests[std::min(count, tests.size() - 1)] =
        count < tests.size() ? test : io::MarkTest{tests.back().mask | test.mask, 0};
    ++count;
  }
  for (size_t index = 0; index < tests.size(); ++index) {
    if (mark_blocks_->tests[index] != tests[index]) {
      std::atomic_ref(mark_blocks_->tests[index]).store(tests[index]);
      earlier_mark_drop_count_ = get_mark_drop_count();
    }
  }
}

std::vector<std::string> FastPath::list_problems() const {
  std::vector<std::string> problems = fragment_problems_;
  // Many hosts have such rules, but no frame with their marks.
  if (const io::MarkTest test = mark_blocks_->tests[0];
      test.mask != 0 && get_mark_drop_count() != earlier_mark_drop_count_) {
    problems.push_back(fmt::format(
        "marked frames for other hosts are dropped, because a routing rule, the firewall or IPsec "
        "discards or protects tunnel packets by a mark such as {:#x}/{:#x}, which overlayd cannot "
        "pass on",
        test.value, test.mask));
  }
  return problems;
}

uint64_t FastPath::get_mark_drop_count() const {
  return std::atomic_ref(mark_blocks_->drop_count).load();
}

uint64_t FastPath::get_fragment_drop_count() const {
  return std::atomic_ref(fragment_blocks_->drop_count).load();
}

void FastPath::set_port_mode(uint32_t slot_index, FastPathMode mode) {
  // A store would take the cache line from every CPU that forwards.
  if (modes_->port_modes[slot_index] != mode) {
    store_mode(modes_->port_modes[slot_index], mode);
  }
}

void FastPath::select_slow_path(const std::string& reason) {
  if (std::exchange(host_obstacle_, reason).empty()) {
    modes_->vxlan_receive_mode = modes_->geneve_receive_mode = kReceiveSlow;
    std::ranges::fill(modes_->port_modes, kSlowPath);
    uplinks_.clear();
    route_states_.clear();
  }
  needs_all_devices_ = needs_poll_ = needs_peers_ = true;
}

void FastPath::extend_bypass(std::chrono::steady_clock::time_point end_time) {
  change_filter_.set_bypass_end(end_time);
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
