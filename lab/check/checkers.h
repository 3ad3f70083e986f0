// One checker per promise. None of them reads a counter of the product.
#pragma once

#include "lab/check/accounting.h"
#include "lab/check/findings.h"

namespace overlay::check {

/// P1: no frame between live hosts is lost to a format mismatch.
void check_format(const Accounting& accounting, Findings& findings);
/// P2: a frame reaches only VMs of its network, from its real source, as the tag rules allow.
void check_isolation(const Run& run, Findings& findings);
/// P3: the frames of a flow arrive in order.
void check_order(const Run& run, Findings& findings);
/// P4: the rollout never moves forward unconfirmed, and a confirmed stage is on disk.
void check_stage(const Run& run, Findings& findings);
/// P5: a frame gets a true too-big signal exactly if it does not fit.
void check_size(const Run& run, const FaultLog& fault_log, const MtuModel& mtu_model,
                const Accounting& accounting, Findings& findings);
/// P6: every other frame is delivered once, intact and with its tags.
void check_delivery(const Run& run, const MtuModel& mtu_model, const Accounting& accounting,
                    Findings& findings);
/// P6: the ECN field crosses the tunnel as RFC 6040 specifies for its normal mode.
void check_ecn(const Run& run, Findings& findings);
/// P7: a frame waits only for what is on its own way. Returns the most room for scheduling that a
/// frame used.
Nanoseconds check_delay(const Run& run, const FaultLog& fault_log, Findings& findings);

/// Reports the missing frames whose fate is `fate` as `violation`.
inline void report_missing_frames(const Accounting& accounting, Fate fate, Violation violation,
                                  Findings& findings) {
  for (const MissingFrames& frames : accounting.missing) {
    if (frames.explanation.fate == fate) {
      findings.add_frames(violation, *frames.channel, frames.receiver, frames.sequences,
                          frames.explanation.cause);
    }
  }
}

}  // namespace overlay::check
