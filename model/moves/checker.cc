#include "model/moves/checker.h"

namespace overlay::model {
namespace {

std::optional<std::string_view> find_flow_violation(const State& state, int source, int destination,
                                                    bool can_recover) {
  const int from = state.get_guest_host(source);
  const int to = state.get_guest_host(destination);
  const bool may_stall = has_bit(state.may_stall[source], destination);
  if (state.is_silent(from) || state.is_silent(to) || (may_stall && can_recover)) {
    return std::nullopt;
  }
  const Port& port = state.hosts[from].ports[source];
  const Route& route = port.routes[destination];
  const bool has_converged = state.get_location(from, destination).host == to &&
                             (!state.needs_route(from, source, destination) ||
                              (route.is_granted & route.is_confirmed) != 0) &&
                             std::ranges::count(port.unsent, destination, &Copy::destination) == 0;
  if (!has_converged) {
    return state.silent_hosts != 0 && !may_stall ? "dependence on a bystander" : "no convergence";
  }
  const bool has_lost = std::ranges::any_of(state.frames, [&](const Frame& frame) {
    return frame.source == source &&
           !has_bit(frame.receivers | frame.excused_receivers, destination) &&
           (frame.destination == destination || frame.destination == kBroadcast);
  });
  if (has_lost && !(may_stall && state.silent_hosts != 0) &&
      !has_bit(state.may_lose[source], destination)) {
    return "loss";
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string_view> find_violation(const Bounds& bounds, const State& state,
                                               const std::vector<Step>& steps) {
  if (state.violation != Violation::kNone) {
    return state.violation == Violation::kDuplicate ? "duplicate" : "reordering";
  }
  if (std::ranges::count(steps, StepKind::kProtocol, &Step::kind) != 0) {
    return std::nullopt;
  }
  const bool can_recover = std::ranges::count(steps, StepKind::kRecovery, &Step::kind) != 0;
  for (int source = 0; source < bounds.sender_count; ++source) {
    for (int destination = 0; destination < bounds.vm_count; ++destination) {
      if (destination == source) {
        continue;
      }
      if (const auto violation = find_flow_violation(state, source, destination, can_recover)) {
        return violation;
      }
    }
  }
  return std::nullopt;
}

}  // namespace overlay::model
