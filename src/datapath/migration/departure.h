#pragma once

#include "datapath/migration/outgoing_routes.h"
#include "protocol/migration/transfer.h"

namespace overlay::datapath {

/// The old host's side of a move. It passes on what the guest left and what still arrives for it,
/// and reports what may yet follow.
class Departure {
 public:
  Departure(MoveContext& moves, Vm& vm, OutgoingRoutes& outgoing)
      : moves_(moves), vm_(vm), outgoing_(outgoing), writer_(moves.make_id()) {}

  void on_pull(const wire::MoveMessage& message);
  void update_transfer();
  /// The guest's unsent frames have been taken, so a later one would follow newer ones.
  bool has_started() const { return writer_.get_state().has_written(); }
  protocol::TransferWriter& get_writer() { return writer_; }

 private:
  void take_unsent_frames(wire::TransferBatch& batch);
  /// Reads the guest's last frames. Returns true while it, or an adopted port's shaper, has more,
  /// which must precede the first batch.
  bool is_waiting_for_port();
  void read_lease_holders();
  void write_status(wire::TransferStatus& status);
  /// True if `host` may have sent a frame for the VM that has yet to arrive.
  bool may_send(wire::Ipv4Address host) const;

  MoveContext& moves_;
  Vm& vm_;
  OutgoingRoutes& outgoing_;
  protocol::TransferWriter writer_;
  /// After these events, every worker knows of the departure and of the latest sync.
  std::optional<uint64_t> event_count_;
  /// When the frames under the leases from before the departure are gone. Host 0 stands for all.
  std::map<wire::Ipv4Address, protocol::Time> lease_end_times_;
  protocol::Time port_deadline_ = protocol::kNever;
  unsigned pull_attempt_ = 0;
  /// The reader_id of the pull that was last answered with the connections.
  std::optional<uint64_t> informed_reader_id_;
};

}  // namespace overlay::datapath
