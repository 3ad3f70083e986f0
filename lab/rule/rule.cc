#include "lab/rule/rule.h"

#include <algorithm>
#include <vector>

namespace overlay::rule {
namespace {

/// No fault concerns a frame that is sent this long after its end.
constexpr Nanoseconds kMaxFaultMemory = 15 * kSecond;

/// How far back a sender must know what a path has carried, in order to repeat frames.
constexpr Nanoseconds kRepeatHistory = 3 * kSecond;
/// A path with this round trip can outlast the copies, and a repair takes up to this long.
constexpr Nanoseconds kRepairTime = kSecond;

/// A gap's timeout is 1.25 round trips of up to this length, if that exceeds kGapTimeout.
constexpr Nanoseconds kMaxGapRoundTrip = kSecond;

/// By then, every host has given up a silent old host.
constexpr Nanoseconds kMaxMoveWait = 4900 * kMillisecond;

bool is_blocking(const Fault& fault) { return fault.effect <= Effect::kInterruption; }

bool has_host(const HostList& hosts, uint32_t host) {
  return std::ranges::find(hosts, host) != hosts.end();
}

/// The time in which the fault concerns frames, its aftermath included.
Interval get_affected_time(const Fault& fault) {
  return fault.interval.widen(0, fault.effect == Effect::kInterruption
                                     ? kQueueRecoveryTime
                                     : fault.recovery_time + kRoundTripCount * fault.round_trip);
}

/// The hosts that have the VM at some time in `interval`, without those that it has left.
HostList list_residence_hosts(const FaultLog& log, uint32_t vm, const Interval& interval) {
  HostList hosts;
  for (const Residence& residence : log.get_residences(vm)) {
    if (residence.interval.overlaps(interval) && !has_host(hosts, residence.host)) {
      hosts.push_back(residence.host);
    }
  }
  return hosts;
}

void sort_faults(FaultList& faults) {
  std::ranges::sort(faults, {}, [](const Fault& fault) { return fault.interval.start; });
}

/// An outage of an old host that outlasts the timeout does not prolong the move, unless a crash
/// among `waiting_faults` begins the timeout again. It then counts until that crash.
void cut_timed_out_outages(FaultList& old_host_faults, const FaultList& waiting_faults,
                           Nanoseconds departure_time) {
  for (Fault& fault : old_host_faults) {
    // Nobody waits for the old host before the guest has left it.
    const Nanoseconds start = std::max(fault.interval.start, departure_time);
    if (!is_blocking(fault) || fault.interval.end - start < kMaxMoveWait) {
      continue;
    }
    const auto crash = std::ranges::find_if(waiting_faults, [&](const Fault& other) {
      return other.effect == Effect::kCrash && start <= other.interval.start &&
             other.interval.start < start + kMaxMoveWait;
    });
    if (crash == waiting_faults.end()) {
      fault.can_time_out = false;
    } else {
      fault.interval.end = crash->interval.start;
    }
  }
}

/// The hosts of one copy's way during an interval, and their faults.
class Way {
 public:
  Way(const FaultLog& log, const Copy& copy, const Interval& interval)
      : log_(log), copy_(copy), interval_(interval) {
    for (const uint32_t vm : {copy.source_vm, copy.receiver_vm}) {
      for (const Residence& residence : log.get_residences(vm)) {
        if (residence.interval.start > interval.end) {
          break;
        }
        const Interval period = {residence.interval.start, find_move_end(residence)};
        if (period.overlaps(interval)) {
          members_.push_back({period, residence.interval.end, residence.host, vm});
        }
      }
    }
  }

  HostList list_hosts() const {
    HostList hosts;
    for (const Member& member : members_) {
      if (!has_host(hosts, member.host)) {
        hosts.push_back(member.host);
      }
    }
    return hosts;
  }

  /// When one of the VMs first has two hosts, or kNever.
  Nanoseconds find_move_start() const {
    Nanoseconds start = kNever;
    for (size_t index = 1; index < members_.size(); ++index) {
      if (members_[index].vm == members_[index - 1].vm) {
        start = std::min(start, members_[index].period.start);
      }
    }
    return start;
  }

  /// True if one of the VMs had left `host` by `time`.
  bool is_old_host(uint32_t host, Nanoseconds time) const {
    return std::ranges::any_of(members_, [&](const Member& member) {
      return member.host == host && member.departure_time <= time;
    });
  }

  /// The faults of the hosts and links, each cut to the time in which it is on the way.
  FaultList list_network_faults() const {
    const Interval recent = interval_.widen(kMaxFaultMemory, 0);
    FaultList faults;
    for (const Member& first : members_) {
      append_faults(faults, first.period,
                    [&](FaultList& list) { log_.list_host_faults(first.host, recent, list); });
      for (const Member& second : members_) {
        // The two hosts of a VM exchange messages, and so do its hosts and the other VM's.
        if (&first < &second) {
          append_faults(faults,
                        {std::max(first.period.start, second.period.start),
                         std::min(first.period.end, second.period.end)},
                        [&](FaultList& list) { list_pair_faults(first, second, recent, list); });
        }
      }
    }
    return faults;
  }

  FaultList list_faults() const {
    FaultList faults = list_network_faults();
    for (const uint32_t vm : {copy_.source_vm, copy_.receiver_vm}) {
      FaultList guest_faults;
      log_.list_guest_faults(vm, interval_.widen(kMaxFaultMemory, 0), guest_faults);
      // A guest that does not read still sends, so its stall blocks only its signals.
      const bool is_reader = vm == (copy_.is_signal ? copy_.source_vm : copy_.receiver_vm);
      // A frame that waited for its receiver can turn out too big only as it follows a move.
      const auto precedes_move = [&](const Fault& fault) {
        return vm == copy_.receiver_vm && std::ranges::any_of(members_, [&](const Member& member) {
                 return member.vm == vm && member.period.start > copy_.send_time.end &&
                        fault.interval.start <= member.period.start;
               });
      };
      std::ranges::copy_if(guest_faults, std::back_inserter(faults), [&](const Fault& fault) {
        return fault.effect == Effect::kInterruption &&
               (is_reader || !fault.can_time_out || precedes_move(fault));
      });
    }
    return faults;
  }

 private:
  struct Member {
    Interval period;
    Nanoseconds departure_time;
    uint32_t host;
    uint32_t vm;
  };

  template <typename ListFaults>
  static void append_faults(FaultList& faults, const Interval& period, ListFaults list_faults) {
    FaultList found;
    list_faults(found);
    for (Fault& fault : found) {
      if (period.start <= period.end && get_affected_time(fault).overlaps(period)) {
        fault.interval.end = std::min(fault.interval.end, period.end);
        faults.push_back(fault);
      }
    }
  }

  void list_pair_faults(const Member& first, const Member& second, const Interval& interval,
                        FaultList& faults) const {
    log_.list_link_faults(first.host, second.host, interval, faults);
    if (members_.size() > 2) {
      log_.list_link_faults(second.host, first.host, interval, faults);
    }
  }

  /// When the host leaves the way. A move cannot end while the remaining hosts are blocked, or
  /// while its old host is slow or briefly silent.
  Nanoseconds find_move_end(const Residence& residence) const {
    const Nanoseconds departure_time = residence.interval.end;
    if (departure_time + kMoveDuration >= interval_.end) {
      return departure_time + kMoveDuration;
    }
    const Interval later = {departure_time + 1, interval_.end};
    HostList hosts = list_residence_hosts(log_, copy_.source_vm, later);
    std::ranges::copy(list_residence_hosts(log_, copy_.receiver_vm, later),
                      std::back_inserter(hosts));
    FaultList faults;
    FaultList old_host_faults;
    log_.list_host_faults(residence.host, later, old_host_faults);
    for (const uint32_t first : hosts) {
      log_.list_link_faults(residence.host, first, later, old_host_faults);
      log_.list_host_faults(first, later, faults);
      for (const uint32_t second : hosts) {
        log_.list_link_faults(first, second, later, faults);
      }
    }
    cut_timed_out_outages(old_host_faults, faults, departure_time);
    std::ranges::copy(old_host_faults, std::back_inserter(faults));
    sort_faults(faults);
    Nanoseconds end = departure_time + kMoveDuration;
    for (const Fault& fault : faults) {
      if (fault.can_time_out && fault.interval.start <= end) {
        end = std::max(end, std::min(fault.interval.end + kMoveDuration, kNever));
      }
    }
    return end;
  }

  const FaultLog& log_;
  const Copy& copy_;
  Interval interval_;
  /// The source VM's hosts, then the receiver's.
  absl::InlinedVector<Member, 4> members_;
};

/// A dead path or lost control packets can be noticed only once an outage has ended.
void extend_recovery_times(FaultList& faults) {
  for (const Fault& other : faults) {
    if (other.effect != Effect::kDeadPath && other.effect != Effect::kDisturbance) {
      continue;
    }
    for (Fault& fault : faults) {
      if (fault.effect <= Effect::kOutage &&
          other.interval.overlaps(
              {fault.interval.end, fault.interval.widen(0, kRecoveryTime).end})) {
        fault.recovery_time = std::max(fault.recovery_time, std::min(other.max_delay, kDetourTime));
      }
    }
  }
}

/// When a copy whose clock starts at `start` is due.
Nanoseconds find_due_time(FaultList faults, const Copy& copy, Nanoseconds start,
                          Nanoseconds move_start) {
  sort_faults(faults);
  extend_recovery_times(faults);
  Nanoseconds blocked_time = 0;
  Nanoseconds blocked_until = start;
  Nanoseconds round_trip = 0;
  bool has_small_mtu = false;
  const auto get_due_time = [&] {
    const auto add_round_trips = [&](int count) {
      const Nanoseconds allowance = kMaxUncontainedDelay + count * round_trip;
      return start + blocked_time + copy.scheduling_delay +
             std::max(allowance, copy.is_signal ? kMaxSignalDelay : 0);
    };
    const int count = kRoundTripCount + (has_small_mtu ? kMtuSearchRoundTripCount : 0);
    const Nanoseconds due_time = add_round_trips(count);
    return move_start <= due_time ? add_round_trips(count + kMoveRoundTripCount) : due_time;
  };
  for (const Fault& fault : faults) {
    const Interval affected = get_affected_time(fault);
    if (affected.start > get_due_time()) {
      break;
    }
    if (affected.end < start) {
      continue;
    }
    if (fault.effect <= Effect::kDisturbance) {
      const Nanoseconds max_delay = fault.effect == Effect::kDeadPath && copy.has_working_path
                                        ? kReplyRetryTime
                                        : fault.max_delay;
      const Nanoseconds end =
          is_blocking(fault) ? affected.end
                             : std::min(affected.end, std::max(affected.start, start) + max_delay);
      blocked_time += std::max(end, blocked_until) - std::max(affected.start, blocked_until);
      blocked_until = std::max(end, blocked_until);
    }
    round_trip = std::max(round_trip, fault.round_trip);
    has_small_mtu |= fault.effect == Effect::kSmallMtu;
  }
  return get_due_time();
}

/// The faults that keep a copy in `host` from reaching its receiver's host, or there its guest.
FaultList list_next_hop_faults(const FaultLog& log, const Copy& copy, uint32_t host,
                               const Interval& interval) {
  const Interval recent = interval.widen(kMaxFaultMemory, 0);
  FaultList faults;
  log.list_host_faults(host, recent, faults);
  for (const uint32_t next_host : list_residence_hosts(log, copy.receiver_vm, interval)) {
    log.list_link_faults(host, next_host, recent, faults);
    if (next_host == host) {
      log.list_guest_faults(copy.receiver_vm, recent, faults);
    } else {
      log.list_host_faults(next_host, recent, faults);
    }
  }
  return faults;
}

/// The faults that can keep a move from hearing `old_host`, or the host that has its frame.
FaultList list_old_host_faults(const FaultLog& log, const Way& way, uint32_t old_host,
                               uint32_t host, const Interval& interval) {
  FaultList faults;
  log.list_host_faults(old_host, interval, faults);
  if (host != old_host) {
    log.list_host_faults(host, interval, faults);
  }
  for (const uint32_t other : way.list_hosts()) {
    log.list_link_faults(old_host, other, interval, faults);
  }
  return faults;
}

/// A fault of an outage that lasted kMoveTimeout and overlaps `interval`. Faults with hardly a gap
/// between them are one outage.
const Fault* find_move_timeout(FaultList& faults, const Interval& interval) {
  sort_faults(faults);
  Interval outage = {-kNever, -kNever};
  for (const Fault& fault : faults) {
    const bool is_too_slow =
        (kRoundTripCount + kMoveRoundTripCount) * fault.round_trip >= kMoveTimeout;
    if (!fault.can_time_out || !(is_blocking(fault) || is_too_slow)) {
      continue;
    }
    const Nanoseconds end = fault.interval.end + fault.round_trip;
    outage = fault.interval.start > outage.end + kQueueRecoveryTime
                 ? Interval{fault.interval.start, end}
                 : Interval{outage.start, std::max(outage.end, end)};
    if (outage.end - outage.start >= kMoveTimeout && outage.overlaps(interval)) {
      return &fault;
    }
  }
  return nullptr;
}

/// A path that was silent for its timeout may be fenced. The sender then repeats its frames, unless
/// they were too slow for it to keep, or another fault has cost the pair its record of the path.
bool was_fenced_for_good(const FaultLog& log, const Copy& copy, const Location& location) {
  const Interval& transit = location.overtaking.value().interval;
  const Interval repair = transit.widen(kRepeatHistory, kRepairTime);
  const auto is_hindrance = [&](const Fault& fault) {
    if (fault.effect == Effect::kLatency) {
      // A sender leaves so slow a path once it has noticed it.
      return fault.round_trip >= kRepairTime && fault.interval.overlaps(repair) &&
             transit.start <= fault.interval.start + kRepairTime + fault.round_trip;
    }
    return fault.interval.overlaps(repair) && fault.effect <= Effect::kDisturbance &&
           fault.max_delay > kUnboundPortDelay;
  };
  // The sender has the frame again, and may keep it until it is due.
  FaultList sender_faults;
  if (location.previous_host) {
    log.list_host_faults(*location.previous_host, transit.widen(0, kHoldTimeout), sender_faults);
  }
  const auto is_early_crash = [&](const Fault& fault) {
    return fault.effect == Effect::kCrash && fault.interval.start >= transit.start &&
           get_lateness(log, copy, fault.interval.start - 1) <= 0;
  };
  return transit.end - transit.start >= kPathTimeout &&
         (std::ranges::any_of(Way(log, copy, repair).list_network_faults(), is_hindrance) ||
          std::ranges::any_of(sender_faults, is_early_crash));
}

/// True if a numbered copy arrived while an earlier frame of its path could be missing: a fault had
/// dropped or overtaken packets, or one of the two hosts had lost its position.
bool may_wait_behind_gap(const FaultLog& log, const Location& location) {
  if (!location.is_numbered || !location.previous_host) {
    return false;
  }
  const Interval& arrival = location.arrival_time;
  const Interval recent = arrival.widen(kMaxFaultMemory, 0);
  FaultList faults;
  log.list_link_faults(*location.previous_host, location.host, recent, faults);
  log.list_host_faults(*location.previous_host, recent, faults);
  log.list_host_faults(location.host, recent, faults);
  return location.has_lossy_path || std::ranges::any_of(faults, [&](const Fault& fault) {
           // Packets overtake each other only once a delay has ended.
           const Nanoseconds start =
               fault.effect == Effect::kLatency ? fault.interval.end : fault.interval.start;
           return fault.effect != Effect::kInterruption && start <= arrival.end &&
                  arrival.start <= get_affected_time(fault).widen(0, kGapTimeout).end;
         });
}

/// How long a copy may wait behind a gap at `location`, which has a previous host.
Nanoseconds get_gap_timeout(const FaultLog& log, const Location& location) {
  FaultList faults;
  log.list_link_faults(location.previous_host.value(), location.host, location.arrival_time,
                       faults);
  Nanoseconds timeout = kGapTimeout;
  for (const Fault& fault : faults) {
    timeout = std::max(timeout, std::min(fault.round_trip, kMaxGapRoundTrip) * 5 / 4);
  }
  return timeout;
}

std::optional<std::string_view> find_loss_cause_at(const FaultLog& log, const Copy& copy,
                                                   const Location& location) {
  if (const auto& fault = location.overtaking; fault && was_fenced_for_good(log, copy, location)) {
    return fault->cause;
  }
  const Interval& arrival = location.arrival_time;
  const Interval holding = arrival.widen(0, kHoldTimeout);
  const Way way(log, copy, {copy.send_time.start, holding.end});
  const Nanoseconds move_start = way.find_move_start();
  FaultList next_hop_faults = list_next_hop_faults(log, copy, location.host, holding);
  if (copy.is_signal) {
    next_hop_faults = way.list_faults();
  }
  const auto find_latest_departure = [&](FaultList faults) {
    for (Fault& fault : faults) {
      // An outage that must not make a frame time out does not keep it in a host for long either.
      if (fault.effect == Effect::kOutage && !fault.can_time_out) {
        fault.effect = Effect::kDisturbance;
      }
    }
    return find_due_time(std::move(faults), copy, arrival.end, move_start);
  };
  Nanoseconds due_time = find_latest_departure(next_hop_faults);
  if (move_start <= due_time) {
    // In a move, a copy also waits for the hosts that are not its next hop.
    due_time = std::max(due_time, find_latest_departure(way.list_faults()));
  }
  const Interval stay = {arrival.start, std::min(due_time, location.departure_time)};

  // Behind a gap in its path's sequence numbers, a frame also waits for its previous hop.
  Interval crash_window = stay;
  if (may_wait_behind_gap(log, location)) {
    crash_window.end = std::max(stay.end, std::min({find_latest_departure(way.list_faults()),
                                                    arrival.end + get_gap_timeout(log, location),
                                                    location.departure_time}));
  }

  FaultList local_faults;
  log.list_host_faults(location.host, crash_window, local_faults);
  for (const uint32_t vm : {copy.source_vm, copy.receiver_vm}) {
    log.list_guest_faults(vm, stay, local_faults);
  }
  sort_faults(local_faults);
  for (const Fault& fault : local_faults) {
    if (fault.effect == Effect::kCrash && fault.interval.overlaps(crash_window)) {
      return fault.cause;
    }
  }

  // No recovery counts toward a timeout, only the round trips that the frame still needed.
  Nanoseconds round_trip = 0;
  for (const Fault& fault : next_hop_faults) {
    round_trip = get_affected_time(fault).overlaps(holding) ? std::max(round_trip, fault.round_trip)
                                                            : round_trip;
  }
  const Nanoseconds last_chance = holding.end - kQueueRecoveryTime - copy.scheduling_delay -
                                  (kRoundTripCount + kMtuSearchRoundTripCount) * round_trip;
  for (const Fault& fault : next_hop_faults) {
    if (!fault.can_time_out) {
      continue;
    }
    const bool has_timed_out = stay.end >= holding.end &&
                               get_affected_time(fault).overlaps(holding) &&
                               fault.interval.end >= last_chance;
    if (has_timed_out ||
        (is_blocking(fault) && fault.interval.widen(0, kQueueRecoveryTime).overlaps(stay) &&
         log.is_queue_full(location.host, copy.source_vm, copy.receiver_vm, fault.interval))) {
      return fault.cause;
    }
  }

  // Once a move has stopped waiting for an old host, what comes through it would be out of order.
  const Interval lifetime = {copy.send_time.start, std::min(due_time, holding.end)};
  for (const uint32_t host : {location.host, location.previous_host.value_or(location.host)}) {
    if (way.is_old_host(host, lifetime.end)) {
      FaultList faults = list_old_host_faults(log, way, host, location.host,
                                              lifetime.widen(kMaxFaultMemory, kMoveTimeout));
      if (const Fault* fault = find_move_timeout(faults, lifetime)) {
        return fault->cause;
      }
    }
  }
  return std::nullopt;
}

/// Where a move can have taken a copy from `location` before it was due. A new host fetches the old
/// one's frames in control messages, in which no frame is observed.
std::vector<Location> list_fetch_locations(const FaultLog& log, const Copy& copy,
                                           const Location& location) {
  std::vector<Location> locations;
  for (const uint32_t vm : {copy.source_vm, copy.receiver_vm}) {
    const std::span<const Residence> residences = log.get_residences(vm);
    for (size_t index = 0; index + 1 < residences.size(); ++index) {
      const Nanoseconds departure_time = residences[index].interval.end;
      const Nanoseconds start = std::max(location.arrival_time.start, departure_time);
      const Nanoseconds end = std::max(location.arrival_time.end, start);
      if (residences[index].host != location.host ||
          location.arrival_time.start > departure_time + kMoveDuration ||
          start > location.departure_time || get_lateness(log, copy, start) > 0) {
        continue;
      }
      // The moves before the last one that began while the guest ran here were cancelled.
      size_t next = index + 1;
      while (next + 1 < residences.size() && residences[next + 1].interval.start < departure_time) {
        ++next;
      }
      locations.push_back({residences[next].host, {start, end}, location.host});
    }
  }
  return locations;
}

/// A copy that waits for a move is held for its next hop only afterwards. So a fault counts from
/// its own start, if the copy was not due by then.
std::optional<std::string_view> find_loss_cause_after_wait(const FaultLog& log, const Copy& copy,
                                                           Location location) {
  const Nanoseconds arrival_time = location.arrival_time.end;
  for (const Fault& fault : list_next_hop_faults(log, copy, location.host,
                                                 {arrival_time, arrival_time + kMaxFaultMemory})) {
    const Nanoseconds start = fault.interval.start;
    if (is_blocking(fault) && arrival_time < start && start <= location.departure_time &&
        is_moving(log, copy, {copy.send_time.start, start}) &&
        get_lateness(log, copy, start) <= 0) {
      location.arrival_time = {start, start};
      if (const auto cause = find_loss_cause_at(log, copy, location)) {
        return cause;
      }
    }
  }
  return std::nullopt;
}

}  // namespace

Nanoseconds get_lateness(const FaultLog& log, const Copy& copy, Nanoseconds arrival_time) {
  const Way way(log, copy, {copy.send_time.start, arrival_time});
  return arrival_time -
         find_due_time(way.list_faults(), copy, copy.send_time.end, way.find_move_start());
}

std::optional<std::string_view> find_loss_cause(const FaultLog& log, const Copy& copy,
                                                const Location& location) {
  if (const auto cause = find_loss_cause_at(log, copy, location)) {
    return cause;
  }
  // It can follow its source, and then its receiver.
  for (const Location& second : list_fetch_locations(log, copy, location)) {
    if (const auto cause = find_loss_cause_at(log, copy, second)) {
      return cause;
    }
    for (const Location& third : list_fetch_locations(log, copy, second)) {
      if (const auto cause = find_loss_cause_at(log, copy, third)) {
        return cause;
      }
    }
  }
  return find_loss_cause_after_wait(log, copy, location);
}

Nanoseconds get_blocked_time(const FaultLog& log, const Copy& copy, const Interval& interval) {
  FaultList faults = Way(log, copy, interval).list_faults();
  sort_faults(faults);
  Nanoseconds blocked_time = 0;
  Nanoseconds blocked_until = interval.start;
  for (const Fault& fault : faults) {
    const Nanoseconds start = std::max(fault.interval.start, blocked_until);
    const Nanoseconds end = std::min(fault.interval.end, interval.end);
    if (is_blocking(fault) && start < end) {
      blocked_time += end - start;
      blocked_until = end;
    }
  }
  return blocked_time;
}

HostList list_way_hosts(const FaultLog& log, const Copy& copy, const Interval& interval) {
  return Way(log, copy, interval).list_hosts();
}

bool is_moving(const FaultLog& log, const Copy& copy, const Interval& interval) {
  return Way(log, copy, interval).find_move_start() != kNever;
}

}  // namespace overlay::rule
