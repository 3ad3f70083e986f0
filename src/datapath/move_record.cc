#include "datapath/move_record.h"

#include "protocol/move_state.pb.h"

namespace overlay::datapath {
namespace {

using protocol::RecordKind;

protocol::Location decode_location(const std::string& value) {
  wire::VmLocation message;
  return message.ParseFromString(value) ? protocol::Location::from_message(message)
                                        : protocol::Location();
}

}  // namespace

bool record_location(protocol::RuntimeRecord& record, const LocationEvent& event) {
  const protocol::RecordKey key = {RecordKind::kMove, event.vm.vni, event.vm.mac};
  if (!event.location.is_newer_than(decode_location(record.find_entry(key).value_or("")))) {
    return false;
  }
  // Without the entry, a restarted host learns the location from the old host again.
  std::ignore = record.put_entry(key, event.location.to_message(event.vm.mac).SerializeAsString());
  return true;
}

void erase_location(protocol::RuntimeRecord& record, const LocationEvent& event) {
  const protocol::RecordKey key = {RecordKind::kMove, event.vm.vni, event.vm.mac};
  if (!decode_location(record.find_entry(key).value_or("")).is_newer_than(event.location)) {
    record.erase_entry(key);
  }
}

bool record_grant(protocol::RuntimeRecord& record, const GrantEvent& event) {
  state::Grant saved;
  saved.set_source_epoch(event.grant.source_epoch);
  saved.set_source_host(event.grant.source_host);
  saved.set_is_fenced(event.grant.is_fenced);
  saved.set_is_cut(event.grant.is_cut);
  saved.set_is_drained(event.grant.is_drained);
  return record.put_entry(
      {RecordKind::kMoveRoute, event.destination.vni, event.destination.mac, event.source},
      saved.SerializeAsString());
}

void erase_grant(protocol::RuntimeRecord& record, VmKey destination, wire::MacAddress source) {
  record.erase_entry({RecordKind::kMoveRoute, destination.vni, destination.mac, source});
}

std::vector<MoveEvent> read_move_entries(const protocol::RuntimeRecord& record) {
  std::vector<MoveEvent> events;
  for (const auto& [key, value] : record.list_entries(RecordKind::kMove)) {
    events.emplace_back(
        LocationEvent{{static_cast<uint32_t>(key.first), key.second}, decode_location(value)});
  }
  for (const auto& [key, value] : record.list_entries(RecordKind::kMoveRoute)) {
    if (state::Grant saved; saved.ParseFromString(value)) {
      events.emplace_back(GrantEvent{{static_cast<uint32_t>(key.first), key.second},
                                     key.third,
                                     {saved.source_epoch(), saved.source_host(), saved.is_fenced(),
                                      saved.is_cut(), saved.is_drained()}});
    }
  }
  return events;
}

}  // namespace overlay::datapath
