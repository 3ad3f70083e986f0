#include "model/moves/steps.h"

namespace overlay::model {
namespace {

bool admits_sender(const Expansion& expansion, const Packet& packet, int source,
                   const Grant& grant) {
  const State& state = expansion.state;
  const Vm& vm = state.vms[source];
  const int epoch = get_epoch(state.get_version(packet.to, source));
  const auto may_skip_grant = [&](const Location& location) {
    return location.is_return == 0 || !expansion.bounds.has_rule(Rule::kGrantAfterReturn);
  };
  const bool is_granted = grant.exists != 0 && vm.locations[grant.source_epoch].host == packet.from;
  if (packet.from == vm.locations[epoch].host) {
    return is_granted || may_skip_grant(vm.locations[epoch]);
  }
  if (packet.from == state.get_previous_host(packet.to, source)) {
    const bool is_fenced = grant.exists != 0 && grant.source_epoch == epoch;
    return (is_granted || may_skip_grant(vm.locations[epoch])) &&
           (!is_fenced || !expansion.bounds.has_rule(Rule::kFenceSource));
  }
  return epoch < vm.guest_epoch + vm.is_armed && packet.from == vm.locations[epoch + 1].host &&
         may_skip_grant(vm.locations[epoch + 1]);
}

bool admits_to_port(const Expansion& expansion, const Packet& packet, int vm, const Grant& grant) {
  const State& state = expansion.state;
  const Vm& entry = state.vms[vm];
  // The epoch in which the port is, was or will be current.
  int epoch = get_epoch(state.get_version(packet.to, vm));
  if (state.is_departed(packet.to, vm)) {
    --epoch;
  } else if (!state.is_current(packet.to, vm)) {
    ++epoch;
  }
  if (epoch > entry.guest_epoch + entry.is_armed || entry.locations[epoch].host != packet.to) {
    return false;
  }
  const Location& location = entry.locations[epoch];
  if (packet.copy.destination == kBroadcast &&
      expansion.bounds.has_rule(Rule::kRefuseSharedCopies)) {
    return location.is_unsettled == 0 || grant.is_drained != 0;
  }
  return grant.exists != 0 || location.is_return == 0 ||
         !expansion.bounds.has_rule(Rule::kGrantAfterReturn);
}

void add_request_steps(Expansion& expansion, int host, int destination, int source,
                       int source_epoch) {
  const State& state = expansion.state;
  const int epoch = get_epoch(state.get_version(host, destination));
  const Request& request = state.requests[source][destination][source_epoch][epoch];
  const Grant& grant = state.hosts[host].ports[destination].grants[source];
  const int known_epoch = get_epoch(state.get_version(host, source));
  if (request.phase == Request::kUnsent ||
      (source_epoch < known_epoch && expansion.bounds.has_rule(Rule::kRefuseOldEpoch))) {
    return;
  }
  const auto add_step = [&](std::string_view name, Request::Phase phase) -> State& {
    State& next = expansion.add_step(StepKind::kProtocol, {name, {host, source, destination}});
    next.requests[source][destination][source_epoch][epoch].phase = phase;
    learn_version(next, host, source, 2 * source_epoch);
    return next;
  };
  const bool needs_sync = state.get_previous_host(host, destination) != kNoHost &&
                          grant.exists == 0 && expansion.bounds.has_rule(Rule::kSyncBeforeGrant);
  if (needs_sync && request.phase < Request::kSynced) {
    if (request.phase == Request::kSent) {
      add_step("sync (host, source, destination)", Request::kSyncing);
    }
  } else if (request.phase != Request::kGranted || grant.exists == 0 ||
             grant.is_drained < request.is_target_drained) {
    add_step("grant (host, source, destination)", Request::kGranted)
        .hosts[host]
        .ports[destination]
        .grants[source] = {1, static_cast<Byte>(source_epoch),
                           std::max(grant.is_drained, request.is_target_drained)};
  }
}

}  // namespace

void add_receiver_steps(Expansion& expansion, int host, int destination) {
  for (int source = 0; source < expansion.bounds.sender_count; ++source) {
    for (int epoch = 0; epoch < kMaxEpochCount; ++epoch) {
      add_request_steps(expansion, host, destination, source, epoch);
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
          admits_sender(expansion, packet, source, port.grants[source]) &&
          admits_to_port(expansion, packet, vm, port.grants[source])) {
        port.received.push_back(packet.copy.frame);
      }
    }
  }
}

}  // namespace overlay::model
