// Decides how far a replica trusts the store, which may have been restored from a backup whenever
// the replica has not seen it. It does no I/O and reads no clock.
#pragma once

#include <atomic>

#include "controller/restore/rejoin_wait.h"
#include "controller/restore/restore.h"

namespace overlay::controller {

/// A host's longest backoff, and a second for its handshake.
inline constexpr std::chrono::seconds kRejoinTimeout{3};

class RestoreSequence {
 public:
  /// The first condition that is not met. An outage or a reload returns to an earlier phase.
  enum class Phase : uint8_t {
    /// The replica has not read the store yet.
    kLoading,
    /// The store lacks something that this replica had read. Commit decide_restore() first.
    kRestoreFound,
    /// A running host may yet reveal a restore. Only a rollout command assigns stages, and no port
    /// report changes the inventory.
    kAwaitingRejoins,
    /// An absent host may know of lower targets than the store's. See RejoinWait.
    kUnconfirmed,
    kConfirmed,
  };

  struct Read {
    /// What the replica had read before.
    ReplacedState previous_state;
    /// The state was loaded anew, and not extended.
    bool is_reset = false;
    /// The replica has not read for long enough to have missed a restore.
    bool follows_pause = false;
    /// Of the etcd client, since its start.
    uint64_t outage_count = 0;
  };

  /// In kLoading: what an earlier process of this replica had read, and the store lacks.
  void on_lost_position(const ReplacedState& position) { lost_state_ = position; }
  /// `state` includes the changes of `read`. Returns true if `read` shows a restore.
  bool on_read(const FleetState& state, const Read& read, Clock::time_point now);
  void on_store_failure() { needs_new_history_ = true; }
  /// For each change that the state applies. Returns true if the rollout may now advance further.
  bool on_change(const schema::StateChange& change);
  /// Ends the waits that are over, and then returns true. `is_connected` takes a host's name, and
  /// tells whether it has a stream to this replica.
  bool update_waits(const FleetState& state, const HostDirectory& directory,
                    const std::function<bool(const std::string&)>& is_connected,
                    Clock::time_point now);

  /// Gives a new decision the limits of the current phase.
  void limit_decision(Decision& decision) const;
  /// In kRestoreFound.
  void decide_restore(Decision& decision) const { lost_state_.value().decide_restore(decision); }
  void on_restore_recorded() { lost_state_.reset(); }
  /// Begins a history if the finished `decision` is the first to issue a revision or an epoch since
  /// the store may have been replaced. Returns whether it does.
  bool add_history(Decision& decision) const;
  void on_history_committed() { needs_new_history_ = false; }

  Phase get_phase() const;
  /// False if the waves of `state` may be those of a backup, and may have ended since.
  bool may_run_waves(const FleetState& state) const;
  /// Any host may yet reveal a restore, and an agent without tables cannot be compared with the
  /// store.
  bool may_admit_agent_without_tables(Clock::time_point now) const {
    return was_store_empty_ || now >= rejoin_deadline_.load();
  }
  bool is_awaiting_hosts() const { return rejoin_wait_.is_waiting(); }

  // The remaining functions are thread-safe.

  /// A running host that meets no silent replica has tried to join by this time. It follows the
  /// replica's start, its last outage of etcd, or its last load of the whole store.
  Clock::time_point get_rejoin_deadline() const { return rejoin_deadline_; }
  /// True if the store had no inventory at that load.
  bool was_store_empty() const { return was_store_empty_; }
  /// See RejoinWait.
  std::vector<std::string> get_awaited_hosts() const { return rejoin_wait_.get_awaited_hosts(); }

 private:
  RejoinWait rejoin_wait_;
  /// Zero in kLoading.
  std::atomic<Clock::time_point> rejoin_deadline_ = Clock::time_point();
  std::atomic<bool> was_store_empty_ = false;
  bool is_waiting_for_rejoins_ = false;
  /// Set while `rejoin_wait_` awaits a host.
  std::optional<RequestedStages> stage_limits_;
  /// Set from the read that found a restore until the store has recorded it.
  std::optional<ReplacedState> lost_state_;
  /// The store may have been replaced since this replica last issued a revision or an epoch.
  bool needs_new_history_ = true;
  uint64_t outage_count_ = 0;
};

}  // namespace overlay::controller
