#pragma once

#include <deque>

#include "datapath/moves.h"

namespace overlay::datapath {

/// Authenticates control messages and ICMP errors, passes replies to their peer and answers
/// requests.
class ControlHandler {
 public:
  ControlHandler(Context& context, Transmitter& transmitter, Uplink& uplink, Tables& tables,
                 Moves& moves, protocol::Responder& responder, EngineObserver& observer);

  /// Call once every frame that arrived before `packet` has been delivered.
  void handle_packet(const InboundPacket& packet, wire::Bytes frame);
  void handle_error(const UplinkError& error);

  /// Answers requests and closes formats that waited for the uplink's backlog. Call once every
  /// packet that the uplink has returned has been processed.
  void run_deferred();
  /// When run_deferred() next has work. While that is now, the uplink must be polled.
  protocol::Time get_deadline() const;

 private:
  struct DeferredRequest {
    wire::Ipv4Address source;
    wire::ControlMessage request;
    protocol::Time arrived_at;
    uint64_t backlog_token;
  };

  struct BacklogMark {
    protocol::Time time;
    uint64_t backlog_token;
  };

  void handle_request(Peer& peer, const InboundPacket& packet, const wire::ControlMessage& request);
  void handle_move_flush(Peer& peer, const InboundPacket& packet,
                         const wire::ControlMessage& request);
  bool is_backlog_read(uint64_t token) const;
  /// Tells the moves of every worker how far this one has read.
  void publish_read_time();
  protocol::Time get_read_check_time() const;

  Context& context_;
  Transmitter& transmitter_;
  Uplink& uplink_;
  Tables& tables_;
  Moves& moves_;
  protocol::Responder& responder_;
  EngineObserver& observer_;
  std::deque<DeferredRequest> deferred_requests_;
  std::optional<BacklogMark> deferred_close_;
  std::optional<BacklogMark> read_check_;
};

}  // namespace overlay::datapath
