#include "controller/rollout/health_monitor.h"

#include <fmt/format.h>

#include "controller/transport/path_evidence.h"
#include "datapath/counters.h"
#include "inventory/edit.h"

namespace overlay::controller {
namespace {

using namespace std::chrono_literals;

constexpr auto kLostHostTimeout = 10s;
constexpr auto kTooBigWindow = 10s;
/// A longer gap between updates is a pause of this process, during which hosts may have returned.
constexpr Clock::duration kMaxUpdateGap = 500ms;
/// After a longer gap, the hosts' next reports cover too much time to be charged to one moment.
constexpr Clock::duration kMaxCounterGap = 2s;

uint64_t get_counter(const schema::HostCounters& counters, datapath::Counter counter) {
  const auto entry = counters.counters().find(std::string(datapath::kCounterInfo[counter].name));
  return entry != counters.counters().end() ? entry->second : 0;
}

/// Raises `total` to `value` and returns the increase.
uint64_t raise_total(uint64_t& total, uint64_t value) {
  const uint64_t increase = value - std::min(total, value);
  total += increase;
  return increase;
}

std::optional<std::string> check_gate(const std::map<std::string, uint64_t>& counts_by_host,
                                      uint64_t limit, std::string_view description) {
  uint64_t total = 0;
  std::vector<std::string> names;
  for (const auto& [name, count] : counts_by_host) {
    total += count;
    names.push_back(name);
  }
  if (total <= limit) {
    return std::nullopt;
  }
  return fmt::format("{}: {}, above the limit of {}, on {}", description, total, limit,
                     inventory::describe_names("host", names));
}

struct PairCounts {
  uint64_t fallback_count = 0;
  /// Without the pairs toward absent hosts, which have a gate of their own.
  std::vector<std::pair<std::string, uint32_t>> unreachable_pairs;
};

PairCounts count_failing_pairs(const FleetState& state, const HostDirectory& directory) {
  const std::shared_ptr<const Presence> presence = directory.get_presence();
  PairCounts counts;
  for (const auto& [name, peers] : directory.get_peers()) {
    for (int index = 0; index < peers->addresses_size(); ++index) {
      if ((peers->formats(index) & kUnreachableFlag) != 0) {
        const inventory::HostEntry* peer = state.inventory.find_host(peers->addresses(index));
        if (peer != nullptr && presence->contains(peer->host.name())) {
          counts.unreachable_pairs.emplace_back(name, peers->addresses(index));
        }
      } else if ((peers->formats(index) & kFallbackFlag) != 0) {
        ++counts.fallback_count;
      }
    }
  }
  return counts;
}

bool is_sending_to(const schema::HostPeers& peers, uint32_t address) {
  const auto entry = std::ranges::lower_bound(peers.addresses(), address);
  if (entry == peers.addresses().end() || *entry != address) {
    return false;
  }
  const uint32_t formats = peers.formats(static_cast<int>(entry - peers.addresses().begin()));
  return (formats & kUnreachableFlag) == 0 && (formats & wire::kAllFormats) != 0;
}

/// "; FINDING; FINDING" for the largest groups of pairs that fell back, or that lose their frames.
std::string locate_pairs(const FleetState& state, const HostDirectory& directory,
                         bool is_fallback) {
  constexpr size_t kMaxListedCount = 3;
  PathEvidence evidence(state.inventory);
  evidence.add_telemetry(directory.get_peers());
  std::string text;
  size_t count = 0;
  for (const api::PathFinding& finding : evidence.locate_failures()) {
    if ((finding.symptom() == kSymptomNames.back()) == is_fallback && count++ < kMaxListedCount) {
      text += "; " + finding.summary();
    }
  }
  return text;
}

}  // namespace

void HealthMonitor::update_health(const FleetState& state, const HostDirectory& directory,
                                  Clock::time_point now) {
  if (now - update_time_ > kMaxCounterGap) {
    too_big_samples_.clear();
    for (auto& [name, totals] : host_totals_) {
      totals.is_interrupted = true;
    }
  }
  const Clock::duration elapsed = std::min(now - std::exchange(update_time_, now), kMaxUpdateGap);
  const std::shared_ptr<const Presence> presence = directory.get_presence();
  std::map<std::string, Clock::duration> absences;
  for (const auto& [name, host] : state.rollout.hosts) {
    if (host.is_managed && !presence->contains(name)) {
      absences[name] = absences_.contains(name) ? absences_[name] + elapsed : 0s;
    }
  }
  absences_ = std::move(absences);

  if (std::exchange(period_, state.plan.period()) != state.plan.period()) {
    mismatch_counts_.clear();
    pair_outages_.clear();
  }
  const HostMessages<schema::HostCounters> counters = directory.get_counters();
  update_counters(counters, *presence);
  // The pairs are counted in the reports that locate them, which can arrive after the counters.
  const bool has_failures = std::ranges::any_of(counters, [](const auto& entry) {
    return entry.second->fallback_count() + entry.second->unreachable_count() != 0;
  });
  const PairCounts counts = has_failures ? count_failing_pairs(state, directory) : PairCounts();
  fallback_count_ = counts.fallback_count;
  unreachable_count_ = counts.unreachable_pairs.size();
  update_pair_outages(state, directory, elapsed);
  for (const auto& pair : counts.unreachable_pairs) {
    PairOutage& outage = pair_outages_[pair];
    outage.confirmed_age = outage.age;
  }
  unreachable_duration_ = unreachable_count_ > state.plan.options().gates().max_unreachable_pairs()
                              ? unreachable_duration_ + elapsed
                              : 0s;
  too_big_samples_.emplace_back(now, too_big_count_);
  while (too_big_samples_.size() > 2 && now - too_big_samples_[1].first >= kTooBigWindow) {
    too_big_samples_.pop_front();
  }
}

void HealthMonitor::update_pair_outages(const FleetState& state, const HostDirectory& directory,
                                        Clock::duration elapsed) {
  if (pair_outages_.empty() || state.plan.state() != schema::WavePlan::STATE_RUNNING) {
    return pair_outages_.clear();
  }
  const std::shared_ptr<const Presence> presence = directory.get_presence();
  const HostMessages<schema::HostPeers> reports = directory.get_peers();
  std::erase_if(pair_outages_, [&](const auto& entry) {
    const auto& [name, address] = entry.first;
    const inventory::HostEntry* peer = state.inventory.find_host(address);
    const auto report = reports.find(name);
    return peer == nullptr || !presence->contains(peer->host.name()) || report == reports.end() ||
           is_sending_to(*report->second, address);
  });
  for (auto& [pair, outage] : pair_outages_) {
    outage.age += elapsed;
  }
}

void HealthMonitor::update_counters(const HostMessages<schema::HostCounters>& counters,
                                    const Presence& presence) {
  for (const auto& [name, report] : counters) {
    const auto member = presence.get_members().find(name);
    if (member == presence.get_members().end()) {
      continue;
    }
    HostTotals& totals = host_totals_[name];
    const int64_t join_order = member->second.host.join_order();
    totals.is_interrupted |= std::exchange(totals.join_order, join_order) != join_order;
    if (std::exchange(totals.report, report) == report) {
      totals.period = totals.is_interrupted ? totals.period : period_;
      continue;
    }
    const uint64_t mismatch_count = get_counter(*report, datapath::kDropFormatMismatch);
    const uint64_t too_big_count =
        get_counter(*report, datapath::kTooBig) + get_counter(*report, datapath::kTooBigLate);
    // A process's first report is its baseline: the totals may be weeks old.
    const bool is_first =
        std::exchange(totals.incarnation, report->incarnation()) != report->incarnation();
    const bool is_interrupted = std::exchange(totals.is_interrupted, false);
    const bool spans_periods = std::exchange(totals.period, period_) != period_;
    if (is_first || is_interrupted) {
      totals.too_big_count = too_big_count;
    }
    if (is_first || (is_interrupted && spans_periods)) {
      totals.mismatch_count = mismatch_count;
    }
    too_big_count_ += raise_total(totals.too_big_count, too_big_count);
    if (const uint64_t increase = raise_total(totals.mismatch_count, mismatch_count)) {
      mismatch_counts_[name] += increase;
    }
  }
}

Clock::duration HealthMonitor::get_absence(const std::string& host_name) const {
  const auto absence = absences_.find(host_name);
  return absence != absences_.end() ? absence->second : 0s;
}

double HealthMonitor::get_too_big_rate() const { return compute_too_big_rate(kTooBigWindow); }

double HealthMonitor::get_baseline_too_big_rate() const { return compute_too_big_rate(1s); }

double HealthMonitor::compute_too_big_rate(Clock::duration min_window) const {
  if (too_big_samples_.empty()) {
    return 0;
  }
  const auto& [start_time, start_count] = too_big_samples_.front();
  const std::chrono::duration<double> window =
      std::max<Clock::duration>(update_time_ - start_time, min_window);
  return static_cast<double>(too_big_count_ - start_count) / window.count();
}

std::optional<std::string> HealthMonitor::find_failed_gate(const FleetState& state,
                                                           const HostDirectory& directory) const {
  const schema::WavePlan& plan = state.plan;
  const schema::HealthGates& gates = plan.options().gates();
  std::map<std::string, uint64_t> lost_hosts;
  for (const auto& [name, absence] : absences_) {
    if (absence >= kLostHostTimeout) {
      lost_hosts[name] = 1;
    }
  }
  if (auto failure = check_gate(lost_hosts, gates.max_lost_hosts(), "lost hosts")) {
    return failure;
  }
  const uint64_t outage_count = std::ranges::count_if(pair_outages_, [&](const auto& entry) {
    return period_ == plan.period() && entry.second.confirmed_age >= kLostHostTimeout;
  });
  if (const uint64_t count = std::max(
          outage_count, unreachable_duration_ >= kLostHostTimeout ? unreachable_count_ : 0);
      count > gates.max_unreachable_pairs()) {
    return fmt::format("pairs that lose every frame: {}, above the limit of {}{}", count,
                       gates.max_unreachable_pairs(),
                       locate_pairs(state, directory, /*is_fallback=*/false));
  }
  if (fallback_count_ > gates.max_fallbacks()) {
    return fmt::format("fallbacks to {}: {}, above the limit of {}{}", kOldFormatTitle,
                       fallback_count_, gates.max_fallbacks(),
                       locate_pairs(state, directory, /*is_fallback=*/true));
  }
  const schema::PathCheck path_check = directory.get_path_check();
  for (const api::Blocker& blocker : path_check.blockers()) {
    if (blocker.reason() == "blocked_path") {
      return "the next stage needs every path: " + blocker.detail();
    }
  }
  if (auto failure = check_gate(mismatch_counts_, gates.max_mismatches(), "format mismatches");
      failure && period_ == plan.period()) {
    return failure;
  }
  if (get_too_big_rate() - plan.baseline_too_big_rate() > gates.max_too_big_rate()) {
    return fmt::format("too-big signals: {:.1f}/s, more than {}/s above the {:.1f}/s at the start",
                       get_too_big_rate(), gates.max_too_big_rate(), plan.baseline_too_big_rate());
  }
  return std::nullopt;
}

}  // namespace overlay::controller
