#include "model/moves/search.h"

#include <absl/container/flat_hash_set.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <deque>
#include <random>

#include "model/moves/checker.h"

namespace overlay::model {
namespace {

/// Hosts are interchangeable, so each VM is on a host of an earlier one or on the next free one.
void add_initial_states(const Bounds& bounds, const State& state, int vm, int used_host_count,
                        std::vector<State>& states) {
  if (vm == bounds.vm_count) {
    states.push_back(state);
    return;
  }
  for (Byte host = bounds.has_distinct_hosts ? used_host_count : 0;
       host < std::min(used_host_count + 1, bounds.host_count); ++host) {
    State next = state;
    next.vms[vm] = {.locations = {{{host, kNoHost, 0, 0, 0}}}, .listed_version = 1};
    next.hosts[host].ports[vm].exists = 1;
    for (Host& other : next.hosts) {
      other.versions[vm] = 1;
    }
    add_initial_states(bounds, next, vm + 1, std::max(used_host_count, host + 1), states);
  }
}

std::vector<State> list_initial_states(const Bounds& bounds) {
  std::vector<State> states;
  add_initial_states(bounds, {}, 0, 0, states);
  return states;
}

class DepthFirstSearch {
 public:
  explicit DepthFirstSearch(const Bounds& bounds) : bounds_(bounds) {}

  /// Returns false after a violation.
  bool visit_state(const State& state) {
    if (!visited_.insert(XXH3_64bits(&state, sizeof(state))).second) {
      return true;
    }
    ++result.count;
    steps_by_depth_.resize(std::max(steps_by_depth_.size(), result.trace.size() + 1));
    std::vector<Step>& steps = steps_by_depth_[result.trace.size()];
    expand_state(bounds_, state, steps);
    result.violation = find_violation(bounds_, state, steps);
    for (auto step = steps.begin(); step != steps.end() && !result.violation; ++step) {
      result.trace.push_back(step->label);
      if (visit_state(step->state)) {
        result.trace.pop_back();
      }
    }
    return !result.violation;
  }

  SearchResult result;

 private:
  const Bounds& bounds_;
  absl::flat_hash_set<uint64_t> visited_;
  std::deque<std::vector<Step>> steps_by_depth_;
};

/// Each walk slows some kinds of steps by its `salt`, so that long delays are common.
double get_weight(const Step& step, uint64_t salt) {
  const auto& [name, arguments] = step.label;
  const size_t hashed_count = 1 + salt % arguments.size();
  const uint64_t hash = XXH3_64bits_withSeed(arguments.data(), hashed_count * sizeof(int),
                                             XXH3_64bits_withSeed(name.data(), name.size(), salt));
  constexpr std::array<double, 8> kSpeeds = {1e-6, 1e-3, 0.05, 1, 1, 1, 1, 1};
  const bool is_host_fault = name.ends_with(" (host)") || name.starts_with("OVERFLOW");
  const bool is_edit = name.starts_with("cancel") || name.starts_with("edit");
  const double rarity = is_host_fault ? 0.003 : is_edit ? 0.02 : 1;
  return kSpeeds[hash % kSpeeds.size()] * rarity;
}

}  // namespace

SearchResult search_states(const Bounds& bounds) {
  DepthFirstSearch search(bounds);
  for (const State& state : list_initial_states(bounds)) {
    if (!search.visit_state(state)) {
      break;
    }
  }
  return search.result;
}

SearchResult run_random_walks(const Bounds& bounds, size_t walk_count, uint64_t seed) {
  const std::vector<State> initial_states = list_initial_states(bounds);
  std::mt19937_64 generator(seed);
  SearchResult result;
  std::vector<Step> steps;
  for (; result.count < walk_count && !result.violation; ++result.count) {
    State state = initial_states[generator() % initial_states.size()];
    const uint64_t salt = generator();
    for (result.trace.clear();;) {
      expand_state(bounds, state, steps);
      result.violation = find_violation(bounds, state, steps);
      if (steps.empty() || result.violation) {
        break;
      }
      std::vector<double> weights(steps.size());
      std::ranges::transform(steps, weights.begin(),
                             [&](const Step& step) { return get_weight(step, salt); });
      const Step& step =
          steps[std::discrete_distribution<size_t>(weights.begin(), weights.end())(generator)];
      result.trace.push_back(step.label);
      state = step.state;
    }
  }
  return result;
}

}  // namespace overlay::model
