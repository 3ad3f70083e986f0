#include "lab/check/fault_log.h"

#include "lab/check/accounting.h"
#include "lab/check/tolerances.h"

namespace overlay::check {
namespace {

using enum rule::Effect;

/// The step in which a filter's time is divided into that with and without a fallback.
constexpr Nanoseconds kFallbackResolution = 250 * kMillisecond;

/// Appends the faults that overlap an interval.
struct FaultFilter {
  void add_fault(const rule::Fault& fault) const {
    if (fault.interval.start <= std::min(fault.interval.end, kNever - 1) &&
        fault.interval.overlaps(interval)) {
      faults.push_back(fault);
    }
  }

  Interval interval;
  rule::FaultList& faults;
};

Interval intersect(const Interval& first, const Interval& second) {
  return {std::max(first.start, second.start), std::min(first.end, second.end)};
}

}  // namespace

FaultLog::FaultLog(const Run& run)
    : run_(run), scheduling_room_(run), channels_(run.plan.hosts.size()) {
  for (const VmHistory& vm : run.history.vms) {
    auto& residences = residences_.emplace_back();
    for (const auto& [interval, host] : vm.locations) {
      residences.push_back({interval, host});
    }
  }
  for (const Channel& channel : run.plan.channels) {
    std::vector<uint32_t> vms = list_receivers(run.plan, channel);
    vms.push_back(channel.source_vm);
    for (const uint32_t vm : vms) {
      for (const rule::Residence& residence : residences_[vm]) {
        if (auto& channels = channels_[residence.host];
            channels.empty() || channels.back() != &channel) {
          channels.push_back(&channel);
        }
      }
    }
  }
}

void FaultLog::list_host_faults(uint32_t host, const Interval& interval,
                                rule::FaultList& faults) const {
  const FaultFilter filter = {interval, faults};
  const HostHistory& history = run_.history.hosts[host];
  for (const Outage& outage : history.outages) {
    filter.add_fault(
        {outage.cause == "pause" ? kOutage : kCrash, outage.cause, outage.interval, true});
  }
  for (const Interval& upgrade : history.upgrades) {
    // The record spans the whole command, of which frames wait for a small part.
    filter.add_fault({.effect = kDisturbance,
                      .cause = "upgrade",
                      .interval = upgrade,
                      .max_delay = run_.history.may_be_unmanaged(host, upgrade) ? kMaxAdoptionDelay
                                                                                : kMaxHandoverDelay,
                      .recovery_time = kQueueRecoveryTime});
  }
  filter.add_fault({kCrash, "eviction", {history.eviction_time, kNever}, true});
}

void FaultLog::list_guest_faults(uint32_t vm, const Interval& interval,
                                 rule::FaultList& faults) const {
  const FaultFilter filter = {interval, faults};
  const VmHistory& history = run_.history.vms[vm];
  for (const Interval& stall : history.stalls) {
    filter.add_fault({kInterruption, "guest_stall", stall, true});
  }
  for (const Interval& downtime : history.downtimes) {
    filter.add_fault({kInterruption, "guest_stopped", downtime});
  }
  for (auto presence = history.presences.begin(); presence != history.presences.end(); ++presence) {
    const auto next = std::next(presence);
    filter.add_fault({kInterruption, "vm_added", presence->addition.widen(0, kSettleTime)});
    filter.add_fault({kCrash,
                      kRemovalCause,
                      {presence->removal_time,
                       next == history.presences.end() ? kNever : next->addition.start}});
  }
}

void FaultLog::list_link_faults(uint32_t source, uint32_t destination, const Interval& interval,
                                rule::FaultList& faults) const {
  if (source == destination) {
    return;
  }
  const FaultFilter filter = {interval, faults};
  const History& history = run_.history;
  filter.add_fault({kLatency, "delay", {}, false, 2 * history.max_path_delay});
  for (const PairFault& fault : history.pair_faults) {
    if (!fault.interval.overlaps(interval) || !fault.affects_pair(source, destination)) {
      continue;
    }
    const std::string_view cause = PairFault::kTypeNames[fault.type];
    switch (fault.type) {
      case PairFault::kPartition:
        filter.add_fault(
            {.effect = kOutage,
             .cause = cause,
             .interval = fault.interval,
             .can_time_out = true,
             .recovery_time = rule::kRecoveryTime + (fault.drops_arp ? kArpInterval : 0)});
        break;
      case PairFault::kControlLoss:
        filter.add_fault({fault.probability > kMaxLightLossShare ? kOutage : kDisturbance, cause,
                          fault.interval});
        break;
      case PairFault::kPortFilter:
        list_filter_faults(fault, source, destination, faults);
        [[fallthrough]];
      case PairFault::kBlackHole:
        filter.add_fault({kDeadPath, cause, fault.interval});
        break;
      case PairFault::kDelay:
        filter.add_fault(
            {kLatency, cause, fault.interval, fault.delay > kMaxToleratedDelay, 2 * fault.delay});
        break;
      default:
        break;
    }
  }
  for (const auto& [source_time, source_build] : history.hosts[source].builds) {
    for (const auto& [destination_time, destination_build] : history.hosts[destination].builds) {
      if (source_build != destination_build) {
        filter.add_fault({.effect = kDisturbance,
                          .cause = "unbound_port",
                          .interval = intersect(source_time, destination_time),
                          .max_delay = rule::kUnboundPortDelay});
      }
    }
  }
  if (run_.evidence.path_spans.contains(std::pair(source, destination))) {
    filter.add_fault({kSmallMtu, "small_mtu", {}});
  }
}

void FaultLog::list_filter_faults(const PairFault& filter, uint32_t source, uint32_t destination,
                                  rule::FaultList& faults) const {
  const std::string_view cause = PairFault::kTypeNames[filter.type];
  for (const uint32_t host : {source, destination}) {
    for (const Interval& interval : get_times_without_fallback(filter, host)) {
      faults.push_back({kOutage, cause, interval, true});
    }
  }
  for (const PairFault& other : run_.history.pair_faults) {
    if (other.type == PairFault::kPortFilter && other.format != filter.format &&
        other.affects_pair(source, destination) && other.interval.overlaps(filter.interval)) {
      faults.push_back({kOutage, cause, intersect(filter.interval, other.interval), true});
    }
  }
}

const std::vector<Interval>& FaultLog::get_times_without_fallback(const PairFault& filter,
                                                                  uint32_t host) const {
  const auto [entry, is_new] = times_without_fallback_.try_emplace(std::pair(&filter, host));
  std::vector<Interval>& times = entry->second;
  const Format other = filter.format == kVxlan ? kGeneve : kVxlan;
  const Nanoseconds end = std::min(filter.interval.end, run_.evidence.stop_time + 2 * kMaxHoldTime);
  for (Nanoseconds time = filter.interval.start; is_new && time < end;
       time += kFallbackResolution) {
    const Interval step = {time, std::min(time + kFallbackResolution, end)};
    const StageRange stages = run_.history.get_stage_range(host, step);
    if (!run_.history.may_run(host, step, [&](Build build) { return !has_format(build, other); }) &&
        (other == kVxlan ? stages.highest < kContracted : stages.lowest >= kSwitched)) {
      continue;
    }
    if (times.empty() || times.back().end != step.start) {
      times.push_back(step);
    }
    times.back().end = step.end;
  }
  return times;
}

std::optional<std::string_view> FaultLog::find_cut(uint32_t source, uint32_t destination,
                                                   const Interval& interval) const {
  rule::FaultList faults;
  list_link_faults(source, destination, interval, faults);
  const auto cut = std::ranges::find_if(faults, [&](const rule::Fault& fault) {
    return fault.effect == kOutage && fault.can_time_out && fault.interval.overlaps(interval);
  });
  return cut == faults.end() ? std::nullopt : std::optional(cut->cause);
}

bool FaultLog::is_queue_full(uint32_t host, uint32_t source_vm, uint32_t receiver_vm,
                             const Interval& interval) const {
  // The kernel keeps only a few packets for a neighbor that does not answer ARP.
  const auto drops_arp = [&](const PairFault& fault) {
    return fault.drops_arp && fault.interval.start == interval.start &&
           fault.interval.end == interval.end;
  };
  if (has_receive_overflow(host, interval) ||
      std::ranges::any_of(run_.history.pair_faults, drops_arp)) {
    return true;
  }
  const auto [entry, is_new] = queue_shares_.try_emplace({host, interval.start, interval.end});
  QueueShares& shares = entry->second;
  if (is_new) {
    shares = find_queue_shares(host, interval);
  }
  return std::ranges::any_of(std::array{source_vm, receiver_vm}, [&](uint32_t vm) {
    return shares.contains(vm) && shares.at(vm) * static_cast<double>(shares.size()) >= 1;
  });
}

bool FaultLog::has_receive_overflow(uint32_t host, const Interval& interval) const {
  // Only a host that does not read can blame its receive queue.
  const Outage* outage = run_.history.find_outage(host, interval);
  return outage != nullptr && outage->interval.contains(interval) &&
         std::ranges::any_of(
             run_.history.hosts[host].receive_overflows,
             [&](const ReceiveOverflow& overflow) { return overflow.interval.overlaps(interval); });
}

FaultLog::QueueShares FaultLog::find_queue_shares(uint32_t host, const Interval& interval) const {
  const Evidence& evidence = run_.evidence;
  const Interval traffic_time = intersect(interval, {evidence.origin, evidence.stop_time});
  QueueShares shares;
  double total = 0;
  for (const Channel* channel : channels_[host]) {
    for (const uint32_t receiver : list_receivers(run_.plan, *channel)) {
      const rule::Copy copy = {channel->source_vm, receiver, traffic_time};
      const HostList hosts = rule::list_way_hosts(*this, copy, traffic_time);
      // Frames that were blocked earlier are still queued.
      const Nanoseconds blocked_time =
          std::ranges::find(hosts, host) == hosts.end()
              ? 0
              : rule::get_blocked_time(*this, copy,
                                       {traffic_time.end - kMaxHoldTime, traffic_time.end});
      const double count = channel->get_fps() * static_cast<double>(blocked_time) / kSecond;
      const double mean_size = std::reduce(channel->sizes->begin(), channel->sizes->end(), 0.0) /
                               static_cast<double>(channel->sizes->size());
      const double share = count * std::max(1 / kMinQueueFrameCount, mean_size / kMinQueueSize);
      const HostList source_hosts = run_.history.find_hosts(channel->source_vm, traffic_time);
      const bool is_sender = std::ranges::find(source_hosts, host) != source_hosts.end();
      if (share > 0) {
        shares[is_sender ? channel->source_vm : receiver] += share;
        total += share;
      }
    }
  }
  return total >= 1 ? shares : QueueShares();
}

rule::Copy FaultLog::make_copy(const Channel& channel, uint32_t receiver, const Interval& send_time,
                               Nanoseconds end) const {
  rule::Copy copy = {channel.source_vm, receiver, send_time};
  const Interval transit = {send_time.start, end};
  const HostList hosts = rule::list_way_hosts(*this, copy, transit);
  copy.scheduling_delay = scheduling_room_.get_room(hosts, transit);
  return copy;
}

}  // namespace overlay::check
