#pragma once

#include <array>

#include "protocol/path_mtu.h"
#include "protocol/peer_session.h"

namespace overlay::protocol {

/// What the frames of a lane need from it.
struct LaneDemand {
  bool has_held_frames = false;
  /// Large frames were sent whose arrival is not confirmed.
  bool has_unconfirmed_frames = false;
  /// Preflight is measuring the lane's paths.
  bool is_probed = false;
  /// Frames sent up to this time must be proven delivered.
  Time flush_time = kDistantPast;
  /// A move waits for this peer.
  bool is_urgent = false;
};

/// One outer source port toward one peer. It has one FIFO path per format.
///
/// The ordering invariant: a lane sends on a path only while all its other paths are proven empty.
/// can_send() alone enforces it, so the choice of format affects delay but never order.
class Lane {
 public:
  enum class Fit : uint8_t { kFits, kTooBig, kUnknown };
  enum class RoundResult : uint8_t { kNone, kMarked, kMeasured };

  /// Frames of an earlier process may be on every path until `now`.
  void initialize(uint8_t index, wire::FormatSet build_formats, Time now);

  wire::Format get_format() const { return format_; }
  const PathMtu& get_mtu(wire::Format format) const { return paths_[format].mtu; }
  /// When the newest acknowledged marker on the current path was sent.
  Time get_marked_until() const { return paths_[format_].drained_until; }
  bool can_send(const PeerSession& session, Time now) const;
  /// True if the lane has carried a frame within a lease duration.
  bool is_active(Time now) const;
  /// True if every frame sent up to `time` has been delivered.
  bool is_flushed(const PeerSession& session, Time time) const;

  /// Judges an outer IP size on the current path, and starts a measurement where one is due.
  Fit check_size(size_t outer_size, Time enqueued_at, Time now);
  void start_mtu_check(wire::Format format) { paths_[format].mtu.start_check(); }

  void prefetch_for_sent(wire::Format format) const {
    __builtin_prefetch(&has_sent_);
    __builtin_prefetch(&paths_[format].last_sent);
  }
  void on_sent(Time now) {
    paths_[format_].last_sent = now;
    has_sent_ = true;
  }

  /// Moves toward the session's target. Returns true if a lane with traffic changed format.
  bool select_format(const PeerSession& session, const LaneDemand& demand, Time now);
  /// Sends the markers and probes that are due and returns the next deadline.
  Time send_markers(PeerSession& session, const LaneDemand& demand, uint16_t link_mtu, Time now,
                    RequestSink& sink);
  RoundResult on_marker_reply(const wire::ControlMessage& reply, PeerSession& session,
                              uint16_t link_mtu, Time now);

  /// False if restoring the lane would change nothing.
  bool has_state() const;
  void save(state::Lane& saved) const;
  void restore(const state::Lane& saved, uint16_t link_mtu);

 private:
  struct Path {
    Time last_sent;
    /// The newest acknowledged marker.
    Time drained_until = kDistantPast;
    /// The newest acknowledged flush marker.
    Time flushed_until = kDistantPast;
    /// When the round in flight began. A reply to any of its transmissions completes it.
    Time round_time = kNever;
    /// Its latest transmission.
    Time round_sent_at;
    PathMtu mtu;
    uint8_t miss_count = 0;
    bool has_probes = false;
  };

  /// Progress of a format switch while the old path still works.
  struct Switch {
    bool is_running = false;
    bool is_holding = false;
    uint8_t marker_count = 0;
    uint8_t abandoned_hold_count = 0;
    Duration min_round_trip = kMaxPacketLifetime;
    /// The end of the hold, or the earliest start of the next one.
    Time deadline = kDistantPast;
  };

  bool is_drained(const PeerSession& session, wire::Format format) const;
  bool is_path_flushed(const PeerSession& session, wire::Format format, Time time) const;
  bool are_other_paths_empty(const PeerSession& session, wire::Format format) const;
  bool is_target_measured(const PeerSession& session, Time now) const;
  /// Returns the formats that need a marker for the switch, and lowers `deadline`.
  wire::FormatSet advance_switch(const PeerSession& session, Time now, Time& deadline);
  void send_round(wire::Format format, bool is_flush, const PeerSession& session, uint16_t link_mtu,
                  Time now, RequestSink& sink);

  wire::Format format_ = wire::kVxlan;
  uint8_t index_ = 0;
  bool has_sent_ = false;
  std::array<Path, wire::kFormatCount> paths_;
  Switch switch_;
};

}  // namespace overlay::protocol
