#include "model/moves/steps.h"

namespace overlay::model {
namespace {

/// True if `packet.to` knows that the source is, was or may soon be on the packet's sender.
bool is_known_sender(const State& state, const Packet& packet, int source) {
  const Vm& vm = state.vms[source];
  const int location_index = get_location_index(state.get_version(packet.to, source));
  return packet.from == vm.locations[location_index].host ||
         packet.from == state.get_previous_host(packet.to, source) ||
         (location_index < vm.guest_location_index + vm.is_armed &&
          packet.from == vm.locations[location_index + 1].host);
}

bool admits_packet(const Expansion& expansion, const Packet& packet, int source, int vm) {
  const State& state = expansion.state;
  const Bounds& bounds = expansion.bounds;
  const Vm& entry = state.vms[vm];
  // The location in which the port is, was or will be current.
  int location_index = get_location_index(state.get_version(packet.to, vm));
  if (state.is_departed(packet.to, vm)) {
    --location_index;
  } else if (!state.is_current(packet.to, vm)) {
    ++location_index;
  }
  if (location_index > entry.guest_location_index + entry.is_armed ||
      entry.locations[location_index].host != packet.to ||
      !is_known_sender(state, packet, source)) {
    return false;
  }
  const Port& port = state.hosts[packet.to].ports[vm];
  if (port.grants[source].exists != 0) {
    return port.grants[source].owner == packet.from || !bounds.has_rule(Rule::kOneOwner);
  }
  const Location& location = entry.locations[location_index];
  if (packet.copy.destination == kBroadcast && location.is_unsettled != 0 &&
      bounds.has_rule(Rule::kRefuseSharedCopies)) {
    return false;
  }
  return location.is_return == 0 || port.has_rebooted_with_guest != 0 ||
         !bounds.has_rule(Rule::kGrantAfterReturn);
}

void add_request_steps(Expansion& expansion, int host, int destination, int source,
                       int source_location_index) {
  const State& state = expansion.state;
  const int location_index = get_location_index(state.get_version(host, destination));
  const Request request =
      state.requests[source][destination][source_location_index][location_index];
  const Grant& grant = state.hosts[host].ports[destination].grants[source];
  const int known_location_index = get_location_index(state.get_version(host, source));
  if (request == Request::kUnsent || (source_location_index < known_location_index &&
                                      expansion.bounds.has_rule(Rule::kRefuseOldLocation))) {
    return;
  }
  const auto add_step = [&](std::string_view name, Request phase) -> State& {
    State& next = expansion.add_step(StepKind::kProtocol, {name, {host, source, destination}});
    next.requests[source][destination][source_location_index][location_index] = phase;
    learn_version(next, host, source, 2 * source_location_index);
    return next;
  };
  const bool needs_sync = state.get_previous_host(host, destination) != kNoHost &&
                          grant.exists == 0 && expansion.bounds.has_rule(Rule::kSyncBeforeGrant);
  if (needs_sync && request < Request::kSynced) {
    if (request == Request::kSent) {
      add_step("sync (host, source, destination)", Request::kSyncing);
    }
  } else if (request != Request::kGranted || grant.exists == 0) {
    add_step("grant (host, source, destination)", Request::kGranted)
        .hosts[host]
        .ports[destination]
        .grants[source] = {1, state.vms[source].locations[source_location_index].host};
  }
}

}  // namespace

void add_receiver_steps(Expansion& expansion, int host, int destination) {
  for (int source = 0; source < expansion.bounds.sender_count; ++source) {
    for (int location_index = 0; location_index < kMaxLocationCount; ++location_index) {
      add_request_steps(expansion, host, destination, source, location_index);
    }
  }
}

void add_packet_steps(Expansion& expansion) {
  const State& state = expansion.state;
  for (int index = 0; index < state.packets.size; ++index) {
    const Packet& packet = state.packets.items[index];
    const Packet& before = state.packets.items[std::max(index - 1, 0)];
    if (state.is_silent(packet.to) || (index != 0 && before.from == packet.from &&
                                       before.to == packet.to && before.lane == packet.lane)) {
      continue;
    }
    State& next = expansion.add_step(
        StepKind::kProtocol,
        {"receive (frame, from, to)", {packet.copy.frame, packet.from, packet.to}});
    next.packets.remove_at(index);
    const int source = state.frames.items[packet.copy.frame].source;
    for (int vm = 0; vm < expansion.bounds.vm_count; ++vm) {
      Port& port = next.hosts[packet.to].ports[vm];
      if (port.exists != 0 && vm != source &&
          (packet.copy.destination == vm || packet.copy.destination == kBroadcast) &&
          admits_packet(expansion, packet, source, vm)) {
        port.received.push_back(packet.copy.frame);
      }
    }
  }
}

}  // namespace overlay::model
