#include "controller/transport/path_evidence.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "controller/rack_name.h"
#include "inventory/edit.h"
#include "inventory/vxlan_port.h"
#include "wire/udp_port.h"

namespace overlay::controller {
namespace {

constexpr size_t kDestination = 0;
constexpr size_t kSource = 1;
constexpr size_t kMaxFindingCount = 100;
/// Each scope takes a pass over the remaining pairs.
constexpr size_t kMaxScopeCount = 30;
/// A working pair speaks against a scope more than a failing one speaks for it, because a failing
/// pair has a second end that can be its cause.
constexpr int64_t kSuccessWeight = 2;

/// By symptom: a pair that works in one of these formats does not have it.
constexpr std::array<wire::FormatSet, kSymptomNames.size()> kRefutingFormats = {
    wire::kAllFormats, wire::to_set(wire::kOldFormat), wire::to_set(wire::kNewFormat),
    wire::to_set(wire::kOldFormat), wire::to_set(wire::kNewFormat)};

std::string describe_format(wire::Format format, uint16_t vxlan_port) {
  return fmt::format(
      "{} (UDP port {})", wire::kFormatInfo[format].title,
      wire::is_kernel_format(format) ? vxlan_port : wire::kFormatInfo[format].udp_port);
}

api::PathFinding make_finding(Symptom symptom, uint16_t vxlan_port, const std::string& scope,
                              size_t pair_count, const std::string& location) {
  api::PathFinding finding;
  finding.set_symptom(std::string(kSymptomNames[static_cast<size_t>(symptom)]));
  finding.set_scope(scope);
  finding.set_pair_count(pair_count);
  const wire::Format format =
      symptom == Symptom::kOldFormatBlocked || symptom == Symptom::kReverseFallback
          ? wire::kOldFormat
          : wire::kNewFormat;
  finding.set_summary(fmt::format(
      "{} {}, on {} {}{}",
      symptom == Symptom::kUnreachable ? "no format passes"
                                       : describe_format(format, vxlan_port) + " is blocked",
      location, pair_count, pair_count == 1 ? "pair" : "pairs",
      symptom >= Symptom::kReverseFallback
          ? fmt::format(" that fell back to {}",
                        format == wire::kNewFormat ? kOldFormatTitle : kNewFormatTitle)
          : ""));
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

PathEvidence::PathEvidence(const inventory::Inventory& inventory)
    : vxlan_port_(wire::resolve_vxlan_port(inventory::get_vxlan_port(inventory))) {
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
        add_failure(name, peers->addresses(index),
                    (formats & wire::kAllFormats) == wire::to_set(wire::kNewFormat)
                        ? Symptom::kReverseFallback
                        : Symptom::kFallback);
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

// Among the scopes in which most pairs fail, the one that explains the most of them.
std::optional<PathEvidence::Candidate> PathEvidence::select_scope(
    Symptom symptom, size_t end, const std::vector<Pair>& pairs) const {
  std::vector<int64_t> host_counts(hosts_.size());
  std::vector<int64_t> rack_counts(racks_.size());
  for (const Pair& pair : pairs) {
    const size_t rack = hosts_[pair[end]].rack;
    ++host_counts[pair[end]];
    // As with a rack's successes, only the pairs that cross its boundary count.
    rack_counts[rack] += rack != hosts_[pair[1 - end]].rack ? 1 : 0;
  }
  std::optional<Candidate> best;
  const auto consider_scope = [&](Scope scope, int64_t count, const SuccessCounts& successes) {
    const int64_t success_count = successes[end][static_cast<size_t>(symptom)];
    const int64_t score = count - kSuccessWeight * success_count;
    if (count > std::max<int64_t>(1, success_count) && (!best || score > best->score)) {
      best = {scope, score};
    }
  };
  // Hosts come first, so that a rack must explain more than one of its hosts does.
  for (size_t index = 0; index < hosts_.size(); ++index) {
    consider_scope({end, true, index}, host_counts[index], hosts_[index].success_counts);
  }
  for (size_t index = 0; index < racks_.size(); ++index) {
    if (!racks_[index].name.empty()) {
      consider_scope({end, false, index}, rack_counts[index], racks_[index].success_counts);
    }
  }
  return best;
}

std::string PathEvidence::describe_host(size_t index) const {
  const std::string& rack = racks_[hosts_[index].rack].name;
  return rack.empty() ? hosts_[index].name : fmt::format("{} (rack {})", hosts_[index].name, rack);
}

std::vector<std::string> PathEvidence::list_host_names(size_t end,
                                                       std::span<const Pair> pairs) const {
  std::set<size_t> indexes;
  for (const Pair& pair : pairs) {
    indexes.insert(pair[end]);
  }
  std::vector<std::string> names;
  names.reserve(indexes.size());
  for (const size_t index : indexes) {
    names.push_back(hosts_[index].name);
  }
  return names;
}

std::string PathEvidence::describe_location(Scope scope, std::span<const Pair> pairs) const {
  return fmt::format("{} {}", scope.end == kDestination ? "toward" : "from",
                     scope.is_host ? "host " + describe_host(scope.index)
                                   : fmt::format("{}, {}", describe_rack(racks_[scope.index].name),
                                                 inventory::describe_names(
                                                     "host", list_host_names(scope.end, pairs))));
}

api::PathFinding PathEvidence::describe_scope(Symptom symptom, Scope scope,
                                              std::optional<Scope> alternative,
                                              std::span<const Pair> pairs) const {
  api::PathFinding finding =
      make_finding(symptom, vxlan_port_,
                   fmt::format("{}_{}", scope.end == kDestination ? "to" : "from",
                               scope.is_host ? "host" : "rack"),
                   pairs.size(),
                   describe_location(scope, pairs) +
                       (alternative ? ", or " + describe_location(*alternative, pairs) : ""));
  const std::vector<std::string> names = list_host_names(scope.end, pairs);
  finding.mutable_hosts()->Assign(names.begin(), names.end());
  finding.set_rack(racks_[hosts_[pairs.front()[scope.end]].rack].name);
  return finding;
}

std::vector<api::PathFinding> PathEvidence::locate_failures(Symptom symptom) const {
  std::vector<api::PathFinding> findings;
  std::vector<Pair> pairs = failures_[static_cast<size_t>(symptom)];
  while (findings.size() < kMaxScopeCount) {
    std::optional<Candidate> best = select_scope(symptom, kDestination, pairs);
    std::optional<Candidate> other = select_scope(symptom, kSource, pairs);
    if (!best || (other && other->score > best->score)) {
      std::swap(best, other);
    }
    if (!best) {
      break;
    }
    const auto first_explained = std::partition(
        pairs.begin(), pairs.end(), [&](Pair pair) { return !contains_pair(best->scope, pair); });
    const std::span<const Pair> explained(first_explained, pairs.end());
    // If one rack fails toward another and neither has a working pair, the filter can be at either.
    std::optional<Scope> alternative;
    if (other && other->score == best->score &&
        std::ranges::all_of(explained, [scope = other->scope, this](Pair pair) {
          return contains_pair(scope, pair);
        })) {
      alternative = other->scope;
    }
    findings.push_back(describe_scope(symptom, best->scope, alternative, explained));
    pairs.erase(first_explained, pairs.end());
  }
  std::ranges::sort(pairs);
  size_t index = 0;
  for (; index < pairs.size() && findings.size() + 1 < kMaxFindingCount; ++index) {
    const Pair& pair = pairs[index];
    api::PathFinding& finding =
        findings.emplace_back(make_finding(symptom, vxlan_port_, "pair", 1,
                                           fmt::format("from {} to {}", hosts_[pair[kSource]].name,
                                                       describe_host(pair[kDestination]))));
    finding.add_hosts(hosts_[pair[kDestination]].name);
    finding.set_rack(racks_[hosts_[pair[kDestination]].rack].name);
  }
  if (index < pairs.size()) {
    findings.push_back(
        make_finding(symptom, vxlan_port_, "other", pairs.size() - index, "between other hosts"));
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
