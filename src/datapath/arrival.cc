#include "datapath/arrival.h"

#include "datapath/held_frame_codec.h"
#include "wire/directed_copy.h"

namespace overlay::datapath {
namespace {

std::optional<ValidatedFrame> parse_frame(const std::string& bytes) {
  if (bytes.size() < wire::kEthernetHeaderSize || bytes.size() > wire::kMaxFrameSize) {
    return std::nullopt;
  }
  return ValidatedFrame::from_bytes({reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()});
}

}  // namespace

Arrival::Arrival(MoveContext& moves, Vm& vm, IncomingRoutes& incoming, OutgoingRoutes& outgoing)
    : moves_(moves),
      vm_(vm),
      incoming_(incoming),
      outgoing_(outgoing),
      reader_(moves.engine.config.incarnation + protocol::write_time(moves.engine.now),
              read_position(*moves.engine.config.runtime_record, vm.key,
                            vm.placement.get_current().epoch),
              moves.restore_timer(vm, MoveWait::kPull)) {}

void Arrival::save_position() {
  std::string position = reader_.get_position().SerializeAsString();
  if (position != recorded_position_) {
    recorded_position_ = std::move(position);
    record_position(*moves_.engine.config.runtime_record, vm_.key,
                    vm_.placement.get_current().epoch, reader_.get_position());
  }
}

void Arrival::on_chunk(const wire::TransferChunk& chunk) {
  const std::vector<wire::TransferRecord> records = reader_.on_chunk(chunk);
  save_position();
  for (const wire::TransferRecord& record : records) {
    apply_record(record);
  }
  moves_.ports.flush();
}

void Arrival::apply_record(const wire::TransferRecord& record) {
  switch (record.kind_case()) {
    case wire::TransferRecord::kLocations:
      for (const wire::VmLocation& location : record.locations().locations()) {
        moves_.publish_location(vm_.key.vni, location);
      }
      return;
    case wire::TransferRecord::kReceivedFrame:
      return receive_frame(record.received_frame(), /*is_signal=*/false);
    case wire::TransferRecord::kSignal:
      return receive_frame(record.signal(), /*is_signal=*/true);
    case wire::TransferRecord::kUnsentFrame:
      if (const std::optional<ValidatedFrame> frame = parse_frame(record.unsent_frame())) {
        HoldPool& pool = moves_.engine.hold_pool;
        pool.push(unsent_frames_,
                  pool.allocate(*frame, vm_.encapsulation, vm_.key, moves_.engine.now));
      }
      return;
    case wire::TransferRecord::kSynced:
      return incoming_.on_synced(record.synced());
    case wire::TransferRecord::kDrains:
      return release_unsent_frames();
    case wire::TransferRecord::kEnd:
      return retire_old_host();
    case wire::TransferRecord::KIND_NOT_SET:
      return;
  }
}

void Arrival::receive_frame(const std::string& bytes, bool is_signal) {
  const std::optional<ValidatedFrame> frame = parse_frame(bytes);
  if (!frame) {
    return;
  }
  const protocol::Grant* grant = moves_.find_grant(vm_, frame->source);
  if (!is_signal && grant != nullptr && grant->is_cut) {
    ++moves_.engine.counters[kDropLateAfterMove];
    return;
  }
  moves_.ports.deliver(*vm_.port, moves_.ports.copy_frame(*frame));
}

void Arrival::release_unsent_frames() {
  if (!unsent_frames_.empty()) {
    moves_.engine.hold_pool.append_frames(moves_.released, unsent_frames_);
    outgoing_.take_frames(moves_.released);
  }
}

void Arrival::retire_old_host() {
  protocol::Location location = vm_.placement.get_current();
  location.previous_host = 0;
  moves_.publish_location(vm_.key.vni, location.to_message(vm_.key.mac));
}

void Arrival::update_transfer() {
  save_position();
  moves_.record_timer(vm_, MoveWait::kPull, reader_.get_timer().get_waited());
  if (auto request = reader_.poll_request(moves_.engine.now)) {
    wire::MoveMessage message = make_move_message(vm_, nullptr, reader_.get_timer().get_attempt());
    *message.mutable_pull_request() = std::move(*request);
    moves_.send_message(vm_.placement.get_current().previous_host, std::move(message));
  }
  if (reader_.get_timer().has_timed_out()) {
    retire_old_host();
  }
  moves_.schedule_update(reader_.get_timer().get_deadline());
}

void Arrival::save(state::MovingPort& saved, HeldFrameCodec& codec) const {
  *saved.mutable_reader() = reader_.get_state();
  codec.save(unsent_frames_, *saved.mutable_unsent_frames());
}

void Arrival::restore(const state::MovingPort& saved, HeldFrameCodec& codec) {
  reader_ = protocol::TransferReader(saved.reader(), moves_.restore_timer(vm_, MoveWait::kPull));
  codec.restore(saved.unsent_frames(), unsent_frames_);
}

}  // namespace overlay::datapath
