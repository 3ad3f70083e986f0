#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <functional>
#include <map>

#include "datapath/crash_log.h"
#include "datapath/message_handler.h"
#include "datapath/rate_limiter.h"
#include "datapath/tables.h"

namespace overlay::datapath {

/// Holds the frames and markers that follow a gap in a path's sequence numbers, and asks their
/// sender for the missing frames. To the rest of the engine, the path is only slower meanwhile.
///
/// The sender ends each retransmission with a message on the same path. Frames that are still
/// missing then are skipped, so one that the path always drops delays the others by one round trip.
/// Until such a message confirms the gap, the numbers may be those of two processes, so only the
/// order of arrival is certain.
class ReorderBuffer final : public MessageHandler {
 public:
  /// Handles at most kBatchSize packets as if they had just arrived.
  using PacketHandler = std::function<void(std::span<const InboundPacket>)>;

  ReorderBuffer(Context& context, Transmitter& transmitter, Uplink& uplink, Tables& tables,
                PacketHandler handle_packets);

  /// Returns false if the tenant packet is held or redundant. `source` is the VM with the source
  /// address of `frame`, or null.
  [[gnu::always_inline]] bool admit_frame(const InboundPacket& packet, wire::Bytes frame,
                                          const Vm* source) {
    const uint16_t field = wire::has_format(context_.numbered_formats, packet.format)
                               ? wire::load_sequence_field(packet.payload.data())
                               : wire::kNoSequenceNumber;
    if ((field == wire::kNoSequenceNumber && gaps_.empty()) || is_releasing_ ||
        !wire::is_lane_port(packet.source_port)) {
      return true;
    }
    Peer* peer = source != nullptr && source->host == packet.source && source->peer != nullptr
                     ? source->peer
                     : tables_.find_peer(packet.source);
    if (peer == nullptr) [[unlikely]] {
      return true;
    }
    uint16_t& next_number = get_next_number(*peer, get_key(packet));
    if (field == next_number && !retransmitted_numbers_[next_number] &&
        (gaps_.empty() || !gaps_.contains(get_key(packet)))) [[likely]] {
      next_number = wire::advance_sequence_number(next_number);
      return true;
    }
    return admit_unexpected_frame(*peer, packet, frame, field);
  }
  /// Returns false if the marker or probe is held. It opens no gap in a closed format, whose frames
  /// the sender must repeat in another.
  bool admit_marker(Peer& peer, const InboundPacket& packet, const wire::ControlMessage& marker,
                    bool is_format_open);

  /// Takes protocol::kRetransmissionRequest, kRetransmissionSegment and kRetransmissionEnd.
  void on_message(Peer& peer, const InboundPacket& packet,
                  const wire::ControlMessage& message) override;

  /// Releases packets and sends requests. Call after each batch.
  void run_timers();
  /// Releases the packets in `formats` from `source`, or from all peers. Call it between batches,
  /// before anything that requires the uplink's backlog to be delivered.
  void abandon_gaps(std::optional<wire::Ipv4Address> source,
                    wire::FormatSet formats = wire::kAllFormats);
  /// The same for those of the `paths` of a peer's worker on which nothing has just arrived.
  /// Returns the others that have a gap. They work, and must not be fenced while they hold packets.
  protocol::PathSet abandon_silent_gaps(Peer& peer, uint8_t worker_index, protocol::PathSet paths);
  /// Call between batches, before `request` is answered.
  void on_lease_request(Peer& peer, const wire::ControlMessage& request);
  protocol::Time get_deadline() const { return deadline_; }

  void save(state::Engine& saved) const;
  void restore(const state::Engine& saved);
  /// Discards the late original of a frame that a crashed process has delivered.
  void restore_retransmission(const CrashLog::Retransmission& frame);

 private:
  /// A peer's address, its source port and the format.
  using PathKey = std::tuple<wire::Ipv4Address, uint16_t, wire::Format>;
  /// Adds the frame's sequence number and hash.
  using FrameKey = std::tuple<PathKey, uint16_t, uint32_t>;
  /// A peer's address, and the path and `gap_id` of its request.
  using RequestKey = std::tuple<wire::Ipv4Address, uint32_t, int64_t>;

  /// Until `expires_at`, a request that begins within these frames is ignored.
  struct Answer {
    protocol::Time expires_at;
    uint32_t first_number;
    uint32_t frame_count;
  };

  /// Positions count a path's frames since its gap opened, and do not wrap.
  struct Gap {
    /// Also identifies the gap in messages.
    protocol::Time opened_at;
    /// The position of the path's next sequence number.
    uint32_t next_position = 0;
    /// Frames before this position are no longer awaited.
    uint32_t skipped_until = 0;
    /// By twice the position, plus 1 for a frame, which follows the markers with its number.
    std::multimap<uint32_t, state::HeldPacket> packets = {};
    /// The segments so far of one retransmitted packet.
    std::vector<uint8_t> partial_payload = {};
    protocol::Time last_arrival = protocol::kDistantPast;
    protocol::Time request_at = protocol::kDistantPast;
    /// When to request the frames from `further_position` on, which were lost in the open gap.
    protocol::Time further_request_at = protocol::kNever;
    uint32_t further_position = 0;
    unsigned request_count = 0;
    bool is_confirmed = false;
  };

  static PathKey get_key(const InboundPacket& packet) {
    return {packet.source, packet.source_port, packet.format};
  }
  static protocol::PathId get_path(const PathKey& key) {
    return protocol::make_path_id(std::get<2>(key), std::get<1>(key) - wire::kFirstLanePort);
  }
  static uint8_t get_worker_index(const PathKey& key) {
    return (std::get<1>(key) - wire::kFirstLanePort) / wire::kLaneCount;
  }
  protocol::InboundWorker& get_worker(Peer& peer, const PathKey& key) {
    return peer.get_inbound().get_worker(get_worker_index(key), context_.now);
  }
  uint16_t& get_next_number(Peer& peer, const PathKey& key) {
    return get_worker(peer, key).next_numbers[get_path(key)];
  }

  bool admit_unexpected_frame(Peer& peer, const InboundPacket& packet, wire::Bytes frame,
                              uint16_t field);
  /// `held` describes the packet, and gets its contents if it has to wait.
  bool admit_packet(Peer& peer, const InboundPacket& packet, state::HeldPacket held);
  /// False if waiting is of no use, or would add to an overload. The packet is `distance` numbers
  /// ahead of the next one.
  bool may_hold(Peer& peer, const PathKey& key, uint16_t distance);
  void record_retransmission(const FrameKey& frame_key, protocol::Time received_at);
  void prune_retransmissions();
  /// Updates `overflowed_at_`. It can take a system call.
  void check_overflow();
  /// Moves the packets that no longer wait for a frame to `released_packets_`.
  void advance_gap(Gap& gap, uint16_t& next_number);
  void abandon_gap(Gap& gap, uint16_t& next_number);
  /// When a gap that has packets is skipped.
  protocol::Time get_expiry(const Gap& gap, const protocol::InboundWorker& worker) const;
  void release_packets();
  /// Lists the missing frames from `position` on.
  paths::Retransmission make_request(Peer& peer, const PathKey& key, const Gap& gap,
                                     uint32_t position);
  void transmit_request(Peer& peer, const PathKey& key, const paths::Retransmission& request,
                        unsigned attempt);
  void send_request(Peer& peer, const PathKey& key, Gap& gap);
  void send_further_request(Peer& peer, const PathKey& key, Gap& gap);
  void answer_request(Peer& peer, paths::Retransmission request);
  /// `packet` has carried the segment. The last one of a frame puts that frame into its gap.
  /// `field` is the frame's sequence field, which each message has as its nonce.
  void add_segment(Peer& peer, InboundPacket packet, const paths::Segment& segment, uint64_t field);

  Context& context_;
  Transmitter& transmitter_;
  Uplink& uplink_;
  Tables& tables_;
  PacketHandler handle_packets_;
  /// An entry lasts until its last packet has left `released_packets_`.
  std::map<PathKey, Gap> gaps_;
  bool is_releasing_ = false;
  std::vector<state::HeldPacket> released_packets_;
  size_t held_bytes_ = 0;
  uint64_t held_count_ = 0;
  protocol::Time deadline_ = protocol::kNever;
  /// The deadline that run_timers() last set, and when it last found that long overdue.
  protocol::Time next_request_at_ = protocol::kNever;
  protocol::Time resumed_at_ = protocol::kDistantPast;
  /// When each retransmitted frame arrived. Its original may only be late, and is then discarded.
  absl::flat_hash_map<FrameKey, protocol::Time> retransmitted_frames_;
  /// Contains their numbers, which may be the expected ones again when the originals arrive.
  std::bitset<wire::kMaxSequenceNumber + 1> retransmitted_numbers_;
  protocol::Time pruned_at_ = protocol::kDistantPast;
  uint64_t overflow_count_;
  protocol::Time overflowed_at_ = protocol::kDistantPast;
  absl::flat_hash_map<RequestKey, Answer> answered_requests_;
  protocol::Time answers_pruned_at_ = protocol::kDistantPast;
  /// The frames that this worker retransmits.
  RateLimiter budget_;
};

}  // namespace overlay::datapath
