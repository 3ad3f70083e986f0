#pragma once

#include <set>

#include "datapath/outgoing_routes.h"

namespace overlay::datapath {

/// The old host's side of a move. It logs what the guest left and what still arrives for it, and
/// ends the log once no route needs this host.
class Departure {
 public:
  Departure(MoveContext& moves, Vm& vm, OutgoingRoutes& outgoing);

  void on_message(const wire::MoveMessage& message);
  void update_transfer();
  /// The guest's unsent frames are in the log, so a later one would follow newer ones.
  bool has_started() const { return log_.get_session().has_value(); }

  void save(state::MovingPort& saved) const { *saved.mutable_log() = log_.get_state(); }
  void restore(const state::MovingPort& saved) { log_ = protocol::TransferLog(saved.log()); }

 private:
  /// A record that follows the frames that any worker had read at `sequence`.
  struct PendingRecord {
    uint64_t sequence;
    wire::TransferRecord record;
  };

  /// Progress that the new host must be told again after its restart.
  struct Session {
    protocol::Time started_at;
    protocol::MoveTimer drain_timer;
    /// By host.
    std::map<wire::Ipv4Address, Flush> flushes = {};
    /// By destination.
    std::map<wire::MacAddress, wire::LaneSet> reported_lanes = {};
    bool is_drained = false;
    bool has_ended = false;
  };

  void log_locations();
  void log_unsent_frames();
  void log_received_frames();
  void log_drains(Session& session);
  /// Returns true, and closes the gate, once no frame for the VM can reach this host any more.
  bool close_gate();

  MoveContext& moves_;
  Vm& vm_;
  OutgoingRoutes& outgoing_;
  protocol::TransferLog log_;
  std::optional<Session> session_;
  std::deque<PendingRecord> pending_records_;
  /// The sources that send nothing more to this host.
  std::set<wire::MacAddress> switched_sources_;
  unsigned pull_attempt_ = 0;
};

}  // namespace overlay::datapath
