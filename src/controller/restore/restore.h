// What the controller does once it learns that the store was restored from a backup, or emptied.
#pragma once

#include "controller/fleet_state.h"

namespace overlay::controller {

/// Audits the restore, and stops the waves.
void record_restore(Decision& decision, const std::string& cause);

/// `holder` has tables of `revision`, which the store lacks. Until the next `apply`, no tables are
/// sent and no stage changes.
void mark_inventory_stale(Decision& decision, uint64_t revision, const std::string& holder);

/// Whether `held` has changes that the store lacks, and that it has not recorded as lost.
bool reveals_restore(const FleetState& state, const api::HeldInventory& held);

/// What a replica had read before it reloaded the store.
class ReplacedState {
 public:
  explicit ReplacedState(const FleetState& state);

  /// Every encoding has the same size.
  std::string encode_text() const;
  static std::optional<ReplacedState> decode_text(const std::string& text);

  /// Whether `state` lacks some of it, and no recovery has begun since.
  bool is_lost(const FleetState& state) const;
  /// False if `state` is empty, or belongs to another fleet.
  bool has_common_history(const FleetState& state) const;
  void decide_restore(Decision& decision) const;

 private:
  ReplacedState() = default;

  bool is_inventory_lost(const FleetState& state) const;
  bool is_rollout_lost(const FleetState& state) const;

  uint64_t sequence_ = 0;
  uint64_t revision_ = 0;
  uint64_t revision_history_id_ = 0;
  uint64_t epoch_ = 0;
  uint64_t epoch_history_id_ = 0;
  uint64_t oldest_history_id_ = 0;
};

}  // namespace overlay::controller
