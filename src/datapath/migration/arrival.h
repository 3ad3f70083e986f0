#pragma once

#include "datapath/migration/move_grants.h"
#include "datapath/migration/outgoing_routes.h"
#include "protocol/migration/transfer.h"

namespace overlay::datapath {

/// The new host's side of a move, from the guest's arrival until the old host is retired.
class Arrival {
 public:
  /// With a `missed_host`, it pulls once more from that retired host, and only the frames for the
  /// VM.
  Arrival(MoveContext& moves, Vm& vm, MoveGrants& grants, OutgoingRoutes& outgoing,
          wire::Ipv4Address missed_host = 0)
      : moves_(moves),
        vm_(vm),
        grants_(grants),
        outgoing_(outgoing),
        reader_(moves.make_id()),
        missed_host_(missed_host) {}

  bool is_repeated() const { return missed_host_ != 0; }
  /// True if the old host is retired, or a repeated pull has ended.
  bool is_finished() const;

  /// True if the frames that the old host had at the reader's request_sync() are in the port's
  /// queue.
  bool is_synced(uint64_t token) {
    return reader_.is_synced(token) && moves_.shared.is_applied(event_count_);
  }
  /// True if the old host has reported that it may still get frames from `source`.
  bool is_sending(wire::MacAddress source) const;
  void on_chunk(const wire::TransferChunk& chunk);
  void update_transfer();
  protocol::TransferReader& get_reader() { return reader_; }

 private:
  /// The VMs that may have sent `frame`. `sender` is 0 if the old host has not named it.
  std::vector<const Vm*> list_senders(const ValidatedFrame& frame, wire::MacAddress sender) const;
  /// True if newer frames of its flow may have been delivered, because its lane has been granted
  /// to one of `senders`.
  bool is_late(const ValidatedFrame& frame, std::span<const Vm* const> senders) const;
  /// True if the VM takes frames like `frame` directly from the unmanaged host of `sender`.
  bool has_direct_stream(const ValidatedFrame& frame, const Vm& sender) const;
  /// Returns false if the VM has got the pulled `frame`, or a newer one of its flow. Sets
  /// `has_flooded_copies` if it adds the frame to the BroadcastCopies.
  bool admit_frame(const ValidatedFrame& frame, wire::MacAddress sender_mac,
                   bool& has_flooded_copies);
  void apply_batch(const wire::TransferBatch& batch);
  /// True if the old host has nothing left, and gets nothing more, that a route waits for.
  bool is_complete() const;

  MoveContext& moves_;
  Vm& vm_;
  MoveGrants& grants_;
  OutgoingRoutes& outgoing_;
  protocol::TransferReader reader_;
  wire::Ipv4Address missed_host_;
  uint64_t version_ = vm_.placement.get_current().version;
  /// The guest's frames on this host are newer.
  protocol::Time arrived_at_ = moves_.engine.now;
  /// Grants wait for the events with the locations that the old host has passed on.
  uint64_t event_count_ = 0;
};

}  // namespace overlay::datapath
