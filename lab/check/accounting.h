// Gives every frame that a VM should have received, and did not, exactly one fate.
#pragma once

#include "lab/check/fault_log.h"
#include "lab/check/mtu_model.h"

namespace overlay::check {

enum class Fate : uint8_t {
  /// The inventory forbids its delivery.
  kFiltered,
  /// One of its VMs did not exist.
  kNoVm,
  /// The sender got a too-big signal.
  kRefused,
  kExcused,
  kFormatMismatch,
  kSilentTooBig,
  kUnexplained,
};

struct Explanation {
  Fate fate;
  /// For kExcused, the type of the fault. For a violation, what was observed.
  std::string_view cause;
  bool operator<(const Explanation& other) const {
    return std::tie(fate, cause) < std::tie(other.fate, other.cause);
  }
};

struct MissingFrames {
  const Channel* channel;
  uint32_t receiver;
  Explanation explanation;
  SequenceSet sequences;
};

struct Accounting {
  uint64_t sent_count = 0;
  /// Frames that were due and not sent, while the guest's host was live and while it was not.
  uint64_t shortfall_count = 0;
  uint64_t excused_skip_count = 0;
  /// A broadcast frame counts once for each receiver here and in the following.
  uint64_t expected_count = 0;
  uint64_t delivered_count = 0;
  std::vector<MissingFrames> missing;
};

/// The VMs for which the channel's frames are addressed.
std::vector<uint32_t> list_receivers(const Plan& plan, const Channel& channel);

/// True if the guest's host was not expected to read its ring at some time in `interval`.
bool is_skip_excused(const Run& run, const Channel& channel, const Transmission& transmission,
                     const Interval& interval);

Accounting account_for_frames(const Run& run, const FaultLog& fault_log, const MtuModel& mtu_model);

}  // namespace overlay::check
