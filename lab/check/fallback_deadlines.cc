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
    if (times.size() <= kHeartbeatFrameCount) {
      continue;
    }
    const auto [fault, source, destination, worker] = key;
    std::ranges::nth_element(times, times.begin() + kHeartbeatFrameCount);
    const Interval detection = {fault->interval.start,
                                times[kHeartbeatFrameCount] + kReconnectTime};
    if (!is_fallback_hindered(run.history, source, destination, detection)) {
      deadlines_[key] = detection.end +
                        run.history.get_in_flight_time(source, destination, detection) -
                        kInFlightTime;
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
