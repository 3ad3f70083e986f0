#include "lab/check/checkers.h"

namespace overlay::check {

void check_order(const Run& run, Findings& findings) {
  for (const Channel& channel : run.plan.channels) {
    for (const auto& [vm, reception] : run.evidence.channels[channel.index].receptions) {
      findings.add_frames(kReordered, channel, vm, reception.reordered,
                          "arrived after a later frame of the flow");
    }
  }
}

}  // namespace overlay::check
