#include <tuple>

#include "model/moves/steps.h"

namespace overlay::model {
namespace {

void add_route_steps(Expansion& expansion, int host, int source, int destination) {
  const State& state = expansion.state;
  const Bounds& bounds = expansion.bounds;
  const Route& route = state.hosts[host].ports[source].routes[destination];
  const int source_location_index = get_location_index(state.get_version(host, source));
  const int target_location_index = get_location_index(state.get_version(host, destination));
  const Request request =
      state.requests[source][destination][source_location_index][target_location_index];
  const auto add_step = [&](std::string_view name) -> State& {
    return expansion.add_step(StepKind::kProtocol, {name, {host, source, destination}});
  };
  const auto get_route = [&](State& next) -> Route& {
    return next.hosts[host].ports[source].routes[destination];
  };

  if (route.is_confirmed == 0 &&
      (state.get_guest_host(source) == host || !bounds.has_rule(Rule::kConfirmSource))) {
    get_route(add_step("confirm (host, source, destination)")).is_confirmed = 1;
  }
  if (route.is_source_drained == 0 && state.get_previous_host(host, source) != kNoHost &&
      bounds.has_rule(Rule::kAwaitSource)) {
    return;
  }
  const int previous_host = state.get_previous_host(host, destination);
  const Location& target = state.get_location(host, destination);
  // Any reply shows the sender a lane that it owns already.
  const Grant& grant = state.hosts[target.host].ports[destination].grants[source];
  const bool is_owner = grant.exists != 0 && grant.owner == host;
  if (route.is_previous_drained == 0 && !is_owner && bounds.has_rule(Rule::kDrainPreviousHost) &&
      !is_drained(state, host, previous_host, source, destination)) {
    if (State* next = expansion.add_timeout(
            state.is_silent(previous_host),
            {"TIMEOUT drain (host, source, destination)", {host, source, destination}})) {
      get_route(*next).is_previous_drained = 1;
      next->may_lose[source] |= 1 << destination;
    }
    return;
  }
  const bool needs_drain = (target.is_unsettled | state.get_location(host, source).is_return) != 0;
  // The new host tells the sender, which then repeats its request.
  const bool is_previous_informed =
      target.previous_host != kNoHost &&
      get_location_index(state.get_version(target.previous_host, destination)) ==
          target_location_index;
  const bool repeats_request =
      request == Request::kSyncing && is_previous_informed &&
      !has_bit(state.informed_requests[source][destination][source_location_index],
               target_location_index);
  if ((request == Request::kUnsent || repeats_request) &&
      (!needs_drain || is_owner || is_drained(state, host, target.host, source, destination) ||
       !bounds.has_rule(Rule::kDrainTarget))) {
    State& next = add_step("request (host, source, destination)");
    next.requests[source][destination][source_location_index][target_location_index] =
        std::max(request, Request::kSent);
    next.informed_requests[source][destination][source_location_index] |=
        repeats_request ? 1 << target_location_index : 0;
    get_route(next).is_previous_drained = 1;
  }
  if (request == Request::kGranted && route.is_granted == 0) {
    Route& next = get_route(add_step("open (host, source, destination)"));
    next.is_granted = next.is_previous_drained = 1;
  }
}

/// True if `vm` has left `target`, `host` does not know it, and holds no earlier lease.
bool is_lease_withheld(const State& state, int host, int target, int vm) {
  const int last_location_index = get_location_index(state.get_version(target, vm));
  for (int location_index = get_location_index(state.get_version(host, vm)) + 1;
       location_index <= last_location_index; ++location_index) {
    if (state.vms[vm].locations[location_index].previous_host == target &&
        (location_index < last_location_index || !state.is_departed(target, vm) ||
         state.hosts[target].ports[vm].is_gate_closed != 0 ||
         has_bit(state.hosts[target].ports[vm].unleased_hosts, host))) {
      return true;
    }
  }
  return false;
}

/// `recipients` is a mask of the VMs whose copy of `copy.frame` the packet is.
void add_transmission(Expansion& expansion, int host, int target, Copy copy, int recipients) {
  const Frame& frame = expansion.state.frames.items[copy.frame];
  for (int vm = 0; vm < expansion.bounds.vm_count; ++vm) {
    if (has_bit(recipients, vm) && is_lease_withheld(expansion.state, host, target, vm) &&
        expansion.bounds.has_rule(Rule::kWithholdLease)) {
      return;
    }
    // The sender learns with its lease that it needs a grant, which only the guest's host gives.
    if (has_bit(recipients, vm) &&
        expansion.state.hosts[target].ports[vm].has_rebooted_without_guest != 0 &&
        expansion.bounds.has_rule(Rule::kDoubtAfterReboot)) {
      return;
    }
  }
  State& next = expansion.add_step(
      StepKind::kProtocol, {copy.destination == kBroadcast ? "send shared copy (frame, from, to)"
                                                           : "send (frame, from, to)",
                            {copy.frame, host, target}});
  auto& unsent = next.hosts[host].ports[frame.source].unsent;
  Byte& inherited_count = next.hosts[host].ports[frame.source].inherited_count;
  for (int index = unsent.size; index-- > 0;) {
    if (unsent.items[index].frame == copy.frame &&
        has_bit(recipients, unsent.items[index].destination)) {
      unsent.remove_at(index);
      inherited_count -= index < inherited_count ? 1 : 0;
    }
  }
  const auto lane = static_cast<Byte>(frame.source * (kBroadcast + 1) + frame.destination);
  next.packets.push_back({static_cast<Byte>(host), static_cast<Byte>(target), lane, copy});
  const auto get_path = [](const Packet& packet) {
    return std::tuple(packet.from, packet.to, packet.lane);
  };
  const auto last = next.packets.items.begin() + next.packets.size - 1;
  std::rotate(
      std::ranges::upper_bound(next.packets.items.begin(), last, get_path(*last), {}, get_path),
      last, last + 1);
}

/// True if the copies of the broadcast `frame` for the VMs on `target` take one packet. An edit
/// can end the need for routes: if one copy has left by itself before that, so do the others.
bool shares_copies(const Expansion& expansion, int host, int frame, int target) {
  const State& state = expansion.state;
  const int source = state.frames.items[frame].source;
  for (int vm = 0; vm < expansion.bounds.vm_count; ++vm) {
    const bool has_left =
        state.edit_count != 0 &&
        std::ranges::none_of(state.hosts[host].ports[source].unsent, [&](const Copy& copy) {
          return copy.frame == frame && copy.destination == vm;
        });
    if (vm != source && (has_left || state.needs_route(host, source, vm)) &&
        (state.get_location(host, vm).host == target ||
         state.get_previous_host(host, vm) == target) &&
        expansion.bounds.has_rule(Rule::kDirectedCopies)) {
      return false;
    }
  }
  return true;
}

void add_transmit_steps(Expansion& expansion, int host, int source) {
  const State& state = expansion.state;
  const Port& port = state.hosts[host].ports[source];
  // By frame and host: the VMs whose flow has the frame next, on an open route.
  std::array<std::array<int, kMaxHostCount>, kMaxFrameCount> shared_recipients = {};
  int seen_destinations = 0;
  for (const Copy& copy : port.unsent) {
    const Route& route = port.routes[copy.destination];
    const bool is_first = !has_bit(seen_destinations, copy.destination);
    seen_destinations |= 1 << copy.destination;
    if (!is_first || (state.needs_route(host, source, copy.destination) &&
                      (route.is_granted & route.is_confirmed) == 0)) {
      continue;
    }
    const int target = state.get_location(host, copy.destination).host;
    if (state.frames.items[copy.frame].destination == kBroadcast &&
        shares_copies(expansion, host, copy.frame, target)) {
      shared_recipients[copy.frame][target] |= 1 << copy.destination;
    } else {
      add_transmission(expansion, host, target, copy, 1 << copy.destination);
    }
  }
  for (Byte frame = 0; frame < state.frames.size; ++frame) {
    for (int target = 0; target < expansion.bounds.host_count; ++target) {
      const int recipients = shared_recipients[frame][target];
      const bool is_complete = std::ranges::none_of(port.unsent, [&](const Copy& copy) {
        return copy.frame == frame && !has_bit(recipients, copy.destination) &&
               state.get_location(host, copy.destination).host == target;
      });
      if (recipients != 0 && is_complete) {
        add_transmission(expansion, host, target, {frame, kBroadcast}, recipients);
      }
    }
  }
}

}  // namespace

void add_sender_steps(Expansion& expansion, int host, int source) {
  for (int destination = 0; destination < expansion.bounds.vm_count; ++destination) {
    if (expansion.bounds.has_flow(source, destination) &&
        expansion.state.needs_route(host, source, destination)) {
      add_route_steps(expansion, host, source, destination);
    }
  }
  add_transmit_steps(expansion, host, source);
}

}  // namespace overlay::model
