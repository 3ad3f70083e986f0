#include "datapath/move_record.h"

namespace overlay::datapath {
namespace {

using protocol::RecordKind;

protocol::Location decode_location(const std::string& value) {
  wire::VmLocation message;
  return message.ParseFromString(value) ? protocol::Location::from_message(message)
                                        : protocol::Location();
}

protocol::RecordKey make_silence_key(VmKey vm, MoveWait wait) {
  return {RecordKind::kMove, vm.vni, vm.mac, static_cast<uint64_t>(wait)};
}

protocol::RecordKey make_position_key(VmKey vm) { return {RecordKind::kMove, vm.vni, vm.mac, 4}; }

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
    record.erase_entry(make_position_key(event.vm));
    for (const MoveWait wait :
         {MoveWait::kPull, MoveWait::kRouteDrain, MoveWait::kDepartureDrain}) {
      record.erase_entry(make_silence_key(event.vm, wait));
    }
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

void record_silence(protocol::RuntimeRecord& record, VmKey vm, uint64_t epoch, MoveWait wait,
                    protocol::Duration duration) {
  state::Silence saved;
  saved.set_epoch(epoch);
  saved.set_duration_ns(duration.count());
  std::ignore = record.put_entry(make_silence_key(vm, wait), saved.SerializeAsString());
}

protocol::Duration read_silence(const protocol::RuntimeRecord& record, VmKey vm, uint64_t epoch,
                                MoveWait wait) {
  state::Silence saved;
  const bool is_current =
      saved.ParseFromString(record.find_entry(make_silence_key(vm, wait)).value_or("")) &&
      saved.epoch() == epoch;
  return protocol::Duration(is_current ? saved.duration_ns() : 0);
}

void record_position(protocol::RuntimeRecord& record, VmKey vm, uint64_t epoch,
                     state::TransferPosition position) {
  position.set_epoch(epoch);
  if (!record.put_entry(make_position_key(vm), position.SerializeAsString())) {
    record.erase_entry(make_position_key(vm));
  }
}

std::optional<state::TransferPosition> read_position(const protocol::RuntimeRecord& record,
                                                     VmKey vm, uint64_t epoch) {
  state::TransferPosition position;
  return position.ParseFromString(record.find_entry(make_position_key(vm)).value_or("")) &&
                 position.epoch() == epoch
             ? std::optional(position)
             : std::nullopt;
}

std::vector<MoveEvent> read_move_entries(const protocol::RuntimeRecord& record) {
  std::vector<MoveEvent> events;
  for (const auto& [key, value] : record.list_entries(RecordKind::kMove)) {
    if (key.third == 0) {
      events.emplace_back(
          LocationEvent{{static_cast<uint32_t>(key.first), key.second}, decode_location(value)});
    }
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
