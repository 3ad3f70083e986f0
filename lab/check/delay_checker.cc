#include "lab/check/channel_threads.h"
#include "lab/check/checkers.h"

namespace overlay::check {
namespace {

bool has_working_path(const Run& run, const Channel& channel, const SequenceSet& slow_frames,
                      uint32_t sequence) {
  const std::vector<Track>& tracks = run.evidence.channels[channel.index].tracks;
  const auto has_frame = [&](const Track& track) { return track.sequences.contains(sequence); };
  if (std::ranges::count_if(tracks, has_frame) != 1) {
    return false;
  }
  const Track& track = *std::ranges::find_if(tracks, has_frame);
  const std::optional<uint32_t> previous = track.sequences.find_last_below(sequence);
  return previous && !slow_frames.contains(*previous) &&
         channel.get_due_time(sequence) - channel.get_due_time(*previous) <=
             rule::kPathActivityTime &&
         get_ip_size(channel, sequence) +
                 get_tunnel_overhead(channel, track.format, track.tags.size()) <=
             rule::kMinPathMtu;
}

struct LateFrames {
  uint32_t receiver;
  SequenceSet sequences = {};
  Nanoseconds max_lateness = 0;
  std::string description = {};
  /// The most room for scheduling that any frame used.
  Nanoseconds max_room = 0;
};

LateFrames find_late_frames(const Run& run, const FaultLog& fault_log, const Channel& channel,
                            uint32_t receiver, const std::vector<Arrival>& arrivals) {
  SequenceSet slow_frames;
  for (const Arrival& arrival : arrivals) {
    slow_frames.insert_range(arrival.sequence, arrival.sequence + arrival.count);
  }
  LateFrames late = {receiver};
  for (const auto& [first, count, transit] : arrivals) {
    rule::Copy copy =
        fault_log.make_copy(channel, receiver, {transit.start, transit.start}, transit.end);
    if (transit.end - transit.start <=
        rule::kMaxUncontainedDelay + std::min(copy.scheduling_delay, late.max_room)) {
      continue;
    }
    copy.has_working_path = has_working_path(run, channel, slow_frames, first);
    const Nanoseconds lateness = rule::get_lateness(fault_log, copy, transit.end);
    late.max_room =
        std::max(late.max_room, copy.scheduling_delay + std::min<Nanoseconds>(lateness, 0));
    if (lateness > 0) {
      late.sequences.insert_range(first, first + count);
    }
    if (lateness > late.max_lateness) {
      late.max_lateness = lateness;
      late.description = fmt::format(
          "the worst, sent at {}, took {} ms and was {} ms overdue with {} ms of room for "
          "scheduling",
          format_time(run, transit.start), (transit.end - transit.start) / kMillisecond,
          lateness / kMillisecond, copy.scheduling_delay / kMillisecond);
    }
  }
  return late;
}

}  // namespace

Nanoseconds check_delay(const Run& run, const FaultLog& fault_log, Findings& findings) {
  const auto results =
      judge_channels(run, fault_log, [&](const FaultLog& log, const Channel& channel) {
        std::vector<LateFrames> groups;
        for (const auto& [vm, reception] : run.evidence.channels[channel.index].receptions) {
          groups.push_back(find_late_frames(run, log, channel, vm, reception.slow_arrivals));
        }
        return groups;
      });
  Nanoseconds max_room = 0;
  for (const Channel& channel : run.plan.channels) {
    for (const LateFrames& late : results[channel.index]) {
      findings.add_frames(kUncontainedDelay, channel, late.receiver, late.sequences,
                          late.description);
      max_room = std::max(max_room, late.max_room);
    }
  }
  return max_room;
}

}  // namespace overlay::check
