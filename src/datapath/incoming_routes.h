#pragma once

#include "datapath/move_context.h"

namespace overlay::datapath {

/// Grants the routes to one local port, and prompts the senders that have not asked. For a port
/// that has just arrived, the prompt is what tells them of the move.
class IncomingRoutes {
 public:
  IncomingRoutes(MoveContext& moves, const Vm& destination)
      : moves_(moves), destination_(destination) {}

  void follow_tables() { prompt_timer_ = protocol::MoveTimer(); }
  void on_request(const wire::MoveMessage& message);
  /// The frames that the previous host had when it got that sync request are in the port's queue.
  void on_synced(const wire::TransferRecord::Synced& synced);
  void update_routes();
  bool are_all_granted() const { return list_ungranted_sources().empty(); }

 private:
  struct PendingRequest {
    wire::MoveMessage message;
    int64_t sync_id = 0;
    /// The grant waits for the locations that came with the sync.
    std::optional<uint64_t> synced_sequence;
  };

  /// Null if the locations in `request` are not this worker's.
  const Vm* find_source(const wire::MoveMessage& request) const;
  bool needs_sync(wire::MacAddress source) const;
  void grant_route(const wire::MoveMessage& request);
  std::vector<const Vm*> list_ungranted_sources() const;

  MoveContext& moves_;
  const Vm& destination_;
  /// By source, its distinct requests in order of arrival.
  std::map<wire::MacAddress, std::vector<PendingRequest>> pending_requests_;
  protocol::MoveTimer prompt_timer_;
  bool has_ungranted_sources_ = false;
};

}  // namespace overlay::datapath
