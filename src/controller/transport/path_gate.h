#pragma once

#include <future>

#include "controller/transport/path_check.h"

namespace overlay::controller {

/// Keeps a host from a stage with one format until a PathCheck, which runs in the background, has
/// passed it. The replica with the lowest ID runs the check, to spare the others the work; two at
/// once would do no harm. Used from the decision thread.
class PathGate {
 public:
  /// `on_round_finished` is called from another thread.
  PathGate(Replica& replica, std::function<void()> on_round_finished)
      : replica_(replica), on_round_finished_(std::move(on_round_finished)) {}
  ~PathGate() { is_cancelled_ = true; }

  /// Starts or cancels a round. Call on every tick, and when the rollout has changed.
  void update_check(const FleetState& state, bool has_rollout_changed, Clock::time_point now);
  /// Ends a round that has finished. Returns whether there was one.
  bool collect_round(Clock::time_point now);
  /// Adds the hosts that have just passed, in the assignment that they still have.
  void add_passed_hosts(Decision& decision) const;

 private:
  bool is_responsible() const;
  void publish_blockers(const std::vector<api::Blocker>& blockers);

  Replica& replica_;
  const std::function<void()> on_round_finished_;
  protocol::GatedHosts gated_;
  /// Those of the check that ask only some of their idle peers.
  std::set<std::string> sampled_hosts_;
  /// The hosts of the check, with their epochs when it started.
  std::map<std::string, uint64_t> epochs_;
  /// Owned by a running round.
  std::optional<PathCheck> check_;
  Clock::time_point check_start_time_;
  Clock::duration first_timeout_ = {};
  Clock::time_point next_round_time_;
  std::set<std::string> passed_hosts_;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<bool> is_round_finished_ = false;
  std::future<PathCheck::Result> round_;
};

}  // namespace overlay::controller
