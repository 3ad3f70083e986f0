#pragma once

#include <cstddef>
#include <optional>

#include "protocol/leases/control_budget.h"
#include "protocol/leases/peer_session.h"
#include "protocol/transport/path_id.h"
#include "protocol/transport/path_mtu.h"

namespace overlay::protocol {

/// What a path's users need from it.
struct PathDemand {
  /// Its frames so far must be proven delivered or fenced.
  bool needs_drain = false;
  /// The same for a switch that can be abandoned, and so needs no fence.
  bool is_switching = false;
  /// A marker must get through, to lift a fence or to show that the path works.
  bool needs_answer = false;
  /// A pending MTU measurement may run.
  bool needs_measurement = false;
  /// Frames or their too-big signals wait for the path.
  bool is_urgent = false;
  /// A lane holds its frames until the next reply.
  bool is_holding = false;
  /// Its lanes have found another path that answers.
  bool has_replacement = false;
  /// Its lanes have another path that is neither dead nor in quarantine.
  bool has_alternative = true;
  /// A move waits for the peer.
  bool is_moving = false;
  PathMtu::Hints hints;
};

/// The oldest frame that a marker did not find at the receiver, and may only have overtaken.
struct MissingFrame {
  Time sent_at;
  size_t outer_size;
  /// It was itself the repeat of a lost frame.
  bool is_repeat;
  /// No other frame of the path is missing.
  bool is_single = false;
};

/// What a marker's reply shows about the frames before the marker.
struct MarkerVerdict {
  /// The frames up to this time have arrived or are given up. If that precedes the marker, another
  /// one is due after `recheck_delay`.
  Time drained_until = kNever;
  Duration recheck_delay{};
  /// With one, the marker drains nothing.
  std::optional<MissingFrame> missing_frame = std::nullopt;
  /// A frame is missing that only a new measurement could have refused.
  bool puts_mtu_in_doubt = false;
};

/// What a path needs in order to send.
struct PathEnvironment {
  PeerSession& session;
  ControlBudget& budget;
  RequestSink& sink;
  uint16_t link_mtu;
  Time now;
};

/// The sender's view of one FIFO path: whether it works, its MTU, and up to when it is empty.
///
/// There are three proofs that a frame can no longer overtake or be overtaken: a marker sent behind
/// it was answered, a lease reply has counted all the path's frames, or the receiver has fenced the
/// path. No timeout is a proof. A timeout only decides to ask for a fence, which then lasts until a
/// later marker has come through the path.
///
/// Only a fence allows a frame to be sent again. A marker overtakes frames when the route gets
/// shorter, so the path is then in quarantine: no marker lifts its fence within their lifetime.
class Path {
 public:
  enum class Health : uint8_t {
    kAnswering,
    /// A marker is overdue, and the peer answers on another path.
    kSilent,
    /// That has lasted kPathTimeout.
    kDead,
    /// It was dead, and its markers now come back, but too late.
    kSlow,
  };

  explicit Path(PathId id) : id_(id) {}

  PathMtu& get_mtu() { return mtu_; }
  const PathMtu& get_mtu() const { return mtu_; }
  Health get_health() const { return health_; }
  bool is_healthy() const { return health_ == Health::kAnswering; }
  /// No frame may be sent, because it would be lost or discarded.
  bool is_blocked() const {
    return fence_ != Fence::kNone || has_lost_frames_ ||
           (is_suspect_ && !takes_overflow_ && (!is_healthy() || is_pausing()));
  }
  /// False once it has answered no marker for a packet's lifetime, so that its frames are lost.
  bool may_be_slow(Time now) const { return now < get_loss_time(); }
  /// A fence could discard frames that are only late, and that would not be sent again.
  bool is_fence_postponed(Time now) const {
    return !is_repeatable_ && is_suspect_ && may_be_slow(now);
  }
  /// `is_repeatable` is true if every frame that a fence could discard would be sent again. If not,
  /// the lanes wait for the path, and continue on it unless they `may_hold` their frames.
  void set_repeatable(bool is_repeatable, bool may_hold, Time now) {
    is_repeatable_ = is_repeatable;
    takes_overflow_ = !may_hold && is_fence_postponed(now);
  }
  /// See LaneDemand::may_pause.
  void set_pausing(bool may_pause) { may_pause_ = may_pause; }
  bool is_fenced() const { return fence_ == Fence::kGranted; }
  /// True if it is in quarantine, or awaits the fence that will begin one.
  bool is_quarantined(Time now) const {
    return has_lost_frames_ || (is_fenced() && now < quarantine_end_);
  }
  bool has_lost_frames() const { return has_lost_frames_; }
  Time get_quarantine_end() const { return quarantine_end_; }
  void set_quarantine_end(Time time) { quarantine_end_ = time; }
  /// When it last became silent.
  Time get_failed_at() const { return failed_at_; }
  bool is_suspect() const { return is_suspect_; }
  bool is_round_in_flight() const { return round_time_ != kNever; }
  /// When the round in flight began.
  Time get_round_time() const { return round_time_; }
  Duration get_round_trip() const { return round_trip_; }
  /// When the newest acknowledged marker was sent.
  Time get_marked_until() const { return marked_until_; }
  Time get_last_sent() const { return last_sent_; }
  /// When an earlier process may last have sent a frame.
  Time get_inherited_until() const { return inherited_until_; }
  /// Every frame sent up to this time has been delivered or never will be.
  Time get_drained_until(const PeerSession& session) const {
    return std::max({marked_until_, emptied_until_, session.get_drained_until(get_format(id_))});
  }
  bool is_drained(const PeerSession& session) const {
    return last_sent_ <= get_drained_until(session);
  }

  /// A frame may have been sent at `time`. `is_own` is false if an earlier process would have.
  void on_sent(Time time, bool is_own) {
    advance_time(last_sent_, time);
    advance_time(inherited_until_, is_own ? kDistantPast : time);
    has_own_frames_ |= is_own;
  }
  /// A lease reply has counted every frame of this process. No count covers those of an earlier
  /// one. A marker that is in flight decides instead.
  void on_frames_acknowledged(const PeerSession& session) {
    if (!is_round_in_flight() && inherited_until_ <= get_drained_until(session)) {
      advance_time(emptied_until_, last_sent_);
    }
  }
  /// The request's reply reports on the frames so far, and on no later one.
  void on_lease_request_sent() { last_sent_before_request_ = last_sent_; }
  /// A lease reply says that no frame had arrived for `idle_time` when its request did.
  void on_idle_report(Duration idle_time, Time request_time, const PeerSession& session, Time now);
  /// The same reply names another frame than the last one sent. That shows a loss which the idle
  /// time hides, because it closely followed a delivery.
  void on_last_frame_mismatch(Time request_time, const PeerSession& session, Time now);
  void on_loss_reported() { is_suspect_ = is_loss_reported_ = true; }
  /// Returns true if the path has just become silent with frames missing.
  bool update_health(const PeerSession& session, Time now);
  /// Sends the markers and probes that are due and returns the next deadline.
  Time send_markers(const PathDemand& demand, const PathEnvironment& environment);

  /// `is_fenced` is the receiver's state of the path after the marker. With a missing frame, the
  /// path is fenced once that is kPathTimeout old or known to exceed the MTU.
  void on_marker_reply(const wire::ControlMessage& reply, bool is_fenced, PeerSession& session,
                       uint16_t link_mtu, Time now, const MarkerVerdict& verdict = {});

  /// When a fence should be requested, or kNever.
  Time get_fence_time(const PathDemand& demand, const PeerSession& session) const;
  bool is_fence_requested() const { return fence_ == Fence::kRequested || is_fence_reported(); }
  /// The request only asks what an existing fence has discarded.
  bool is_fence_reported() const { return fence_ == Fence::kReported; }
  void on_fence_requested(Time now);
  void on_fence_refused(Time now);
  /// `reply` lists the path as fenced. Only the reply to a
  /// fence request tells which frames were lost, so one is sent if there may be any.
  void on_fence_reported(const wire::ControlMessage& reply, const PeerSession& session, Time now);
  void on_fence_granted(Time request_time, Time now);

  /// False if restoring the path would change nothing.
  bool has_state() const;
  void save(state::Path& saved) const;
  void restore(const state::Path& saved, uint16_t link_mtu, Time now);

 private:
  enum class Fence : uint8_t { kNone, kRequested, kReported, kGranted };

  bool is_pausing() const { return is_loss_reported_ && may_pause_ && !is_loss_isolated_; }
  Time get_loss_time() const { return std::max(failed_at_, replied_at_) + kSilenceDuration; }
  Time get_silence_time(const PeerSession& session, Time now) const;
  /// A paused peer reads its queue when it resumes, so its idle times hide a loss just after that.
  bool has_sent_at_resumption(const PeerSession& session) const;
  /// When a path that is silent or slow counts as dead.
  Time get_dead_time() const;
  Time get_health_check_time(const PeerSession& session, Time now) const;
  Time get_retry_time(const PathDemand& demand, const PeerSession& session, Time now) const;
  /// Returns when the budget allows the next round's probes.
  Time reserve_probes(const PathDemand& demand, const PathEnvironment& environment);
  void start_round(bool has_probes, const PathDemand& demand, const PathEnvironment& environment);
  void send_round(const PathDemand& demand, const PathEnvironment& environment);

  Time last_sent_ = kDistantPast;
  Time last_sent_before_request_ = kDistantPast;
  Time marked_until_ = kDistantPast;
  /// When the last marker reply arrived.
  Time replied_at_ = kDistantPast;
  /// The time of the last proof by a fence or a lease reply.
  Time emptied_until_ = kDistantPast;
  Time inherited_until_ = kDistantPast;
  Time quarantine_end_ = kDistantPast;
  /// When `fence_` last changed.
  Time fence_time_ = kDistantPast;
  Time failed_at_ = kDistantPast;
  /// `failed_at_` or a later handover, which abandons the round in flight.
  Time silent_since_ = kDistantPast;
  /// A reply to any transmission of the round completes it.
  Time round_time_ = kNever;
  Time round_sent_at_ = kDistantPast;
  /// The start of the round whose probes `mtu_` is counting, even if that round is abandoned.
  Time probed_since_ = kNever;
  Time probes_due_at_ = kNever;
  /// When to ask again for the frames that the last marker may have overtaken.
  Time recheck_at_ = kDistantPast;
  Duration round_trip_{};
  /// The receiver's clock when a marker last found the path open.
  wire::Cookie open_at_;
  PathMtu mtu_;
  PathId id_;
  Health health_ = Health::kAnswering;
  Fence fence_ = Fence::kNone;
  uint8_t miss_count_ = 0;
  uint8_t retest_count_ = 0;
  uint8_t refusal_count_ = 0;
  /// Its latest frames may be missing.
  bool is_suspect_ = false;
  /// The receiver has reported that.
  bool is_loss_reported_ = false;
  /// A marker has confirmed that. A further one would void the fence request.
  bool has_lost_frames_ = false;
  /// The missing frame is a single drop or may have exceeded the MTU, so no later one waits for it.
  bool is_loss_isolated_ = false;
  bool may_pause_ = false;
  bool has_own_frames_ = false;
  bool is_repeatable_ = true;
  bool takes_overflow_ = false;
  bool has_probes_ = false;
  bool is_round_answered_ = true;
  bool are_probes_urgent_ = false;
};

}  // namespace overlay::protocol
