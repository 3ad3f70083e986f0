// The transitions of the model.
#pragma once

#include <string_view>
#include <vector>

#include "model/moves/state.h"

namespace overlay::model {

/// The rules of README.md. The model must fail without any one of them.
#define OVERLAY_MOVE_RULES(X)                              \
  X(kDrainPreviousHost, "drain-previous-host")             \
  X(kAwaitSource, "await-source")                          \
  X(kConfirmSource, "confirm-source")                      \
  X(kDrainTarget, "drain-target")                          \
  X(kDirectedCopies, "directed-copies")                    \
  X(kSyncBeforeGrant, "sync-before-grant")                 \
  X(kRefuseOldLocation, "refuse-old-location")             \
  X(kOneOwner, "one-owner")                                \
  X(kCutPulledFrames, "cut-pulled-frames")                 \
  X(kRefuseSharedCopies, "refuse-shared-copies")           \
  X(kGrantAfterReturn, "grant-after-return")               \
  X(kDoubtAfterReboot, "doubt-after-reboot")               \
  X(kRefuseEarlierBoot, "refuse-earlier-boot")             \
  X(kLogLocations, "log-locations")                        \
  X(kUnsentFirst, "unsent-first")                          \
  X(kDiscardRetiredLog, "discard-retired-log")             \
  X(kWithholdLease, "withhold-lease")                      \
  X(kResetPort, "reset-port")                              \
  X(kAwaitRetirement, "await-retirement")                  \
  X(kRecordGrants, "record-grants")                        \
  X(kPruneGrants, "prune-grants")                          \
  X(kDiscardColdBroadcasts, "discard-cold-broadcasts")     \
  X(kDiscardPulledBroadcasts, "discard-pulled-broadcasts") \
  X(kRenameKeepsPlacement, "rename-keeps-placement")

enum class Rule : uint8_t {
#define OVERLAY_ENUMERATOR(enumerator, name) enumerator,
  OVERLAY_MOVE_RULES(OVERLAY_ENUMERATOR)
#undef OVERLAY_ENUMERATOR
      kNone
};

struct Bounds {
  int host_count = 3;
  int vm_count = 2;
  /// The VMs below this index send. Every VM receives and moves.
  int sender_count = 1;
  /// Moves, cancelled ones included.
  int move_count = 1;
  /// Cold moves, removals with additions, and renames.
  int edit_count = 0;
  int frame_count = 2;
  /// Crashes, reboots, overflows, and timeouts against hosts that are not silent.
  int fault_count = 0;
  /// Any one host may become silent for ever.
  bool allows_silence = false;
  /// No two ports share a host. Some violations need that, and are rare among the other states.
  bool has_distinct_hosts = false;
  /// No crashes or overflows, which would use up `fault_count` in most walks.
  bool has_only_reboots = false;
  Rule removed_rule = Rule::kNone;

  bool has_rule(Rule rule) const { return rule != removed_rule; }
  bool has_flow(int source, int destination) const {
    return source < sender_count && source != destination;
  }
};

enum class StepKind : uint8_t {
  /// Progress may rely only on these.
  kProtocol,
  /// A timeout against the silent host.
  kRecovery,
  kEnvironment,
  kFault,
};

struct Label {
  std::string_view name;
  std::array<int, 3> arguments;
};

struct Step {
  State state;
  StepKind kind;
  Label label;
};

/// Collects the steps from one state.
class Expansion {
 public:
  Expansion(const Bounds& bounds, const State& state, std::vector<Step>& steps)
      : bounds(bounds), state(state), steps_(steps) {}

  /// Returns a copy of `state` for the caller to change.
  State& add_step(StepKind kind, const Label& label) {
    State& next = steps_.emplace_back(Step{state, kind, label}).state;
    next.fault_count += kind == StepKind::kFault ? 1 : 0;
    return next;
  }
  bool may_fault() const { return state.fault_count < bounds.fault_count; }
  /// Returns null if the timeout would be a fault beyond the bound.
  State* add_timeout(bool is_against_silent_host, const Label& label) {
    if (!is_against_silent_host && !may_fault()) {
      return nullptr;
    }
    State& next = add_step(is_against_silent_host ? StepKind::kRecovery : StepKind::kFault, label);
    next.has_timed_out = 1;
    return &next;
  }

  const Bounds& bounds;
  const State& state;

 private:
  std::vector<Step>& steps_;
};

/// Abstracts a marker's reply: `to` answers, and no frame of the flow is in flight to it.
bool is_drained(const State& state, int from, int to, int source, int destination);
/// Raises what `host` knows of `vm` to `version`, and closes the routes that this changes.
void learn_version(State& state, int host, int vm, Version version);
/// The hosts that a flow may depend on, as a mask.
int get_own_hosts(const State& state, int source, int destination);

void add_sender_steps(Expansion& expansion, int host, int source);
void add_receiver_steps(Expansion& expansion, int host, int destination);
void add_packet_steps(Expansion& expansion);
void add_old_host_steps(Expansion& expansion, int host, int vm);
void add_new_host_steps(Expansion& expansion, int host, int vm);
void add_environment_steps(Expansion& expansion);
void add_edit_steps(Expansion& expansion, int vm);
/// True if a host on the way from `source` to `destination` has yet to learn of an edit of either.
bool has_missed_edit(const State& state, int source, int destination);
/// Mirrors protocol::Location::has_restarted_since().
bool has_restarted(const Vm& vm, int earlier_location_index, int location_index);
/// Applies to `after` what each host does on learning of an edit that it lacks in `before`.
void apply_learned_edits(const Bounds& bounds, const State& before, State& after);

/// Replaces `steps` with all that `state` permits.
void expand_state(const Bounds& bounds, const State& state, std::vector<Step>& steps);

}  // namespace overlay::model
