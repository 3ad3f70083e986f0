#include "controller/contract_gate.h"

#include <spdlog/spdlog.h>

#include "controller/path_evidence.h"
#include "controller/replica.h"
#include "wire/capability.h"

namespace overlay::controller {
namespace {

/// Between a failed check and the next, and the time for which a passed one is valid.
constexpr auto kCheckInterval = std::chrono::seconds(1);
/// For this long, a repeat tests only the pairs that have not passed.
constexpr auto kMaxResultAge = std::chrono::seconds(60);
/// A host with 10,000 silent peers takes this long.
constexpr auto kReachabilityTimeout = std::chrono::seconds(25);
/// Enough to tell a rack from a host, and few enough to repeat on all lanes in one batch.
constexpr size_t kMaxSuspectCount = 256;
constexpr size_t kMaxBlockerCount = 200;

/// Witnesses count, so that a host without VMs is checked too.
ProbePlan plan_all_pairs(const FleetState& state, const std::set<std::string>& host_names,
                         const Presence& presence, std::vector<api::Blocker>& blockers) {
  const inventory::Inventory& inventory = state.inventory;
  inventory::AddressSet selected_addresses;
  inventory::AddressSet unmanaged_addresses;
  for (const auto& [name, entry] : inventory.get_hosts()) {
    if (entry.host.unmanaged()) {
      unmanaged_addresses.insert(entry.host.address());
    } else if (host_names.contains(name)) {
      selected_addresses.insert(entry.host.address());
    }
  }
  ProbePlan plan;
  for (const auto& [name, entry] : inventory.get_hosts()) {
    const uint32_t own_address = entry.host.address();
    if (unmanaged_addresses.contains(own_address)) {
      continue;
    }
    inventory::AddressSet peers = inventory.find_peers(entry);
    const schema::WitnessList list = inventory.make_witness_list(entry);
    for (const schema::Witness& witness : list.witnesses()) {
      peers.insert(witness.address());
    }
    std::vector<uint32_t> addresses;
    std::ranges::copy_if(peers, std::back_inserter(addresses), [&](uint32_t address) {
      return address != own_address && !unmanaged_addresses.contains(address) &&
             (selected_addresses.contains(own_address) || selected_addresses.contains(address));
    });
    if (addresses.empty()) {
      continue;
    }
    if (!presence.contains(name)) {
      blockers.push_back(
          make_blocker(name, "absent", "is not connected, so its paths cannot be checked"));
    }
    // Each host starts elsewhere, so that no host is tested by all at once.
    std::ranges::sort(addresses);
    std::rotate(addresses.begin(), std::ranges::lower_bound(addresses, own_address),
                addresses.end());
    plan[name] = std::move(addresses);
  }
  return plan;
}

void add_blockers(const std::vector<api::PathFinding>& findings, const std::string& reason,
                  std::vector<api::Blocker>& blockers) {
  for (const api::PathFinding& finding : findings) {
    if (!finding.hosts().empty()) {
      blockers.push_back(make_blocker(finding.hosts(0), reason, finding.summary()));
    }
  }
}

/// Busy pairs have found a filter before any probe can.
void add_fallbacks(const Replica& replica, PathEvidence evidence,
                   std::vector<api::Blocker>& blockers) {
  evidence.add_telemetry(replica.get_directory().get_peers());
  add_blockers(evidence.locate_failures(Symptom::kFallback), "blocked_path", blockers);
}

/// Has all `hosts` send markers at once, and takes the pairs that answer out of `plan`.
void remove_reachable_pairs(CommandBroker& broker, const std::vector<std::string>& hosts,
                            ProbePlan& plan, PathEvidence& evidence) {
  std::map<std::string, schema::Command> commands;
  for (const std::string& name : hosts) {
    const std::vector<uint32_t>& peers = plan.at(name);
    commands[name].mutable_reachability()->mutable_peer_addresses()->Assign(peers.begin(),
                                                                            peers.end());
  }
  const auto results = broker.run_commands(commands, kReachabilityTimeout);
  const bool has_silence = std::ranges::any_of(
      results, [](const auto& entry) { return !entry.second.silent_addresses().empty(); });
  for (const auto& entry : results) {
    const std::string& name = entry.first;
    if (!entry.second.error().empty()) {
      continue;
    }
    const auto& addresses = entry.second.silent_addresses();
    const inventory::AddressSet silent_peers(addresses.begin(), addresses.end());
    std::erase_if(plan.at(name), [&](uint32_t address) {
      const bool has_answered = !silent_peers.contains(address);
      if (has_answered && has_silence) {
        evidence.add_success(name, address, wire::to_set(wire::kNewFormat));
      }
      return has_answered;
    });
  }
}

/// The pairs of `plan` that `limit` has too.
ProbePlan intersect_plans(const ProbePlan& plan, const ProbePlan& limit) {
  ProbePlan result;
  for (const auto& [name, peers] : limit) {
    if (const auto entry = plan.find(name); entry != plan.end()) {
      const inventory::AddressSet addresses(peers.begin(), peers.end());
      std::ranges::copy_if(entry->second, std::back_inserter(result[name]),
                           [&](uint32_t address) { return addresses.contains(address); });
    }
  }
  return result;
}

}  // namespace

std::vector<api::Blocker> find_path_blockers(Replica& replica,
                                             const std::set<std::string>& host_names,
                                             std::optional<ProbePlan>& doubtful_pairs,
                                             const std::function<bool()>& is_cancelled) {
  std::vector<api::Blocker> blockers;
  ProbePlan plan;
  std::vector<std::string> capable_hosts;
  const PathEvidence no_evidence = replica.read_state([&](const FleetState& state) {
    plan = plan_all_pairs(state, host_names, *replica.get_directory().get_presence(), blockers);
    if (doubtful_pairs) {
      plan = intersect_plans(plan, *doubtful_pairs);
    }
    for (const auto& [name, process] : state.processes) {
      if (plan.contains(name) &&
          wire::has_capability(process.capabilities(), wire::Capability::kReachabilityCheck)) {
        capable_hosts.push_back(name);
      }
    }
    return PathEvidence(state.inventory);
  });
  if (!blockers.empty()) {
    doubtful_pairs.reset();
    return blockers;
  }
  add_fallbacks(replica, no_evidence, blockers);
  if (!blockers.empty()) {
    return blockers;
  }

  // Only what the markers leave in doubt, and the hosts of release 0.2.0, get a full probe.
  PathEvidence evidence = no_evidence;
  remove_reachable_pairs(replica.get_broker(), capable_hosts, plan, evidence);
  std::erase_if(plan, [](const auto& entry) { return entry.second.empty(); });
  doubtful_pairs = plan;
  const auto is_blocked = [](const std::string&, const schema::ProbeSummary& result) {
    return wire::has_format(result.blocked_formats(), wire::kNewFormat);
  };
  const auto add_result = [&](const std::string& name, const schema::ProbeSummary& result) {
    const wire::FormatSet formats = wire::kAllFormats & ~result.blocked_formats();
    if (is_blocked(name, result)) {
      evidence.add_failure(name, result.address(), select_symptom(formats));
    } else {
      evidence.add_success(name, result.address(), formats);
      std::erase(doubtful_pairs->at(name), result.address());
    }
  };
  // One lane shows that the port is open. If it is silent it may only be on a dead path.
  const auto errors = probe_paths(replica.get_broker(), std::move(plan),
                                  {.lane_count = 1,
                                   .max_suspect_count = kMaxSuspectCount,
                                   .is_suspect = is_blocked,
                                   .on_result = add_result,
                                   .is_cancelled = is_cancelled});
  for (const auto& [name, error] : errors) {
    blockers.push_back(make_blocker(name, "error", "did not probe its paths: " + error));
  }
  add_blockers(evidence.locate_failures(Symptom::kNewFormatBlocked), "blocked_path", blockers);
  add_blockers(evidence.locate_failures(Symptom::kUnreachable), "unreachable", blockers);
  if (blockers.empty()) {
    add_fallbacks(replica, no_evidence, blockers);
  }
  return blockers;
}

void ContractGate::advance_check(const FleetState& state, Clock::time_point now) {
  const std::vector<std::string> names = state.rollout.find_contracting_hosts();
  const bool is_needed = !names.empty() && is_responsible();
  if (!is_needed) {
    is_cancelled_ = true;
    publish_blockers({});
  }
  if (check_.valid()) {
    if (check_.wait_for(Clock::duration::zero()) != std::future_status::ready) {
      return;
    }
    next_check_time_ = is_cancelled_ ? now : now + kCheckInterval;
    try {
      if (const std::vector<api::Blocker> blockers = check_.get(); !is_cancelled_) {
        has_passed_ = blockers.empty();
        publish_blockers(blockers);
      }
    } catch (const store::StoreUnavailable& error) {
      spdlog::debug("the check of the paths failed: {}", error.what());
    }
    return;
  }
  if (is_needed && now < next_check_time_) {
    return;
  }
  has_passed_ = false;
  next_check_time_ = now;
  std::map<std::string, uint64_t> epochs;
  for (const std::string& name : names) {
    epochs[name] = state.rollout.hosts.at(name).epoch;
  }
  if (std::exchange(epochs_, epochs) != epochs || is_cancelled_ ||
      now - full_check_time_ > kMaxResultAge) {
    doubtful_pairs_.reset();
  }
  if (is_needed) {
    full_check_time_ = doubtful_pairs_ ? full_check_time_ : now;
    is_cancelled_ = false;
    check_ = std::async(std::launch::async, [this, names] {
      return find_path_blockers(replica_, {names.begin(), names.end()}, doubtful_pairs_,
                                [this] { return is_cancelled_.load(); });
    });
  }
}

std::set<std::string> ContractGate::get_checked_hosts(const FleetState& state) const {
  std::set<std::string> names;
  if (has_passed_) {
    for (const auto& [name, epoch] : epochs_) {
      const auto host = state.rollout.hosts.find(name);
      if (host != state.rollout.hosts.end() && host->second.epoch == epoch) {
        names.insert(name);
      }
    }
  }
  return names;
}

bool ContractGate::is_responsible() const {
  const auto heartbeats = replica_.get_directory().get_heartbeats();
  return !heartbeats.empty() &&
         heartbeats.begin()->first == replica_.get_ephemeral_store().get_replica_id();
}

void ContractGate::publish_blockers(const std::vector<api::Blocker>& blockers) {
  schema::PathCheck check;
  for (size_t index = 0; index < std::min(blockers.size(), kMaxBlockerCount); ++index) {
    *check.add_blockers() = blockers[index];
  }
  replica_.get_ephemeral_store().set_values(
      {{kPathCheckKey, blockers.empty() ? std::nullopt : std::optional(check.SerializeAsString())}},
      store::EphemeralStore::kUrgent);
}

}  // namespace overlay::controller
