#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "common/prefetch.h"
#include "datapath/transport/delivery_report.h"
#include "datapath/transport/size_losses.h"
#include "wire/frame_sample.h"

namespace overlay::datapath {

class HeldFrameCodec;

/// What has arrived at one peer. Each path has a ring of its unacknowledged packets, and the
/// receiver reports the path's count and last frame. That tells three things:
///
/// - The packets up to the last frame are freed. If the count lacks some, they go to SizeLosses.
/// - A marker's report shows whether the path is drained.
/// - A fence's report shows which frames it has discarded, and those are sent again. No other frame
///   is, because its original could still arrive.
///
/// Where a report fits several frames, the newest counts as delivered, so that none arrives twice.
class DeliveryTracker {
 public:
  /// Returns false if the frame is not sent again.
  using LossHandler = std::function<bool(const SentPacket&)>;

  DeliveryTracker(SentPacketStore& store, SizeLosses& size_losses,
                  const protocol::PeerSession& session, const protocol::LaneTable& lanes,
                  wire::Ipv4Address peer)
      : store_(store), size_losses_(size_losses), session_(session), lanes_(lanes), peer_(peer) {}
  DeliveryTracker(const DeliveryTracker&) = delete;
  DeliveryTracker& operator=(const DeliveryTracker&) = delete;
  ~DeliveryTracker();

  /// 0 until the first lease reply.
  uint32_t get_count_seed() const { return count_seed_; }
  /// Null if the path has had no frame and no report.
  const SentRing* find_ring(protocol::PathId path) const {
    return path < logs_.size() && logs_[path] ? &logs_[path]->ring : nullptr;
  }
  /// The paths whose ring satisfies `predicate`.
  template <typename Predicate>
  protocol::PathSet select_paths(Predicate predicate) const {
    protocol::PathSet paths = 0;
    protocol::visit_paths(logged_paths_, [&](protocol::PathId path) {
      paths |= predicate(logs_[path]->ring) ? protocol::to_path_set(path) : 0;
    });
    return paths;
  }
  /// When the path's unacknowledged frame was sent that begins with `quote`, as an ICMP error has
  /// it.
  std::optional<protocol::Time> find_send_time(protocol::PathId path, wire::Bytes quote) const;
  /// True if a fence of `path` could repeat a frame of a network without `loss_repair`.
  bool has_unnumbered_copy(protocol::PathId path) const;
  /// The memory of all rings.
  size_t get_byte_count() const;
  /// The paths on which a fence could discard a frame that would not be sent again.
  protocol::PathSet get_unrepeatable_paths(protocol::Time now) const;

  /// `frame` is what is copied of `packet`. Returns true if that is the ring's only large one.
  [[gnu::always_inline]] bool add_packet(protocol::PathId path, SentPacket packet,
                                         const ValidatedFrame& frame) {
    PathLog& log = get_log(path);
    SentRing& ring = log.ring;
    log.base = std::max(log.base, Base::kExact);
    if (packet.is_offloaded) {
      protocol::advance_time(packet.sent_at,
                             ring.tail != nullptr ? ring.tail->sent_at : protocol::kDistantPast);
      log.offloaded_at = packet.sent_at;
    }
    packet.is_unleased = session_.is_unleased();
    packet.outer_size = packet.is_unleased ? 0 : packet.outer_size;
    SentPacket& added = store_.add_packet(ring, packet, frame);
    if (frame.bytes.size() != packet.frame_size || frame.bytes.empty() || packet.frame_count != 1) {
      const bool is_tcp = packet.is_offloaded && frame.bytes.size() >= wire::kEthernetHeaderSize &&
                          wire::find_transport_header(frame.bytes).protocol == wire::kProtocolTcp;
      (is_tcp ? ring.uncopied_tcp_until : ring.uncopied_until) = packet.sent_at;
    }
    const bool is_large = packet.is_large();
    if (is_large) {
      store_.add_crash_entry(added, peer_, path, ValidatedFrame(frame));
    }
    store_.enforce_capacity();
    if (packet.is_unleased) [[unlikely]] {
      limit_unleased_ring(ring);
    }
    return is_large && ring.large_packet_count == 1;
  }
  /// Each starts loading one link of the chain that add_packet() follows, and reads the one before.
  void prefetch_log_table() const { common::prefetch_line(&logs_); }
  void prefetch_log_pointer(protocol::PathId path) const {
    if (!logs_.empty()) {
      common::prefetch_line(&logs_[path]);
    }
  }
  void prefetch_log(protocol::PathId path) const { common::prefetch_line(find_log(path)); }
  void prefetch_ring_end(protocol::PathId path) const {
    if (const PathLog* log = find_log(path)) {
      log->ring.prefetch_for_append();
    }
  }
  /// Starts loading the logs of all paths, whose cache misses would otherwise follow each other.
  void prefetch_logs() const;
  /// The frame that was last added to `path` repeats a lost one.
  void mark_repeat(protocol::PathId path);
  /// The receiver holds frames of `path` behind a gap.
  void on_repair_request(protocol::PathId path, protocol::Time now) {
    get_log(path).repair_requested_at = now;
  }
  /// Protects the rings of `paths`, and of no others, from eviction.
  void pin_paths(protocol::PathSet paths);
  /// True if a report since the last call has shown a lost frame before a delivered one.
  bool take_gap_flag() { return std::exchange(has_found_gap_, false); }

  struct LeaseVerdict {
    /// The paths whose frames a lease reply has all counted, so that they need no marker.
    protocol::PathSet drained_paths = 0;
    /// The paths whose last frames it lacks.
    protocol::PathSet incomplete_paths = 0;
    /// Those frames are so recent that only another reply can tell.
    protocol::PathSet undecided_paths = 0;
  };
  /// Frees the packets that `status` acknowledges. `cookie` has the receiver's time of `status`.
  LeaseVerdict on_lease_reply(const paths::Status& status, wire::Cookie cookie,
                              protocol::Time request_time, protocol::Time now);
  /// Settles the packets before the marker of `marker_time`. If the last of them are missing, they
  /// stay for a fence, unless none fits the path or LaneTable::should_repeat() is false.
  protocol::MarkerVerdict on_marker_report(const paths::LastFrame& last_frame, wire::Cookie cookie,
                                           protocol::Time marker_time, protocol::Time now);
  /// Passes the frames of a fenced path that certainly were not delivered, and that were sent after
  /// `resend_start`, to `on_loss`, oldest first. It frees all the path's packets. No delivered
  /// frame was sent after `last_delivery`. The path `may_hold_earlier_frames` of the previous
  /// process. Returns true if the fence may also have discarded recent TCP packets without a copy.
  bool on_fence_report(const paths::LastFrame& last_frame, protocol::Time last_delivery,
                       protocol::Time resend_start, bool may_hold_earlier_frames,
                       const LossHandler& on_loss);
  /// Leaves the signals of the path's packets up to `time` to SizeLosses. They stay in the ring, in
  /// case a later report names one.
  void abandon_packets(protocol::PathId path, protocol::Time time, bool are_lost = false);

  void save(state::DeliveryTracker& saved, HeldFrameCodec& codec) const;
  void restore(const state::DeliveryTracker& saved, const HeldFrameCodec& codec,
               protocol::Time now);

 private:
  using Position = DeliveryReport::Position;

  /// How well SentRing::base_count is known, if it is.
  enum class Base : uint8_t {
    /// This process has sent no frame on the path, so all that the receiver reports are earlier.
    kUnused,
    /// No frame was in flight at the time.
    kExact,
    /// The count and the last frame agreed.
    kVerified,
    /// Frames in the ring may have been delivered and counted in place of lost ones.
    kUnverified,
  };

  /// The receiver's clock had the time of `cookie` no later than `received_at`.
  struct ClockReading {
    wire::Cookie cookie;
    protocol::Time received_at = protocol::kDistantPast;
  };

  /// What add_packet() uses shares the first cache line.
  struct alignas(64) PathLog {
    Base base = Base::kUnused;
    SentRing ring;
    /// The last delivered frame before the ring, and when it was sent.
    DeliveryReport::Key acknowledged_key;
    protocol::Time acknowledged_until = protocol::kDistantPast;
    /// The frames up to this time may have overtaken that one.
    protocol::Time overtaken_until = protocol::kDistantPast;
    /// The same is possible up to this time, but the count neither shows nor excludes it. A fence
    /// probably discards those frames, unless a marker has followed them.
    protocol::Time ambiguous_until = protocol::kDistantPast;
    /// The time of the last marker that arrived before the path's last frames.
    protocol::Time unmatched_marker_time = protocol::kDistantPast;
    protocol::Time repair_requested_at = protocol::kDistantPast;
    /// When a classifier last took part, on either side.
    protocol::Time offloaded_at = protocol::kDistantPast;
    /// When the newest frame was sent at which the count differed from the frame's number.
    protocol::Time mismatched_at = protocol::kDistantPast;
    /// The frames that those recent counts have lacked, and that no later one has made up for.
    uint32_t recent_missing_count = 0;
    /// The last `mismatched_at` whose missing frames no later count has made up for.
    protocol::Time lost_at = protocol::kDistantPast;
    /// A marker whose reply has arrived at `marker_replied_at`.
    protocol::Time marker_time = protocol::kDistantPast;
    protocol::Time marker_replied_at = protocol::kDistantPast;
    /// The frames up to this time have left the receiver's kernel, or have never reached it.
    protocol::Time dequeued_until = protocol::kDistantPast;
  };

  PathLog* find_log(protocol::PathId path) const {
    return logs_.empty() ? nullptr : logs_[path].get();
  }
  PathLog& get_log(protocol::PathId path) {
    PathLog* log = find_log(path);
    return log != nullptr ? *log : add_log(path);
  }
  PathLog& add_log(protocol::PathId path);
  /// Nothing acknowledges the packets for an unmanaged host.
  void limit_unleased_ring(SentRing& ring);
  /// The next frame of the ring follows the last one of `report`.
  static void set_base(PathLog& log, const DeliveryReport& report);
  /// The time up to which no frame can still be in a kernel behind the marker of `marker_time`.
  static protocol::Time update_settled_time(PathLog& log, protocol::Time marker_time,
                                            protocol::Time now);
  /// With `is_final`, the frames behind the result may be sent again.
  static std::optional<Position> find_position(const PathLog& log, const DeliveryReport& report,
                                               protocol::Time last_delivery, bool is_final);
  /// Frees the packets up to the last delivered frame. Returns false if that is unknown. A request
  /// that was sent at `arrival_time` would have arrived together with that frame. No frame that has
  /// overtaken it was sent after `overtaking_limit`.
  bool acknowledge_packets(PathLog& log, const DeliveryReport& report, protocol::Time last_delivery,
                           bool is_final, protocol::Time arrival_time = protocol::kDistantPast,
                           protocol::Time overtaking_limit = protocol::kNever);
  /// The latest local time of a delivery `idle_time` before `cookie`, or kNever. It counts from an
  /// earlier lease reply, so that an outage since the delivery adds no margin for clock drift.
  protocol::Time get_latest_delivery(wire::Cookie cookie, protocol::Duration idle_time) const;
  /// The frames behind `position` that have overtaken it in a kernel, and so are counted already.
  static uint32_t count_early_frames(const PathLog& log, const DeliveryReport& report,
                                     const Position& position);
  /// Records that the frames up to `time` may have overtaken the late frame `last`, unless that has
  /// waited behind a gap. The receiver does not report such a frame if a later one has passed it.
  static void mark_overtaken(PathLog& log, const SentPacket& last, protocol::Time time);
  /// See PathLog::ambiguous_until.
  static protocol::Time find_ambiguous_time(const PathLog& log, const DeliveryReport& report,
                                            const Position& position);
  /// The count of `report` is not that of the ring up to `position`.
  SizeLosses::Evidence explain_mismatch(PathLog& log, const DeliveryReport& report,
                                        const Position& position, protocol::Time last_delivery,
                                        protocol::Time arrival_time);
  /// If the receiver's process has had no frame of the path, frees the packets that its predecessor
  /// may have delivered.
  void discard_ambiguous_packets(PathLog& log, const DeliveryReport& report);
  /// The oldest packet of the ring that a fence should take, if there is one.
  std::optional<protocol::MissingFrame> find_missing_frame(const PathLog& log,
                                                           protocol::PathId path,
                                                           protocol::Time now) const;

  SentPacketStore& store_;
  SizeLosses& size_losses_;
  const protocol::PeerSession& session_;
  const protocol::LaneTable& lanes_;
  wire::Ipv4Address peer_;
  /// Identifies the receiver's counts, which all begin at this value.
  uint32_t count_seed_ = 0;
  /// Later frames have reached no process with an earlier seed.
  protocol::Time count_seed_received_at_ = protocol::kDistantPast;
  /// Those of the last lease reply, and of the last one before an interval without replies.
  ClockReading last_reading_;
  ClockReading reading_before_silence_;
  /// The receiver cannot name their last frames.
  protocol::PathSet unidentified_paths_ = 0;
  protocol::PathSet logged_paths_ = 0;
  bool has_found_gap_ = false;
  /// By path. The logs are allocated on first use.
  std::vector<std::unique_ptr<PathLog>> logs_;
};

}  // namespace overlay::datapath
