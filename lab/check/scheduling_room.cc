#include "lab/check/scheduling_room.h"

#include "lab/check/tolerances.h"

namespace overlay::check {
namespace {

constexpr std::array<int, 3> kGroupFactors = {kSchedulingWaitCount, kFabricCrossingCount, 1};

/// A frame can meet the longest delay `factor` times, but only while there are delays, and then
/// behind their backlog.
Nanoseconds find_room(const DelaySeries& series, Nanoseconds max_sample_length,
                      const Interval& interval, int factor) {
  const auto get_end = [](const Period<Nanoseconds>& sample) { return sample.interval.end; };
  Nanoseconds max_delay = 0;
  Nanoseconds disturbed_time = 0;
  // A long delay is recorded when it ends, after samples that start later.
  for (auto sample = std::ranges::lower_bound(series.samples, interval.start, {}, get_end);
       sample != series.samples.end() && sample->interval.end <= interval.end + max_sample_length;
       ++sample) {
    if (sample->interval.overlaps(interval)) {
      max_delay = std::max(max_delay, sample->value);
      disturbed_time += sample->interval.end - sample->interval.start;
    }
  }
  return std::min(factor * max_delay, 2 * disturbed_time);
}

}  // namespace

SchedulingRoom::SchedulingRoom(const Run& run) {
  const std::array sources = {&run.history.scheduling_delays, &run.evidence.fabric_delays,
                              &run.evidence.generator_delays};
  for (size_t group = 0; group < groups_.size(); ++group) {
    groups_[group].resize(run.plan.hosts.size());
    for (const DelaySeries& series : *sources[group]) {
      Nanoseconds max_sample_length = 0;
      for (const auto& [interval, delay] : series.samples) {
        max_sample_length = std::max(max_sample_length, interval.end - interval.start);
      }
      for (uint32_t host = 0; host < series.hosts.size(); ++host) {
        if (series.hosts[host]) {
          groups_[group][host].emplace_back(&series, max_sample_length);
        }
      }
    }
  }
}

Nanoseconds SchedulingRoom::get_room(const HostList& hosts, const Interval& interval) const {
  // The backlog of an earlier delay may still be ahead of the frame.
  const auto round_down = [](Nanoseconds time) { return time - time % kMillisecond; };
  const Interval recent = {round_down(interval.start) - kQueueRecoveryTime,
                           round_down(interval.end) + kMillisecond};
  if (std::tie(hosts, recent.start, recent.end) == last_query_) {
    return last_room_;
  }
  Nanoseconds room = kMinSchedulingRoom;
  for (size_t group = 0; group < groups_.size(); ++group) {
    Nanoseconds group_room = 0;
    for (const uint32_t host : hosts) {
      for (const auto& [series, max_sample_length] : groups_[group][host]) {
        group_room = std::max(group_room,
                              find_room(*series, max_sample_length, recent, kGroupFactors[group]));
      }
    }
    room += group_room;
  }
  last_query_ = {hosts, recent.start, recent.end};
  return last_room_ = room;
}

}  // namespace overlay::check
