#pragma once

#include <absl/container/flat_hash_map.h>

#include "datapath/message_handler.h"
#include "datapath/transmitter.h"

namespace overlay::datapath {

class ControlHandler;

inline constexpr wire::MessageType kEchoRequest{20};
inline constexpr wire::MessageType kEchoReply{21};
inline constexpr wire::MessageType kReadBarrierRequest{22};
inline constexpr wire::MessageType kReadBarrierReply{23};

/// An echo takes one format there and back, so its reply shows that the format's UDP port is open
/// in both directions. It changes no lease, path or fence.
///
/// A read barrier is an echo that the peer answers once all its workers have read the packets that
/// preceded it. It orders frames that have no lane, when a host changes its owner.
class EchoHandler final : private MessageHandler {
 public:
  /// The time of the newest answered request, by peer and format.
  using Replies = absl::flat_hash_map<std::pair<wire::Ipv4Address, wire::Format>, protocol::Time>;
  /// Calls its argument on this worker, once every worker has read its uplink's present backlog.
  using BacklogWaiter = std::function<void(std::function<void()>)>;

  EchoHandler(Context& context, Transmitter& transmitter, ControlHandler& control);

  void send_request(wire::Ipv4Address peer, wire::Format format, uint8_t port_index);
  Replies take_replies() { return std::exchange(replies_, {}); }

  /// Without a waiter, read barriers get no reply.
  void set_backlog_waiter(BacklogWaiter waiter) { backlog_waiter_ = std::move(waiter); }
  /// Sends it in every format, because the peer's kernel may have the VXLAN port.
  void send_read_barrier(wire::Ipv4Address peer, uint8_t port_index);
  /// True if `peer` has answered a read barrier that was sent at or after `time`.
  bool has_passed_read_barrier(wire::Ipv4Address peer, protocol::Time time) const;

 private:
  void add_request(wire::MessageType type, wire::Ipv4Address peer, wire::Format format,
                   uint8_t port_index);
  void on_message(Peer& peer, const InboundPacket& packet,
                  const wire::ControlMessage& message) override;

  Context& context_;
  Transmitter& transmitter_;
  Replies replies_;
  BacklogWaiter backlog_waiter_;
  /// By peer: the time of the newest answered read barrier.
  absl::flat_hash_map<wire::Ipv4Address, protocol::Time> barrier_times_;
};

}  // namespace overlay::datapath
