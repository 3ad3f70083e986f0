#include "lab/check/mtu_model.h"

#include "lab/check/tolerances.h"

namespace overlay::check {
namespace {

/// Frames that are further apart say nothing about the format between them.
constexpr Nanoseconds kMaxNeighborDistance = kSecond;
/// A lane notices the end of a filter after at most this long.
constexpr Nanoseconds kFormatRetestInterval = kSecond;

bool is_same_path(const PathSpan& first, const PathSpan& second) {
  return first.source_port == second.source_port && first.format == second.format;
}

template <typename List>
void add_unique(List& list, uint32_t value) {
  if (std::ranges::find(list, value) == list.end()) {
    list.push_back(value);
  }
}

/// Extends `interval` in both directions to the nearest of `mtu_changes`.
Interval extend_to_changes(const Interval& interval, std::span<const Interval> mtu_changes) {
  Interval extended = {-kNever, kNever};
  for (const Interval& change : mtu_changes) {
    if (change.start <= interval.start) {
      extended.start = std::max(extended.start, std::min(change.end, interval.start));
    }
    // A frame that is delivered just after a change may have entered the path before it.
    if (change.widen(0, kInFlightTime).end >= interval.end) {
      extended.end = std::min(extended.end, std::max(change.start, interval.end));
    }
  }
  return extended;
}

}  // namespace

MtuModel::MtuModel(const Run& run) : run_(run), spans_(run.evidence.path_spans) {
  for (auto& [hosts, spans] : spans_) {
    extend_spans(spans);
  }
  collect_nominal_intervals();
}

void MtuModel::collect_nominal_intervals() {
  for (const ChannelEvidence& channel : run_.evidence.channels) {
    for (const Track& track : channel.tracks) {
      const auto entry = spans_.find(std::pair(track.source_host, track.destination_host));
      if (entry == spans_.end() || track.outcome != WireOutcome::kDelivered ||
          std::ranges::any_of(entry->second, [&](const PathSpan& span) {
            return span.source_port == track.source_port && span.format == track.format;
          })) {
        continue;
      }
      const Interval extended = extend_to_changes(track.interval, run_.history.mtu_changes);
      auto& intervals =
          nominal_intervals_[{track.source_host, track.destination_host, track.format}];
      if (std::ranges::none_of(intervals, [&](const Interval& known) {
            return known.start <= extended.start && known.end >= extended.end;
          })) {
        intervals.push_back(extended);
      }
    }
  }
}

bool MtuModel::has_nominal_path(uint32_t source_host, uint32_t destination_host, Format format,
                                const Interval& interval) const {
  const auto entry = nominal_intervals_.find(std::tuple(source_host, destination_host, format));
  return entry != nominal_intervals_.end() &&
         std::ranges::any_of(entry->second,
                             [&](const Interval& known) { return known.overlaps(interval); });
}

void MtuModel::extend_spans(std::vector<PathSpan>& spans) const {
  std::ranges::sort(spans, {}, [](const PathSpan& span) {
    return std::tuple(span.source_port, span.format, span.interval.start);
  });
  std::vector<PathSpan> extended;
  for (PathSpan span : spans) {
    if (extended.empty() || !is_same_path(extended.back(), span)) {
      // Until a recorded change, the path may have had the nominal MTU.
      const bool follows_change = std::ranges::any_of(
          run_.history.mtu_changes,
          [&](const Interval& change) { return change.start <= span.interval.start; });
      extended.push_back({span.source_port,
                          span.format,
                          follows_change ? run_.plan.underlay_mtu : span.mtu,
                          {-kNever, -kNever}});
    }
    PathSpan& previous = extended.back();
    if (previous.mtu == span.mtu) {
      previous.interval.end = std::max(previous.interval.end, span.interval.end);
      continue;
    }
    // The MTU changed between the two packets, and during a recorded change if there is one.
    const Interval gap = {std::min(previous.interval.end, span.interval.start),
                          span.interval.start};
    Interval change = {kNever, -kNever};
    for (const Interval& recorded : run_.history.mtu_changes) {
      if (recorded.widen(0, kInFlightTime).overlaps(gap)) {
        change = {std::min(change.start, recorded.start), std::max(change.end, recorded.end)};
      }
    }
    change = change.start == kNever ? gap : change;
    previous.interval.end = std::max(previous.interval.end, std::min(change.end, gap.end));
    span.interval.start = std::min(change.start, gap.end);
    extended.push_back(span);
  }
  for (size_t index = 0; index < extended.size(); ++index) {
    if (index + 1 == extended.size() || !is_same_path(extended[index], extended[index + 1])) {
      extended[index].interval.end = kNever;
    }
  }
  spans = std::move(extended);
}

MtuModel::Limits MtuModel::find_limits(const Channel& channel, uint32_t sequence, uint32_t receiver,
                                       const Interval& interval) const {
  const History& history = run_.history;
  const bool omits_tags =
      run_.plan.networks[run_.plan.vms[channel.source_vm].network].omits_tags_to_fit;
  Limits limits;
  for (const uint32_t source : history.find_hosts(channel.source_vm, interval)) {
    for (const uint32_t destination : history.find_hosts(receiver, interval)) {
      const auto formats = find_formats(channel, sequence, source, destination, interval);
      for (const Format format : {kVxlan, kGeneve}) {
        if (source == destination || !formats[format]) {
          continue;
        }
        for (const uint32_t mtu : find_path_mtus(channel, source, destination, format, interval)) {
          for (const Tags* tags : history.find_tags(channel.source_vm, {source}, interval)) {
            add_unique(limits,
                       mtu - get_tunnel_overhead(channel, format, omits_tags ? 0 : tags->size()));
          }
        }
      }
    }
  }
  return limits;
}

MtuModel::Limits MtuModel::find_path_mtus(const Channel& channel, uint32_t source_host,
                                          uint32_t destination_host, Format format,
                                          const Interval& interval) const {
  const uint32_t device_mtu = std::min(run_.plan.hosts[source_host].underlay_mtu,
                                       run_.plan.hosts[destination_host].underlay_mtu);
  const auto entry = spans_.find(std::pair(source_host, destination_host));
  if (entry == spans_.end()) {
    return {device_mtu};
  }
  // A channel that never crossed the fabric could be on any lane.
  Limits ports;
  for (const Track& track : run_.evidence.channels[channel.index].tracks) {
    if (track.source_host == source_host && track.destination_host == destination_host) {
      add_unique(ports, track.source_port);
    }
  }
  Limits mtus;
  Limits reduced_ports;
  for (const PathSpan& span : entry->second) {
    if (span.format == format && span.interval.overlaps(interval) &&
        (ports.empty() || std::ranges::find(ports, span.source_port) != ports.end())) {
      add_unique(mtus, std::min(span.mtu, device_mtu));
      add_unique(reduced_ports, span.source_port);
    }
  }
  // A host may leave a path with a small MTU for any other, and refuse the frame there.
  if (!mtus.empty() && std::ranges::min(mtus) < device_mtu) {
    for (const PathSpan& span : entry->second) {
      if (span.format == format && span.interval.overlaps(interval)) {
        add_unique(mtus, std::min(span.mtu, device_mtu));
      }
    }
    if (has_nominal_path(source_host, destination_host, format, interval)) {
      add_unique(mtus, std::min(run_.plan.underlay_mtu, device_mtu));
    }
  }
  if (ports.empty() || reduced_ports.size() < ports.size()) {
    add_unique(mtus, device_mtu);
  }
  return mtus;
}

std::array<bool, 2> MtuModel::find_formats(const Channel& channel, uint32_t sequence,
                                           uint32_t source_host, uint32_t destination_host,
                                           const Interval& interval) const {
  const Nanoseconds due_time = channel.get_due_time(sequence);
  std::array<bool, 2> formats = {};
  bool has_earlier_neighbor = false;
  bool has_later_neighbor = false;
  for (const Track& track : run_.evidence.channels[channel.index].tracks) {
    if (track.source_host != source_host || track.destination_host != destination_host) {
      continue;
    }
    const auto is_neighbor = [&](const std::optional<uint32_t>& other) {
      return other && std::abs(channel.get_due_time(*other) - due_time) <= kMaxNeighborDistance;
    };
    const bool is_earlier = is_neighbor(track.sequences.find_last_below(sequence));
    const bool is_later = is_neighbor(track.sequences.find_first(sequence));
    has_earlier_neighbor |= is_earlier;
    has_later_neighbor |= is_later;
    formats[track.format] |= is_earlier || is_later;
  }
  const History& history = run_.history;
  const StageRange stages = history.get_stage_range(source_host, interval);
  // The lane also follows the receiver, which grants Geneve in every stage but `legacy`.
  const StageRange receiver_stages = history.get_stage_range(destination_host, interval);
  const bool may_offer_change =
      receiver_stages.lowest == kLegacy && receiver_stages.highest > kLegacy;
  // With two changes of the filters, the lane can leave its format and return between neighbors.
  const Interval recent =
      run_.evidence.get_send_time(channel, sequence)
          .widen(kMaxNeighborDistance + kFormatRetestInterval, kMaxNeighborDistance);
  int filter_change_count = 0;
  for (const PairFault& fault : history.pair_faults) {
    if (fault.type == PairFault::kPortFilter && fault.affects_pair(source_host, destination_host)) {
      for (const Nanoseconds time : {fault.interval.start, fault.interval.end}) {
        filter_change_count += recent.overlaps({time, time}) ? 1 : 0;
      }
    }
  }
  if (has_earlier_neighbor && has_later_neighbor && stages.lowest == stages.highest &&
      !may_offer_change && filter_change_count < 2) {
    return formats;
  }
  for (const Format format : {kVxlan, kGeneve}) {
    formats[format] |= (format == kVxlan || stages.highest >= kSwitched) &&
                       history.may_have_format(source_host, format, interval) &&
                       history.may_have_format(destination_host, format, interval);
  }
  return formats;
}

}  // namespace overlay::check
