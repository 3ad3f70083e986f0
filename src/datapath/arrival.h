#pragma once

#include "datapath/incoming_routes.h"
#include "datapath/outgoing_routes.h"

namespace overlay::datapath {

/// The new host's side of a move, from the guest's arrival until the old host is retired.
class Arrival {
 public:
  Arrival(MoveContext& moves, Vm& vm, IncomingRoutes& incoming, OutgoingRoutes& outgoing);
  ~Arrival() { release_unsent_frames(); }

  void on_chunk(const wire::TransferChunk& chunk);
  void update_transfer();
  const protocol::TransferReader& get_reader() const { return reader_; }

  void save(state::MovingPort& saved, HeldFrameCodec& codec) const;
  void restore(const state::MovingPort& saved, HeldFrameCodec& codec);

 private:
  void save_position();
  void apply_record(const wire::TransferRecord& record);
  void receive_frame(const std::string& bytes, bool is_signal);
  /// Puts the frames that the old host had not sent before those that wait here.
  void release_unsent_frames();
  void retire_old_host();

  MoveContext& moves_;
  Vm& vm_;
  IncomingRoutes& incoming_;
  OutgoingRoutes& outgoing_;
  protocol::TransferReader reader_;
  std::string recorded_position_;
  HoldQueue unsent_frames_;
};

}  // namespace overlay::datapath
