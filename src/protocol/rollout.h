// The fleet's stage state machine. It has no sockets and no clock, and its state is a plain value:
// a controller copies it, applies events, calls advance() and stores the result in one transaction.
// An assignment may be sent to its host only after that transaction has committed.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

#include "protocol/stage.h"

namespace overlay::protocol {

/// A command or a host that the rollout's state does not permit. The state is unchanged.
class RolloutError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The first revision or epoch of a recovery in which `value` was the highest one reported. Absent
/// hosts may hold higher ones, so it leaves a gap.
constexpr uint64_t skip_recovery_gap(uint64_t value) {
  constexpr uint64_t kRecoveryGap = 1'000'000'000;
  return (value / kRecoveryGap + 1) * kRecoveryGap;
}

/// Which history of the store issued a host's saved assignment.
enum class AssignmentOrigin : uint8_t { kUnknown, kKnownHistory, kLostHistory };

struct HostRollout {
  bool is_managed = true;
  /// An unmanaged host that keeps the old format for good. It takes part in no barrier.
  bool is_exempt = false;
  /// From the latest Hello. 0: the host has never joined.
  wire::FormatSet build_formats = 0;
  /// The stage that the operator requested.
  schema::Stage target = schema::STAGE_LEGACY;
  /// The latest assignment.
  schema::Stage stage = schema::STAGE_LEGACY;
  uint64_t epoch = 0;
  /// No assignment with this epoch or a lower one, other than the confirmed one, is outstanding.
  uint64_t confirmed_epoch = 0;
  /// The range of stages that the host may be in. A confirmation of `epoch` collapses it.
  schema::Stage lowest = schema::STAGE_LEGACY;
  schema::Stage highest = schema::STAGE_LEGACY;
  bool has_ever_confirmed = false;
  /// The store was restored from a backup, and join() has not been called for the host since.
  bool needs_readback = false;
  /// In the latest recovery, the host held an assignment that the store had lost.
  bool is_read_back = false;
  /// With is_read_back: the epoch of that assignment.
  uint64_t lost_epoch = 0;
  /// The epoch that the host last confirmed, if `confirmed_epoch` was raised without it. Else 0.
  uint64_t reported_epoch = 0;
  /// Its last step down passed a check of only some pairs. See schema::Assignment.
  bool keeps_new_format = false;
  /// The host was selected for `legacy`, as for a hand-back, and must close the new format to all.
  bool needs_complete_check = false;

  /// Whether the host may use the new format below `switched`.
  bool has_new_format_fallback() const {
    return keeps_new_format && stage < schema::STAGE_SWITCHED && !lacks_format(wire::kNewFormat);
  }
  bool is_confirmed() const { return confirmed_epoch == epoch; }
  /// False until the host has joined.
  bool lacks_format(wire::Format format) const {
    return build_formats != 0 && !wire::has_format(build_formats, format);
  }
  /// An unmanaged host acknowledges no drain, so its overlayd must hold no frame in the new format.
  /// One that is only paused would deliver them after the frames that follow in the old format, and
  /// one that is absent may have restarted, which opens the new format.
  bool can_become_unmanaged(bool is_connected, bool is_daemon_stopped) const {
    const bool has_closed_new_format = is_connected && is_confirmed() &&
                                       stage == schema::STAGE_LEGACY && !has_new_format_fallback();
    return !is_managed || build_formats == 0 || has_closed_new_format ||
           (!is_connected && is_daemon_stopped);
  }
  bool operator==(const HostRollout&) const = default;
};

enum class BlockReason : uint8_t {
  kNeedsReadback,
  kUnmanaged,
  kLacksNewFormat,
  kUnconfirmed,
};

struct Blocker {
  std::string host;
  BlockReason reason;
};

struct JoinResult {
  /// A build without the new format returned to a fleet above `switched`; all targets were lowered.
  bool started_rollback = false;
  /// The host is ahead of the store; the rollout stops until every host has been read back.
  bool detected_restore = false;
};

/// Hosts whose next step leaves them only `format` to send or to accept.
struct GatedHosts {
  wire::Format format = wire::kNewFormat;
  std::set<std::string> names;
};

struct Rollout {
  /// The highest epoch issued to any host.
  uint64_t epoch = 0;
  /// The target of hosts added later.
  schema::Stage fleet_target = schema::STAGE_LEGACY;
  bool is_finalized = false;
  /// No step down to `forced_stage` or a higher one is gated. Ends once no host is above its
  /// target, or a command sets a target above `forced_stage`.
  bool is_rollback_forced = false;
  schema::Stage forced_stage = schema::STAGE_LEGACY;
  /// The store was restored, and `hosts` may lack some or misstate whether they are managed.
  bool is_host_list_stale = false;
  /// See wire::kGeneration. Only begin_next_cutover() may be called while it differs.
  uint32_t generation = 0;
  std::map<std::string, HostRollout, std::less<>> hosts;

  // Operator commands. Each throws RolloutError if it is refused.

  /// Assigns the lowest stage that the other hosts permit.
  void add_host(const std::string& name, bool is_managed, bool is_exempt = false);
  /// Removes or evicts a host. It no longer blocks any barrier.
  void remove_host(const std::string& name);
  void set_managed(const std::string& name, bool is_managed);
  /// Makes an absent host unmanaged, given that no overlayd runs on it. It is then in no stage, so
  /// the others may still be above `switched` if they are rolling back.
  void unmanage_stopped_host(const std::string& name);
  /// Only for an unmanaged host.
  void set_exempt(const std::string& name, bool is_exempt);
  void set_fleet_target(schema::Stage target);
  /// Refused if the other hosts' targets cannot coexist with `target`.
  void set_target(std::span<const std::string> names, schema::Stage target);
  void finalize();
  /// Takes a finalized or empty fleet of the previous generation to `legacy` of this build's.
  void begin_next_cutover();

  // After a restore.

  /// Repeats a managed host's assignment under a new epoch, and keeps its confirmation. The host's
  /// Hello then reveals a restore to a backup from before this call.
  void renew_epochs(std::span<const std::string> names);
  /// Takes back an unconfirmed step up, as far as `stage` and the barriers permit. Keeps the
  /// target.
  void withdraw_step(const std::string& name, schema::Stage stage);
  /// Makes each host's stage its target, and waits for every managed host to join. Later epochs
  /// are above `lost_epoch`.
  void start_recovery(uint64_t lost_epoch = 0);
  /// Adds or corrects a host as the current inventory lists it. No transition is checked, because
  /// the lost history has made it already.
  void recover_host(const std::string& name, bool is_managed, bool is_exempt);
  /// Call after recover_host() for every host. Throws RolloutError if the stages that were read
  /// back rule out an unmanaged host of the list.
  void accept_host_list();

  // Host events.

  /// Call for each Hello, and for a connected host whose needs_readback is set. Idempotent. Throws
  /// RolloutError if the build may not join. A build without the new format is assigned `legacy`
  /// at once, whatever the other hosts' stages are, because it cannot be in any other stage.
  JoinResult join(const std::string& name, wire::FormatSet build_formats,
                  const std::optional<schema::Assignment>& saved_assignment,
                  AssignmentOrigin origin = AssignmentOrigin::kUnknown);
  /// Why join() would refuse the build. Empty if it would not.
  std::optional<std::string> find_build_conflict(
      const std::string& name, wire::FormatSet build_formats,
      const std::optional<schema::Assignment>& saved_assignment) const;
  /// Ignores anything but the latest assignment.
  void confirm(const std::string& name, const schema::Assignment& assignment);

  /// Moves every host one step toward its target where the barriers permit. Call after any command
  /// or event. Returns whether an assignment changed.
  /// `has_passed_gate`, if given, is a further barrier for the hosts of find_gated_hosts().
  /// Without `may_commit`, no host steps up to `committed`. The check of `sampled_hosts` has left
  /// out some idle pairs.
  bool advance(const std::function<bool(const std::string& name)>& has_passed_gate = {},
               bool may_commit = true, const std::set<std::string>& sampled_hosts = {});
  /// Whether the barriers permit a host that step.
  bool is_commit_pending() const;
  /// The barriers never let two hosts need different formats.
  GatedHosts find_gated_hosts() const;

  schema::Assignment get_assignment(const std::string& name) const;
  bool is_recovering() const;
  /// The barriers cannot be evaluated, so no host takes a step.
  bool is_frozen() const { return is_host_list_stale || is_recovering(); }
  /// The hosts that the rollout is waiting for. After advance(), empty means that every managed
  /// host has confirmed its target or is listed by find_gated_hosts().
  std::vector<Blocker> find_blockers() const;

  bool operator==(const Rollout&) const = default;
};

}  // namespace overlay::protocol
