#pragma once

#include <array>
#include <functional>

#include "lab/check/evidence.h"

namespace overlay::check {

enum Violation : uint8_t {
  kFormatMismatch,
  kCrossNetwork,
  kSpoofDelivered,
  kPolicyBypass,
  kReordered,
  kUnconfirmedStage,
  kSilentTooBig,
  kFalseTooBig,
  kUnexplainedLoss,
  kDuplicated,
  kCorrupted,
  kWrongTag,
  kWrongEcn,
  kUncontainedDelay,
  kHostStack,
  kViolationCount,
};

struct ViolationInfo {
  std::string_view name;
  /// 1 for P1.
  size_t promise;
};
inline constexpr std::array<ViolationInfo, kViolationCount> kViolationInfo = {{
    {"format_mismatch", 1},
    {"cross_network", 2},
    {"spoof_delivered", 2},
    {"policy_bypass", 2},
    {"reordered", 3},
    {"unconfirmed_stage", 4},
    {"silent_too_big", 5},
    {"false_too_big", 5},
    {"unexplained_loss", 6},
    {"duplicated", 6},
    {"corrupted", 6},
    {"wrong_tag", 6},
    {"wrong_ecn", 6},
    {"uncontained_delay", 7},
    {"host_stack", 2},
}};

/// Counts violations, and keeps the descriptions of the earliest ones.
class Findings {
 public:
  static constexpr size_t kMaxDetailCount = 200;
  /// By time.
  using Details = absl::btree_multimap<Nanoseconds, std::string>;

  explicit Findings(const Run& run) : run_(run) {}

  void add_violation(Violation violation, uint64_t count, Nanoseconds time,
                     const std::function<std::string()>& describe);
  /// Reports `sequences` of `channel` at `receiver`, with what is known about the first of them.
  void add_frames(Violation violation, const Channel& channel, uint32_t receiver,
                  const SequenceSet& sequences, std::string_view cause);

  uint64_t get_count(Violation violation) const { return counts_[violation]; }
  const Details& get_details(Violation violation) const { return details_[violation]; }

 private:
  const Run& run_;
  std::array<uint64_t, kViolationCount> counts_ = {};
  std::array<Details, kViolationCount> details_;
};

/// Names the VMs, the hosts and the times of `sequences`, and how the first one crossed the fabric.
std::string describe_frames(const Run& run, const Channel& channel, uint32_t receiver,
                            const SequenceSet& sequences, std::string_view cause);

/// Seconds since the origin, such as "12.345 s".
std::string format_time(const Run& run, Nanoseconds time);

}  // namespace overlay::check
