#include "controller/restore/restore.h"

#include <fmt/format.h>

#include <sstream>

#include "controller/rollout/waves.h"
#include "inventory/validation.h"

namespace overlay::controller {

void record_restore(Decision& decision, const std::string& cause) {
  decision.record_event("detect-restore", cause);
  stop_waves(decision, cause);
}

void mark_inventory_stale(Decision& decision, uint64_t revision, const std::string& holder) {
  if (decision.lost_revision == 0) {
    decision.rollout.edit().start_recovery();
    decision.rollout.edit().is_host_list_stale = true;
    record_restore(decision,
                   fmt::format("{} holds a revision {} that the store, at revision {}, lacks; "
                               "tables are withheld until the current inventory is applied",
                               holder, revision, decision.state.inventory.get_revision()));
  }
  decision.lost_revision = std::max(decision.lost_revision, revision);
}

bool reveals_restore(const FleetState& state, const api::HeldInventory& held) {
  const uint64_t revision = held.version().revision();
  return revision > state.lost_revision && revision <= kMaxReportedCounter &&
         inventory::is_valid_name(held.host_name()) &&
         !state.inventory.is_former_host(held.host_name()) &&
         state.histories.is_revision_lost(revision, held.version().history_id(),
                                          state.inventory.get_revision());
}

ReplacedState::ReplacedState(const FleetState& state)
    : sequence_(state.position.sequence),
      revision_(std::max(state.inventory.get_revision(), state.lost_revision)),
      revision_history_id_(state.histories.find_revision_id(revision_)),
      epoch_(state.rollout.epoch),
      epoch_history_id_(state.histories.find_epoch_id(epoch_)),
      oldest_history_id_(
          state.histories.get_records().empty() ? 0 : state.histories.get_records().front().id()) {}

std::string ReplacedState::encode_text() const {
  return fmt::format("{:20} {:20} {:20} {:20} {:20} {:20}\n", sequence_, revision_,
                     revision_history_id_, epoch_, epoch_history_id_, oldest_history_id_);
}

std::optional<ReplacedState> ReplacedState::decode_text(const std::string& text) {
  ReplacedState state;
  std::istringstream stream(text);
  stream >> state.sequence_ >> state.revision_ >> state.revision_history_id_ >> state.epoch_ >>
      state.epoch_history_id_ >> state.oldest_history_id_;
  return stream ? std::optional(state) : std::nullopt;
}

bool ReplacedState::is_inventory_lost(const FleetState& state) const {
  return revision_ > state.lost_revision &&
         state.histories.is_revision_lost(revision_, revision_history_id_,
                                          state.inventory.get_revision());
}

// A lost entry that issued no epoch may have paused the rollout, or withdrawn a target.
bool ReplacedState::is_rollout_lost(const FleetState& state) const {
  schema::Assignment latest;
  latest.set_epoch(epoch_);
  latest.set_epoch_history_id(epoch_history_id_);
  return state.rollout.epoch < protocol::skip_recovery_gap(epoch_) &&
         (state.position.sequence < sequence_ || state.rollout.epoch < epoch_ ||
          state.histories.find_origin(latest) == protocol::AssignmentOrigin::kLostHistory);
}

bool ReplacedState::is_lost(const FleetState& state) const {
  return is_inventory_lost(state) || is_rollout_lost(state);
}

bool ReplacedState::has_common_history(const FleetState& state) const {
  return std::ranges::count(state.histories.get_records(), oldest_history_id_,
                            &schema::HistoryRecord::id) != 0;
}

void ReplacedState::decide_restore(Decision& decision) const {
  if (is_rollout_lost(decision.state)) {
    decision.rollout.edit().start_recovery(epoch_);
    record_restore(decision, fmt::format("the store lacks log entry {}, which a controller had "
                                         "read; reading back every host's stage",
                                         sequence_));
  }
  if (is_inventory_lost(decision.state)) {
    mark_inventory_stale(decision, revision_, "a controller");
  }
}

}  // namespace overlay::controller
