#include "controller/contract_gate.h"

#include <spdlog/spdlog.h>

#include "controller/path_evidence.h"
#include "controller/path_prober.h"
#include "controller/replica.h"

namespace overlay::controller {
namespace {

/// Between a failed check and the next, and the time for which a passed one is valid.
constexpr auto kCheckInterval = std::chrono::seconds(1);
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

}  // namespace

std::vector<api::Blocker> find_path_blockers(Replica& replica,
                                             const std::set<std::string>& host_names,
                                             const std::function<bool()>& is_cancelled) {
  std::vector<api::Blocker> blockers;
  ProbePlan plan;
  const PathEvidence no_evidence = replica.read_state([&](const FleetState& state) {
    plan = plan_all_pairs(state, host_names, *replica.get_directory().get_presence(), blockers);
    return PathEvidence(state.inventory);
  });
  add_fallbacks(replica, no_evidence, blockers);
  if (!blockers.empty()) {
    return blockers;
  }

  PathEvidence evidence = no_evidence;
  const auto is_blocked = [](const std::string&, const schema::ProbeSummary& result) {
    return wire::has_format(result.blocked_formats(), wire::kNewFormat);
  };
  const auto add_result = [&](const std::string& name, const schema::ProbeSummary& result) {
    const wire::FormatSet formats = wire::kAllFormats & ~result.blocked_formats();
    if (is_blocked(name, result)) {
      evidence.add_failure(name, result.address(), select_symptom(formats));
    } else {
      evidence.add_success(name, result.address(), formats);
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
  epochs_.clear();
  if (is_needed) {
    for (const std::string& name : names) {
      epochs_[name] = state.rollout.hosts.at(name).epoch;
    }
    is_cancelled_ = false;
    check_ = std::async(std::launch::async, [this, names] {
      return find_path_blockers(replica_, {names.begin(), names.end()},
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
