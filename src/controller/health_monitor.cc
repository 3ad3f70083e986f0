#include "controller/health_monitor.h"

#include <fmt/format.h>

#include "datapath/counters.h"
#include "inventory/edit.h"

namespace overlay::controller {
namespace {

using namespace std::chrono_literals;

constexpr auto kLostHostTimeout = 10s;
constexpr auto kTooBigWindow = 10s;
/// A longer gap between updates is a pause of this process, during which hosts may have returned.
constexpr Clock::duration kMaxUpdateGap = 500ms;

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

}  // namespace

void HealthMonitor::update(const FleetState& state, const HostDirectory& directory,
                           Clock::time_point now) {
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
  }
  update_counters(directory.get_counters());
  too_big_samples_.emplace_back(now, too_big_count_);
  while (too_big_samples_.size() > 2 && now - too_big_samples_[1].first >= kTooBigWindow) {
    too_big_samples_.pop_front();
  }
}

void HealthMonitor::update_counters(const HostMessages<schema::HostCounters>& counters) {
  fallback_counts_.clear();
  for (const auto& [name, report] : counters) {
    const HostTotals reported = {
        report->incarnation(), get_counter(*report, datapath::kDropFormatMismatch),
        get_counter(*report, datapath::kTooBig) + get_counter(*report, datapath::kTooBigLate)};
    // A process's first report is its baseline: the totals may be weeks old.
    HostTotals& totals = host_totals_.try_emplace(name, reported).first->second;
    if (totals.incarnation != reported.incarnation) {
      totals = reported;
    }
    too_big_count_ += raise_total(totals.too_big_count, reported.too_big_count);
    if (const uint64_t increase = raise_total(totals.mismatch_count, reported.mismatch_count)) {
      mismatch_counts_[name] += increase;
    }
    if (report->fallback_count() != 0) {
      fallback_counts_[name] = report->fallback_count();
    }
  }
}

Clock::duration HealthMonitor::get_absence(const std::string& host_name) const {
  const auto absence = absences_.find(host_name);
  return absence != absences_.end() ? absence->second : 0s;
}

double HealthMonitor::get_too_big_rate() const {
  if (too_big_samples_.empty()) {
    return 0;
  }
  const auto& [start_time, start_count] = too_big_samples_.front();
  const std::chrono::duration<double> window =
      std::max<Clock::duration>(update_time_ - start_time, kTooBigWindow);
  return static_cast<double>(too_big_count_ - start_count) / window.count();
}

std::optional<std::string> HealthMonitor::find_failed_gate(const schema::WavePlan& plan) const {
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
  if (auto failure = check_gate(fallback_counts_, gates.max_fallbacks(), "fallbacks to VXLAN")) {
    return failure;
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
