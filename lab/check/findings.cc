#include "lab/check/findings.h"

namespace overlay::check {
namespace {

constexpr std::array<std::string_view, 5> kOutcomeNames = {
    "delivered", "duplicated", "dropped as too big", "dropped by a rule", "undeliverable"};
constexpr size_t kMaxDescribedTrackCount = 4;

std::string describe_vm(const Run& run, uint32_t vm, const Interval& time) {
  std::vector<std::string_view> hosts;
  for (const uint32_t host : run.history.find_hosts(vm, time)) {
    hosts.push_back(run.plan.hosts[host].name);
  }
  return fmt::format("{}@{}", run.plan.vms[vm].name, fmt::join(hosts, "/"));
}

/// Describes how the frame crossed the fabric toward one of `hosts`.
std::string describe_crossings(const Run& run, const Channel& channel, const HostList& hosts,
                               uint32_t sequence) {
  std::vector<std::string> crossings;
  for (const Track& track : run.evidence.channels[channel.index].tracks) {
    if (track.sequences.contains(sequence) && crossings.size() < kMaxDescribedTrackCount &&
        (channel.destination_vm != kNoIndex ||
         std::ranges::find(hosts, track.destination_host) != hosts.end())) {
      const Interval arrival = run.evidence.get_arrival_time(channel, track, sequence);
      const bool is_time_known = arrival.end - arrival.start <= kMillisecond;
      crossings.push_back(fmt::format(
          "{} {}:{}>{} {}{}", kFormatNames[track.format], run.plan.hosts[track.source_host].name,
          track.source_port, run.plan.hosts[track.destination_host].name,
          kOutcomeNames.at(static_cast<size_t>(track.outcome)),
          is_time_known ? " at " + format_time(run, arrival.start) : ""));
    }
  }
  return crossings.empty() ? "not on the wire" : fmt::to_string(fmt::join(crossings, ", "));
}

}  // namespace

std::string format_time(const Run& run, Nanoseconds time) {
  return fmt::format("{:.4f} s", static_cast<double>(time - run.evidence.origin) / kSecond);
}

void Findings::add_violation(Violation violation, uint64_t count, Nanoseconds time,
                             const std::function<std::string()>& describe) {
  counts_[violation] += count;
  Details& details = details_[violation];
  if (count == 0 || (details.size() == kMaxDetailCount && time >= details.rbegin()->first)) {
    return;
  }
  details.emplace(time, describe());
  if (details.size() > kMaxDetailCount) {
    details.erase(std::prev(details.end()));
  }
}

void Findings::add_frames(Violation violation, const Channel& channel, uint32_t receiver,
                          const SequenceSet& sequences, std::string_view cause) {
  if (const std::optional<uint32_t> first = sequences.find_first(0)) {
    add_violation(violation, sequences.count(), run_.evidence.get_due_time(channel, *first),
                  [&] { return describe_frames(run_, channel, receiver, sequences, cause); });
  }
}

std::string describe_frames(const Run& run, const Channel& channel, uint32_t receiver,
                            const SequenceSet& sequences, std::string_view cause) {
  const uint32_t first = sequences.find_first(0).value_or(0);
  const uint32_t last = sequences.find_last_below(kNoIndex).value_or(0);
  const Interval time = run.evidence.get_send_time(channel, first);
  const bool has_receiver = receiver != kNoIndex;
  return fmt::format(
      "{} frames, {} to {}, {} > {} ({} {}, channel {}): {}; first is #{}, {} bytes, {}",
      sequences.count(), format_time(run, time.start),
      format_time(run, run.evidence.get_due_time(channel, last)),
      describe_vm(run, channel.source_vm, time),
      has_receiver ? describe_vm(run, receiver, time) : "all",
      channel.stream == kNoIndex ? "background" : run.plan.streams[channel.stream].name,
      traffic::kFrameKindNames[static_cast<size_t>(channel.kind)], channel.index, cause, first,
      channel.get_shape(first).size,
      describe_crossings(
          run, channel, has_receiver ? run.history.find_hosts(receiver, time) : HostList(), first));
}

}  // namespace overlay::check
