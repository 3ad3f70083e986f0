#include "controller/transport/path_gate.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "controller/replica.h"
#include "wire/capability.h"

namespace overlay::controller {
namespace {

/// Between two rounds, and the time for which a host that has passed may take its step.
constexpr auto kRoundInterval = std::chrono::seconds(1);
/// For this long, a round tests only the pairs that have not passed.
constexpr auto kMaxCheckAge = std::chrono::seconds(60);
/// How long a rollback waits for slow hosts before the others proceed. It doubles for those that
/// remain, which would otherwise be asked again and again.
constexpr Clock::duration kMinFirstTimeout = std::chrono::milliseconds(400);
constexpr Clock::duration kMaxFirstTimeout = std::chrono::milliseconds(3200);
constexpr size_t kMaxBlockerCount = 200;
/// Up to this many hosts ask all their peers, which is linear in the fleet.
constexpr size_t kMaxCompleteHostCount = 32;

/// An idle pair that a check leaves out continues in the other format if it turns out to be
/// blocked. So every host must be able to do that.
std::set<std::string> select_sampled_hosts(const FleetState& state, std::set<std::string> names,
                                           const std::set<std::string>& earlier_names) {
  std::erase_if(names, [&](const std::string& name) {
    return state.rollout.hosts.at(name).needs_complete_check;
  });
  const bool has_fallback = std::ranges::all_of(state.processes, [&](const auto& entry) {
    return wire::has_capability(entry.second.capabilities(),
                                wire::Capability::kNewFormatFallback) ||
           !state.rollout.hosts.at(entry.first).is_managed;
  });
  const bool is_large =
      names.size() > kMaxCompleteHostCount || std::ranges::includes(earlier_names, names);
  return has_fallback && is_large ? names : std::set<std::string>();
}

}  // namespace

void PathGate::update_check(const FleetState& state, bool has_rollout_changed,
                            Clock::time_point now) {
  if (has_rollout_changed) {
    gated_ = state.rollout.find_gated_hosts();
  }
  std::map<std::string, uint64_t> epochs;
  for (const std::string& name : is_responsible() ? gated_.names : std::set<std::string>()) {
    epochs[name] = state.rollout.hosts.at(name).epoch;
  }
  if (epochs.empty()) {
    publish_blockers({});
  }
  if (round_.valid()) {
    is_cancelled_ = is_cancelled_ || epochs.empty();
    return;
  }
  const bool is_remainder = std::ranges::includes(epochs_, epochs);
  const bool has_same_hosts = std::exchange(epochs_, epochs) == epochs && !is_cancelled_;
  if (has_same_hosts && now < next_round_time_) {
    return;
  }
  const bool has_expired = !passed_hosts_.empty() || now - check_start_time_ > kMaxCheckAge;
  passed_hosts_.clear();
  if (epochs.empty()) {
    return check_.reset();
  }
  if (!has_same_hosts || has_expired) {
    first_timeout_ =
        is_remainder ? std::min(2 * first_timeout_, kMaxFirstTimeout) : kMinFirstTimeout;
    sampled_hosts_ = select_sampled_hosts(state, gated_.names,
                                          is_remainder ? sampled_hosts_ : std::set<std::string>());
    check_.emplace(replica_, gated_.format, gated_.names, sampled_hosts_, first_timeout_);
    check_start_time_ = now;
  }
  is_cancelled_ = false;
  round_ = std::async(std::launch::async, [this] {
    const absl::Cleanup notify_replica = [this] {
      is_round_finished_ = true;
      on_round_finished_();
    };
    return check_.value().run_round([this] { return is_cancelled_.load(); });
  });
}

bool PathGate::collect_round(Clock::time_point now) {
  if (!is_round_finished_.exchange(false)) {
    return false;
  }
  next_round_time_ = now + kRoundInterval;
  try {
    if (PathCheck::Result result = round_.get(); !is_cancelled_) {
      passed_hosts_ = std::move(result.passed_hosts);
      publish_blockers(result.blockers);
    }
  } catch (const store::StoreUnavailable& error) {
    spdlog::debug("the check of the paths failed: {}", error.what());
  }
  return true;
}

void PathGate::add_passed_hosts(Decision& decision) const {
  if (Clock::now() >= next_round_time_) {
    return;
  }
  const auto& hosts = decision.state.rollout.hosts;
  for (const std::string& name : passed_hosts_) {
    const auto host = hosts.find(name);
    const bool is_sampled = sampled_hosts_.contains(name);
    if (host == hosts.end() || host->second.epoch != epochs_.at(name) ||
        (is_sampled && host->second.needs_complete_check)) {
      continue;
    }
    decision.checked_hosts.insert(name);
    if (is_sampled) {
      decision.sampled_hosts.insert(name);
    }
  }
}

bool PathGate::is_responsible() const {
  const auto heartbeats = replica_.get_directory().get_heartbeats();
  return !heartbeats.empty() &&
         heartbeats.begin()->first == replica_.get_ephemeral_store().get_replica_id();
}

void PathGate::publish_blockers(const std::vector<api::Blocker>& blockers) {
  schema::PathCheck check;
  for (size_t index = 0; index < std::min(blockers.size(), kMaxBlockerCount); ++index) {
    *check.add_blockers() = blockers[index];
  }
  replica_.get_ephemeral_store().set_values(
      {{kPathCheckKey, blockers.empty() ? std::nullopt : std::optional(check.SerializeAsString())}},
      store::EphemeralStore::kUrgent);
}

}  // namespace overlay::controller
