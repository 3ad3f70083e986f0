#pragma once

#include "datapath/transport/offload.h"
#include "protocol/leases/responder.h"

namespace overlay::datapath {

/// The paths from one worker of a peer on which a classifier may deliver frames. The state is in
/// protocol::InboundWorker, so an object lasts for one operation.
class OffloadedPaths {
 public:
  /// With a null `offload`, no method does anything.
  OffloadedPaths(ReceiveOffload* offload, protocol::InboundPeer& peer, uint8_t worker_index,
                 protocol::Time now);

  /// Adds the classifier's deliveries to the worker's. Call before a report.
  void collect_deliveries();
  /// Continues the worker's receipts in `reply` with the classifier's. Call after
  /// collect_deliveries().
  void add_receipts(const wire::ControlMessage& request, wire::ControlMessage& reply);
  /// Grants the paths that are open, not fenced and not withheld, if their sender reads counts.
  void update_grants(const protocol::Responder& responder);
  /// Takes `paths` from the classifier until release_paths(). Returns true once it can deliver no
  /// further frame of them.
  bool withhold_paths(protocol::PathSet paths);
  void release_paths(const protocol::Responder& responder);

 private:
  ReceiveOffload* offload_;
  protocol::InboundPeer& peer_;
  uint8_t worker_index_;
  protocol::Time now_;
  /// Null without a classifier.
  protocol::InboundWorker* worker_ = nullptr;
};

}  // namespace overlay::datapath
