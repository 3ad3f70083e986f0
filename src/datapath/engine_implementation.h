#pragma once

#include "datapath/pipeline.h"

namespace overlay::datapath {

/// The pipeline, and what spans it: the assignment, the port identifiers and the engine's timers.
class Engine::Implementation {
 public:
  Implementation(EngineConfig config, Clock& clock, Uplink& uplink, EngineObserver& observer);

  Pipeline& begin_operation() {
    pipeline.context.update_time();
    return pipeline;
  }
  void complete_operation();
  void schedule_expiry();

  void apply_assignment(const schema::Assignment& new_assignment, bool is_from_controller);
  void check_assignment();
  /// Returns true once the frames that the assignment forbids have left the underlay.
  bool drain_forbidden_frames();
  /// Formats that are in flight, that have unconfirmed frames, or that a lease still permits.
  wire::FormatSet get_recent_formats() const;

  Pipeline pipeline;
  schema::Assignment assignment;
  bool is_in_effect = false;
  protocol::Time assignment_check_at = protocol::kNever;
  protocol::Time expiry_at = protocol::kNever;
  /// Of a read_backlog() that has not finished.
  std::optional<uint64_t> backlog_token;
  /// By PortId. Null where an identifier is free.
  std::vector<LocalPort*> attached_ports;
};

}  // namespace overlay::datapath
