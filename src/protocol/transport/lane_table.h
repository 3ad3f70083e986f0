#pragma once

#include <array>
#include <functional>

#include "protocol/transport/earlier_mapping.h"
#include "protocol/transport/lane.h"
#include "protocol/transport/path_table.h"

namespace overlay::protocol {

/// A bit mask of lanes.
using LaneSet = uint16_t;
static_assert(wire::kLaneCount == 16);
inline constexpr LaneSet kAllLanes = UINT16_MAX;
constexpr bool has_lane(LaneSet lanes, size_t lane) { return (lanes >> lane & 1U) != 0; }

template <typename Visitor>
void visit_lanes(LaneSet lanes, Visitor visit) {
  for (; lanes != 0; lanes &= lanes - 1) {
    visit(static_cast<uint8_t>(std::countr_zero(lanes)));
  }
}

/// Above the scheduling delays of a busy receiver.
inline constexpr Duration kFullWindowTimeout = std::chrono::milliseconds(20);

/// What the frames toward a peer need from its lanes.
struct LaneDemand {
  LaneSet holding_lanes = 0;
  /// Holding lanes that will need the MTU of their path.
  LaneSet large_frame_lanes = 0;
  /// Paths with large frames whose arrival is not confirmed.
  PathSet unconfirmed_paths = 0;
  /// Paths that preflight is measuring.
  PathSet probed_paths = 0;
  /// Paths on which a fence could discard a frame that would not be sent again.
  PathSet unrepeatable_paths = 0;
  /// Frames sent up to this time in these formats must be proven delivered.
  Time flush_time = kDistantPast;
  wire::FormatSet flushed_formats = 0;
  /// A move waits for this peer.
  bool is_moving = false;
  /// There is memory for a lane to hold its frames for a switch that it could do without.
  bool may_hold = true;
  /// Lanes may hold their frames while earlier ones are in doubt, because a marker's reply would
  /// have those sent again. A later frame that arrives first makes that impossible.
  bool may_pause = false;
  /// Paths with nearly as many unacknowledged frames as their receiver can request. Their lanes
  /// pause once a reply is overdue, but not before kFullWindowTimeout.
  PathSet full_window_paths = 0;
  /// No peer has answered for kPathTimeout, so the same goes for all lanes.
  bool is_host_silent = false;
  /// Lanes on which a classifier may send at any moment.
  LaneSet offloaded_lanes = 0;
  /// The receiver may request frames again, which needs a lease even while their lane is leaving.
  bool may_repair = false;
};

/// Maps one worker's lanes toward a peer to paths. Every change of path is the same three steps:
/// hold the lane's frames, drain or fence its path, and switch.
///
/// A lane prefers the session's format. Every path in use costs probes and markers, so the lanes
/// share one source port until the peer's traffic is worth spreading, and each then prefers its
/// own. A lane takes another port while that path is silent, in quarantine, or too small for its
/// frames.
class LaneTable {
 public:
  enum class Fit : uint8_t { kFits, kTooBig, kUnknown };
  enum class Spread : uint8_t {
    kOnePort,
    /// One working port stays unused, so that the lanes have a path after an outage has hit all
    /// others.
    kWithSparePort,
    kAllPorts,
  };

  struct Changes {
    /// Lanes with traffic that changed their format, or only their source port.
    unsigned format_change_count = 0;
    unsigned port_change_count = 0;
    bool has_path_failed = false;
    /// Formats that a lane sends in.
    wire::FormatSet used_formats = 0;
    /// Lanes that hold their frames until their path is drained or fenced.
    LaneSet switching_lanes = 0;
    /// Offloaded lanes that may switch once they are revoked and their last frames are known.
    LaneSet revocable_lanes = 0;
  };

  LaneTable(LaneRecord& record, wire::Ipv4Address peer);

  const Lane& get_lane(size_t lane) const { return lanes_[lane]; }
  Path& edit_path(PathId path) { return paths_.edit_path(path); }
  const Path& get_path(PathId path) const { return paths_[path]; }
  const Path& get_lane_path(size_t lane) const { return paths_[lanes_[lane].get_path()]; }

  /// The path that the lane prefers.
  PathId get_preferred_path(size_t lane, const PeerSession& session) const;
  void set_multipath_enabled(Spread spread) { spread_ = spread; }

  bool can_send(size_t lane, const PeerSession& session, Time now) const;
  /// True while lanes hold their frames because the peer does not answer.
  bool is_paused() const { return paused_paths_ != 0; }
  /// True if the lane's frames up to `time` are delivered or never will be.
  bool is_lane_flushed(size_t lane, const PeerSession& session, Time time);
  /// The same for all lanes that send in one of `formats`.
  bool is_flushed(wire::FormatSet formats, const PeerSession& session, Time time);
  /// True while some path is being tested or fenced because of frames that it may have lost.
  bool has_suspect_path() const;
  /// The paths whose fence has been requested.
  PathSet get_fence_paths() const { return fence_paths_; }
  /// True if `path` should be fenced in order to send `frame` and its successors again.
  bool should_repeat(PathId path, const MissingFrame& frame, const PeerSession& session,
                     Time now) const;
  /// Call before frames of the fenced `path` are sent again.
  void start_quarantine(PathId path);
  /// True if a path to the peer is known to carry more than the healthy path `path`.
  bool has_reduced_mtu(PathId path, Time now) const;

  /// Judges the outer size of the lane's first held frame. It starts measurements where they are
  /// due, and a change of path if another one carries the frame.
  Fit check_size(size_t lane, size_t outer_size, Time enqueued_at, const PeerSession& session,
                 uint16_t link_mtu, Time now);
  void on_sent(size_t lane, Time now) { lanes_[lane].on_sent(now); }

  /// Starts loading the paths, whose cache misses would otherwise follow each other.
  void prefetch_paths() const;
  /// Copies the lanes' send times to their paths. The fast path stamps only the lanes.
  void collect_send_times();

  /// Moves each lane toward its best path. Call before frames are released.
  Changes select_paths(const PeerSession& session, const LaneDemand& demand, Time now);
  /// True if check_size() has found a reason to call select_paths() again.
  bool has_found_path() const { return has_found_path_; }
  /// Sends the markers, probes and fence requests that are due and returns the next deadline.
  Time send_requests(const LaneDemand& demand, bool is_active, const PathEnvironment& environment);

  /// Returns the request's payload.
  paths::SenderMapping on_lease_request_sent(Time now);
  void on_lease_reply(const wire::ControlMessage& reply, const paths::Status& status,
                      const PeerSession& session, Time now);
  /// Takes a path's last delivered frame, and the time up to which it was drained before its fence.
  using FenceHandler = std::function<void(const paths::LastFrame&, Time)>;
  void on_path_fence_reply(const wire::ControlMessage& reply, const paths::Status& status,
                           const PeerSession& session, Time now, const FenceHandler& on_fence);
  void on_mapping_fence_reply(const wire::ControlMessage& reply, const paths::Status& status,
                              const PeerSession& session, Time now);

  void save(state::Peer& saved) const;
  void restore(const state::Peer& saved, uint16_t link_mtu, Time now);

 private:
  using PathDemands = std::array<PathDemand, kPathCount>;

  void load_record();
  void write_record();
  void restore_quarantines();
  PathSet get_quarantined_paths(Time now) const;
  /// The last path of the default class that is not dead.
  PathId find_spare_path(wire::Format format) const;
  /// See PathDemand.
  bool has_alternative(PathId path, const PeerSession& session, Time now) const;
  /// Toward an unmanaged peer, each lane of the earlier mapping took its own port in the old
  /// format. The lanes must drain those paths before they leave them. Call before the first frame.
  void inherit_unleased_paths();
  bool is_drained(const Lane& lane, const PeerSession& session) const;
  /// The paths of the lane's DSCP class and of the default class.
  PathSet get_allowed_paths(size_t lane, wire::Format format) const;
  PathId select_path(size_t lane, const PeerSession& session, Time now) const;
  /// False while `next` has not answered since the lane's own or preferred path fell silent.
  bool is_validated(size_t lane, PathId next, const PeerSession& session) const;
  /// True if a marker's reply could make `next` healthy or vetted.
  bool needs_vetting(size_t lane, PathId next, const PeerSession& session, Time now);
  /// True if the lane's frames may be larger than `next` is known to carry.
  bool needs_probe(const Lane& lane, PathId next, Time now) const;
  void advance_lane(size_t index, const PeerSession& session, const LaneDemand& demand, Time now,
                    Changes& changes);
  /// Looks for another path that carries `size`. Returns false once none that answers may.
  bool find_higher_mtu_path(size_t index, uint16_t size, const PeerSession& session, Time now);
  void add_lane_demands(size_t index, const LaneDemand& demand, const PeerSession& session,
                        Time now, PathDemands& demands);
  void add_scan_demands(const Lane& lane, Time now, PathDemands& demands) const;
  /// Tests the port that last answered along with the first choice to replace the lane's path, and
  /// all ports once one of those has failed too.
  void schedule_path_probes(size_t index, const PeerSession& session, Time now,
                            PathDemands& demands);
  void add_search_hints(PathDemands& demands, Time now) const;
  Time send_fence_request(const PathDemands& demands, const PathEnvironment& environment);
  void apply_fenced_paths(PathSet paths, const wire::ControlMessage& reply,
                          const PeerSession& session, Time now);

  std::array<Lane, wire::kLaneCount> lanes_;
  PathTable paths_;
  /// By lane: where it is going, as of select_paths().
  std::array<PathId, wire::kLaneCount> next_paths_ = {};
  /// Lanes that need a marker to switch from a working path.
  LaneSet marking_lanes_ = 0;
  /// When a path last fell silent with frames missing.
  Time failed_at_ = kDistantPast;
  LaneRecord& record_;
  wire::Ipv4Address peer_;
  EarlierMapping earlier_mapping_;
  /// The request for the fences that are pending. Its copies keep its nonce and its cookie, so that
  /// the receiver refuses them all once a later marker has arrived.
  PathSet fence_paths_ = 0;
  Time fence_requested_at_ = kDistantPast;
  RequestTimer fence_timer_;
  wire::Cookie fence_cookie_;
  PathSet paused_paths_ = 0;
  /// When `paused_paths_` last had a path.
  Time paused_at_ = kDistantPast;
  Spread spread_ = Spread::kOnePort;
  /// The previous process had spread the lanes, so they stay so until the rate is known.
  bool was_spread_ = false;
  bool is_loaded_ = false;
  bool is_recorded_ = false;
  bool has_found_path_ = false;
};

}  // namespace overlay::protocol
