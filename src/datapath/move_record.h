// The entries of the runtime record that moves keep: learned locations and grants.
#pragma once

#include "datapath/shared_move_state.h"

namespace overlay::datapath {

/// Returns false if `record` has the location or a newer one.
bool record_location(protocol::RuntimeRecord& record, const LocationEvent& event);
/// Keeps a newer one.
void erase_location(protocol::RuntimeRecord& record, const LocationEvent& event);
/// Returns false if the record is full.
[[nodiscard]] bool record_grant(protocol::RuntimeRecord& record, const GrantEvent& event);
void erase_grant(protocol::RuntimeRecord& record, VmKey destination, wire::MacAddress source);
std::vector<MoveEvent> read_move_entries(const protocol::RuntimeRecord& record);

}  // namespace overlay::datapath
