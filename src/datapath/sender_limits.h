// All tenants share a worker's receive queue, and the device drops any packet once it is full. A
// worker that cannot read as fast as packets arrive therefore has the excess dropped by its
// senders.
//
// It divides three quarters of its read rate among networks, and each network's share among its
// sources (max-min fairness), and sends each source above its share a limit. The backlog of a
// pause says nothing about the read rate, so nobody is limited until it has been read.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <optional>

#include "datapath/message_handler.h"
#include "datapath/transmitter.h"

namespace overlay::datapath {

class ControlHandler;
struct Vm;

/// A further reply to the sender's latest lease request. Its payload has the VNI (4 bytes), the
/// source's MAC address (8) and the frames per second (4).
inline constexpr wire::MessageType kSenderLimit{23};

class SenderLimits final : private MessageHandler {
 public:
  SenderLimits(EngineTime& time, Counters& counters, Transmitter& transmitter, Uplink& uplink,
               ControlHandler& control);

  void on_lease_request(wire::Ipv4Address host, const wire::ControlMessage& request);
  /// True if count_frame() must be called for each tenant packet.
  bool is_measuring() const { return is_measuring_; }
  /// `source` is null unless the frame has a VM's primary source address.
  void count_frame(const InboundPacket& packet, uint32_t vni, const Vm* source);
  /// Follows each batch from the uplink.
  void finish_batch(size_t packet_count);

  /// False if a frame that `source` sends from `address` exceeds a limit of `peer`. It is then
  /// counted as dropped.
  bool admit_frame(const Peer& peer, const Vm& source, wire::MacAddress address) {
    return limits_.empty() || check_limit(peer, source, address);
  }
  /// True if `peer` limits the frames from the primary address of `source`.
  bool has_limit(wire::Ipv4Address peer, VmKey source) const {
    return !limits_.empty() && has_current_limit(peer, source);
  }

  /// Called with the arguments for which has_limit() has become true.
  std::function<void(wire::Ipv4Address, VmKey)> on_limit;

 private:
  /// A host and the index of one of its workers.
  using WorkerKey = std::pair<wire::Ipv4Address, uint8_t>;
  /// The MAC address is 0 for all further addresses together.
  using SourceKey = std::pair<WorkerKey, wire::MacAddress>;

  struct Limit {
    double frames_per_second;
    double token_count;
    protocol::Time received_at;
    protocol::Time refilled_at;
  };

  void on_message(Peer& peer, const InboundPacket& packet,
                  const wire::ControlMessage& message) override;
  bool check_limit(const Peer& peer, const Vm& source, wire::MacAddress address);
  bool has_current_limit(wire::Ipv4Address peer, VmKey source) const;
  void send_limits();
  void decay_measurement();

  EngineTime& time_;
  Counters& counters_;
  Transmitter& transmitter_;
  Uplink& uplink_;
  /// The next limit for each worker that has requested a lease, without its payload.
  absl::flat_hash_map<WorkerKey, wire::ControlMessage> replies_;
  size_t window_packet_count_ = 0;
  bool is_measuring_ = false;
  /// By VNI and source: the frames read in `measured_time_`. Both decay after each window.
  absl::btree_map<uint32_t, absl::btree_map<SourceKey, double>> frame_counts_;
  protocol::Duration measured_time_{};
  protocol::Time last_batch_time_;
  bool has_paused_in_window_ = false;
  std::optional<uint64_t> pause_backlog_token_;
  protocol::Time last_sent_time_ = protocol::kDistantPast;
  /// Those that this worker obeys, by peer, VNI and MAC address.
  absl::flat_hash_map<std::tuple<wire::Ipv4Address, uint32_t, wire::MacAddress>, Limit> limits_;
  protocol::Time last_received_time_ = protocol::kDistantPast;
};

}  // namespace overlay::datapath
