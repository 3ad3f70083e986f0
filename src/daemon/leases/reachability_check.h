// Finds the peers with which a format does not pass, with one echo for each with which it does.
#pragma once

#include <set>

#include "daemon/membership/table_set.h"
#include "datapath/echo_handler.h"
#include "schema/host_api.pb.h"

namespace overlay::daemon {

/// `active_peers` are those with recent traffic.
std::vector<wire::Ipv4Address> select_echo_peers(
    const schema::ReachabilityCommand& command, const TableSet& tables,
    wire::Ipv4Address own_address, const std::set<wire::Ipv4Address>& active_peers = {});

class ReachabilityCheck {
 public:
  static constexpr protocol::Duration kStepInterval = std::chrono::milliseconds(10);
  using SendRequest = std::function<void(wire::Ipv4Address, wire::Format, uint8_t port_index)>;

  /// `command.format()` must be known.
  ReachabilityCheck(const schema::ReachabilityCommand& command,
                    std::span<const wire::Ipv4Address> peers, protocol::Time start_time);

  void run_step(const datapath::EchoHandler::Replies& replies, protocol::Time now,
                const SendRequest& send_request);
  bool is_finished() const { return pending_peers_.empty(); }
  const schema::ReachabilityResult& get_result() const { return result_; }

 private:
  struct PendingPeer {
    wire::Ipv4Address address;
    protocol::Time asked_at = protocol::kDistantPast;
    unsigned attempt_count = 0;
    bool is_awaited = false;
    wire::FormatSet answering_formats = 0;
  };

  void on_reply(protocol::Time request_time, protocol::Time now);
  /// Marks the requests that are lost, and not only late.
  void expire_requests(protocol::Time now);
  void send_attempt(const PendingPeer& peer, const SendRequest& send_request) const;

  wire::Format format_;
  bool is_urgent_;
  protocol::Time start_time_;
  /// Three times the slowest reply so far, up to a limit.
  protocol::Duration timeout_;
  /// A long queue exceeds that limit, and delays all replies.
  protocol::Duration smoothed_round_trip_{};
  /// When the newest request that was answered was sent, and when the last reply arrived.
  protocol::Time answered_until_ = protocol::kDistantPast;
  protocol::Time replied_at_;
  /// When a request last expired although no later one had been answered.
  protocol::Time expired_blindly_at_ = protocol::kDistantPast;
  /// How many peers may be awaited. A prompt reply raises it, and a late one lowers it.
  size_t window_size_;
  std::vector<PendingPeer> pending_peers_;
  schema::ReachabilityResult result_;
};

}  // namespace overlay::daemon
