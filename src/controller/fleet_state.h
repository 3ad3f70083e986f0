// The state that the change log replicates, and the decisions that extend it.
#pragma once

#include "controller/request_history.h"
#include "controller/restore/history.h"
#include "inventory/inventory.h"
#include "protocol/rollout.h"
#include "store/change_log.h"

namespace overlay::controller {

namespace api = schema::v1;
using Clock = std::chrono::steady_clock;

inline constexpr std::string_view kOldFormatTitle = wire::kFormatInfo[wire::kOldFormat].title;
inline constexpr std::string_view kNewFormatTitle = wire::kFormatInfo[wire::kNewFormat].title;

inline std::string get_stage_name(schema::Stage stage) {
  return std::string(protocol::kStageInfo.at(stage).name);
}

/// Also for a format that only a newer host knows.
std::string get_format_name(uint32_t format);
api::Blocker make_blocker(const std::string& host, const std::string& reason,
                          const std::string& detail);

/// True if `change` results from an operator's request that edits no inventory.
inline bool is_rollout_command(const schema::StateChange& change) {
  return !change.requests().empty() && !change.requests(0).is_edit() &&
         change.inventory().revision() == 0;
}

class RejoinWait;

/// The stages that operators have requested since a RejoinWait began. A lost command may have
/// withdrawn any higher target of the store.
class RequestedStages {
 public:
  void add_requests(const schema::StateChange& change);
  schema::Stage get_stage(const std::string& host_name) const;
  schema::Stage get_fleet_stage() const { return fleet_stage_; }

 private:
  schema::Stage fleet_stage_ = schema::STAGE_LEGACY;
  std::map<std::string, schema::Stage> host_stages_;
};

struct FleetState {
  store::LogPosition position;
  inventory::Inventory inventory;
  protocol::Rollout rollout;
  std::map<std::string, schema::HostProcess> processes;
  /// See StateChange.unlisted_processes.
  std::map<uint32_t, schema::HostProcess> unlisted_processes;
  /// See StateChange.held_ports.
  std::map<std::string, schema::HeldPorts> held_ports;
  /// See StateChange.unreported_networks.
  std::map<uint32_t, schema::UnreportedNetwork> unreported_networks;
  /// See StateChange.rejoined_addresses.
  std::set<uint32_t> rejoined_addresses;
  /// See StateChange.adoption_reports. Empty during a recovery, because a backup's are outdated.
  absl::flat_hash_map<std::string, bool> adoption_reports;
  schema::WavePlan plan;
  /// See StateChange.token_series.
  uint64_t token_series = 0;
  /// See FleetRecord.lost_revision. While it is set, no tables are sent.
  uint64_t lost_revision = 0;
  RequestHistory requests;
  HistoryList histories;

  void apply_change(const schema::StateChange& change, inventory::DirtyKeys& dirty_keys);
  schema::StateChange make_snapshot() const;
};

/// A value that is copied only once it is edited, because most decisions leave it alone.
template <typename Value>
class Draft {
 public:
  explicit Draft(const Value& original) : original_(original) {}

  const Value& operator*() const { return copy_ ? *copy_ : original_; }
  const Value* operator->() const { return &**this; }
  Value& edit() { return copy_ ? *copy_ : copy_.emplace(original_); }
  bool is_edited() const { return copy_.has_value(); }

 private:
  const Value& original_;
  std::optional<Value> copy_;
};

/// The draft of one etcd transaction. It commits only if `state` is still the store's latest state;
/// otherwise it is discarded and made again, so making it must have no other effect.
struct Decision {
  explicit Decision(const FleetState& current_state);

  /// The revision for this decision's inventory change.
  uint64_t get_next_revision() const;
  void record_event(std::string action, std::string detail);
  /// Takes the steps that the rollout's barriers permit, and completes `change`. Returns false if
  /// there is nothing to commit.
  bool finish();

  const FleetState& state;
  Draft<protocol::Rollout> rollout;
  Draft<schema::WavePlan> plan;
  uint64_t lost_revision;
  /// The hosts whose paths have just passed the check that their next stage needs.
  std::set<std::string> checked_hosts;
  /// Those of them whose check has left out some idle pairs.
  std::set<std::string> sampled_hosts;
  /// Every managed host is connected, which the step to `committed` needs.
  bool may_commit = false;
  /// If false, only a rollout command assigns stages.
  bool may_advance = true;
  /// If not null, no host steps up beyond its stage in it, or in a request of this decision.
  const RequestedStages* stage_limits = nullptr;
  /// Not null if `stage_limits` is not.
  const RejoinWait* rejoin_wait = nullptr;
  /// Callers write the inventory, the processes and the requests. finish() writes the rest.
  schema::StateChange change;
  std::string actor = "controller";
  api::AuditLog audit_log;

 private:
  /// A pause or a withdrawn target changes no stage, so without a new epoch no host could reveal
  /// that a restore has lost it.
  void renew_epochs_of_withdrawn_steps();
  void advance_rollout();
  void finish_rollout();
};

}  // namespace overlay::controller
