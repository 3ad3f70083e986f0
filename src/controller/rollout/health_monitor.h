// Follows the hosts' presence and counters over time, on this replica's monotonic clock.
#pragma once

#include "controller/fleet_state.h"
#include "controller/membership/host_directory.h"

namespace overlay::controller {

class HealthMonitor {
 public:
  /// Call several times a second while the store is available.
  void update_health(const FleetState& state, const HostDirectory& directory,
                     Clock::time_point now);
  /// Call when the store is unavailable: hosts are then absent through no fault of their own.
  void reset_absences() { absences_.clear(); }

  /// Zero for a connected or unmanaged host.
  Clock::duration get_absence(const std::string& host_name) const;
  /// Per second, over the whole fleet.
  double get_too_big_rate() const;
  /// The same over however short a time the replica has watched, so that it is not too low.
  double get_baseline_too_big_rate() const;
  /// Describes the first of the plan's gates that fails.
  std::optional<std::string> find_failed_gate(const FleetState& state,
                                              const HostDirectory& directory) const;

 private:
  struct HostTotals {
    std::optional<uint64_t> incarnation;
    uint64_t mismatch_count = 0;
    uint64_t too_big_count = 0;
    /// Of the last report.
    std::shared_ptr<const schema::HostCounters> report;
    int64_t join_order = 0;
    uint64_t period = 0;
    /// The next report covers a time in which the host was not watched.
    bool is_interrupted = false;
  };

  /// A host reports a peer as unreachable only while it has frames for it. The outage lasts until
  /// it reports frames that it could send.
  struct PairOutage {
    Clock::duration age = {};
    /// The age at the latest report of the peer as unreachable.
    Clock::duration confirmed_age = {};
  };

  void update_pair_outages(const FleetState& state, const HostDirectory& directory,
                           Clock::duration elapsed);
  void update_counters(const HostMessages<schema::HostCounters>& counters,
                       const Presence& presence);
  double compute_too_big_rate(Clock::duration min_window) const;

  Clock::time_point update_time_;
  std::map<std::string, Clock::duration> absences_;
  absl::flat_hash_map<std::string, HostTotals> host_totals_;
  /// The WavePlan.period that the mismatches belong to.
  uint64_t period_ = 0;
  std::map<std::string, uint64_t> mismatch_counts_;
  uint64_t fallback_count_ = 0;
  /// Pairs of connected hosts that lose all their frames, and for how long there have been too
  /// many.
  uint64_t unreachable_count_ = 0;
  Clock::duration unreachable_duration_ = {};
  /// By sender and peer address, for the current period.
  std::map<std::pair<std::string, uint32_t>, PairOutage> pair_outages_;
  uint64_t too_big_count_ = 0;
  std::deque<std::pair<Clock::time_point, uint64_t>> too_big_samples_;
};

}  // namespace overlay::controller
