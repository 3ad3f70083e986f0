// What guests, the operator, the controller and faults do.
#include <span>
#include <utility>

#include "model/moves/steps.h"

namespace overlay::model {
namespace {

void add_send_step(Expansion& expansion, int vm, Byte destination) {
  const State& state = expansion.state;
  const Frame& first = state.frames.items[0];
  // With two frames, only those of one flow can be reordered.
  if (expansion.bounds.frame_count == 2 && state.frames.size != 0 &&
      (first.source != vm || first.destination != destination)) {
    return;
  }
  State& next = expansion.add_step(StepKind::kEnvironment,
                                   {"guest sends (vm, destination)", {vm, destination, 0}});
  next.frames.push_back(
      {static_cast<Byte>(vm), destination, 0, 0, 0, state.get_run_location_index(vm)});
  for (Byte other = 0; other < expansion.bounds.vm_count; ++other) {
    if (other != vm && (other == destination || destination == kBroadcast)) {
      next.hosts[state.get_guest_host(vm)].ports[vm].unsent.push_back({state.frames.size, other});
      next.frames.items[state.frames.size].excused_receivers |=
          has_missed_edit(state, vm, other) ? 1 << other : 0;
    }
  }
}

void add_read_step(Expansion& expansion, int host, int vm) {
  const int index = expansion.state.hosts[host].ports[vm].received.items[0];
  State& next =
      expansion.add_step(StepKind::kProtocol, {"guest reads (vm, frame)", {vm, index, 0}});
  next.hosts[host].ports[vm].received.remove_at(0);
  Frame& frame = next.frames.items[index];
  for (int later = index; later < next.frames.size && !has_bit(frame.rebooted_receivers, vm);
       ++later) {
    const Frame& other = next.frames.items[later];
    if (other.source == frame.source && other.destination == frame.destination &&
        other.run_location_index == frame.run_location_index && has_bit(other.receivers, vm) &&
        next.violation == Violation::kNone) {
      next.violation = later == index ? Violation::kDuplicate : Violation::kReordering;
    }
  }
  frame.receivers |= 1 << vm;
}

/// The old host need not learn of it, as in a forced move.
void add_arming_step(Expansion& expansion, int vm, Byte new_host) {
  const State& state = expansion.state;
  const int location_index = state.vms[vm].guest_location_index;
  State& next = expansion.add_step(StepKind::kEnvironment, {"arm (vm, host)", {vm, new_host, 0}});
  Port& port = next.hosts[new_host].ports[vm];
  const bool is_return =
      std::ranges::any_of(std::span(state.vms[vm].locations).first(location_index),
                          [&](const Location& location) { return location.host == new_host; });
  ++next.move_count;
  next.vms[vm].is_armed = 1;
  next.vms[vm].locations[location_index + 1] = {new_host,
                                                static_cast<Byte>(state.get_guest_host(vm)),
                                                is_return, 1, state.get_run_location_index(vm)};
  Port fresh = {.exists = 1};
  if (!expansion.bounds.has_rule(Rule::kResetPort)) {
    fresh.received = port.received;
    fresh.unsent = port.unsent;
  }
  port = fresh;
  for (int other = 0; other < expansion.bounds.vm_count; ++other) {
    learn_version(next, new_host, other, state.vms[other].listed_version);
  }
}

void add_armed_steps(Expansion& expansion, int vm) {
  const State& state = expansion.state;
  const Vm& entry = state.vms[vm];
  const int location_index = entry.guest_location_index + 1;
  const int new_host = entry.locations[location_index].host;
  State& arrived = expansion.add_step(StepKind::kEnvironment, {"guest arrives (vm)", {vm, 0, 0}});
  ++arrived.vms[vm].guest_location_index;
  arrived.vms[vm].is_armed = 0;
  learn_version(arrived, new_host, vm, 2 * location_index);
  // The old host drains to both hosts of each destination that is moving too.
  for (int other = 0; other < expansion.bounds.vm_count; ++other) {
    const int previous_host = state.get_previous_host(state.get_guest_host(other), other);
    arrived.may_stall[vm] |= state.is_silent(previous_host) ? 1 << other : 0;
  }

  State& cancelled = expansion.add_step(StepKind::kEnvironment, {"cancel (vm)", {vm, 0, 0}});
  Vm& kept = cancelled.vms[vm];
  kept.locations[location_index] = entry.locations[entry.guest_location_index];
  kept.locations[location_index].previous_host = kNoHost;
  ++kept.guest_location_index;
  kept.is_armed = 0;
  kept.listed_version = 2 * location_index + 1;
  cancelled.hosts[new_host].ports[vm] = {.exists = 1};
  learn_version(cancelled, new_host, vm, kept.listed_version);
}

void add_vm_steps(Expansion& expansion, int vm) {
  const State& state = expansion.state;
  const Bounds& bounds = expansion.bounds;
  const Vm& entry = state.vms[vm];
  const int host = state.get_guest_host(vm);
  for (Byte destination = 0; destination <= kBroadcast; ++destination) {
    if (state.frames.size < bounds.frame_count && bounds.has_flow(vm, destination) &&
        (destination < bounds.vm_count || destination == kBroadcast)) {
      add_send_step(expansion, vm, destination);
    }
  }
  if (state.hosts[host].ports[vm].received.size != 0 && !state.is_silent(host)) {
    add_read_step(expansion, host, vm);
  }
  if (entry.listed_version < state.get_version(host, vm) && !state.is_silent(host)) {
    expansion.add_step(StepKind::kEnvironment, {"controller records (vm)", {vm, 0, 0}})
        .vms[vm]
        .listed_version = state.get_version(host, vm);
  }
  if (entry.is_armed != 0) {
    add_armed_steps(expansion, vm);
    return;
  }
  const int finished_version =
      2 * entry.guest_location_index + (bounds.has_rule(Rule::kAwaitRetirement) ? 1 : 0);
  for (Byte new_host = 0; new_host < bounds.host_count; ++new_host) {
    if (state.move_count < bounds.move_count &&
        entry.guest_location_index + 1 < kMaxLocationCount &&
        entry.listed_version >= finished_version && new_host != host &&
        !state.is_silent(new_host) &&
        !(bounds.has_distinct_hosts &&
          std::ranges::any_of(state.hosts[new_host].ports, &Port::exists))) {
      add_arming_step(expansion, vm, new_host);
    }
  }
}

void mark_own_flows(const Expansion& expansion, int host, std::array<Byte, kMaxVmCount>& masks) {
  for (int source = 0; source < expansion.bounds.sender_count; ++source) {
    for (int destination = 0; destination < expansion.bounds.vm_count; ++destination) {
      if (has_bit(get_own_hosts(expansion.state, source, destination), host)) {
        masks[source] |= 1 << destination;
      }
    }
  }
}

/// The old host reports its state again, and the syncs are asked for again. Only its own restart
/// loses the frames that it still has.
void restart_transfer(State& state, int vm, int restarted_host) {
  const int location_index = state.vms[vm].guest_location_index;
  if (const int old_host = state.vms[vm].locations[location_index].previous_host;
      old_host != kNoHost && old_host != restarted_host) {
    Port& port = state.hosts[old_host].ports[vm];
    for (const Record& record : std::exchange(port.log, {})) {
      if (record.kind == Record::kReceived || record.kind == Record::kUnsent) {
        port.log.push_back(record);
      }
    }
    port.has_session = port.has_ended = port.drained_destinations = 0;
  }
  for (auto& by_source : state.requests) {
    for (auto& by_source_location_index : by_source[vm]) {
      if (Request& phase = by_source_location_index[location_index];
          phase > Request::kSent && phase < Request::kGranted) {
        phase = Request::kSent;
      }
    }
  }
}

/// Only the runtime record survives.
State& add_crash_step(Expansion& expansion, int host, std::string_view name) {
  State& next = expansion.add_step(StepKind::kFault, {name, {host, 0, 0}});
  mark_own_flows(expansion, host, next.may_lose);
  // The next process drains again, through hosts that its flows had done with.
  for (int vm = 0; vm < expansion.bounds.vm_count; ++vm) {
    next.may_stall[vm] |= next.get_guest_host(vm) == host ? 0xFF : 0;
  }
  for (int vm = 0; vm < expansion.bounds.vm_count; ++vm) {
    Port& port = next.hosts[host].ports[vm];
    port = {.exists = port.exists,
            .grants = port.grants,
            .has_rebooted_with_guest = port.has_rebooted_with_guest,
            .has_rebooted_without_guest = port.has_rebooted_without_guest,
            .is_gate_closed = port.is_gate_closed,
            .unleased_hosts = port.unleased_hosts};
    if (!expansion.bounds.has_rule(Rule::kRecordGrants)) {
      port.grants = {};
    }
    const Location& location = next.vms[vm].locations[next.vms[vm].guest_location_index];
    if (location.host == host || location.previous_host == host) {
      restart_transfer(next, vm, host);
    }
  }
  return next;
}

/// The host comes back with the controller's tables, and its guests start afresh.
void add_reboot_step(Expansion& expansion, int host) {
  State& next = add_crash_step(expansion, host, "REBOOT (host)");
  if (next.frames.size == 0) {
    // A reboot excuses no frame that is sent after it.
    next.may_lose = expansion.state.may_lose;
  }
  // By assumption, no packet outlives both the timeout that gave it up and a reboot.
  for (int index = next.packets.size; index-- > 0;) {
    const Packet& packet = next.packets.items[index];
    const int source = next.frames.items[packet.copy.frame].source;
    if (packet.to == host && expansion.state.has_timed_out != 0 &&
        expansion.state.may_lose[source] != 0) {
      next.may_lose[source] = 0xFF;
      next.packets.remove_at(index);
    }
  }
  for (int vm = 0; vm < expansion.bounds.vm_count; ++vm) {
    Port& port = next.hosts[host].ports[vm];
    port.grants = {};
    const Vm& entry = next.vms[vm];
    const bool is_armed =
        entry.is_armed != 0 && entry.locations[entry.guest_location_index + 1].host == host;
    port.has_rebooted_with_guest = next.get_guest_host(vm) == host ? 1 : 0;
    port.has_rebooted_without_guest =
        port.exists != 0 && next.get_guest_host(vm) != host && !is_armed ? 1 : 0;
    next.hosts[host].versions[vm] = next.vms[vm].listed_version;
    for (int old_host = 0; old_host < expansion.bounds.host_count; ++old_host) {
      if (next.is_departed(old_host, vm)) {
        next.hosts[old_host].ports[vm].unleased_hosts |= 1 << host;
      }
    }
    if (next.get_guest_host(vm) != host) {
      continue;
    }
    // It sees the guest again, and may pull from a host that it had retired.
    for (Byte& destinations : next.may_stall) {
      destinations |= 1 << vm;
    }
    learn_version(next, host, vm, 2 * next.vms[vm].guest_location_index);
    for (int index = 0; index < next.frames.size; ++index) {
      Frame& frame = next.frames.items[index];
      frame.rebooted_receivers |= frame.source == vm ? 0xFF : 1 << vm;
    }
  }
}

/// A full queue loses its oldest frame.
void add_overflow_steps(Expansion& expansion, int host, int vm) {
  const Port& port = expansion.state.hosts[host].ports[vm];
  if (port.received.size != 0) {
    State& next = expansion.add_step(StepKind::kFault, {"OVERFLOW port (host, vm)", {host, vm, 0}});
    next.may_lose[next.frames.items[next.hosts[host].ports[vm].received.remove_at(0)].source] |=
        1 << vm;
  }
  if (port.unsent.size != 0) {
    State& next = expansion.add_step(StepKind::kFault, {"OVERFLOW hold (host, vm)", {host, vm, 0}});
    Port& full = next.hosts[host].ports[vm];
    next.may_lose[vm] |= 1 << full.unsent.remove_at(0).destination;
    full.inherited_count -= full.inherited_count != 0 ? 1 : 0;
  }
}

}  // namespace

void add_environment_steps(Expansion& expansion) {
  const State& state = expansion.state;
  for (int vm = 0; vm < expansion.bounds.vm_count; ++vm) {
    add_vm_steps(expansion, vm);
    add_edit_steps(expansion, vm);
  }
  for (int host = 0; host < expansion.bounds.host_count; ++host) {
    if (state.is_silent(host) || std::ranges::none_of(state.hosts[host].ports, &Port::exists)) {
      continue;
    }
    if (expansion.bounds.allows_silence && state.silent_hosts == 0) {
      State& next = expansion.add_step(StepKind::kEnvironment, {"SILENCE (host)", {host, 0, 0}});
      next.silent_hosts = 1 << host;
      mark_own_flows(expansion, host, next.may_stall);
    }
    if (expansion.may_fault()) {
      add_reboot_step(expansion, host);
    }
    if (expansion.may_fault() && !expansion.bounds.has_only_reboots) {
      add_crash_step(expansion, host, "CRASH (host)");
      for (int vm = 0; vm < expansion.bounds.vm_count; ++vm) {
        add_overflow_steps(expansion, host, vm);
      }
    }
  }
}

}  // namespace overlay::model
