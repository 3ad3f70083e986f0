#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "datapath/echo_handler.h"
#include "datapath/leases/lease_releases.h"
#include "datapath/membership/revision_verifier.h"
#include "datapath/message_handler.h"
#include "datapath/migration/moves.h"
#include "datapath/sender_limits.h"
#include "datapath/transport/fence_handler.h"
#include "datapath/transport/repair_receiver.h"

namespace overlay::datapath {

/// Authenticates control messages and ICMP errors, passes replies to their peer and answers
/// requests.
class ControlHandler {
 public:
  ControlHandler(Context& context, Transmitter& transmitter, Uplink& uplink, Tables& tables,
                 Moves& moves, protocol::Responder& responder, FencedFrames& fenced_frames,
                 RepairReceiver& repair_receiver, EngineObserver& observer);

  /// Passes the messages of the payload type `type` to `handler`, which must outlive this object.
  void register_handler(wire::MessageType type, MessageRole role, MessageHandler& handler);

  EchoHandler& get_echo_handler() { return echo_handler_; }
  RevisionVerifier& get_witnesses() { return witnesses_; }
  LeaseReleases& get_lease_releases() { return lease_releases_; }
  SenderLimits& get_sender_limits() { return sender_limits_; }

  /// Call once every frame that arrived before `packet` has been delivered.
  void handle_packet(const InboundPacket& packet, wire::Bytes frame);
  void handle_error(const UplinkError& error);

  /// Answers requests and closes formats that waited for the uplink's backlog. Call once every
  /// packet that the uplink has returned has been processed.
  void run_deferred();
  /// When run_deferred() next has work. While that is now, the uplink must be polled.
  protocol::Time get_deadline() const;

 private:
  /// The fields that a request shares with its retransmissions.
  using RequestKey =
      std::tuple<wire::Ipv4Address, uint64_t, wire::MessageType, wire::Format, wire::Format>;

  struct DeferredRequest {
    wire::Ipv4Address source;
    wire::ControlMessage request;
    protocol::Time arrived_at;
    uint64_t backlog_token;
    /// The tenant frames that the worker had received by then.
    uint64_t received_count;

    RequestKey get_key() const {
      return {source, request.incarnation, request.type, request.format, request.reply_format};
    }
  };

  struct Registration {
    MessageRole role = MessageRole::kRequest;
    MessageHandler* handler = nullptr;
  };

  struct BacklogMark {
    protocol::Time time;
    uint64_t backlog_token;
    /// Only in `requested_reads_`: the peer whose lease request waits.
    wire::Ipv4Address source = 0;
  };

  MessageRole get_role(wire::MessageType type) const;
  /// True if `reply` answers a request of this process, or of one that handed over to it.
  bool is_own_reply(const wire::ControlMessage& reply) const;
  /// For an echo whose sender the tables lack. It leaves no state for that host.
  void handle_echo(const InboundPacket& packet, wire::ControlMessage message);
  void handle_request(Peer& peer, const InboundPacket& packet, const wire::ControlMessage& request);
  void defer_request(DeferredRequest deferred);
  /// True if a much later retransmission waits too, as after a pause of this process.
  bool is_superseded(const DeferredRequest& deferred) const;
  /// Until this time, any worker may have received frames that precede `request` and have no
  /// recorded lease: from the peer's kernel, or from its earlier mapping across this host's reboot.
  protocol::Time get_unrecorded_frames_end(const Peer& peer,
                                           const wire::ControlMessage& request) const;
  /// Holds a lease request until all workers have read their backlogs.
  void handle_request_after_take_over(const InboundPacket& packet, DeferredRequest request);
  /// Defers the requests whose wait for the other workers has ended.
  void release_take_over_requests();
  bool have_all_workers_read(protocol::Time time) const;
  bool is_backlog_read(uint64_t token) const;
  /// Since the previous call.
  bool has_uplink_overflowed();
  /// Tells the other workers that this one has read every packet that arrived before `time`.
  void publish_read_time(protocol::Time time) const;

  Context& context_;
  Transmitter& transmitter_;
  Uplink& uplink_;
  Tables& tables_;
  Moves& moves_;
  protocol::Responder& responder_;
  FencedFrames& fenced_frames_;
  RepairReceiver& repair_receiver_;
  EngineObserver& observer_;
  /// By message type.
  std::array<Registration, 256> registrations_;
  EchoHandler echo_handler_{context_, transmitter_, *this};
  RevisionVerifier witnesses_{context_, context_.config, tables_, *this};
  LeaseReleases lease_releases_{context_, tables_, responder_, *this};
  SenderLimits sender_limits_{context_, context_.counters, transmitter_, uplink_, *this};
  FenceHandler fences_{context_,   transmitter_,   uplink_,          tables_,
                       responder_, fenced_frames_, repair_receiver_, observer_};
  std::deque<DeferredRequest> deferred_requests_;
  /// The newest request time of each key that has joined a non-empty `deferred_requests_`.
  absl::flat_hash_map<RequestKey, protocol::Time> newest_request_times_;
  std::deque<DeferredRequest> take_over_requests_;
  /// Backlogs that another worker waits for.
  std::deque<BacklogMark> requested_reads_;
  protocol::Time take_over_check_at_ = protocol::kNever;
  std::optional<BacklogMark> deferred_close_;
  uint64_t uplink_overflow_count_ = 0;
};

}  // namespace overlay::datapath
