#include "lab/check/checkers.h"

namespace overlay::check {

Nanoseconds check_delay(const Run& run, const FaultLog& fault_log, Findings& findings) {
  Nanoseconds max_room = 0;
  for (const Channel& channel : run.plan.channels) {
    for (const auto& [vm, reception] : run.evidence.channels[channel.index].receptions) {
      SequenceSet late;
      Nanoseconds max_lateness = 0;
      std::string description;
      for (const auto& [sequence, transit] : reception.slow_arrivals) {
        const rule::Copy copy =
            fault_log.make_copy(channel, vm, {transit.start, transit.start}, transit.end);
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
