#include "controller/path_evidence.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "inventory/edit.h"

namespace overlay::controller {
namespace {

constexpr size_t kDestination = 0;
constexpr size_t kSource = 1;
constexpr size_t kMaxFindingCount = 100;
/// Each scope takes a pass over the remaining pairs.
constexpr size_t kMaxScopeCount = 30;

/// By symptom: a pair that works in one of these formats does not have it.
constexpr std::array<wire::FormatSet, kSymptomNames.size()> kRefutingFormats = {
    wire::kAllFormats, wire::to_set(wire::kOldFormat), wire::to_set(wire::kNewFormat),
    wire::to_set(wire::kNewFormat)};

std::string describe_format(wire::Format format) {
  return fmt::format("{} (UDP port {})", wire::kFormatInfo[format].title,
                     wire::kFormatInfo[format].udp_port);
}

api::PathFinding make_finding(Symptom symptom, const std::string& scope, size_t pair_count,
                              const std::string& location) {
  api::PathFinding finding;
  finding.set_symptom(std::string(kSymptomNames[static_cast<size_t>(symptom)]));
  finding.set_scope(scope);
  finding.set_pair_count(pair_count);
  const wire::Format format =
      symptom == Symptom::kOldFormatBlocked ? wire::kOldFormat : wire::kNewFormat;
  finding.set_summary(fmt::format(
      "{} {}, on {} {}{}",
      symptom == Symptom::kUnreachable ? "no format passes"
                                       : describe_format(format) + " is blocked",
      location, pair_count, pair_count == 1 ? "pair" : "pairs",
      symptom == Symptom::kFallback ? fmt::format(" that fell back to {}", kOldFormatTitle) : ""));
  return finding;
}

}  // namespace

Symptom select_symptom(wire::FormatSet answering_formats) {
  if (answering_formats == wire::to_set(wire::kNewFormat)) {
    return Symptom::kOldFormatBlocked;
  }
  return answering_formats == wire::to_set(wire::kOldFormat) ? Symptom::kNewFormatBlocked
                                                             : Symptom::kUnreachable;
}

PathEvidence::PathEvidence(const inventory::Inventory& inventory) {
  absl::flat_hash_map<std::string, size_t> rack_indexes;
  for (const auto& [name, entry] : inventory.get_hosts()) {
    const auto [rack, is_new] = rack_indexes.try_emplace(entry.host.rack(), racks_.size());
    if (is_new) {
      racks_.push_back({entry.host.rack()});
    }
    indexes_by_name_[name] = indexes_by_address_[entry.host.address()] = hosts_.size();
    hosts_.push_back({name, rack->second});
  }
}

std::optional<PathEvidence::Pair> PathEvidence::find_pair(const std::string& source,
                                                          uint32_t destination) const {
  const auto source_index = indexes_by_name_.find(source);
  const auto destination_index = indexes_by_address_.find(destination);
  if (source_index == indexes_by_name_.end() || destination_index == indexes_by_address_.end()) {
    return std::nullopt;
  }
  return Pair{destination_index->second, source_index->second};
}

const std::string* PathEvidence::find_host_name(uint32_t address) const {
  const auto index = indexes_by_address_.find(address);
  return index != indexes_by_address_.end() ? &hosts_[index->second].name : nullptr;
}

void PathEvidence::add_failure(const std::string& source, uint32_t destination, Symptom symptom) {
  if (const std::optional<Pair> pair = find_pair(source, destination)) {
    failures_[static_cast<size_t>(symptom)].push_back(*pair);
  }
}

void PathEvidence::add_success(const std::string& source, uint32_t destination,
                               wire::FormatSet formats) {
  if (const std::optional<Pair> pair = find_pair(source, destination)) {
    count_success(*pair, formats);
  }
}

void PathEvidence::count_success(Pair pair, wire::FormatSet formats) {
  const bool crosses_racks = hosts_[pair[kSource]].rack != hosts_[pair[kDestination]].rack;
  for (size_t symptom = 0; symptom < kSymptomNames.size(); ++symptom) {
    if ((formats & kRefutingFormats[symptom]) == 0) {
      continue;
    }
    for (const size_t end : {kDestination, kSource}) {
      Host& host = hosts_[pair[end]];
      ++host.success_counts[end][symptom];
      racks_[host.rack].success_counts[end][symptom] += crosses_racks ? 1 : 0;
    }
  }
}

void PathEvidence::add_telemetry(const HostMessages<schema::HostPeers>& peers_by_host) {
  const auto has_failure = [](const auto& entry) {
    return std::ranges::any_of(entry.second->formats(), [](uint32_t formats) {
      return (formats & (kFallbackFlag | kUnreachableFlag)) != 0;
    });
  };
  if (std::ranges::none_of(peers_by_host, has_failure)) {
    return;
  }
  for (const auto& [name, peers] : peers_by_host) {
    for (int index = 0; index < peers->addresses_size(); ++index) {
      const uint32_t formats = peers->formats(index);
      if ((formats & kUnreachableFlag) != 0) {
        add_failure(name, peers->addresses(index), select_symptom(formats & wire::kAllFormats));
      } else if ((formats & kFallbackFlag) != 0) {
        add_failure(name, peers->addresses(index), Symptom::kFallback);
      } else {
        add_success(name, peers->addresses(index), formats);
      }
    }
  }
}

bool PathEvidence::contains_pair(Scope scope, Pair pair) const {
  return scope.is_host ? pair[scope.end] == scope.index
                       : hosts_[pair[scope.end]].rack == scope.index;
}

// The scope with the most failing pairs, among those in which most pairs fail.
std::optional<PathEvidence::Scope> PathEvidence::select_scope(
    Symptom symptom, const std::vector<Pair>& pairs) const {
  std::optional<Scope> best;
  uint64_t best_count = 1;
  const auto consider_scope = [&](Scope scope, uint64_t count, const SuccessCounts& successes) {
    if (count > std::max(best_count, successes[scope.end][static_cast<size_t>(symptom)])) {
      best = scope;
      best_count = count;
    }
  };
  for (const size_t end : {kDestination, kSource}) {
    std::vector<uint64_t> host_counts(hosts_.size());
    std::vector<uint64_t> rack_counts(racks_.size());
    std::vector<absl::flat_hash_set<size_t>> failing_hosts(racks_.size());
    for (const Pair& pair : pairs) {
      const size_t rack = hosts_[pair[end]].rack;
      ++host_counts[pair[end]];
      // As with a rack's successes, only the pairs that cross its boundary count.
      if (rack != hosts_[pair[1 - end]].rack) {
        ++rack_counts[rack];
        failing_hosts[rack].insert(pair[end]);
      }
    }
    for (size_t index = 0; index < racks_.size(); ++index) {
      if (!racks_[index].name.empty() && failing_hosts[index].size() > 1) {
        consider_scope({end, false, index}, rack_counts[index], racks_[index].success_counts);
      }
    }
    for (size_t index = 0; index < hosts_.size(); ++index) {
      consider_scope({end, true, index}, host_counts[index], hosts_[index].success_counts);
    }
    // A few senders can fail toward several racks, and have no other pair that would clear them.
    if (best) {
      return best;
    }
  }
  return best;
}

std::string PathEvidence::describe_host(size_t index) const {
  const std::string& rack = racks_[hosts_[index].rack].name;
  return rack.empty() ? hosts_[index].name : fmt::format("{} (rack {})", hosts_[index].name, rack);
}

api::PathFinding PathEvidence::describe_scope(Symptom symptom, Scope scope,
                                              std::span<const Pair> pairs) const {
  std::set<size_t> indexes;
  for (const Pair& pair : pairs) {
    indexes.insert(pair[scope.end]);
  }
  std::vector<std::string> names;
  names.reserve(indexes.size());
  for (const size_t index : indexes) {
    names.push_back(hosts_[index].name);
  }
  const std::string& rack = racks_[hosts_[*indexes.begin()].rack].name;
  const bool is_destination = scope.end == kDestination;
  api::PathFinding finding = make_finding(
      symptom,
      fmt::format("{}_{}", is_destination ? "to" : "from", scope.is_host ? "host" : "rack"),
      pairs.size(),
      fmt::format("{} {}", is_destination ? "toward" : "from",
                  scope.is_host ? "host " + describe_host(scope.index)
                                : fmt::format("rack {}, {}", rack,
                                              inventory::describe_names("host", names))));
  finding.mutable_hosts()->Assign(names.begin(), names.end());
  finding.set_rack(rack);
  return finding;
}

std::vector<api::PathFinding> PathEvidence::locate_failures(Symptom symptom) const {
  std::vector<api::PathFinding> findings;
  std::vector<Pair> pairs = failures_[static_cast<size_t>(symptom)];
  while (findings.size() < kMaxScopeCount) {
    const std::optional<Scope> scope = select_scope(symptom, pairs);
    if (!scope) {
      break;
    }
    const auto first_explained = std::partition(
        pairs.begin(), pairs.end(), [&](Pair pair) { return !contains_pair(*scope, pair); });
    findings.push_back(describe_scope(symptom, *scope, {first_explained, pairs.end()}));
    pairs.erase(first_explained, pairs.end());
  }
  std::ranges::sort(pairs);
  size_t index = 0;
  for (; index < pairs.size() && findings.size() + 1 < kMaxFindingCount; ++index) {
    const Pair& pair = pairs[index];
    api::PathFinding& finding =
        findings.emplace_back(make_finding(symptom, "pair", 1,
                                           fmt::format("from {} to {}", hosts_[pair[kSource]].name,
                                                       describe_host(pair[kDestination]))));
    finding.add_hosts(hosts_[pair[kDestination]].name);
    finding.set_rack(racks_[hosts_[pair[kDestination]].rack].name);
  }
  if (index < pairs.size()) {
    findings.push_back(make_finding(symptom, "other", pairs.size() - index, "between other hosts"));
  }
  return findings;
}

std::vector<api::PathFinding> PathEvidence::locate_failures() const {
  std::vector<api::PathFinding> findings;
  for (size_t symptom = 0; symptom < kSymptomNames.size(); ++symptom) {
    std::ranges::move(locate_failures(static_cast<Symptom>(symptom)), std::back_inserter(findings));
  }
  return findings;
}

void PathEvidence::add_blockers(Symptom symptom, std::vector<api::Blocker>& blockers) const {
  const std::string reason = symptom == Symptom::kUnreachable ? "unreachable" : "blocked_path";
  for (const api::PathFinding& finding : locate_failures(symptom)) {
    if (!finding.hosts().empty()) {
      blockers.push_back(make_blocker(finding.hosts(0), reason, finding.summary()));
    }
  }
}

api::BadPathState describe_bad_path(const std::string& source, const std::string& destination,
                                    const schema::BadPath& path) {
  api::BadPathState state;
  state.set_source(source);
  state.set_destination(destination);
  state.set_source_port(path.source_port());
  state.set_format(get_format_name(path.format()));
  state.set_cause(
      schema::BadPath::Cause_IsValid(path.cause())
          ? absl::AsciiStrToLower(schema::BadPath::Cause_Name(path.cause()).substr(sizeof("CAUSE")))
          : "unknown");
  state.set_path_mtu(path.path_mtu());
  return state;
}

}  // namespace overlay::controller
