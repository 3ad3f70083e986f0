#pragma once

#include <absl/container/flat_hash_map.h>

#include "datapath/message_handler.h"
#include "datapath/transmitter.h"

namespace overlay::datapath {

class ControlHandler;

inline constexpr wire::MessageType kEchoRequest{20};
inline constexpr wire::MessageType kEchoReply{21};
/// From this port index on, an echo asks for its reply from every source port, because those that
/// work may differ between the directions. Indexes wrap at wire::kLaneCount.
inline constexpr uint8_t kFirstSweepingEchoIndex = 4;

/// An echo takes one format there and back, so its reply shows that the format's UDP port is open
/// in both directions. It changes no lease, path or fence.
class EchoHandler final : private MessageHandler {
 public:
  /// The time of the newest answered request, by peer and format.
  using Replies = absl::flat_hash_map<std::pair<wire::Ipv4Address, wire::Format>, protocol::Time>;

  EchoHandler(Context& context, Transmitter& transmitter, ControlHandler& control);

  void send_request(wire::Ipv4Address peer, wire::Format format, uint8_t port_index);
  /// The sender need not be in the tables.
  void handle_message(const InboundPacket& packet, const wire::ControlMessage& message);
  Replies take_replies() { return std::exchange(replies_, {}); }

 private:
  void on_message(Peer& /*peer*/, const InboundPacket& packet,
                  const wire::ControlMessage& message) override {
    handle_message(packet, message);
  }

  Context& context_;
  Transmitter& transmitter_;
  Replies replies_;
  /// By peer. NAT can choose a valid source port by chance, so each reply from an invalid one
  /// cancels a later reply.
  absl::flat_hash_map<wire::Ipv4Address, uint8_t> translated_counts_;
  /// The requests from all ports of a peer arrive together, and get one sweep.
  wire::Ipv4Address swept_peer_ = 0;
  protocol::Time swept_at_ = protocol::kDistantPast;
};

}  // namespace overlay::datapath
