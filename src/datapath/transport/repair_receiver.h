#pragma once

#include <functional>
#include <map>

#include "datapath/compat/reserved_bit_numbers.h"
#include "datapath/message_handler.h"
#include "datapath/tables.h"
#include "datapath/transport/crash_log.h"
#include "datapath/transport/gap.h"

namespace overlay::datapath {

/// The receiver's half of `loss_repair`. It delivers each number of a path at most once and in
/// order: it holds the numbered frames and the markers that follow a gap, and asks RepairSender for
/// the missing frames. Frames without a number pass the held ones, unless they share a network.
///
/// The sender ends each answer with a message on the same path. Frames that are still missing then
/// are skipped, so one that the path always drops delays the others by one round trip. The
/// answer for a silent path takes another route, so no fence has to discard a held frame.
class RepairReceiver final : public MessageHandler {
 public:
  /// Handles at most kBatchSize packets as if they had just arrived.
  using PacketHandler = std::function<void(std::span<const InboundPacket>)>;

  RepairReceiver(Context& context, Transmitter& transmitter, Uplink& uplink, Tables& tables,
                 PacketHandler handle_packets);

  /// Returns false if the tenant packet is held or redundant.
  [[gnu::always_inline]] bool admit_frame(const InboundPacket& packet,
                                          const wire::TunnelHeader& header) {
    return (header.sequence_option == nullptr && !inspects_all_frames_) ||
           inspect_frame(packet, header);
  }
  /// Returns false if the marker or probe is held. It opens no gap in a closed format, whose frames
  /// the sender must repeat in another.
  bool admit_marker(Peer& peer, const InboundPacket& packet, const wire::ControlMessage& marker,
                    bool is_format_open);

  /// Takes protocol::kRetransmissionRequest, kRetransmissionEnd and kRepairSegment.
  void on_message(Peer& peer, const InboundPacket& packet,
                  const wire::ControlMessage& message) override;
  /// Adds the acknowledgement of the requester's numbers to `reply`.
  void complete_lease_reply(Peer& peer, const wire::ControlMessage& request,
                            wire::ControlMessage& reply);

  /// Releases packets and sends requests. Call after each batch.
  void run_timers();
  /// Releases the packets in `formats` from `source`, or from all peers. Call it between batches,
  /// before anything that requires the uplink's backlog to be delivered.
  void abandon_gaps(std::optional<wire::Ipv4Address> source,
                    wire::FormatSet formats = wire::kAllFormats);
  /// The same for the paths of `fence` whose sender can no longer fill the gap. Returns the other
  /// paths that have a gap. They must not be fenced while they hold packets.
  protocol::PathSet abandon_orphaned_gaps(wire::Ipv4Address source, uint8_t worker_index,
                                          const paths::FenceRequest& fence);
  protocol::Time get_deadline() const { return deadline_; }
  bool has_open_gaps() const { return !gaps_.empty(); }

  void save(state::Engine& saved) const;
  void restore(const state::Engine& saved);
  /// Takes an entry that release 0.4.0 has left in the crash log.
  void restore_retransmission(const CrashLog::Retransmission& frame);

 private:
  struct PathKey {
    wire::Ipv4Address source;
    uint16_t source_port;
    wire::Format format;

    static PathKey from_packet(const InboundPacket& packet) {
      return {packet.source, packet.source_port, packet.format};
    }
    /// That `path` of the worker that has sent `packet`.
    static PathKey from_path(const InboundPacket& packet, protocol::PathId path) {
      return {packet.source,
              static_cast<uint16_t>(packet.source_port - packet.source_port % wire::kLaneCount +
                                    protocol::get_port_index(path)),
              protocol::get_format(path)};
    }
    uint8_t get_port_index() const { return source_port % wire::kLaneCount; }
    uint8_t get_worker_index() const {
      return (source_port - wire::kFirstLanePort) / wire::kLaneCount;
    }
    protocol::PathId get_path() const { return protocol::make_path_id(format, get_port_index()); }
    // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
    auto operator<=>(const PathKey&) const = default;
  };

  /// A gap without a stream ID is one of release 0.4.0.
  struct OpenGap {
    Gap gap;
    /// Also identifies the gap in messages.
    protocol::Time opened_at;
    protocol::Time last_arrival = protocol::kDistantPast;
    protocol::Time request_at = protocol::kDistantPast;
    unsigned request_count = 0;
    /// From the last end message.
    std::optional<uint32_t> answered_until;
    /// When to request the frames from `further_number` on, which were lost in the open gap.
    protocol::Time further_request_at = protocol::kNever;
    uint32_t further_number = 0;
    /// See paths::Retransmission.
    uint32_t silent_request_count = 0;
    /// The segments so far of the repair with `segmented_number`.
    std::vector<uint8_t> segments;
    uint32_t segmented_number = 0;
  };

  protocol::InboundWorker& get_worker(Peer& peer, const PathKey& key) {
    return peer.get_inbound().get_worker(key.get_worker_index(), context_.now);
  }
  protocol::InboundStream& get_stream(Peer& peer, const PathKey& key, uint32_t stream_id);
  void set_next_number(Peer& peer, const PathKey& key, uint32_t stream_id, uint32_t number);
  OpenGap* find_gap(const PathKey& key);
  OpenGap& open_gap(const PathKey& key);
  Gap::Packet copy_packet(const InboundPacket& packet, uint32_t vni) const;

  bool inspect_frame(const InboundPacket& packet, const wire::TunnelHeader& header);
  bool admit_unnumbered_frame(const InboundPacket& packet, const wire::TunnelHeader& header);
  /// `vni` is wire::kManagementVni for a marker or notice, which has the next frame's number.
  bool admit_numbered_packet(Peer& peer, const InboundPacket& packet, uint32_t vni,
                             wire::SequenceNumber sequence, bool may_open_gap = true);
  /// False if waiting is of no use, or would add to an overload. The packet is `distance` numbers
  /// ahead of the next one.
  bool may_hold(Peer& peer, const PathKey& key, int32_t distance);
  /// True if the uplink has just dropped packets. It can take a system call.
  bool check_overflow();
  void on_end_message(const PathKey& key, const paths::Retransmission& end);
  void on_segment(Peer& peer, const PathKey& key, const paths::RepairSegment& segment);

  /// When the path counts as silent, unless a packet arrives on it.
  protocol::Time get_silence_time(Peer& peer, const PathKey& key, const OpenGap& open);
  /// When a gap that holds packets is skipped.
  protocol::Time get_expiry(Peer& peer, const PathKey& key, const OpenGap& open);
  void release_packets();
  void deliver_packets(const PathKey& key, std::span<const Gap::Packet> packets);
  void send_requests(Peer& peer, const PathKey& key, OpenGap& open);
  void transmit_request(Peer& peer, const PathKey& key, const OpenGap& open,
                        paths::Retransmission request, unsigned attempt);
  void start_reading_reserved_bits();

  /// A gap is open, or `reserved_bits_` is active.
  bool inspects_all_frames_ = false;
  bool is_releasing_ = false;
  Context& context_;
  Transmitter& transmitter_;
  Uplink& uplink_;
  Tables& tables_;
  PacketHandler handle_packets_;
  /// An entry lasts until its last packet has been delivered.
  std::map<PathKey, OpenGap> gaps_;
  /// The sum over `gaps_`, as of the last release.
  size_t held_bytes_ = 0;
  protocol::Time deadline_ = protocol::kNever;
  /// The deadline that run_timers() last set, and when it last found that long overdue.
  protocol::Time next_request_at_ = protocol::kNever;
  protocol::Time resumed_at_ = protocol::kDistantPast;
  uint64_t overflow_count_;
  protocol::Time overflowed_at_ = protocol::kDistantPast;
  ReservedBitNumbers reserved_bits_;
};

}  // namespace overlay::datapath
