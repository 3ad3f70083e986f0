#include "controller/transport/path_check.h"

#include "controller/replica.h"
#include "wire/capability.h"

namespace overlay::controller {
namespace {

/// A host gives up 400 silent peers a second.
constexpr Clock::duration kMaxEchoTimeout = std::chrono::seconds(25);
/// In a rollback all hosts ask their peers at once, so the timeout grows with the fleet.
constexpr Clock::duration kMinRollbackTimeout = std::chrono::seconds(5);
constexpr Clock::duration kRollbackTimeoutPerHost = std::chrono::milliseconds(25);
/// Enough to tell a rack from a host, and few enough to repeat on all lanes in one batch.
constexpr size_t kMaxSuspectCount = 256;
/// Hosts that ask their peers in the new format at one time. Each awaits up to 192 echoes.
constexpr size_t kMaxEchoBatchSize = 128;
/// Each sampled host asks this many idle peers, and is asked by about as many.
constexpr uint32_t kIdlePeerSampleSize = 8;

}  // namespace

bool can_echo_any_host(const FleetState& state, const std::string& name) {
  const auto process = state.processes.find(name);
  return process != state.processes.end() &&
         wire::has_capability(process->second.capabilities(), wire::Capability::kEchoFromAnyHost);
}

PathCheck::Result PathCheck::run_round(const std::function<bool()>& is_cancelled) {
  read_hosts();
  std::vector<api::Blocker> blockers = find_absent_hosts();
  blockers = blockers.empty() ? find_fallbacks() : blockers;
  if (format_ == wire::kNewFormat && !blockers.empty()) {
    return {blockers};
  }
  errors_.clear();
  has_skipped_commands_ = false;
  if (!untested_hosts_) {
    untested_hosts_ = host_names_;
    if (format_ == wire::kOldFormat) {
      echo_untested_hosts(first_timeout_, is_cancelled);
      // These hosts need not wait for the doubts about others.
      if (std::set<std::string> names = find_passed_hosts(); !names.empty()) {
        return {blockers, std::move(names)};
      }
      errors_.clear();
    }
  }
  echo_untested_hosts(get_echo_timeout(), is_cancelled);
  if (!has_skipped_commands_) {
    echo_doubtful_pairs(is_cancelled);
  }
  // Failures are located by comparison with the other pairs, so those must have been tested.
  const std::vector<Failure> failures =
      has_skipped_commands_ ? std::vector<Failure>() : probe_doubtful_pairs(is_cancelled);
  for (const auto& [name, error] : errors_) {
    blockers.push_back(make_blocker(name, "error", "did not probe its paths: " + error));
  }
  if (!failures.empty()) {
    locate_failures(failures, blockers);
  }
  blockers = blockers.empty() ? find_fallbacks() : blockers;
  if (format_ == wire::kNewFormat && (!blockers.empty() || has_skipped_commands_)) {
    return {blockers};
  }
  return {blockers, find_passed_hosts()};
}

void PathCheck::read_hosts() {
  hosts_.clear();
  names_by_address_.clear();
  const std::shared_ptr<const Presence> presence = replica_.get_directory().get_presence();
  replica_.read_state([&](const FleetState& state) {
    for (const auto& [name, entry] : state.inventory.get_hosts()) {
      if (entry.host.unmanaged()) {
        continue;
      }
      hosts_[name] = {.address = entry.host.address(),
                      .is_connected = presence->contains(name),
                      .echoes_any_host = covers_all_pairs_ && can_echo_any_host(state, name)};
      names_by_address_[entry.host.address()] = name;
    }
  });
  std::erase_if(unverified_pairs_, [&](const auto& pair) {
    return !hosts_.contains(pair.first) || !hosts_.contains(pair.second);
  });
}

Clock::duration PathCheck::get_echo_timeout() const {
  return format_ == wire::kNewFormat ? kMaxEchoTimeout
                                     : std::clamp(kRollbackTimeoutPerHost * std::ssize(hosts_),
                                                  kMinRollbackTimeout, kMaxEchoTimeout);
}

inventory::AddressSet PathCheck::find_listed_peers(const std::string& name) const {
  inventory::AddressSet addresses;
  replica_.read_state([&](const FleetState& state) {
    if (const inventory::HostEntry* entry = state.inventory.find_host(name)) {
      addresses = state.inventory.find_peers(*entry);
      for (const inventory::HostEntry* witness : state.inventory.find_witnesses(*entry)) {
        addresses.insert(witness->host.address());
      }
    }
  });
  return addresses;
}

// Only the peers with which `name` forms a pair that the check covers.
std::vector<std::string> PathCheck::find_peers(const std::string& name) const {
  inventory::AddressSet addresses = find_listed_peers(name);
  if (hosts_.at(name).echoes_any_host) {
    for (const auto& [other_name, other] : hosts_) {
      if (other.echoes_any_host) {
        addresses.insert(other.address);
      }
    }
  }
  const bool is_selected = host_names_.contains(name);
  std::vector<std::string> names;
  for (const uint32_t address : addresses) {
    const auto peer = names_by_address_.find(address);
    if (peer != names_by_address_.end() && peer->second != name &&
        (is_selected || host_names_.contains(peer->second))) {
      names.push_back(peer->second);
    }
  }
  return names;
}

std::vector<api::Blocker> PathCheck::find_absent_hosts() const {
  std::vector<api::Blocker> blockers;
  for (const auto& [name, host] : hosts_) {
    if (!host.is_connected && (format_ == wire::kNewFormat || host_names_.contains(name)) &&
        !find_peers(name).empty()) {
      blockers.push_back(
          make_blocker(name, "absent", "is not connected, so its paths cannot be checked"));
    }
  }
  return blockers;
}

// Busy pairs have found a filter before any probe can.
std::vector<api::Blocker> PathCheck::find_fallbacks() const {
  std::vector<api::Blocker> blockers;
  if (format_ == wire::kNewFormat) {
    replica_.read_path_telemetry().add_blockers(Symptom::kFallback, blockers);
  }
  return blockers;
}

bool PathCheck::is_failure(wire::FormatSet answering_formats) const {
  return !wire::has_format(answering_formats, format_) &&
         (format_ == wire::kNewFormat || answering_formats != 0);
}

bool PathCheck::can_probe(const std::string& name) const {
  return hosts_.at(name).is_connected && !errors_.contains(name);
}

std::map<std::string, schema::RemoteResult> PathCheck::run_echo_commands(
    const std::map<std::string, schema::Command>& commands, Clock::duration timeout,
    const std::function<bool()>& is_cancelled) {
  // In a rollback a host must not wait for other hosts.
  const size_t batch_size = format_ == wire::kNewFormat ? kMaxEchoBatchSize : commands.size();
  std::map<std::string, schema::RemoteResult> results;
  for (auto command = commands.begin(); command != commands.end() && !has_skipped_commands_;) {
    std::map<std::string, schema::Command> batch;
    while (command != commands.end() && batch.size() < batch_size) {
      batch.insert(*command++);
    }
    const size_t error_count = errors_.size();
    for (auto& [name, result] : replica_.get_broker().run_commands(batch, timeout)) {
      if (result.error().empty()) {
        results[name] = std::move(result);
      } else {
        errors_[name] = result.error();
      }
    }
    // An error blocks this round anyway, and each further batch could take `timeout`.
    has_skipped_commands_ =
        command != commands.end() && (errors_.size() > error_count || is_cancelled());
  }
  return results;
}

void PathCheck::echo_untested_hosts(Clock::duration timeout,
                                    const std::function<bool()>& is_cancelled) {
  std::set<std::string>& names = untested_hosts_.value();
  std::erase_if(names, [&](const std::string& name) {
    return !hosts_.contains(name) || (!hosts_.at(name).is_connected && find_peers(name).empty());
  });
  std::map<std::string, schema::Command> commands;
  for (const std::string& name : names) {
    if (hosts_.at(name).is_connected) {
      commands[name].mutable_reachability()->set_format(format_);
    }
  }
  // A host that has answered in an earlier round has tested its share of the pairs.
  const bool is_shared = format_ == wire::kNewFormat && sampled_hosts_.empty() &&
                         std::ranges::all_of(hosts_, [&](const auto& entry) {
                           return host_names_.contains(entry.first) && entry.second.is_connected;
                         });
  google::protobuf::RepeatedField<uint32_t> further_addresses;
  for (const auto& [name, host] : hosts_) {
    if (host.echoes_any_host) {
      further_addresses.Add(host.address);
    }
  }
  for (auto& [name, command] : commands) {
    if (hosts_.at(name).echoes_any_host) {
      *command.mutable_reachability()->mutable_further_peer_addresses() = further_addresses;
    }
    command.mutable_reachability()->set_is_urgent(format_ == wire::kOldFormat);
    command.mutable_reachability()->set_is_shared(is_shared);
    command.mutable_reachability()->set_max_idle_peer_count(
        sampled_hosts_.contains(name) ? kIdlePeerSampleSize : 0);
  }
  // An echo does not tell which direction has failed.
  for (const auto& [name, result] : run_echo_commands(commands, timeout, is_cancelled)) {
    names.erase(name);
    for (const auto& [address, formats] : result.reachability().answering_formats()) {
      if (const auto peer = names_by_address_.find(address);
          peer != names_by_address_.end() && is_failure(formats)) {
        unverified_pairs_.insert({{name, peer->second}, {peer->second, name}});
      }
    }
  }
}

void PathCheck::echo_doubtful_pairs(const std::function<bool()>& is_cancelled) {
  std::map<std::string, schema::Command> commands;
  for (const Pair& pair : unverified_pairs_) {
    if (can_probe(pair.first)) {
      schema::ReachabilityCommand& command = *commands[pair.first].mutable_reachability();
      command.set_format(format_);
      command.add_peer_addresses(hosts_.at(pair.second).address);
    }
  }
  for (const auto& [name, result] : run_echo_commands(commands, get_echo_timeout(), is_cancelled)) {
    const auto& silent_peers = result.reachability().answering_formats();
    for (const uint32_t address : commands.at(name).reachability().peer_addresses()) {
      if (!silent_peers.contains(address) || !is_failure(silent_peers.at(address))) {
        unverified_pairs_.erase({name, names_by_address_.at(address)});
      }
    }
  }
}

std::vector<PathCheck::Failure> PathCheck::probe_doubtful_pairs(
    const std::function<bool()>& is_cancelled) {
  std::vector<Failure> failures;
  ProbePlan plan;
  std::map<std::string, inventory::AddressSet> listed_peers;
  const auto is_listed = [&](const std::string& name, uint32_t address) {
    const auto [entry, is_new] = listed_peers.try_emplace(name);
    if (is_new) {
      entry->second = find_listed_peers(name);
    }
    return entry->second.contains(address);
  };
  for (const Pair& pair : unverified_pairs_) {
    const uint32_t address = hosts_.at(pair.second).address;
    if (can_probe(pair.first) && hosts_.at(pair.second).is_connected &&
        (!covers_all_pairs_ || is_listed(pair.first, address))) {
      plan[pair.first].push_back(address);
    } else if (can_probe(pair.first)) {
      // A probe needs the peer in the tables, and tests one direction. An absent peer cannot test
      // the other.
      failures.push_back(
          {pair.first, address, select_symptom(~wire::to_set(format_) & wire::kAllFormats)});
    }
  }
  const auto get_formats = [](const schema::ProbeSummary& result) -> wire::FormatSet {
    return wire::kAllFormats & ~result.blocked_formats();
  };
  const auto is_suspect = [&](const std::string&, const schema::ProbeSummary& result) {
    return is_failure(get_formats(result));
  };
  const auto add_result = [&](const std::string& name, const schema::ProbeSummary& result) {
    if (is_suspect(name, result)) {
      failures.push_back({name, result.address(), select_symptom(get_formats(result))});
    } else {
      unverified_pairs_.erase({name, names_by_address_.at(result.address())});
    }
  };
  // One lane shows that the port is open. If it is silent it may only be on a dead path.
  errors_.merge(probe_paths(replica_.get_broker(), std::move(plan),
                            {.lane_count = 1,
                             .max_suspect_count = kMaxSuspectCount,
                             .is_suspect = is_suspect,
                             .on_result = add_result,
                             .is_cancelled = is_cancelled}));
  return failures;
}

void PathCheck::locate_failures(const std::vector<Failure>& failures,
                                std::vector<api::Blocker>& blockers) {
  if (!successes_) {
    successes_ =
        replica_.read_state([](const FleetState& state) { return PathEvidence(state.inventory); });
    for (const auto& [name, host] : hosts_) {
      // It is not known which peers a sampled host has asked.
      for (const std::string& peer :
           sampled_hosts_.contains(name) ? std::vector<std::string>() : find_peers(name)) {
        if (!unverified_pairs_.contains({name, peer})) {
          successes_->add_success(name, hosts_.at(peer).address, wire::to_set(format_));
        }
      }
    }
  }
  PathEvidence evidence = *successes_;
  for (const Failure& failure : failures) {
    evidence.add_failure(failure.source, failure.destination, failure.symptom);
  }
  for (const Symptom symptom :
       {Symptom::kOldFormatBlocked, Symptom::kNewFormatBlocked, Symptom::kUnreachable}) {
    evidence.add_blockers(symptom, blockers);
  }
}

// The peers of a host that cannot probe have tested those pairs from their side.
std::set<std::string> PathCheck::find_passed_hosts() const {
  std::set<std::string> names;
  std::ranges::set_difference(host_names_, untested_hosts_.value(),
                              std::inserter(names, names.end()));
  for (const auto& [source, destination] : unverified_pairs_) {
    names.erase(source);
    if (can_probe(source)) {
      names.erase(destination);
    }
  }
  return names;
}

}  // namespace overlay::controller
