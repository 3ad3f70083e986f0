#include "lab/check/history.h"

#include "lab/check/tolerances.h"

namespace overlay::check {
namespace {

HostList select_hosts(const std::vector<Period<uint32_t>>& periods, const Interval& interval) {
  HostList result;
  for (const auto& [period, host] : periods) {
    if (period.overlaps(interval)) {
      result.push_back(host);
    }
  }
  return result;
}

}  // namespace

StageSample HostHistory::get_sample(Nanoseconds time) const {
  const auto next = std::ranges::upper_bound(samples, time, {}, &StageSample::time);
  return next == samples.begin() ? StageSample{-kNever, kLegacy, kLegacy} : *std::prev(next);
}

HostList History::find_hosts(uint32_t vm, const Interval& interval) const {
  return select_hosts(vms[vm].way_periods, interval);
}

HostList History::find_running_hosts(uint32_t vm, const Interval& interval) const {
  return select_hosts(vms[vm].locations, interval);
}

const Outage* History::find_outage(uint32_t host, const Interval& interval) const {
  for (const Outage& outage : hosts[host].outages) {
    const Nanoseconds recovery_time = outage.cause == "pause" ? kQueueRecoveryTime : 0;
    if (outage.interval.widen(0, recovery_time).overlaps(interval)) {
      return &outage;
    }
  }
  return nullptr;
}

bool History::is_overload(uint32_t host, const ReceiveOverflow& overflow) const {
  // Peers release the frames that they held when a fault ends.
  const Interval recent = overflow.interval.widen(kReconnectTime, 0);
  return find_outage(host, recent) == nullptr &&
         std::ranges::none_of(
             hosts[host].upgrades,
             [&](const Interval& upgrade) {
               return upgrade.widen(0, kQueueRecoveryTime).overlaps(overflow.interval);
             }) &&
         std::ranges::none_of(pair_faults, [&](const PairFault& fault) {
           return (fault.sources[host] || fault.destinations[host]) &&
                  fault.interval.overlaps(recent);
         });
}

bool History::is_stalled(uint32_t vm, const Interval& interval) const {
  return std::ranges::any_of(vms[vm].stalls, [&](const Interval& stall) {
    return stall.widen(0, kQueueRecoveryTime).overlaps(interval);
  });
}

const PairFault* History::find_pair_fault(PairFault::Type type, uint32_t first, uint32_t second,
                                          const Interval& interval) const {
  for (const PairFault& fault : pair_faults) {
    if (fault.type == type && fault.interval.overlaps(interval) &&
        fault.affects_pair(first, second)) {
      return &fault;
    }
  }
  return nullptr;
}

bool History::has_fault(uint32_t first, uint32_t second, const Interval& interval) const {
  return find_outage(first, interval) != nullptr || find_outage(second, interval) != nullptr ||
         std::ranges::any_of(pair_faults, [&](const PairFault& fault) {
           return fault.type != PairFault::kDuplication && fault.type != PairFault::kControlLoss &&
                  fault.interval.overlaps(interval) && fault.affects_pair(first, second);
         });
}

Nanoseconds History::get_in_flight_time(uint32_t first, uint32_t second,
                                        const Interval& interval) const {
  Nanoseconds delay = 0;
  for (const PairFault& fault : pair_faults) {
    if (fault.type == PairFault::kDelay && fault.affects_pair(first, second) &&
        fault.interval.widen(kInFlightTime, kInFlightDelayCount * fault.delay).overlaps(interval)) {
      delay = std::max(delay, fault.delay);
    }
  }
  return kInFlightTime + std::min(kInFlightDelayCount * delay, kMaxHoldTime);
}

Nanoseconds History::get_settle_time(uint32_t host, Nanoseconds time) const {
  Interval settling = {time, time + kSettleTime};
  for (Nanoseconds previous_end = time; previous_end != settling.end;) {
    previous_end = settling.end;
    const auto extend = [&](const Interval& fault) {
      if (fault.widen(0, kRejoinTime).overlaps(settling)) {
        settling.end = std::max(settling.end, fault.end + kRejoinTime);
      }
    };
    std::ranges::for_each(hosts[host].controller_faults, extend);
    for (const Outage& outage : hosts[host].outages) {
      // A first start is ready only once it has joined.
      if (outage.interval.start != -kNever) {
        extend(outage.interval);
      }
    }
  }
  return settling.end;
}

StageRange History::get_stage_range(uint32_t host, const Interval& interval) const {
  StageRange range = {kContracted, kLegacy};
  const auto include = [&](Stage stage) {
    range = {std::min(range.lowest, stage), std::max(range.highest, stage)};
  };
  const Interval recent = interval.widen(kStageEffectTime, 0);
  for (const auto& [period, stage] : hosts[host].targets) {
    if (period.overlaps(recent)) {
      include(stage);
    }
  }
  const std::vector<StageSample>& samples = hosts[host].samples;
  auto sample = std::ranges::upper_bound(samples, recent.start, {}, &StageSample::time);
  for (sample -= sample != samples.begin(); sample != samples.end() && sample->time <= recent.end;
       ++sample) {
    include(sample->assigned);
    include(sample->confirmed);
  }
  return range;
}

absl::InlinedVector<const Tags*, 2> History::find_tags(uint32_t vm, const HostList& observers,
                                                       const Interval& interval) const {
  absl::InlinedVector<const Tags*, 2> result;
  for (const auto& [period, tags] : vms[vm].tags) {
    Interval known = period;
    if (period.end < interval.start) {
      for (const uint32_t host : observers) {
        known.end = std::max(known.end, get_settle_time(host, period.end));
      }
    }
    if (known.overlaps(interval)) {
      result.push_back(&tags);
    }
  }
  return result;
}

}  // namespace overlay::check
