#include "lab/check/metrics.h"

#include "lab/check/tolerances.h"
#include "lab/check/transitions.h"
#include "lab/traffic/record_file.h"

namespace overlay::check {
namespace {

constexpr Nanoseconds kSwitchWindow = 50 * kMillisecond;
/// The steady latency is taken this close to an event, so clock drift does not matter.
constexpr Nanoseconds kSteadyWindow = 2 * kSecond;
/// The same statistic this long before each switch shows the noise of the machine.
constexpr Nanoseconds kControlOffset = 500 * kMillisecond;
constexpr uint32_t kSteadySampleCount = 200;
constexpr uint32_t kMinSteadySampleCount = 5;
/// Slower channels would measure their own frame interval instead of the time to reachability.
constexpr Nanoseconds kMaxReachabilityInterval = 20 * kMillisecond;

class Distribution {
 public:
  void add_sample(Nanoseconds value) { samples_.push_back(value); }

  Json summarize(Nanoseconds unit) {
    const auto get_quantile = [&](double quantile) {
      if (samples_.empty()) {
        return 0.0;
      }
      const auto rank = static_cast<size_t>(std::ceil(quantile * samples_.size())) - 1;
      std::ranges::nth_element(samples_, samples_.begin() + rank);
      return static_cast<double>(samples_[rank] - samples_[rank] % kMicrosecond) / unit;
    };
    return {{"p50", get_quantile(0.5)},
            {"p99", get_quantile(0.99)},
            {"p999", get_quantile(0.999)},
            {"max", get_quantile(1)},
            {"samples", samples_.size()}};
  }

 private:
  std::vector<Nanoseconds> samples_;
};

/// The latencies of one channel.
class LatencySeries {
 public:
  LatencySeries(const Run& run, const Channel& channel)
      : run_(run), channel_(channel), codes_(run.evidence.channels[channel.index].latency_codes) {
    for (const Track& track : run.evidence.channels[channel.index].tracks) {
      if (track.format == kGeneve && !codes_.empty()) {
        geneve_frames_.insert_all(track.sequences);
      }
    }
  }

  /// Adds, for each frame that was due in `interval`, its latency less that of its path.
  void add_extra_delays(const Interval& interval, Distribution& distribution) const {
    std::array<std::optional<Nanoseconds>, 2> steady_latencies;
    for (uint32_t sequence = find_sequence(interval.start), end = find_sequence(interval.end);
         sequence < end; ++sequence) {
      if (codes_[sequence] == 0) {
        continue;
      }
      const bool is_geneve = geneve_frames_.contains(sequence);
      std::optional<Nanoseconds>& steady = steady_latencies[is_geneve];
      if (!steady) {
        steady = find_median(interval.widen(kSteadyWindow, kSteadyWindow), is_geneve);
      }
      if (!steady) {
        steady = find_median(Interval(), is_geneve);
      }
      if (steady) {
        distribution.add_sample(
            std::max<Nanoseconds>(traffic::decode_latency(codes_[sequence]) - *steady, 0));
      }
    }
  }

  /// When the first delivered frame that was due from `time` on arrived.
  std::optional<Nanoseconds> find_first_arrival(Nanoseconds time) const {
    for (uint32_t sequence = find_sequence(time); sequence < codes_.size(); ++sequence) {
      if (codes_[sequence] != 0) {
        return run_.evidence.get_due_time(channel_, sequence) +
               traffic::decode_latency(codes_[sequence]);
      }
    }
    return std::nullopt;
  }

  std::optional<Nanoseconds> find_median(const Interval& interval, bool is_geneve) const {
    const uint32_t first = find_sequence(interval.start);
    const uint32_t end = find_sequence(interval.end);
    std::vector<uint16_t> codes;
    for (uint32_t sequence = first; sequence < end;
         sequence += (end - first) / kSteadySampleCount + 1) {
      if (codes_[sequence] != 0 && geneve_frames_.contains(sequence) == is_geneve) {
        codes.push_back(codes_[sequence]);
      }
    }
    if (codes.size() < kMinSteadySampleCount) {
      return std::nullopt;
    }
    std::ranges::nth_element(codes, codes.begin() + codes.size() / 2);
    return traffic::decode_latency(codes[codes.size() / 2]);
  }

 private:
  uint32_t find_sequence(Nanoseconds time) const {
    return std::min<size_t>(channel_.find_sequence_at(time - run_.evidence.origin), codes_.size());
  }

  const Run& run_;
  const Channel& channel_;
  const std::vector<uint16_t>& codes_;
  SequenceSet geneve_frames_;
};

std::vector<Interval> merge_intervals(std::vector<Interval> intervals) {
  std::ranges::sort(intervals, {}, &Interval::start);
  std::vector<Interval> merged;
  for (const Interval& interval : intervals) {
    if (!merged.empty() && merged.back().overlaps(interval)) {
      merged.back().end = std::max(merged.back().end, interval.end);
    } else {
      merged.push_back(interval);
    }
  }
  return merged;
}

/// Collects the delay distributions, one channel at a time.
class DelayMeter {
 public:
  DelayMeter(const Run& run, const std::vector<Transition>& transitions) : run_(run) {
    for (const Transition& transition : transitions) {
      const Nanoseconds time = transition.interval.end;
      switch_windows_[transition.hosts].push_back({time - kSwitchWindow, time + kSwitchWindow});
    }
    for (auto& [hosts, windows] : switch_windows_) {
      windows = merge_intervals(std::move(windows));
    }
  }

  void add_channel(const Channel& channel) {
    const LatencySeries series(run_, channel);
    for (const auto& [source_period, source] : run_.history.vms[channel.source_vm].locations) {
      for (const auto& [period, destination] : run_.history.vms[channel.destination_vm].locations) {
        add_host_pair(
            series, {source, destination},
            {std::max(source_period.start, period.start), std::min(source_period.end, period.end)});
      }
    }
    for (const uint32_t vm : {channel.source_vm, channel.destination_vm}) {
      if (channel.burst_interval_ns <= kMaxReachabilityInterval) {
        add_reachability(series, channel, run_.history.vms[vm]);
      }
    }
    for (const bool is_geneve : {false, true}) {
      if (const auto median = series.find_median(Interval(), is_geneve)) {
        median_latencies_.add_sample(*median);
      }
    }
  }

  void add_to_report(Json& report) {
    report["switch_extra_delay_us"] = switch_delays_.summarize(kMicrosecond);
    report["steady_extra_delay_us"] = control_delays_.summarize(kMicrosecond);
    report["channel_median_latency_us"] = median_latencies_.summarize(kMicrosecond);
    const auto add_if_measured = [&](const char* key, Distribution& distribution,
                                     Nanoseconds unit) {
      if (const Json summary = distribution.summarize(unit); summary["samples"] != 0) {
        report[key] = summary;
      }
    };
    add_if_measured("upgrade_gap_us", upgrade_delays_, kMicrosecond);
    add_if_measured("restart_delay_ms", restart_delays_, kMillisecond);
    add_if_measured("new_vm_reachable_ms", new_vm_times_, kMillisecond);
    add_if_measured("moved_vm_reachable_ms", moved_vm_times_, kMillisecond);
  }

 private:
  bool is_measurable(const HostPair& hosts, const Interval& period, const Interval& window) const {
    return period.contains(window) &&
           !run_.history.has_fault(hosts.first, hosts.second,
                                   window.widen(kReconnectTime, kInFlightTime));
  }

  void add_host_pair(const LatencySeries& series, const HostPair& hosts, const Interval& period) {
    if (const auto entry = switch_windows_.find(hosts); entry != switch_windows_.end()) {
      for (const Interval& window : entry->second) {
        const Interval control = {window.start - kControlOffset - 2 * kSwitchWindow,
                                  window.start - kControlOffset};
        if (period.contains(window)) {
          series.add_extra_delays(window, switch_delays_);
        }
        if (is_measurable(hosts, period, control)) {
          series.add_extra_delays(control, control_delays_);
        }
      }
    }
    add_restart_delays(series, hosts, period);
    add_upgrade_delays(series, hosts, period);
  }

  /// Held frames are not lost, so only their delay shows a host that is ready but does not forward.
  void add_restart_delays(const LatencySeries& series, const HostPair& hosts,
                          const Interval& period) {
    for (const uint32_t host : {hosts.first, hosts.second}) {
      for (const Outage& outage : run_.history.hosts[host].outages) {
        const Interval window = {outage.interval.end + 1, outage.interval.end + kReconnectTime};
        if (outage.cause != "pause" && outage.interval.start > run_.evidence.origin &&
            period.contains(window) &&
            !run_.history.has_fault(hosts.first, hosts.second, window.widen(0, kReconnectTime))) {
          series.add_extra_delays(window, restart_delays_);
        }
      }
    }
  }

  void add_upgrade_delays(const LatencySeries& series, const HostPair& hosts,
                          const Interval& period) {
    std::vector<Interval> upgrades = run_.history.hosts[hosts.first].upgrades;
    std::ranges::copy(run_.history.hosts[hosts.second].upgrades, std::back_inserter(upgrades));
    for (const Interval& upgrade : merge_intervals(std::move(upgrades))) {
      if (is_measurable(hosts, period, upgrade)) {
        series.add_extra_delays(upgrade.widen(0, kSwitchWindow), upgrade_delays_);
      }
    }
  }

  void add_reachability(const LatencySeries& series, const Channel& channel, const VmHistory& vm) {
    const auto add_sample = [&](Nanoseconds time, Distribution& distribution) {
      // A channel that was not being sent at that time says nothing.
      const auto sent = run_.evidence.channels[channel.index].sent.find_first(
          channel.find_sequence_at(time - run_.evidence.origin));
      const auto arrival = series.find_first_arrival(time);
      if (sent && arrival && run_.evidence.get_due_time(channel, *sent) < time + kSettleTime) {
        distribution.add_sample(*arrival - time);
      }
    };
    for (const Presence& presence : vm.presences) {
      if (presence.addition.start > run_.evidence.origin) {
        add_sample(presence.addition.start, new_vm_times_);
      }
    }
    for (const Interval& move : vm.moves) {
      add_sample(move.end, moved_vm_times_);
    }
  }

  const Run& run_;
  absl::flat_hash_map<HostPair, std::vector<Interval>> switch_windows_;
  Distribution switch_delays_;
  Distribution control_delays_;
  Distribution upgrade_delays_;
  Distribution restart_delays_;
  Distribution median_latencies_;
  Distribution new_vm_times_;
  Distribution moved_vm_times_;
};

}  // namespace

Json measure_timing(const Run& run) {
  const std::vector<Transition> transitions = find_transitions(run);
  Json report = {{"lane_switches", transitions.size()}};
  add_stage_changes(run, transitions, report);
  DelayMeter meter(run, transitions);
  for (const Channel& channel : run.plan.channels) {
    if (channel.is_latency_sampled) {
      meter.add_channel(channel);
    }
  }
  meter.add_to_report(report);
  return report;
}

}  // namespace overlay::check
