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

}  // namespace

Nanoseconds check_delay(const Run& run, const FaultLog& fault_log, Findings& findings) {
  Nanoseconds max_room = 0;
  for (const Channel& channel : run.plan.channels) {
    for (const auto& [vm, reception] : run.evidence.channels[channel.index].receptions) {
      SequenceSet slow_frames;
      for (const Arrival& arrival : reception.slow_arrivals) {
        slow_frames.insert(arrival.sequence);
      }
      SequenceSet late;
      Nanoseconds max_lateness = 0;
      std::string description;
      for (const auto& [sequence, transit] : reception.slow_arrivals) {
        rule::Copy copy =
            fault_log.make_copy(channel, vm, {transit.start, transit.start}, transit.end);
        copy.has_working_path = has_working_path(run, channel, slow_frames, sequence);
        const Nanoseconds lateness = rule::get_lateness(fault_log, copy, transit.end);
        if (lateness > -copy.scheduling_delay) {
          max_room = std::max(max_room, copy.scheduling_delay + std::min<Nanoseconds>(lateness, 0));
        }
        if (lateness > 0) {
          late.insert(sequence);
        }
        if (lateness > max_lateness) {
          max_lateness = lateness;
          description = fmt::format(
              "the worst, sent at {}, took {} ms and was {} ms overdue with {} ms of room for "
              "scheduling",
              format_time(run, transit.start), (transit.end - transit.start) / kMillisecond,
              lateness / kMillisecond, copy.scheduling_delay / kMillisecond);
        }
      }
      findings.add_frames(kUncontainedDelay, channel, vm, late, description);
    }
  }
  return max_room;
}

}  // namespace overlay::check
