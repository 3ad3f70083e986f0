#include "controller/transport/path_prober.h"

namespace overlay::controller {
namespace {

/// overlayd answers within 8 s.
constexpr auto kProbeTimeout = std::chrono::seconds(20);
/// Each lane of each pair takes several full-size packets in each format. Probing a whole fleet at
/// once overflows the underlay, which drops tenant frames and makes healthy pairs look blocked.
constexpr size_t kMaxLaneCountPerHost = 256;
constexpr size_t kMaxConcurrentLaneCount = 8192;
constexpr size_t kMaxRepeatCount = 8;

schema::ProbeSummary make_silent_result(uint32_t address) {
  schema::ProbeSummary result;
  result.set_address(address);
  result.mutable_path_mtus()->Resize(wire::kFormatCount, 0);
  result.set_blocked_formats(wire::kAllFormats);
  for (uint32_t path = 0; path < wire::kLaneCount * wire::kFormatCount; ++path) {
    result.add_silent_paths(path);
  }
  return result;
}

/// Returns whether `repeat` improved `best`.
bool merge_results(schema::ProbeSummary& best, const schema::ProbeSummary& repeat) {
  const std::string before = best.SerializeAsString();
  best.set_blocked_formats(best.blocked_formats() & repeat.blocked_formats());
  for (const wire::Format format : wire::kFormats) {
    best.set_path_mtus(format, std::max(best.path_mtus(format), repeat.path_mtus(format)));
  }
  std::vector<uint32_t> silent_paths;
  std::ranges::set_intersection(best.silent_paths(), repeat.silent_paths(),
                                std::back_inserter(silent_paths));
  best.mutable_silent_paths()->Assign(silent_paths.begin(), silent_paths.end());
  return best.SerializeAsString() != before;
}

class PathProber {
 public:
  PathProber(CommandBroker& broker, const ProbeOptions& options)
      : broker_(broker), options_(options) {}

  std::map<std::string, std::string> probe_plan(ProbePlan plan) && {
    while (!plan.empty() && suspects_.empty() && !options_.is_cancelled()) {
      while (!plan.empty() && suspects_.size() < options_.max_suspect_count &&
             !options_.is_cancelled()) {
        probe_batch(plan, options_.lane_count);
      }
      for (size_t round = 0; round < kMaxRepeatCount && repeat_suspects(); ++round) {
      }
    }
    std::map<std::string, std::string> errors;
    for (const auto& [pair, result] : suspects_) {
      if (result) {
        options_.on_result(pair.first, *result);
      } else {
        errors[pair.first] = last_errors_[pair.first];
      }
    }
    return errors;
  }

 private:
  /// Returns whether any result improved.
  bool repeat_suspects() {
    ProbePlan plan;
    for (const auto& [pair, result] : suspects_) {
      plan[pair.first].push_back(pair.second);
    }
    bool has_improved = false;
    while (!plan.empty() && !options_.is_cancelled()) {
      has_improved |= probe_batch(plan, options_.repeated_lane_count);
    }
    return has_improved;
  }

  /// Takes the pairs out of `plan`, from the hosts in turn. Returns whether any result improved.
  bool probe_batch(ProbePlan& plan, uint32_t lane_count) {
    const size_t lanes_per_pair = lane_count != 0 ? lane_count : wire::kLaneCount;
    std::map<std::string, schema::Command> commands;
    for (size_t total = 0; !plan.empty() && total < kMaxConcurrentLaneCount;) {
      auto entry = plan.upper_bound(last_host_name_);
      entry = entry != plan.end() ? entry : plan.begin();
      if (commands.contains(entry->first)) {
        break;
      }
      last_host_name_ = entry->first;
      std::vector<uint32_t>& peers = entry->second;
      const size_t count = std::min(peers.size(), kMaxLaneCountPerHost / lanes_per_pair);
      schema::ProbeCommand& probe = *commands[entry->first].mutable_probe();
      probe.mutable_peer_addresses()->Add(peers.end() - static_cast<ptrdiff_t>(count), peers.end());
      probe.set_lane_count(lane_count);
      total += count * lanes_per_pair;
      peers.resize(peers.size() - count);
      if (peers.empty()) {
        plan.erase(entry);
      }
    }
    bool has_improved = false;
    for (const auto& [name, result] : broker_.run_commands(commands, kProbeTimeout)) {
      has_improved |= record_results(name, commands.at(name).probe(), result);
    }
    return has_improved;
  }

  bool record_results(const std::string& name, const schema::ProbeCommand& command,
                      const schema::RemoteResult& result) {
    if (!result.error().empty()) {
      last_errors_[name] = result.error();
      for (const uint32_t address : command.peer_addresses()) {
        suspects_[{name, address}];
      }
      return false;
    }
    absl::flat_hash_map<uint32_t, const schema::ProbeSummary*> probes;
    for (const schema::ProbeSummary& probe : result.probes()) {
      probes[probe.address()] = &probe;
    }
    bool has_improved = false;
    for (const uint32_t address : command.peer_addresses()) {
      // A host omits a peer that its tables lack.
      const auto probe = probes.find(address);
      has_improved |=
          record_result(name, probe != probes.end() ? *probe->second : make_silent_result(address));
    }
    return has_improved;
  }

  bool record_result(const std::string& name, schema::ProbeSummary result) {
    bool has_improved = true;
    if (auto earlier = suspects_.extract({name, result.address()}); earlier && earlier.mapped()) {
      has_improved = merge_results(*earlier.mapped(), result);
      result = *std::move(earlier.mapped());
    }
    if (options_.is_suspect(name, result)) {
      const uint32_t address = result.address();
      suspects_[{name, address}] = std::move(result);
    } else {
      options_.on_result(name, result);
    }
    return has_improved;
  }

  CommandBroker& broker_;
  const ProbeOptions& options_;
  /// By host name and peer address. Empty if the host has answered only with errors.
  std::map<std::pair<std::string, uint32_t>, std::optional<schema::ProbeSummary>> suspects_;
  std::map<std::string, std::string> last_errors_;
  std::string last_host_name_;
};

}  // namespace

std::map<std::string, std::string> probe_paths(CommandBroker& broker, ProbePlan plan,
                                               const ProbeOptions& options) {
  return PathProber(broker, options).probe_plan(std::move(plan));
}

}  // namespace overlay::controller
