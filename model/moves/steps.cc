#include "model/moves/steps.h"

namespace overlay::model {
namespace {

/// A VM's host tells the others, and so does one that it has left. Tables and any other host may.
void add_learning_steps(Expansion& expansion, int host, int vm) {
  const State& state = expansion.state;
  Version promised = 0;
  Version possible = state.vms[vm].listed_version;
  if (state.vms[vm].locations[get_location_index(possible)].host == host) {
    promised = possible;
  }
  for (int other = 0; other < expansion.bounds.host_count; ++other) {
    const Version version = state.get_version(other, vm);
    possible = std::max(possible, version);
    if (!state.is_silent(other) && state.hosts[other].ports[vm].exists != 0) {
      promised = std::max(promised, version);
    }
  }
  for (int version = state.get_version(host, vm) + 1; version <= possible; ++version) {
    const Location& location = state.vms[vm].locations[get_location_index(version)];
    if (is_retired(version) ? location.is_aborted == 0 : location.previous_host != kNoHost) {
      learn_version(
          expansion.add_step(version == promised ? StepKind::kProtocol : StepKind::kEnvironment,
                             {"learn (host, vm, version)", {host, vm, version}}),
          host, vm, version);
    }
  }
}

}  // namespace

bool is_drained(const State& state, int from, int to, int source, int destination) {
  return to == kNoHost ||
         (!state.is_silent(to) && std::ranges::none_of(state.packets, [&](const Packet& packet) {
           return packet.from == from && packet.to == to &&
                  state.frames.items[packet.copy.frame].source == source &&
                  (packet.copy.destination == destination || packet.copy.destination == kBroadcast);
         }));
}

void learn_version(State& state, int host, int vm, Version version) {
  Host& knowledge = state.hosts[host];
  const Version earlier = knowledge.versions[vm];
  knowledge.versions[vm] = std::max(earlier, version);
  if (get_location_index(version) > get_location_index(earlier)) {
    knowledge.ports[vm].routes = {};
    for (Port& port : knowledge.ports) {
      port.routes[vm] = {.is_source_drained = port.routes[vm].is_source_drained};
    }
  }
}

int get_own_hosts(const State& state, int source, int destination) {
  int hosts = 1 << state.get_location(state.get_guest_host(source), destination).host;
  const int source_host = state.get_guest_host(source);
  const bool is_source_drained =
      state.get_previous_host(source_host, source) == kNoHost ||
      state.hosts[source_host].ports[source].routes[destination].is_source_drained != 0;
  for (const int vm : {source, destination}) {
    const int host = state.get_guest_host(vm);
    const Port& port = state.hosts[host].ports[vm];
    // A source that moves drains to both hosts of its destination.
    const bool has_switched =
        is_source_drained && (vm == source || port.grants[source].exists != 0);
    hosts |= 1 << host;
    hosts |= has_switched ? 0 : 1 << state.get_previous_host(host, vm);
    if (state.vms[vm].is_armed != 0) {
      hosts |= 1 << state.vms[vm].locations[state.vms[vm].guest_location_index + 1].host;
    }
  }
  return hosts;
}

void expand_state(const Bounds& bounds, const State& state, std::vector<Step>& steps) {
  steps.clear();
  Expansion expansion(bounds, state, steps);
  for (int host = 0; host < bounds.host_count; ++host) {
    const auto& ports = state.hosts[host].ports;
    if (state.is_silent(host) || std::ranges::none_of(ports, &Port::exists)) {
      continue;
    }
    for (int vm = 0; vm < bounds.vm_count; ++vm) {
      add_learning_steps(expansion, host, vm);
      if (state.is_current(host, vm)) {
        add_sender_steps(expansion, host, vm);
        add_receiver_steps(expansion, host, vm);
        add_new_host_steps(expansion, host, vm);
      } else if (ports[vm].exists != 0 && state.is_departed(host, vm)) {
        add_old_host_steps(expansion, host, vm);
      }
    }
  }
  add_packet_steps(expansion);
  add_environment_steps(expansion);
  if (bounds.edit_count != 0) {
    for (Step& step : steps) {
      apply_learned_edits(bounds, state, step.state);
    }
  }
}

}  // namespace overlay::model
