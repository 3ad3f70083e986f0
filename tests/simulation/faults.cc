#include "tests/simulation/faults.h"

#include "protocol/transport/path_messages.h"

namespace overlay::simulation {
namespace {

using protocol::Rollout;

constexpr wire::FormatSet kVxlanOnly = wire::to_set(wire::kVxlan);
constexpr wire::FormatSet kGeneveOnly = wire::to_set(wire::kGeneve);

/// Most faults hit the ends of the first flow, so that they overlap.
const FlowSpec& draw_flow(World& world) {
  Random& random = world.scheduler.random;
  return random.draw_chance(0.6) ? world.fleet.flows.front()
                                 : random.draw_element(world.fleet.flows);
}

int draw_host(World& world) {
  Random& random = world.scheduler.random;
  const FlowSpec& flow = draw_flow(world);
  const int vm = random.draw_choice(
      {flow.source_vm, flow.source_vm, flow.destination_vm, flow.destination_vm, kBroadcast});
  const int host = vm == kBroadcast ? kNoHost : world.guests[vm]->get_host();
  return host != kNoHost ? host : random.draw_integer(0, world.fleet.get_host_count() - 1);
}

int draw_vm(World& world) {
  return world.scheduler.random.draw_integer(0, world.fleet.vms.size() - 1);
}

/// Two different hosts, usually the ends of a flow.
std::pair<int, int> draw_pair(World& world) {
  Random& random = world.scheduler.random;
  const FlowSpec& flow = draw_flow(world);
  int source = world.guests[flow.source_vm]->get_host();
  int destination =
      flow.destination_vm == kBroadcast ? kNoHost : world.guests[flow.destination_vm]->get_host();
  while (source == destination || source == kNoHost || destination == kNoHost) {
    source = draw_host(world);
    destination = draw_host(world);
  }
  world.start_bursts(source);
  return random.draw_chance(0.3) ? std::pair(destination, source) : std::pair(source, destination);
}

/// Half of all faults outlast a lease.
Duration draw_fault_duration(World& world) {
  Random& random = world.scheduler.random;
  return random.draw_chance(0.5) ? random.draw_duration(1ms, 3s)
                                 : random.draw_duration(3s, kMaxFaultDuration);
}

wire::FormatSet draw_build(World& world, double other_build_share) {
  if (!world.scheduler.random.draw_chance(other_build_share)) {
    return wire::kAllFormats;
  }
  return world.controller.get_rollout().is_finalized ? kGeneveOnly : kVxlanOnly;
}

bool has_unmanaged_host(const World& world) {
  return !world.controller.get_rollout().hosts.begin()->second.is_managed;
}

/// Applies `change(1)` now and `change(-1)` after `duration`.
void change_temporarily(World& world, Duration duration, const std::function<void(int)>& change) {
  change(1);
  world.record_connectivity();
  world.scheduler.run_after(duration, [&world, change] {
    change(-1);
    world.record_connectivity();
  });
}

void change_fleet_stage(World& world) {
  const auto stage = static_cast<schema::Stage>(
      world.scheduler.random.draw_choice({0, 1, 1, 2, 2, 2, 3, 4, 4, 4}));
  world.scheduler.trace("target: stage {}", static_cast<int>(stage));
  world.controller.change_rollout([&](Rollout& rollout) { rollout.set_fleet_target(stage); });
}

void set_host_target(World& world, int host, schema::Stage stage) {
  const std::string name = Controller::get_host_name(host);
  world.controller.change_rollout([&](Rollout& rollout) { rollout.set_target({&name, 1}, stage); });
}

/// Commands for one host, reversed faster than its paths drain.
void toggle_host_stage(World& world) {
  Random& random = world.scheduler.random;
  const int host = draw_host(world);
  Duration delay{};
  for (int remaining = random.draw_integer(1, 5); remaining > 0; --remaining) {
    const auto stage =
        static_cast<schema::Stage>(remaining % 2 == 0 ? random.draw_integer(0, 1) : 2);
    world.scheduler.run_after(delay,
                              [&world, host, stage] { set_host_target(world, host, stage); });
    delay += random.draw_duration(1ms, 500ms);
  }
}

void finalize_rollout(World& world) {
  // The operator removes every VXLAN-only binary first.
  if (std::ranges::none_of(
          world.hosts, [](const auto& host) { return host->get_build_formats() == kVxlanOnly; })) {
    world.controller.change_rollout([](Rollout& rollout) { rollout.finalize(); });
  }
}

enum class Crash : uint8_t { kKill, kPowerLoss, kOtherBuild, kStaleDisk, kEmptyDisk };

template <Crash kCrash>
void restart_host(World& world) {
  Random& random = world.scheduler.random;
  const int index = draw_host(world);
  Host& host = *world.hosts[index];
  if (!host.has_process()) {
    return;
  }
  if (kCrash == Crash::kKill || random.draw_chance(kCrash == Crash::kPowerLoss ? 0 : 0.7)) {
    host.kill_process();
  } else {
    host.lose_power();
    world.history.hosts[index].last_reboot_time = world.scheduler.now();
  }
  if (kCrash == Crash::kStaleDisk) {
    host.revert_disk();
  } else if (kCrash == Crash::kEmptyDisk) {
    host.erase_disk();
  }
  if (random.draw_chance(0.4)) {
    world.controller.disconnect_host(index, draw_fault_duration(world));
  }
  const Duration downtime =
      random.draw_chance(0.7) ? random.draw_duration(100us, 100ms) : draw_fault_duration(world);
  world.scheduler.run_after(downtime, [&world, &host] {
    host.start_process(draw_build(world, kCrash == Crash::kOtherBuild ? 0.8 : 0));
  });
}

void pause_if_running(World& world, int index, Duration duration) {
  Host& host = *world.hosts[index];
  if (host.has_process() && !host.is_suspended()) {
    world.scheduler.trace("h{} pauses", index);
    host.pause_process(duration);
  }
}

void pause_host(World& world) {
  const int index = draw_host(world);
  world.start_bursts(index);
  const Duration duration = draw_fault_duration(world);
  world.scheduler.run_after(
      world.scheduler.random.draw_duration(100ns, 20ms),
      [&world, index, duration] { pause_if_running(world, index, duration); });
}

/// A sender pauses with a grant unread, and the receiver gives up Geneve meanwhile.
void pause_before_grant(World& world) {
  world.underlay.run_after_message(wire::MessageType::kLeaseReply, [&world](int receiver,
                                                                            int sender) {
    pause_if_running(world, sender, world.scheduler.random.draw_duration(2s, kMaxFaultDuration));
    set_host_target(world, receiver, schema::STAGE_LEGACY);
  });
}

void hand_over_busy_host(World& world) {
  const int index = draw_host(world);
  world.start_bursts(index);
  world.scheduler.run_after(world.scheduler.random.draw_duration(10us, 20ms), [&world, index] {
    const wire::FormatSet build_formats = draw_build(world, 0.4);
    hand_over_host(world, index, build_formats, world.scheduler.random.draw_chance(0.2));
  });
}

void fill_disk(World& world) {
  Host& host = *world.hosts[draw_host(world)];
  host.fill_disk(draw_fault_duration(world));
}

void block_formats(World& world, std::pair<int, int> pair, wire::FormatSet formats) {
  const bool is_two_way = world.scheduler.random.draw_chance(0.5);
  change_temporarily(
      world, draw_fault_duration(world), [&world, pair, is_two_way, formats](int step) {
        world.scheduler.trace("block h{}>h{}, both ways {}, formats {}: {:+}", pair.first,
                              pair.second, is_two_way, formats, step);
        for (wire::Format format : wire::kFormats) {
          if (wire::has_format(formats, format)) {
            world.underlay.get_link(pair.first, pair.second).block_counts[format] += step;
            world.underlay.get_link(pair.second, pair.first).block_counts[format] +=
                is_two_way ? step : 0;
          }
        }
      });
}

void partition_pair(World& world) { block_formats(world, draw_pair(world), wire::kAllFormats); }

void filter_port(World& world) {
  const wire::FormatSet formats =
      world.scheduler.random.draw_choice({kVxlanOnly, kGeneveOnly, kGeneveOnly});
  block_formats(world, draw_pair(world), formats);
}

/// Runs `action` on the hosts of a flow that is busy enough to reach the heartbeat's frame count.
void run_under_busy_flow(World& world, const std::function<void(std::pair<int, int>)>& action) {
  Random& random = world.scheduler.random;
  const FlowSpec& flow = draw_flow(world);
  const int source = world.guests[flow.source_vm]->get_host();
  const int destination = flow.destination_vm == kBroadcast
                              ? draw_host(world)
                              : world.guests[flow.destination_vm]->get_host();
  if (source == destination || source == kNoHost || destination == kNoHost) {
    return;
  }
  // More of these flows could fill the hold memory, and the simulation does not cover overload.
  const Instant now = world.scheduler.now();
  std::erase_if(world.busy_flow_times, [&](Instant time) { return now - time > 9s; });
  if (world.busy_flow_times.size() == 2) {
    return;
  }
  world.busy_flow_times.push_back(now);
  const Duration interval = random.draw_duration(500us, 5ms);
  world.guests[flow.source_vm]->send_frames(&flow - world.fleet.flows.data(), 800, interval);
  world.scheduler.run_after(random.draw_duration(1ms, 200 * interval),
                            std::bind_front(action, std::pair(source, destination)));
}

void filter_busy_port(World& world) {
  run_under_busy_flow(world, [&world](std::pair<int, int> pair) {
    block_formats(world, pair, world.scheduler.random.draw_choice({kVxlanOnly, kGeneveOnly}));
  });
}

/// A receiver restarts just after a fence, while frames sent before the filter are in flight.
void restart_after_fence(World& world) {
  run_under_busy_flow(world, [&world](std::pair<int, int> pair) {
    change_temporarily(world, 5ms, [&world, pair](int step) {
      for (Route& route : world.underlay.get_link(pair.first, pair.second).routes) {
        route.extra_delay = step > 0 ? 1950ms : Duration{};
      }
      if (step < 0) {
        block_formats(world, pair, world.scheduler.random.draw_choice({kVxlanOnly, kGeneveOnly}));
      }
    });
    world.underlay.run_after_message(protocol::kPathFenceReply, [&world](int receiver, int) {
      world.scheduler.run_after(world.scheduler.random.draw_duration(1ms, 1s), [&world, receiver] {
        if (Host& host = *world.hosts[receiver]; host.has_process()) {
          host.kill_process();
          host.start_process(wire::kAllFormats);
        }
      });
    });
  });
}

void delay_routes(World& world, std::pair<int, int> pair) {
  Random& random = world.scheduler.random;
  const int route_mask = random.draw_integer(1, (1 << kRouteCount) - 1);
  // With the base delay and the jitter, the longest stays within the packet lifetime.
  const Duration delay = random.draw_chance(0.1) ? 1950ms : random.draw_duration(20ms, 800ms);
  change_temporarily(
      world, draw_fault_duration(world), [&world, pair, route_mask, delay](int step) {
        world.scheduler.trace("delay h{}>h{} routes {:03b} by {:.3f}: {:+}", pair.first,
                              pair.second, route_mask, to_seconds(delay), step);
        for (int route = 0; route < kRouteCount; ++route) {
          if ((route_mask >> route & 1) != 0) {
            world.underlay.get_link(pair.first, pair.second).routes[route].extra_delay =
                step > 0 ? delay : Duration{};
          }
        }
      });
}

void raise_delay(World& world) { delay_routes(world, draw_pair(world)); }

/// One tunnel port is slower than the packet lifetime, often while the sender switches from it.
void delay_port(World& world) {
  // Only time can drain an unmanaged host's paths.
  if (world.fleet.hosts[0].starts_unmanaged) {
    return;
  }
  Random& random = world.scheduler.random;
  const std::pair<int, int> pair = draw_pair(world);
  const wire::Format format = random.draw_element(wire::kFormats);
  const Duration delay = random.draw_duration(2100ms, 4s);
  change_temporarily(world, draw_fault_duration(world), [&world, pair, format, delay](int step) {
    world.scheduler.trace("delay h{}>h{} {} by {:.3f}: {:+}", pair.first, pair.second,
                          wire::kFormatInfo[format].name, to_seconds(delay), step);
    world.underlay.get_link(pair.first, pair.second).format_delays[format] =
        step > 0 ? delay : Duration{};
  });
  if (random.draw_chance(0.5)) {
    const auto stage = random.draw_choice({schema::STAGE_EXPANDED, schema::STAGE_SWITCHED});
    world.scheduler.run_after(random.draw_duration(1ms, 1s),
                              [&world, pair, stage] { set_host_target(world, pair.first, stage); });
  }
}

/// One of a link's routes discards everything. It is never the route of most source ports.
void black_hole_route(World& world) {
  const std::pair<int, int> pair = draw_pair(world);
  Link& link = world.underlay.get_link(pair.first, pair.second);
  const int route = world.scheduler.random.draw_integer(0, kRouteCount - 1);
  const auto carries_most_ports = [&](const auto& paths) {
    return 2 * std::ranges::count(paths, route, &Link::Path::route) > std::ssize(paths);
  };
  if (link.dead_route || std::ranges::any_of(link.paths, carries_most_ports) ||
      world.fleet.hosts[0].starts_unmanaged) {
    return;
  }
  change_temporarily(world, draw_fault_duration(world), [&world, &link, pair, route](int step) {
    world.scheduler.trace("black hole h{}>h{} route {}: {:+}", pair.first, pair.second, route,
                          step);
    link.dead_route = step > 0 ? std::optional(route) : std::nullopt;
  });
}

/// A busy sender crashes, and its successor starts in another stage while the frames are in flight.
void restart_in_other_stage(World& world) {
  const std::pair<int, int> pair = draw_pair(world);
  const int index = pair.first;
  delay_routes(world, pair);
  world.scheduler.run_after(world.scheduler.random.draw_duration(100us, 20ms), [&world, index] {
    Host& host = *world.hosts[index];
    if (const std::optional<schema::Stage> stage = host.get_stage()) {
      host.kill_process();
      host.revert_disk();
      set_host_target(
          world, index,
          stage < schema::STAGE_SWITCHED ? schema::STAGE_SWITCHED : schema::STAGE_EXPANDED);
      host.start_process(wire::kAllFormats);
    }
  });
}

/// A busy sender restarts with another worker count while its frames are in flight.
void restart_with_other_workers(World& world) {
  Random& random = world.scheduler.random;
  const std::pair<int, int> pair = draw_pair(world);
  // Only time can drain the paths to an unmanaged host.
  if (world.fleet.hosts[0].starts_unmanaged) {
    return;
  }
  delay_routes(world, pair);
  world.scheduler.run_after(random.draw_duration(100us, 20ms), [&world, index = pair.first] {
    Host& host = *world.hosts[index];
    if (!host.has_process()) {
      return;
    }
    if (world.scheduler.random.draw_chance(0.3)) {
      host.lose_power();
      world.history.hosts[index].last_reboot_time = world.scheduler.now();
    } else {
      host.kill_process();
    }
    host.change_worker_count();
    host.start_process(wire::kAllFormats);
  });
}

void lose_all_control_packets(World& world) {
  change_temporarily(world, draw_fault_duration(world), [&world](int step) {
    world.scheduler.trace("control loss everywhere: {:+}", step);
    for (int source = 0; source < kMaxHostCount; ++source) {
      for (int destination = 0; destination < kMaxHostCount; ++destination) {
        world.underlay.get_link(source, destination).control_loss_share = step > 0 ? 0.3 : 0;
      }
    }
  });
}

void lose_control_packets(World& world) {
  const std::pair<int, int> pair = draw_pair(world);
  const double share = world.scheduler.random.draw_choice({0.02, 0.1, 0.25});
  change_temporarily(world, draw_fault_duration(world), [&world, pair, share](int step) {
    world.scheduler.trace("control loss h{}>h{} of {}: {:+}", pair.first, pair.second, share, step);
    Link& link = world.underlay.get_link(pair.first, pair.second);
    link.control_loss_share = link.control_duplication_share = step > 0 ? share : 0;
  });
}

template <void (Underlay::*kSend)()>
void send_forged_packets(World& world) {
  for (int count = 0; count < 40; ++count) {
    world.scheduler.run_after(world.scheduler.random.draw_duration(1ms, 5s),
                              [&world] { (world.underlay.*kSend)(); });
  }
}

void change_mtu(World& world) {
  Random& random = world.scheduler.random;
  const auto [source, destination] = draw_pair(world);
  const int route = random.draw_integer(0, kRouteCount - 1);
  const uint32_t mtu = random.draw_chance(0.4)
                           ? world.fleet.underlay_mtu
                           : random.draw_integer(1200, world.fleet.underlay_mtu);
  if (!world.fleet.hosts[0].starts_unmanaged) {
    world.scheduler.trace("MTU h{}>h{} route {}: {}", source, destination, route, mtu);
    world.underlay.get_link(source, destination)
        .routes[route]
        .mtu.set_value(world.scheduler.now(), mtu);
  }
}

/// The MTU falls and rises again before it is measured, and the path loses other frames meanwhile.
void dip_mtu_amid_loss(World& world) {
  if (world.fleet.hosts[0].starts_unmanaged) {
    return;
  }
  Random& random = world.scheduler.random;
  const std::pair<int, int> pair = draw_pair(world);
  const auto set_mtu = [&world, pair](uint32_t mtu) {
    world.scheduler.trace("MTU h{}>h{}: {}", pair.first, pair.second, mtu);
    for (auto& route : world.underlay.get_link(pair.first, pair.second).routes) {
      route.mtu.set_value(world.scheduler.now(), mtu);
    }
  };
  set_mtu(random.draw_integer(1200, 1500));
  world.start_bursts(pair.first);
  world.scheduler.run_after(random.draw_duration(10ms, 2s),
                            [&world, set_mtu] { set_mtu(world.fleet.underlay_mtu); });
  world.scheduler.run_after(random.draw_duration(1ms, 1300ms), [&world, pair] {
    block_formats(world, pair, world.scheduler.random.draw_choice({kVxlanOnly, kGeneveOnly}));
  });
}

void disconnect_controller(World& world) {
  const bool is_total = world.scheduler.random.draw_chance(0.5);
  const int selected_host = draw_host(world);
  const Duration duration = draw_fault_duration(world);
  for (int host = 0; host < world.fleet.get_host_count(); ++host) {
    if (is_total || host == selected_host) {
      world.scheduler.trace("h{} loses the controller for {:.3f}", host, to_seconds(duration));
      world.controller.disconnect_host(host, duration);
    }
  }
}

void delay_controller(World& world) {
  const int host = draw_host(world);
  world.controller.delay_stream(host, draw_fault_duration(world));
}

void stall_guest(World& world) {
  const int vm = draw_vm(world);
  const Instant now = world.scheduler.now();
  const Duration duration =
      world.scheduler.random.draw_duration(world.scheduler.random.draw_chance(0.3) ? 2s : 1ms, 4s);
  // Stalls that follow each other could add up to the hold timeout.
  if (!world.history.is_guest_stalled[vm].has_value(now - 5s, now, true)) {
    world.scheduler.trace("vm{} stalls for {:.3f}", vm, to_seconds(duration));
    world.guests[vm]->stall(duration);
  }
}

void move_vm(World& world) {
  const FlowSpec& flow = draw_flow(world);
  const bool moves_source =
      flow.destination_vm == kBroadcast || world.scheduler.random.draw_chance(0.5);
  const int vm = moves_source ? flow.source_vm : flow.destination_vm;
  if (!has_unmanaged_host(world)) {
    const int new_host = draw_host(world);
    const bool is_forced = world.scheduler.random.draw_chance(0.2);
    world.controller.start_move(vm, new_host, is_forced, world.scheduler.random.draw_chance(0.1));
  }
}

template <VmEdit kEdit>
void edit_vm(World& world) {
  const FlowSpec& flow = draw_flow(world);
  const int vm = world.scheduler.random.draw_choice({flow.source_vm, flow.destination_vm});
  if (!has_unmanaged_host(world)) {
    const int edited_vm = vm == kBroadcast ? draw_vm(world) : vm;
    world.controller.edit_vm(kEdit, edited_vm, draw_host(world));
  }
}

void change_tags(World& world) {
  const int vm = draw_vm(world);
  auto& tag_history = world.fleet.vms[vm].tag_history;
  if (std::vector<uint32_t> tags = tag_history.back(); !tags.empty()) {
    tags.resize(world.scheduler.random.draw_integer(1, wire::kMaxTagCount),
                1000 + tag_history.size());
    tag_history.push_back(tags);
    world.controller.publish_tags(vm);
  }
}

/// Returns false if the controller would refuse.
bool try_unmanage_first_host(World& world) {
  // Only that host's paths have the configured MTU.
  if (!world.fleet.hosts[0].starts_unmanaged || has_unmanaged_host(world) ||
      world.controller.is_moving()) {
    return true;
  }
  const protocol::HostRollout& host = world.controller.get_rollout().hosts.begin()->second;
  const bool is_connected = world.hosts[0]->is_serving() && world.hosts[0]->get_stage();
  if (!host.can_become_unmanaged(is_connected, !world.hosts[0]->has_process())) {
    return false;
  }
  world.start_bursts(0);
  change_temporarily(world, draw_fault_duration(world), [&world](int step) {
    world.scheduler.trace("h0 is unmanaged: {:+}", step);
    world.controller.set_managed(0, step < 0);
  });
  return true;
}

/// The first steps of a hand-back, undone later. overlayd keeps forwarding.
void unmanage_first_host(World& world) {
  if (!try_unmanage_first_host(world)) {
    set_host_target(world, 0, schema::STAGE_LEGACY);
    world.scheduler.run_after(5500ms, [&world] { try_unmanage_first_host(world); });
  }
}

void adopt_first_host(World& world) { adopt_host(world, 0); }

/// Peers still have frames from the first host's kernel in their sockets when newer ones arrive.
void adopt_beside_paused_hosts(World& world) {
  if (!world.hosts[0]->is_unmanaged()) {
    return;
  }
  for (int host = 1; host < world.fleet.get_host_count(); ++host) {
    pause_if_running(world, host, world.scheduler.random.draw_duration(2500ms, 4s));
  }
  world.start_bursts(0);
  world.scheduler.run_after(50ms, [&world] { adopt_first_host(world); });
}

constexpr Fault kFaults[] = {
    {"stage", change_fleet_stage},
    {"toggle", toggle_host_stage},
    {"finalize", finalize_rollout},
    {"adopt", adopt_first_host},
    {"adopt-beside-pause", adopt_beside_paused_hosts},
    {"unmanage", unmanage_first_host},
    {"kill", restart_host<Crash::kKill>},
    {"power-loss", restart_host<Crash::kPowerLoss>},
    {"other-build", restart_host<Crash::kOtherBuild>},
    {"stale-disk", restart_host<Crash::kStaleDisk>},
    {"empty-disk", restart_host<Crash::kEmptyDisk>},
    {"full-disk", fill_disk},
    {"pause", pause_host},
    {"unread-grant", pause_before_grant},
    {"restart-in-flight", restart_in_other_stage},
    {"worker-change", restart_with_other_workers},
    {"handover", hand_over_busy_host},
    {"partition", partition_pair},
    {"filter", filter_port},
    {"busy-filter", filter_busy_port},
    {"forgotten-fence", restart_after_fence},
    {"delay", raise_delay},
    {"slow-port", delay_port},
    {"black-hole", black_hole_route},
    {"control-loss", lose_control_packets},
    {"fleet-control-loss", lose_all_control_packets},
    {"replay", send_forged_packets<&Underlay::replay_control_packet>},
    {"forged-icmp", send_forged_packets<&Underlay::forge_icmp_error>},
    {"mtu", change_mtu},
    {"mtu-dip", dip_mtu_amid_loss},
    {"controller-loss", disconnect_controller},
    {"controller-lag", delay_controller},
    {"stall", stall_guest},
    {"move", move_vm},
    {"tags", change_tags},
    {"cold-move", edit_vm<VmEdit::kColdMove>, false},
    {"remove", edit_vm<VmEdit::kRemoval>, false},
    {"re-add", edit_vm<VmEdit::kReaddition>, false},
    {"rename", edit_vm<VmEdit::kRename>, false},
};

}  // namespace

std::span<const Fault> get_faults() { return kFaults; }

void hand_over_host(World& world, int host, wire::FormatSet build_formats, bool fails) {
  if (world.hosts[host]->hand_over(build_formats, fails)) {
    world.history.hosts[host].handover_times.push_back(world.scheduler.now());
  }
}

void adopt_host(World& world, int host) {
  if (!world.hosts[host]->is_unmanaged()) {
    return;
  }
  world.hosts[host]->kill_process();
  // The kernel's source ports are not lanes, so only time can drain them.
  world.scheduler.run_after(protocol::kMaxPacketLifetime, [&world, host] {
    world.controller.set_managed(host, true);
    world.hosts[host]->start_process(wire::kAllFormats);
  });
}

}  // namespace overlay::simulation
