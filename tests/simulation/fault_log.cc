#include "tests/simulation/fault_log.h"

#include "tests/simulation/world.h"

namespace overlay::simulation {
namespace {

using enum rule::Effect;
using Faults = std::vector<rule::Fault>;

rule::Interval to_interval(Instant start, Instant end) { return {start.count(), end.count()}; }

/// Adds `fault` for each period in which `predicate` holds for the timeline's value.
template <typename Value, typename Predicate = std::identity>
void add_periods(Faults& faults, const Timeline<Value>& timeline, rule::Fault fault,
                 Predicate predicate = {}) {
  timeline.visit_periods([&](const Value& value, Instant start, Instant end) {
    if (predicate(value)) {
      fault.interval = to_interval(start, end);
      faults.push_back(fault);
    }
  });
}

Faults collect_host_faults(const HostHistory& host) {
  Faults faults;
  add_periods(faults, host.is_down, {kCrash, "excused: crash", {}, true});
  add_periods(faults, host.is_paused, {kOutage, "excused: pause", {}, true});
  for (const Instant time : host.handover_times) {
    faults.push_back({kInterruption, "handover", to_interval(time, time)});
  }
  return faults;
}

Faults collect_guest_faults(const History& history, int vm) {
  Faults faults;
  add_periods(faults, history.is_guest_stalled[vm],
              {kInterruption, "excused: guest stall", {}, true});
  add_periods(faults, history.guest_host[vm], {kInterruption, "guest downtime"},
              [](int host) { return host == kNoHost; });
  return faults;
}

/// The longest time from a worker of `source` to one of `destination`, without a fault.
Duration get_one_way_time(World& world, int source, int destination) {
  // A packet may be read by one worker and handled by another.
  const Duration poll_time = 2 * world.fleet.hosts[destination].max_poll_latency;
  const auto get_kernel_time = [&](int host) {
    const Classifier* classifier = world.hosts[host]->get_classifier();
    return classifier != nullptr ? classifier->get_max_delay() : Duration{};
  };
  return source == destination
             ? poll_time + get_kernel_time(source)
             : poll_time + get_kernel_time(source) + get_kernel_time(destination) +
                   world.underlay.get_link(source, destination).get_max_base_delay();
}

/// A filtered VXLAN path is not fenced while the receiver's kernel may have delivered its frames.
void add_adoption_faults(Faults& faults, const PairHistory& pair, const HostHistory& receiver) {
  // A packet lifetime and the retry of a refused fence. The lab allows an adoption 3 s.
  constexpr Duration kMaxFenceDelay = 2500ms;
  pair.is_blocked[wire::kVxlan].visit_periods([&](bool is_blocked, Instant start, Instant end) {
    receiver.is_handed_back.visit_periods([&](bool is_handed_back, Instant from, Instant until) {
      from = std::max(from, start);
      until = std::min(until, end - kMaxFenceDelay) + kMaxFenceDelay;
      if (is_blocked && is_handed_back && from <= until) {
        faults.push_back({.effect = kDisturbance,
                          .cause = "port filter at an adoption",
                          .interval = to_interval(from, std::min(end, until + kMaxFenceDelay)),
                          .max_delay = kMaxFenceDelay.count()});
      }
    });
  });
}

Faults collect_link_faults(World& world, int source, int destination) {
  const Duration round_trip =
      get_one_way_time(world, source, destination) + get_one_way_time(world, destination, source);
  Faults faults = {{kLatency, "excused: delay", {}, false, round_trip.count()}};
  if (source == destination) {
    return faults;
  }
  const auto& pairs = world.history.pairs;
  const PairHistory& pair = pairs[source][destination];
  add_periods(faults, pair.is_cut, {kOutage, "excused: partition", {}, true});
  add_periods(faults, pair.control_loss_share, {kOutage, "excused: control loss", {}, true},
              [](double share) { return share > kDegradedLossShare; });
  add_periods(faults, pair.control_loss_share, {kDisturbance, "excused: control loss"},
              [](double share) { return share > 0 && share <= kDegradedLossShare; });
  pair.extra_round_trip.visit_periods([&](Duration extra, Instant start, Instant end) {
    if (extra > Duration{}) {
      faults.push_back({kLatency, "excused: delay", to_interval(start, end),
                        extra > kDegradedRoundTrip, (round_trip + extra).count()});
    }
  });
  for (const PairHistory* direction : {&pair, &pairs[destination][source]}) {
    add_periods(
        faults, direction->has_unbound_port,
        {.effect = kDisturbance, .cause = "unbound port", .max_delay = rule::kUnboundPortDelay});
    add_periods(faults, direction->has_dead_route, {kDeadPath, "black hole"});
    for (const Timeline<bool>& is_blocked : direction->is_blocked) {
      add_periods(faults, is_blocked, {kDeadPath, "port filter"});
    }
  }
  if (world.shares_kernel_port) {
    add_adoption_faults(faults, pair, world.history.hosts[destination]);
  }
  for (const Route& route : world.underlay.get_link(source, destination).routes) {
    add_periods(faults, route.mtu, {kSmallMtu, "small MTU"},
                [&](uint32_t mtu) { return mtu < world.fleet.underlay_mtu; });
  }
  return faults;
}

/// A residence ends when the guest starts on another host, whatever the product still does.
std::vector<rule::Residence> collect_residences(const World& world, int vm) {
  std::vector<rule::Residence> residences;
  for (int host = 0; host < world.fleet.get_host_count(); ++host) {
    world.history.placements[vm][host].is_located.visit_periods(
        [&](bool is_located, Instant start, Instant end) {
          if (is_located) {
            residences.push_back({to_interval(start, end), static_cast<uint32_t>(host)});
          }
        });
  }
  for (rule::Residence& residence : residences) {
    bool has_run = false;
    world.history.guest_host[vm].visit_periods([&](int host, Instant start, Instant end) {
      if (host == static_cast<int>(residence.host) &&
          residence.interval.overlaps(to_interval(start, end))) {
        has_run = true;
      } else if (host != kNoHost && std::exchange(has_run, false)) {
        residence.interval.end = start.count();
      }
    });
  }
  std::ranges::sort(residences, {}, [](const auto& residence) { return residence.interval.start; });
  return residences;
}

void select_faults(const Faults& all, const rule::Interval& interval, rule::FaultList& faults) {
  std::ranges::copy_if(all, std::back_inserter(faults),
                       [&](const rule::Fault& fault) { return fault.interval.overlaps(interval); });
}

}  // namespace

FaultLog::FaultLog(World& world) {
  for (int host = 0; host < world.fleet.get_host_count(); ++host) {
    host_faults_.push_back(collect_host_faults(world.history.hosts[host]));
    link_faults_.emplace_back();
    for (int destination = 0; destination < world.fleet.get_host_count(); ++destination) {
      link_faults_.back().push_back(collect_link_faults(world, host, destination));
    }
  }
  for (int vm = 0; vm < std::ssize(world.fleet.vms); ++vm) {
    guest_faults_.push_back(collect_guest_faults(world.history, vm));
    residences_.push_back(collect_residences(world, vm));
  }
}

void FaultLog::list_host_faults(uint32_t host, const rule::Interval& interval,
                                rule::FaultList& faults) const {
  select_faults(host_faults_[host], interval, faults);
}

void FaultLog::list_guest_faults(uint32_t vm, const rule::Interval& interval,
                                 rule::FaultList& faults) const {
  select_faults(guest_faults_[vm], interval, faults);
}

void FaultLog::list_link_faults(uint32_t source, uint32_t destination,
                                const rule::Interval& interval, rule::FaultList& faults) const {
  select_faults(link_faults_[source][destination], interval, faults);
}

}  // namespace overlay::simulation
