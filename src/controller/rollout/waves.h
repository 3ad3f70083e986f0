// A rollout in waves. The plan is part of the replicated state, so any replica continues it.
#pragma once

#include "controller/fleet_state.h"
#include "controller/rollout/health_monitor.h"

namespace overlay::controller {

/// The host waves reach `switched` at most; each later stage is one wave of the whole fleet.
/// Throws RequestError.
std::vector<schema::Wave> plan_waves(const FleetState& state, const schema::WaveOptions& options);

bool is_active(const schema::WavePlan& plan);
std::string get_state_name(const schema::WavePlan& plan);

// Operator commands. Each throws RequestError if the plan's state does not permit it.
void start_waves(Decision& decision, const schema::WaveOptions& options, double too_big_rate);
void pause_waves(Decision& decision, const std::string& reason);
void resume_waves(Decision& decision, const schema::HealthGates& changed_gates);
/// Also returns every host to its target from before the rollout.
void abort_waves(Decision& decision, const std::string& reason);

/// Gives a host the target of the waves that an active plan has started. A hand-back lowers it, and
/// the current wave would wait for ever if the host stayed or became managed.
void restore_wave_target(Decision& decision, const std::string& host_name);

/// Pauses a running plan if `decision`, with `change`, takes the last managed host out of the
/// current wave, whose bake time would then test nothing. A canary counts before its adoption too.
void pause_emptied_wave(Decision& decision, const schema::InventoryChange& change);

/// Aborts an active plan and leaves the targets as they are. Forgets one that has ended, because
/// its outcome no longer describes the fleet.
void stop_waves(Decision& decision, const std::string& reason);

/// Checks the health gates, times the bake and starts the next wave.
class WaveDriver {
 public:
  void decide(Decision& decision, const HealthMonitor& health, const HostDirectory& directory,
              Clock::time_point now);
  /// Call when the gates cannot be checked. That time does not count as bake time.
  void reset_timer() { timed_progress_.reset(); }

 private:
  /// The plan's (period, baked_ms) when the timer started.
  std::optional<std::pair<uint64_t, uint64_t>> timed_progress_;
  Clock::time_point timer_start_time_;
};

}  // namespace overlay::controller
