// Keeps hosts from `contracted`, and the fleet from finalize, while a pair needs the old format.
// Traffic shows only the pairs that are busy, so every pair is probed.
#pragma once

#include <future>

#include "controller/path_prober.h"

namespace overlay::controller {

class Replica;

/// Tests the new format in both directions between each of `host_names` and every managed host in
/// its tables. Blocks. The result is empty if every pair passed, and undefined if cancelled.
/// `doubtful_pairs`, if set, limits the test to them, and is left with the pairs that have not
/// passed.
std::vector<api::Blocker> find_path_blockers(Replica& replica,
                                             const std::set<std::string>& host_names,
                                             std::optional<ProbePlan>& doubtful_pairs,
                                             const std::function<bool()>& is_cancelled);

/// Runs that check in the background for the hosts that wait for it, until it passes. The replica
/// with the lowest ID does so, to spare the others the work; two at once would do no harm.
class ContractGate {
 public:
  explicit ContractGate(Replica& replica) : replica_(replica) {}
  ~ContractGate() { is_cancelled_ = true; }

  /// Call on every tick of the decision thread.
  void advance_check(const FleetState& state, Clock::time_point now);
  /// The hosts that have passed, in the assignment that they still have.
  std::set<std::string> get_checked_hosts(const FleetState& state) const;

 private:
  bool is_responsible() const;
  void publish_blockers(const std::vector<api::Blocker>& blockers);

  Replica& replica_;
  /// The hosts of the last check, with their epochs when it started.
  std::map<std::string, uint64_t> epochs_;
  /// What remains of the last test of all pairs, and when that began. Owned by a running check.
  std::optional<ProbePlan> doubtful_pairs_;
  Clock::time_point full_check_time_;
  bool has_passed_ = false;
  Clock::time_point next_check_time_;
  std::atomic<bool> is_cancelled_ = false;
  std::future<std::vector<api::Blocker>> check_;
};

}  // namespace overlay::controller
