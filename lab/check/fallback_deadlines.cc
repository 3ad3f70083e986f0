#include "lab/check/fallback_deadlines.h"

#include "lab/check/tolerances.h"

namespace overlay::check {
namespace {

constexpr uint32_t kPortsPerWorker = 16;

/// A fallback needs answers in the other format.
bool is_fallback_hindered(const History& history, uint32_t source, uint32_t destination,
                          const Interval& interval) {
  return history.find_outage(source, interval) != nullptr ||
         history.find_outage(destination, interval) != nullptr ||
         std::ranges::any_of(
             std::array{PairFault::kPartition, PairFault::kPacketLoss, PairFault::kControlLoss},
             [&](PairFault::Type type) {
               return history.find_pair_fault(type, source, destination, interval) != nullptr;
             });
}

/// Requests that went unanswered just before the filter are repeated less often.
bool has_earlier_fault(const History& history, const PairFault& filter, uint32_t source,
                       uint32_t destination) {
  const Interval earlier = {filter.interval.start - kBackoffTime, filter.interval.start};
  const Interval last_lease = {filter.interval.start - kLeaseDuration, filter.interval.start};
  const auto is_recent_restart = [&](const Outage& outage) {
    return outage.cause != "pause" && outage.interval.overlaps(last_lease);
  };
  return is_fallback_hindered(history, source, destination, earlier) ||
         std::ranges::any_of(history.hosts[destination].outages, is_recent_restart) ||
         std::ranges::any_of(history.pair_faults, [&](const PairFault& fault) {
           return &fault != &filter && fault.type == PairFault::kPortFilter &&
                  fault.interval.overlaps(earlier) && fault.affects_pair(source, destination);
         });
}

/// When a sender that lost frames at `drop_times` must have tested its path. `start` is the latest
/// time at which it may have learned that the path worked.
std::optional<Nanoseconds> find_request_time(std::vector<Nanoseconds>& drop_times,
                                             Nanoseconds start) {
  std::ranges::sort(drop_times);
  const auto first_counted = std::ranges::lower_bound(drop_times, start + kMinHeartbeatInterval);
  const auto first_overdue = std::ranges::lower_bound(drop_times, start + kMaxHeartbeatInterval);
  const auto request =
      first_counted + std::min(first_overdue - first_counted, kHeartbeatFrameCount);
  return request == drop_times.end() ? std::nullopt : std::optional(*request);
}

}  // namespace

FallbackDeadlines::FallbackDeadlines(const Run& run) {
  absl::flat_hash_map<Key, std::vector<Nanoseconds>> drop_times;
  for (const Channel& channel : run.plan.channels) {
    for (const Track& track : run.evidence.channels[channel.index].tracks) {
      for (const PairFault& fault : run.history.pair_faults) {
        if (track.outcome != WireOutcome::kDroppedByRule || fault.type != PairFault::kPortFilter ||
            fault.format != track.format ||
            !fault.affects_pair(track.source_host, track.destination_host)) {
          continue;
        }
        track.sequences.visit_members([&](uint32_t sequence) {
          const Interval time = run.evidence.get_send_time(channel, sequence);
          if (fault.interval.contains(time)) {
            drop_times[make_key(fault, track)].push_back(time.end);
          }
        });
      }
    }
  }
  for (auto& [key, times] : drop_times) {
    const auto [fault, source, destination, worker] = key;
    const Nanoseconds start = fault->interval.start;
    const Nanoseconds path_time =
        run.history.get_in_flight_time(source, destination, {start, start + kLeaseDuration}) -
        kInFlightTime;
    const std::optional<Nanoseconds> request_time = find_request_time(times, start + path_time);
    if (!request_time) {
      continue;
    }
    const Nanoseconds backoff_time =
        has_earlier_fault(run.history, *fault, source, destination) ? kBackoffTime : 0;
    const Interval detection = {start, *request_time + kFallbackTime + backoff_time + path_time};
    if (!is_fallback_hindered(run.history, source, destination, detection)) {
      deadlines_[key] = detection.end;
    }
  }
}

Nanoseconds FallbackDeadlines::get_deadline(const PairFault& fault, const Track& track) const {
  const auto entry = deadlines_.find(make_key(fault, track));
  return std::min(fault.interval.start + kLeaseDuration + kInFlightTime,
                  entry == deadlines_.end() ? kNever : entry->second);
}

FallbackDeadlines::Key FallbackDeadlines::make_key(const PairFault& fault, const Track& track) {
  return {&fault, track.source_host, track.destination_host, track.source_port / kPortsPerWorker};
}

}  // namespace overlay::check
