// The controller's part of a VM move. The hosts finish a move by themselves, and these steps follow
// what the new host and the unmanaged hosts' agents report.
#pragma once

#include <optional>
#include <string_view>

#include "schema/tables.pb.h"

namespace overlay::protocol {

enum class MovePhase : uint8_t {
  kSettled,
  /// Both hosts have a port, and the guest may migrate.
  kArmed,
  /// The guest runs on the new host, which still pulls from the old one.
  kArrived,
  /// The move is finished and another may begin. The former hosts keep the network's tables, to
  /// inform the hosts that have missed it.
  kRetired,
};

MovePhase get_move_phase(const schema::Vm& vm);
/// True for a move from or to an unmanaged host.
bool is_unordered_move(const schema::Vm& vm);

/// `revision` is that of the change which carries the result.
void arm_move(schema::Vm& vm, uint32_t address, bool is_ordered, uint64_t revision);
/// For a stopped guest or a cancelled move: the VM takes nothing from its other host.
void relocate_vm(schema::Vm& vm, uint32_t address, uint64_t revision);

/// What is known of the hosts since the VM's entry last changed.
struct MoveEvidence {
  /// What the new host reports with tables that have the entry and, once the move is finished,
  /// every VM of the network.
  schema::MoveProgress progress = schema::MOVE_PROGRESS_NONE;
  /// Every host with a port on the network has saved the entry.
  bool is_saved_everywhere = false;
};

schema::MoveProgress find_move_progress(
    const google::protobuf::RepeatedPtrField<schema::MoveReport>& reports, const schema::Vm& vm);

/// Takes the next step if `evidence` permits it, and returns its description.
std::optional<std::string_view> advance_move(schema::Vm& vm, const MoveEvidence& evidence);

/// Call if the change of `revision` has taken `vm` from `old_host` to another host, both are
/// managed, and its network has an unmanaged one.
void await_acknowledgements(schema::Vm& vm, uint32_t old_host, uint64_t revision);
void remove_relay_host(schema::Vm& vm, uint32_t address);

/// What is known of the unmanaged hosts of a VM with an `awaited_revision`.
struct RelayEvidence {
  /// All have acknowledged it, and their earlier frames have arrived.
  bool is_acknowledged = false;
  /// The move is to finish without that.
  bool has_timed_out = false;
  /// The previous host has applied the entry, or is absent.
  bool is_applied = false;
};

/// As advance_move(). The frames of unmanaged hosts are pulled from the previous host until the
/// timeout, and relayed by it from then on.
std::optional<std::string_view> advance_relay(schema::Vm& vm, const RelayEvidence& evidence);

}  // namespace overlay::protocol
