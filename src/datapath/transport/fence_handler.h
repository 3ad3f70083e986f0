#pragma once

#include <deque>

#include "datapath/message_handler.h"
#include "datapath/tables.h"
#include "datapath/transport/fenced_frames.h"
#include "datapath/transport/offloaded_paths.h"
#include "datapath/transport/repair_receiver.h"

namespace overlay::datapath {

/// Answers fence requests, and passes the replies to their peer. A request waits until the uplink's
/// backlog is read, so that a fence discards no frame that has already arrived.
class FenceHandler final : public MessageHandler {
 public:
  FenceHandler(Context& context, Transmitter& transmitter, Uplink& uplink, Tables& tables,
               protocol::Responder& responder, FencedFrames& fenced_frames,
               RepairReceiver& repair_receiver, EngineObserver& observer);

  void on_message(Peer& peer, const InboundPacket& packet,
                  const wire::ControlMessage& message) override;
  /// When answer_requests() has work.
  protocol::Time get_deadline() const;
  /// Call once every packet that the uplink has returned has been processed.
  void answer_requests();

 private:
  struct Request {
    wire::Ipv4Address source;
    wire::ControlMessage message;
    uint64_t backlog_token;
  };

  /// True if this worker receives the packets of `worker` on the host `source`.
  bool is_receiver_of(wire::Ipv4Address source, uint32_t worker) const;
  /// Takes the paths of `request` from the classifier. Returns true once its counts are final.
  bool withhold_paths(Peer& peer, const wire::ControlMessage& request);
  /// Calls `visit` for each worker of `peer` that `request` is about.
  void visit_offloaded_paths(Peer& peer, const wire::ControlMessage& request,
                             const std::function<void(OffloadedPaths&)>& visit);
  void answer_request(Peer& peer, const wire::ControlMessage& request);
  void fence_paths(Peer& peer, wire::ControlMessage request, protocol::PathSet refused_paths);
  void fence_earlier_mappings(Peer& peer, const wire::ControlMessage& request);

  Context& context_;
  Transmitter& transmitter_;
  Uplink& uplink_;
  Tables& tables_;
  protocol::Responder& responder_;
  FencedFrames& fenced_frames_;
  RepairReceiver& repair_receiver_;
  EngineObserver& observer_;
  std::deque<Request> requests_;
  /// Their backlog is read, and they wait for the classifier.
  std::deque<Request> revoking_requests_;
  protocol::Time revocation_check_at_ = protocol::kNever;
};

}  // namespace overlay::datapath
