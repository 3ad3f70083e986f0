#pragma once

#include <functional>
#include <map>
#include <set>

#include "datapath/tables.h"

namespace overlay::datapath {

/// Decides what happens to a tenant frame that arrives on a fenced path.
///
/// Between managed hosts it is discarded. A hand-back ends the fences at their expiry, after which
/// peers send without a lease. This host's tables may have missed a hand-back, so a frame that
/// arrives after the expiry is held, and the sender's next lease request says which case applies.
class FencedFrames {
 public:
  /// `receive_packet` handles a held packet as if it had just arrived.
  FencedFrames(Context& context, Uplink& uplink, Tables& tables, protocol::Responder& responder,
               std::function<void(const InboundPacket&)> receive_packet);

  /// Returns true if the fence has ended. Otherwise the packet is held, or counted as dropped.
  bool admit_frame(Peer& peer, const InboundPacket& packet, const wire::TunnelHeader& header);
  /// Call these three before the request is answered, because its reply may tell the sender that
  /// the held frames will never be delivered.
  void on_marker(Peer& peer, const wire::ControlMessage& marker);
  void on_fence_request(Peer& peer, const wire::ControlMessage& request);
  /// Call between batches. Returns false if the sender must repeat the request with a new cookie.
  bool admit_lease_request(Peer& peer, const wire::ControlMessage& request);
  /// Call after each change of the tables.
  void follow_tables();

  /// Call once every packet that the uplink has returned has been processed.
  void run_timers();
  protocol::Time get_deadline() const;

  void save(state::Engine& saved) const;
  void restore(const state::Engine& saved);

 private:
  /// A peer's address and worker index.
  using Sender = std::pair<wire::Ipv4Address, uint8_t>;

  struct BacklogMark {
    protocol::Time time;
    uint64_t backlog_token;
  };

  /// True if either host is unmanaged, so that no marker may come to lift a fence.
  bool do_fences_expire(const Peer& peer) const;
  void schedule_expiry(protocol::Time expiry);
  void schedule_recorded_expiries();
  void hold_packet(state::FencedPacket packet);
  std::vector<state::FencedPacket> take_packets(Sender sender);
  /// Ends the expired fences of the peer's `worker`, and delivers its held frames.
  void release_frames(Peer& peer, uint8_t worker);
  void discard_held_frames(Peer& peer, uint8_t worker);
  void discard_frame(Peer& peer, uint16_t source_port);
  void send_notices(Peer& peer, uint8_t worker, uint8_t port_index);
  void poll_senders();

  Context& context_;
  Uplink& uplink_;
  Tables& tables_;
  protocol::Responder& responder_;
  std::function<void(const InboundPacket&)> receive_packet_;
  /// In arrival order. No vector is empty.
  std::map<Sender, std::vector<state::FencedPacket>> held_packets_;
  size_t held_bytes_ = 0;
  protocol::Time poll_at_ = protocol::kNever;
  uint8_t poll_count_ = 0;
  /// The times that Context::uplink_read_until has to pass.
  std::set<protocol::Time> expiries_;
  std::optional<BacklogMark> backlog_mark_;
};

}  // namespace overlay::datapath
