#include "lab/check/evidence.h"

#include "lab/check/tolerances.h"
#include "lab/traffic/record_file.h"

namespace overlay::check {
namespace {

std::vector<Arrival> decode_arrivals(const traffic::records::Arrivals& message) {
  std::vector<Arrival> arrivals;
  for (int index = 0; index < message.sequences_size(); ++index) {
    const Nanoseconds send_time = message.send_times_ns().at(index);
    arrivals.push_back({message.sequences(index),
                        message.counts().at(index),
                        {send_time, send_time + message.delays_us().at(index) * kMicrosecond}});
  }
  return arrivals;
}

}  // namespace

const Reception& ChannelEvidence::get_reception(uint32_t vm) const {
  // A SequenceSet has a cache, even if it is empty.
  static thread_local const Reception kNothing;
  const auto entry = receptions.find(vm);
  return entry == receptions.end() ? kNothing : entry->second;
}

bool ChannelEvidence::was_dropped_for_size(uint32_t sequence) const {
  return std::ranges::any_of(tracks, [&](const Track& track) {
    return track.outcome == WireOutcome::kTooBig && track.sequences.contains(sequence);
  });
}

Evidence::Evidence(const Plan& plan) : channels(plan.channels.size()), plan_(plan) {
  for (uint32_t host = 0; host < plan.hosts.size(); ++host) {
    hosts_by_address_[plan.hosts[host].address] = host;
  }
  for (const Channel& channel : plan.channels) {
    if (traffic::is_fragmentable_kind(channel.kind)) {
      fragmentable_channels_.insert(
          {{plan.networks[plan.vms[channel.source_vm].network].vni, channel.source_mac},
           channel.index});
    }
  }
}

void Evidence::add_guest_record(const traffic::records::GuestRecord& record) {
  if (record.plan_digest() != plan_.digest) {
    throw common::InputError("a generator's result belongs to another plan");
  }
  if (origin != kNever && record.origin_ns() != origin) {
    throw common::InputError(
        fmt::format("generators have the origins {} and {}", origin, record.origin_ns()));
  }
  origin = record.origin_ns();
  stop_time = std::max(stop_time, record.stop_ns());
  const auto& lags =
      lag_tables_.emplace_back(record.max_lag_us().begin(), record.max_lag_us().end());
  for (const uint32_t lag_us : lags) {
    max_generator_lag = std::max(max_generator_lag, lag_us * kMicrosecond);
  }
  for (const auto& message : record.transmissions()) {
    ChannelEvidence& channel = channels.at(message.channel());
    channel.transmissions.push_back(
        {message.host(), SequenceSet(message.sent()), SequenceSet(message.skipped()), &lags});
    channel.sent.insert_all(channel.transmissions.back().sent);
  }
  for (const auto& message : record.receptions()) {
    Reception& reception = channels.at(message.channel()).receptions[message.vm()];
    reception.received.insert_all(SequenceSet(message.received()));
    reception.duplicated.insert_all(SequenceSet(message.duplicated()));
    reception.reordered.insert_all(SequenceSet(message.reordered()));
    reception.corrupted.insert_all(SequenceSet(message.corrupted()));
    std::ranges::copy(decode_arrivals(message.slow_arrivals()),
                      std::back_inserter(reception.slow_arrivals));
  }
  for (const auto& message : record.ecn_changes()) {
    Reception& reception = channels.at(message.channel()).receptions[message.vm()];
    reception.ecn_changes[static_cast<wire::Ecn>(message.ecn())].insert_all(
        SequenceSet(message.sequences()));
  }
  for (const auto& message : record.signals()) {
    channels.at(message.channel())
        .signals.push_back({message.vm(), message.ip_mtu(), SequenceSet(message.signalled()),
                            SequenceSet(message.late()), message.max_delay_ns(),
                            message.is_suspected(), decode_arrivals(message.late_arrivals())});
  }
  for (const auto& message : record.latencies()) {
    std::vector<uint16_t> codes(message.codes().size() / sizeof(uint16_t));
    std::memcpy(codes.data(), message.codes().data(), codes.size() * sizeof(uint16_t));
    std::vector<uint16_t>& merged = channels.at(message.channel()).latency_codes;
    merged.resize(std::max(merged.size(), codes.size()));
    for (size_t sequence = 0; sequence < codes.size(); ++sequence) {
      merged[sequence] = std::max(merged[sequence], codes[sequence]);
    }
  }
  unidentified_count += record.unidentified_count();
  std::ranges::copy(record.unidentified_examples(), std::back_inserter(unidentified_examples));
  std::ranges::copy(record.unconnected_vms(), std::back_inserter(unconnected_vms));
  guest_overflow_count += record.overflow_count();
  lost_event_count += record.lost_event_count();
  generator_cpu_seconds += record.cpu_seconds();
  add_generator_delays(record);
}

/// A generator that sends late also reads late.
void Evidence::add_generator_delays(const traffic::records::GuestRecord& record) {
  DelaySeries& series = generator_delays.emplace_back(DelaySeries{HostSet(plan_.hosts.size())});
  for (const auto& message : record.transmissions()) {
    series.hosts.at(message.host()) = true;
  }
  for (const auto& message : record.receptions()) {
    series.hosts[plan_.vms.at(message.vm()).host] = true;
  }
  for (int index = 0; index < record.max_lag_us_size(); ++index) {
    const Nanoseconds start = origin + index * traffic::kLagInterval;
    if (const Nanoseconds lag = record.max_lag_us(index) * kMicrosecond; lag >= kMillisecond) {
      series.samples.push_back({{start, start + traffic::kLagInterval + lag}, lag});
    }
  }
  std::ranges::sort(series.samples, {}, [](const auto& sample) { return sample.interval.end; });
}

void Evidence::add_fabric_delays(const records::WireRecord& record) {
  DelaySeries& series = fabric_delays.emplace_back(DelaySeries{HostSet(plan_.hosts.size())});
  for (const records::Track& track : record.tracks()) {
    const uint32_t host = find_host(track.destination_address());
    if (host != kNoIndex && static_cast<WireOutcome>(track.outcome()) == WireOutcome::kDelivered) {
      series.hosts[host] = true;
    }
  }
  for (const records::Lateness& sample : record.latenesses()) {
    series.samples.push_back(
        {{sample.time_ns() - sample.lateness_ns(), sample.time_ns() + traffic::kLagInterval},
         sample.lateness_ns()});
  }
}

void Evidence::add_wire_record(const records::WireRecord& record) {
  for (const records::Track& message : record.tracks()) {
    add_track(message.channel(), decode_track(message));
  }
  for (const records::LaterFragment& fragment : record.later_fragments()) {
    add_later_fragment(fragment);
  }
  for (const records::PathHistory& path : record.paths()) {
    auto& spans =
        path_spans[{find_host(path.source_address()), find_host(path.destination_address())}];
    for (const records::MtuSpan& span : path.spans()) {
      spans.push_back({static_cast<uint16_t>(path.source_port()),
                       path.is_geneve() ? kGeneve : kVxlan,
                       span.mtu(),
                       {span.first_ns(), span.last_ns()}});
    }
  }
  tenant_packet_counts[kVxlan] += record.vxlan_packet_count();
  tenant_packet_counts[kGeneve] += record.geneve_packet_count();
  control_packet_count += record.control_packet_count();
  malformed_packet_count += record.malformed_packet_count();
  for (const records::NumberedPackets& packets : record.numbered_packets()) {
    numbered_packets.push_back({find_host(packets.source_address()),
                                find_host(packets.destination_address()),
                                packets.is_geneve() ? kGeneve : kVxlan,
                                {packets.first_ns(), packets.last_ns()},
                                packets.count()});
  }
  add_fabric_delays(record);
}

Interval Evidence::get_send_time(const Channel& channel, uint32_t sequence) const {
  const Nanoseconds due_time = channel.get_due_time(sequence);
  const size_t index = due_time / traffic::kLagInterval;
  Nanoseconds lag = 0;
  for (const Transmission& transmission : channels[channel.index].transmissions) {
    if (index < transmission.max_lag_us->size() &&
        (transmission.sent.contains(sequence) || transmission.skipped.contains(sequence))) {
      lag = (*transmission.max_lag_us)[index] * kMicrosecond;
    }
  }
  return {origin + due_time, origin + due_time + lag};
}

Interval Evidence::get_arrival_time(const Channel& channel, const Track& track,
                                    uint32_t sequence) const {
  if (!track.sequences.find_first(sequence + 1)) {
    return {track.highest_sequence_time, track.highest_sequence_time};
  }
  if (auto entry = track.delayed_runs.upper_bound(sequence); entry != track.delayed_runs.begin()) {
    const auto& [first, run] = *--entry;
    if (sequence - first < run.count) {
      return {run.time, run.time + kMillisecond};
    }
  }
  const Interval send_time = get_send_time(channel, sequence);
  const Nanoseconds start = std::max(send_time.start, track.interval.start);
  const Nanoseconds end = std::min(send_time.end + kMaxPromptAge, track.interval.end);
  return {start, std::max(start, end)};
}

Track Evidence::decode_track(const records::Track& message) const {
  Track track = {find_host(message.source_address()),
                 find_host(message.destination_address()),
                 static_cast<uint16_t>(message.source_port()),
                 message.is_geneve() ? kGeneve : kVxlan,
                 static_cast<WireOutcome>(message.outcome()),
                 message.vni(),
                 Tags(message.tags().begin(), message.tags().end()),
                 SequenceSet(message.sequences()),
                 {message.first_ns(), message.last_ns()},
                 message.highest_sequence_ns(),
                 static_cast<wire::Ecn>(message.outer_ecn()),
                 static_cast<wire::Ecn>(message.inner_ecn())};
  for (const records::DelayedRun& run : message.delayed_runs()) {
    track.delayed_runs[run.first_sequence()] = {run.count(), run.time_ns()};
  }
  return track;
}

void Evidence::add_track(uint32_t channel, Track track) {
  if (channel >= channels.size() || track.source_host == kNoIndex ||
      track.destination_host == kNoIndex) {
    malformed_packet_count += track.sequences.count();
    return;
  }
  const auto get_key = [](const Track& other) {
    return std::tie(other.source_host, other.destination_host, other.source_port, other.format,
                    other.outcome, other.vni, other.tags, other.outer_ecn, other.inner_ecn);
  };
  std::vector<Track>& tracks = channels[channel].tracks;
  const auto existing = std::ranges::find(tracks, get_key(track), get_key);
  if (existing == tracks.end()) {
    tracks.push_back(std::move(track));
    return;
  }
  for (const auto& entry : track.delayed_runs) {
    // A later fragment must not split the run that holds its first fragment.
    if (!existing->sequences.contains(entry.first)) {
      existing->delayed_runs.insert(entry);
    }
  }
  const auto get_highest_frame = [](const Track& part) {
    return std::pair(part.sequences.find_last_below(kNoIndex), part.highest_sequence_time);
  };
  existing->highest_sequence_time =
      std::max(get_highest_frame(*existing), get_highest_frame(track)).second;
  existing->sequences.insert_all(track.sequences);
  existing->interval = {std::min(existing->interval.start, track.interval.start),
                        std::max(existing->interval.end, track.interval.end)};
}

void Evidence::add_later_fragment(const records::LaterFragment& fragment) {
  const Nanoseconds time = fragment.track().last_ns() - origin;
  const auto [first, end] =
      fragmentable_channels_.equal_range({fragment.track().vni(), fragment.source_mac()});
  for (auto entry = first; entry != end; ++entry) {
    const Channel& channel = plan_.channels[entry->second];
    // The latest frame with this identification that was due before the drop.
    const uint32_t latest = channel.find_sequence_at(time + kMillisecond);
    const uint16_t age = channel.get_ip_identification(latest) - fragment.identification();
    if (channel.source_ip == fragment.source_ip() &&
        channel.destination_ip == fragment.destination_ip() && age <= latest &&
        channel.get_due_time(latest - age) > time - kStageEffectTime &&
        channels[channel.index].sent.contains(latest - age)) {
      Track track = decode_track(fragment.track());
      track.sequences.insert(latest - age);
      track.delayed_runs[latest - age] = {1, track.interval.end};
      add_track(channel.index, std::move(track));
    }
  }
}

uint32_t Evidence::find_host(uint32_t address) const {
  const auto entry = hosts_by_address_.find(address);
  return entry == hosts_by_address_.end() ? kNoIndex : entry->second;
}

void shorten_outages(const Plan& plan, const Evidence& evidence, History& history) {
  for (const Channel& channel : plan.channels) {
    const bool is_punted =
        channel.kind == traffic::FrameKind::kNonIp || traffic::is_group_kind(channel.kind);
    for (const Track& track : evidence.channels[channel.index].tracks) {
      for (Outage& outage : history.hosts[track.source_host].outages) {
        const bool may_be_from_kernel =
            history.may_be_unmanaged(track.source_host, is_punted ? outage.interval : Interval{});
        if (may_be_from_kernel || track.outcome != WireOutcome::kDelivered ||
            outage.interval.start < evidence.origin) {
          continue;
        }
        const Nanoseconds stopped_time = outage.interval.start + kStopTime;
        if (const auto sequence = track.sequences.find_first(
                channel.find_sequence_at(stopped_time - evidence.origin))) {
          outage.interval.end = std::min(outage.interval.end,
                                         evidence.get_arrival_time(channel, track, *sequence).end);
        }
      }
    }
  }
}

}  // namespace overlay::check
