// Inventory edits other than live moves: cold moves, removals with additions, and renames.
#include <span>

#include "model/moves/steps.h"

namespace overlay::model {
namespace {

/// Lists `vm` on `host` in a new location, with an empty port, and ends any live move.
void relocate_vm(const Bounds& bounds, State& state, int vm, Byte host, Byte is_unsettled) {
  Vm& entry = state.vms[vm];
  Location& earlier = entry.locations[entry.guest_location_index];
  earlier.is_aborted = is_retired(state.get_version(earlier.host, vm)) ? 0 : 1;
  const int location_index = ++entry.guest_location_index;
  if (entry.is_armed != 0) {
    state.hosts[entry.locations[location_index].host].ports[vm] = {.exists = 1};
  }
  const bool is_return =
      is_unsettled != 0 && std::ranges::count(std::span(entry.locations).first(location_index),
                                              host, &Location::host) != 0;
  entry.locations[location_index] = {host, kNoHost, is_return, is_unsettled,
                                     earlier.run_location_index};
  entry.is_armed = 0;
  entry.listed_version = 2 * location_index + 1;
  state.hosts[host].ports[vm] = {.exists = 1};
  for (int other = 0; other < bounds.vm_count; ++other) {
    learn_version(state, host, other, state.vms[other].listed_version);
  }
}

/// The frames from and for `vm` so far may be lost, and its guest's next run has received none.
void start_run(State& state, int vm) {
  Vm& entry = state.vms[vm];
  entry.locations[entry.guest_location_index].run_location_index = entry.guest_location_index;
  for (Frame& frame : std::span(state.frames.items).first(state.frames.size)) {
    frame.excused_receivers |= frame.source == vm ? 0xFF : 1 << vm;
    frame.receivers &= ~(1 << vm);
  }
  // By assumption, no packet outlives both the timeout that gave it up and an edit of its source.
  for (int index = state.packets.size; state.has_timed_out != 0 && index-- > 0;) {
    if (state.frames.items[state.packets.items[index].copy.frame].source == vm) {
      state.packets.remove_at(index);
    }
  }
}

void discard_copies(Host& host, const auto& predicate) {
  for (Port& port : host.ports) {
    for (int index = port.unsent.size; index-- > 0;) {
      if (predicate(port.unsent.items[index])) {
        port.unsent.remove_at(index);
        port.inherited_count -= index < port.inherited_count ? 1 : 0;
      }
    }
  }
}

}  // namespace

void add_edit_steps(Expansion& expansion, int vm) {
  const State& state = expansion.state;
  const Bounds& bounds = expansion.bounds;
  const Vm& entry = state.vms[vm];
  if (state.edit_count == bounds.edit_count ||
      entry.guest_location_index + 1 == kMaxLocationCount) {
    return;
  }
  const auto add_step = [&](std::string_view name, int host) -> State& {
    State& next = expansion.add_step(StepKind::kEnvironment, {name, {vm, host, 0}});
    ++next.edit_count;
    return next;
  };
  const Location& listed = entry.locations[get_location_index(entry.listed_version)];
  for (Byte host = 0; host < bounds.host_count; ++host) {
    if (state.is_silent(host)) {
      continue;
    }
    if (host != state.get_guest_host(vm)) {
      State& moved = add_step("edit: cold move (vm, host)", host);
      relocate_vm(bounds, moved, vm, host, listed.is_unsettled);
      start_run(moved, vm);
    }
    State& added = add_step("edit: remove and add (vm, host)", host);
    relocate_vm(bounds, added, vm, host, 0);
    start_run(added, vm);
  }
  // The hosts know a VM by its VNI and MAC, so a rename changes nothing for them.
  State& renamed = add_step("edit: rename (vm)", 0);
  if (!bounds.has_rule(Rule::kRenameKeepsPlacement)) {
    relocate_vm(bounds, renamed, vm, state.get_guest_host(vm), 0);
  }
}

bool has_missed_edit(const State& state, int source, int destination) {
  const int source_host = state.get_guest_host(source);
  for (const int host : {source_host, state.get_guest_host(destination),
                         int{state.get_location(source_host, destination).host}}) {
    for (const int vm : {source, destination}) {
      if (get_location_index(state.get_version(host, vm)) < state.get_run_location_index(vm)) {
        return true;
      }
    }
  }
  return false;
}

bool has_restarted(const Vm& vm, int earlier_location_index, int location_index) {
  const Location& earlier = vm.locations[earlier_location_index];
  const Location& location = vm.locations[location_index];
  return location.run_location_index > earlier_location_index &&
         (location.host != earlier.host || (location.is_unsettled | earlier.is_unsettled) != 0);
}

void apply_learned_edits(const Bounds& bounds, const State& before, State& after) {
  for (int host = 0; host < bounds.host_count; ++host) {
    for (int vm = 0; vm < bounds.vm_count; ++vm) {
      const int known_location_index = get_location_index(before.get_version(host, vm));
      const int location_index = get_location_index(after.get_version(host, vm));
      const Location& location = after.get_location(host, vm);
      if (location_index <= known_location_index) {
        continue;
      }
      for (Port& port : after.hosts[host].ports) {
        if (location.is_unsettled == 0 && port.grants[vm].owner != location.host &&
            bounds.has_rule(Rule::kPruneGrants)) {
          port.grants[vm] = {};
        }
      }
      if (has_restarted(after.vms[vm], known_location_index, location_index) &&
          bounds.has_rule(Rule::kDiscardColdBroadcasts)) {
        discard_copies(after.hosts[host], [&](const Copy& copy) {
          return copy.destination == vm && after.frames.items[copy.frame].destination == kBroadcast;
        });
      }
    }
  }
}

}  // namespace overlay::model
