// The old host's log, and the new host that pulls it.
#include "model/moves/steps.h"

namespace overlay::model {
namespace {

void log_received_frames(Port& port) {
  for (const Byte frame : port.received) {
    port.log.push_back({Record::kReceived, frame, 0});
  }
  port.received = {};
}

void add_drain_steps(Expansion& expansion, int host, int vm, int destination) {
  const State& state = expansion.state;
  const int target = state.get_location(host, destination).host;
  const int previous_host = state.get_previous_host(host, destination);
  const Label label = {"log drain (host, vm, destination)", {host, vm, destination}};
  State* next = nullptr;
  if (is_drained(state, host, target, vm, destination) &&
      is_drained(state, host, previous_host, vm, destination)) {
    next = &expansion.add_step(StepKind::kProtocol, label);
  } else {
    next = expansion.add_timeout(
        state.is_silent(target) || state.is_silent(previous_host),
        {"TIMEOUT old host's drain (host, vm, destination)", label.arguments});
    if (next == nullptr) {
      return;
    }
    next->may_lose[vm] |= 1 << destination;
  }
  Port& port = next->hosts[host].ports[vm];
  port.drained_destinations |= 1 << destination;
  port.log.push_back({Record::kDrained, static_cast<Byte>(destination), 0});
}

void add_sync_steps(Expansion& expansion, int host, int vm, int source) {
  const int location_index = get_location_index(expansion.state.get_version(host, vm));
  for (Byte source_location_index = 0; source_location_index < kMaxLocationCount;
       ++source_location_index) {
    if (expansion.state.requests[source][vm][source_location_index][location_index] !=
        Request::kSyncing) {
      continue;
    }
    // Any other request is granted only if its sender has no lease. A lease need not lapse.
    const int sender = expansion.state.vms[source].locations[source_location_index].host;
    const bool is_informed =
        has_bit(expansion.state.informed_requests[source][vm][source_location_index],
                location_index) ||
        !expansion.bounds.has_rule(Rule::kRefuseEarlierBoot);
    if (!is_informed && !is_drained(expansion.state, sender, host, source, vm)) {
      continue;
    }
    State& next = expansion.add_step(is_informed ? StepKind::kProtocol : StepKind::kEnvironment,
                                     {"log sync (host, vm, source)", {host, vm, source}});
    next.hosts[host].ports[vm].unleased_hosts |= is_informed ? 0 : 1 << sender;
    next.requests[source][vm][source_location_index][location_index] = Request::kLogged;
    learn_version(next, host, source, 2 * source_location_index);
    Port& port = next.hosts[host].ports[vm];
    if (get_location_index(next.get_version(host, source)) == source_location_index) {
      port.switched_sources |= 1 << source;
    }
    log_received_frames(port);
    port.log.push_back({Record::kSynced, static_cast<Byte>(source), source_location_index});
  }
}

/// A lease may lapse whenever its holder has nothing in flight. That is no fault.
void add_end_step(Expansion& expansion, int host, int vm) {
  const State& state = expansion.state;
  const Port& port = state.hosts[host].ports[vm];
  StepKind kind = StepKind::kProtocol;
  for (int other = 0; other < expansion.bounds.vm_count; ++other) {
    if (expansion.bounds.has_flow(vm, other) && !has_bit(port.drained_destinations, other)) {
      return;
    }
    if (!expansion.bounds.has_flow(other, vm) || has_bit(port.switched_sources, other)) {
      continue;
    }
    for (int sender = 0; sender < expansion.bounds.host_count; ++sender) {
      if (!is_drained(state, sender, host, other, vm)) {
        return;
      }
    }
    kind = StepKind::kEnvironment;
  }
  Port& next =
      expansion.add_step(kind, {"log end (host, vm)", {host, vm, 0}}).hosts[host].ports[vm];
  next.has_ended = next.is_gate_closed = 1;
  log_received_frames(next);
  next.log.push_back({Record::kEnd, 0, 0});
}

void apply_record(const Bounds& bounds, State& state, int host, int vm, const Record& record) {
  Port& port = state.hosts[host].ports[vm];
  const int location_index = get_location_index(state.get_version(host, vm));
  switch (record.kind) {
    case Record::kReceived:
      if (port.grants[state.frames.items[record.first].source].exists == 0 ||
          !bounds.has_rule(Rule::kCutPulledFrames)) {
        port.received.push_back(record.first);
      }
      break;
    case Record::kUnsent:
      if (state.frames.items[record.first].destination == kBroadcast &&
          has_restarted(state.vms[record.second], record.destination_location_index,
                        get_location_index(state.get_version(host, record.second))) &&
          bounds.has_rule(Rule::kDiscardPulledBroadcasts)) {
        break;
      }
      port.unsent.push_back({record.first, record.second});
      if (const auto end = port.unsent.items.begin() + port.unsent.size;
          bounds.has_rule(Rule::kUnsentFirst)) {
        std::rotate(port.unsent.items.begin() + port.inherited_count++, end - 1, end);
      }
      break;
    case Record::kSynced:
      if (Request& request = state.requests[record.first][vm][record.second][location_index];
          request == Request::kLogged) {
        request = Request::kSynced;
      }
      break;
    case Record::kDrained:
      port.routes[record.first].is_source_drained = 1;
      break;
    case Record::kEnd:
      learn_version(state, host, vm, 2 * location_index + 1);
      break;
  }
}

/// Permits loss on the flows that still need the old host.
void give_up_old_host(const Bounds& bounds, State& state, int host, int vm) {
  const Port& port = state.hosts[host].ports[vm];
  for (int other = 0; other < bounds.vm_count; ++other) {
    state.may_lose[other] |=
        bounds.has_flow(other, vm) && port.grants[other].exists == 0 ? 1 << vm : 0;
    state.may_lose[vm] |=
        bounds.has_flow(vm, other) && port.routes[other].is_source_drained == 0 ? 1 << other : 0;
  }
  learn_version(state, host, vm, state.get_version(host, vm) + 1);
}

}  // namespace

void add_old_host_steps(Expansion& expansion, int host, int vm) {
  const State& state = expansion.state;
  const Port& port = state.hosts[host].ports[vm];
  if (port.has_session == 0) {
    State& next = expansion.add_step(StepKind::kProtocol, {"begin log (host, vm)", {host, vm, 0}});
    Port& logging = next.hosts[host].ports[vm];
    logging.has_session = 1;
    if (expansion.bounds.has_rule(Rule::kLogLocations)) {
      logging.logged_locations = state.hosts[host].versions;
    }
    for (const Copy& copy : port.unsent) {
      logging.log.push_back(
          {Record::kUnsent, copy.frame, copy.destination,
           static_cast<Byte>(get_location_index(state.get_version(host, copy.destination)))});
    }
    logging.unsent = {};
    logging.inherited_count = 0;
    return;
  }
  if (port.received.size != 0) {
    log_received_frames(
        expansion.add_step(StepKind::kProtocol, {"log frames (host, vm)", {host, vm, 0}})
            .hosts[host]
            .ports[vm]);
  }
  for (int other = 0; other < expansion.bounds.vm_count; ++other) {
    if (expansion.bounds.has_flow(vm, other) && !has_bit(port.drained_destinations, other)) {
      add_drain_steps(expansion, host, vm, other);
    }
    add_sync_steps(expansion, host, vm, other);
  }
  if (port.has_ended == 0) {
    add_end_step(expansion, host, vm);
  }
}

void add_new_host_steps(Expansion& expansion, int host, int vm) {
  const State& state = expansion.state;
  const Bounds& bounds = expansion.bounds;
  const int old_host = state.get_location(host, vm).previous_host;
  const bool is_pulling = !is_retired(state.get_version(host, vm));
  if (old_host == kNoHost || (!is_pulling && bounds.has_rule(Rule::kDiscardRetiredLog))) {
    return;
  }
  const Port& old_port = state.hosts[old_host].ports[vm];
  const bool has_locations = std::ranges::any_of(old_port.logged_locations, std::identity());
  // A pull names its location, so it takes nothing from the log of a departure after an edit.
  const bool has_later_log = state.edit_count != 0 &&
                             get_location_index(state.get_version(old_host, vm)) >
                                 get_location_index(state.get_version(host, vm)) &&
                             state.is_departed(old_host, vm);
  if (!state.is_silent(old_host) && !has_later_log && (has_locations || old_port.log.size != 0)) {
    State& next = expansion.add_step(StepKind::kProtocol, {"pull (host, vm)", {host, vm, 0}});
    Port& source = next.hosts[old_host].ports[vm];
    if (has_locations) {
      source.logged_locations = {};
      for (int other = 0; other < bounds.vm_count; ++other) {
        learn_version(next, host, other, old_port.logged_locations[other]);
      }
    } else {
      apply_record(bounds, next, host, vm, source.log.remove_at(0));
    }
  }
  if (is_pulling) {
    if (State* next = expansion.add_timeout(state.is_silent(old_host),
                                            {"TIMEOUT old host (host, vm)", {host, vm, 0}})) {
      give_up_old_host(bounds, *next, host, vm);
    }
  }
}

}  // namespace overlay::model
