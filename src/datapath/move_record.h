// The entries of the runtime record that moves keep: locations, grants, silences and positions.
#pragma once

#include "datapath/shared_move_state.h"
#include "protocol/move_state.pb.h"

namespace overlay::datapath {

/// What a host waits for, with a timeout, in the move of one VM.
enum class MoveWait : uint8_t {
  kPull = 1,
  /// A sender's drain to the VM's previous host.
  kRouteDrain = 2,
  /// That host's own drains.
  kDepartureDrain = 3,
};

/// Returns false if `record` has the location or a newer one.
bool record_location(protocol::RuntimeRecord& record, const LocationEvent& event);
/// Keeps a newer one. Otherwise it also erases the silences and the position.
void erase_location(protocol::RuntimeRecord& record, const LocationEvent& event);
/// Returns false if the record is full.
[[nodiscard]] bool record_grant(protocol::RuntimeRecord& record, const GrantEvent& event);
void erase_grant(protocol::RuntimeRecord& record, VmKey destination, wire::MacAddress source);
/// A restart must not make a move wait for a silent host all over again.
void record_silence(protocol::RuntimeRecord& record, VmKey vm, uint64_t epoch, MoveWait wait,
                    protocol::Duration duration);
protocol::Duration read_silence(const protocol::RuntimeRecord& record, VmKey vm, uint64_t epoch,
                                MoveWait wait);
/// If this fails, the record has no position, and the next process begins a new session.
void record_position(protocol::RuntimeRecord& record, VmKey vm, uint64_t epoch,
                     state::TransferPosition position);
std::optional<state::TransferPosition> read_position(const protocol::RuntimeRecord& record,
                                                     VmKey vm, uint64_t epoch);
std::vector<MoveEvent> read_move_entries(const protocol::RuntimeRecord& record);

}  // namespace overlay::datapath
