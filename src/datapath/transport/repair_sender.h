#pragma once

#include <deque>

#include "datapath/transmitter.h"
#include "datapath/transport/size_losses.h"
#include "protocol/transport/inbound_streams.h"
#include "protocol/transport/repair_budget.h"

namespace overlay::datapath {

class Backlog;
class HeldFrameCodec;
class Tables;

/// The sender's half of `loss_repair`, toward one peer. It numbers such a network's frames on each
/// Geneve path, keeps their copies until a lease reply acknowledges their numbers, and repeats
/// those that RepairReceiver requests, under the same numbers. The repairs of a silent path take
/// another route, in control messages.
///
/// While protocol::RepairBudget stops the repairs, frames get no number, and so wait for nothing.
class RepairSender {
 public:
  /// The parts of the Peer that owns this sender.
  struct Environment {
    Context& context;
    Transmitter& transmitter;
    const Tables& tables;
    protocol::PeerSession& session;
    const protocol::LaneTable& lanes;
    SizeLosses& size_losses;
    wire::Ipv4Address address;
  };

  /// `receiver_seed` is the paths::Status::count_seed of the last lease reply.
  RepairSender(const Environment& environment, uint32_t receiver_seed);
  RepairSender(const RepairSender&) = delete;
  RepairSender& operator=(const RepairSender&) = delete;
  ~RepairSender();

  uint32_t get_stream_id() const { return stream_id_; }
  uint32_t get_next_number(protocol::PathId path) const { return get_state(path).next_number; }

  /// Call for every frame on a Geneve path. `header` is its tunnel header in the outbound packet.
  void on_frame_sent(protocol::PathId path,
                     const std::shared_ptr<const Encapsulation>& encapsulation,
                     wire::MutableBytes header, const ValidatedFrame& frame);
  /// A fence or a marker has shown that the tail of `path` from `copy` on is lost, and the receiver
  /// has passed its numbers. Returns false if a repair may have delivered `copy` all the same, or a
  /// later frame of its network.
  bool on_tail_lost(protocol::PathId path, const SentPacket& copy);
  void on_lease_reply(const paths::Status& status, protocol::Time request_time);
  /// Queues the answer, for send_repairs(). `request` is for this sender's stream. If its path
  /// `may_lack_unnumbered_frame`, no repair becomes the path's last frame, because a fence repeats
  /// only the frames behind that.
  void on_request(paths::Retransmission request, bool may_lack_unnumbered_frame);
  /// Returns when to call it again.
  protocol::Time send_repairs(const Backlog& backlog);

  void save(state::RepairSender& saved, HeldFrameCodec& codec) const;
  void restore(const state::RepairSender& saved, const HeldFrameCodec& codec);

  /// Sends protocol::kRetransmissionEnd on the route of the answer that it ends.
  static void send_end_message(Transmitter& transmitter, const protocol::PeerSession& session,
                               wire::Ipv4Address address, paths::Retransmission end);

 private:
  /// The numbers at the time when the receiver lost its position, as by a reboot.
  struct Boundary {
    /// Earlier frames may have been sent twice.
    uint32_t first_unrepeated = 0;
    /// Earlier frames may have been delivered.
    uint32_t first_undelivered = 0;
  };

  struct PathState {
    /// The last of these has the number before `next_number`.
    SentRing copies;
    uint32_t next_number = 0;
    /// The number after the highest one that was sent twice.
    uint32_t first_unrepeated = 0;
    Boundary boundary;
    /// The receiver has had a position since `boundary`, which is therefore outdated.
    bool is_acknowledged = false;
    protocol::Time unnumbered_sent_at = protocol::kDistantPast;
    /// When the newest frame was sent that has had a wire::FrameRole::kOvertakenRepair.
    protocol::Time overtaken_until = protocol::kDistantPast;
    /// When the newest requested frame was sent. The budget counts each loss once.
    protocol::Time requested_until = protocol::kDistantPast;
    /// The receiver repeats a request until its answer arrives. Until `answer_expires_at`, one for
    /// this gap that begins before `answered_until` is ignored.
    int64_t answered_gap_id = 0;
    uint32_t answered_until = 0;
    /// Otherwise the first request that reports a silent path is answered too.
    bool is_answer_segmented = false;
    protocol::Time answer_expires_at = protocol::kDistantPast;

    uint32_t get_first_copied() const { return next_number - copies.packet_count; }
  };

  struct Repair {
    uint32_t number;
    std::shared_ptr<const Encapsulation> encapsulation;
    std::vector<uint8_t> bytes;
    protocol::Time sent_at;
    uint16_t outer_size;
  };

  struct Answer {
    paths::Retransmission end;
    std::deque<Repair> repairs;
    protocol::Time requested_at;
    bool may_lack_unnumbered_frame;
    /// The first number that was sent in segments.
    std::optional<uint32_t> first_segmented = std::nullopt;
  };

  PathState& get_state(protocol::PathId path) { return states_[protocol::get_port_index(path)]; }
  const PathState& get_state(protocol::PathId path) const {
    return states_[protocol::get_port_index(path)];
  }
  void add_copy(PathState& state, const std::shared_ptr<const Encapsulation>& encapsulation,
                const ValidatedFrame& frame, size_t outer_size, protocol::Time sent_at);
  void free_copies(PathState& state, uint32_t end_number);
  /// For a request from a receiver without a position.
  Boundary get_boundary(const paths::Retransmission& request) const;
  void answer_synchronization(paths::Retransmission request);
  /// Lists the copies that `request` names, and sets its `end_number` to the end of those.
  std::deque<Repair> list_repairs(paths::Retransmission& request);
  /// False if the frame would now arrive out of order, twice, or in another network.
  bool is_repairable(protocol::PathId path, const Repair& repair) const;
  void send_repair(const Answer& answer, const Repair& repair);
  void send_packet(protocol::PathId path, const PrebuiltHeader& header,
                   const wire::SequenceNumber& sequence, const Repair& repair);
  void send_segments(const paths::Retransmission& request, const PrebuiltHeader& header,
                     const wire::SequenceNumber& sequence, const Repair& repair);
  /// Returns the time at which to continue, or nothing once all repairs of `answer` have left.
  std::optional<protocol::Time> continue_answer(Answer& answer);

  Environment environment_;
  Context& context_;
  uint32_t stream_id_;
  /// paths::Status::count_seed, which changes when the receiver loses its position.
  uint32_t receiver_seed_;
  protocol::RepairBudget budget_;
  std::array<PathState, wire::kLaneCount> states_;
  std::deque<Answer> answers_;
};

}  // namespace overlay::datapath
