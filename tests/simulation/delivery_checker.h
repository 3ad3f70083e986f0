// Accounts for every tenant frame: P1 (format), P2 (isolation), P3 (order) and P6 (delivered once,
// intact, with its tags). It judges by what guests and the underlay saw. The engine's counters can
// add a violation, and they never excuse a loss without a fault in the History.
#pragma once

#include <limits>
#include <map>
#include <set>

#include "datapath/counters.h"
#include "tests/simulation/frame_record.h"
#include "tests/simulation/history.h"
#include "tests/simulation/packet.h"

namespace overlay::simulation {

struct World;

class DeliveryChecker {
 public:
  explicit DeliveryChecker(World& world) : world_(world) {}

  bool has_free_id() const { return frames_.size() < std::numeric_limits<FrameId>::max(); }
  FrameId add_frame(int flow, size_t packet_size);
  void on_frame_taken(int host, FrameId id);
  void on_packet_sent(const Packet& packet, const wire::TunnelHeader& header);
  void on_packet_too_big(const Packet& packet, int route);
  void on_packet_read(const Packet& packet);
  /// `excuse` is a string literal.
  void excuse_packet(const Packet& packet, const char* excuse);
  void on_host_killed(int host);
  void on_counter_raised(int host, datapath::Counter counter, uint64_t increase);
  void on_guest_received(int vm, wire::Bytes bytes);
  void on_too_big_signal(int vm, TooBigSignal signal);
  void on_suspected_too_big(int vm, FrameId id);
  /// Call once nothing is in flight.
  void check_all_frames() const;

 private:
  FrameRecord& get_frame(FrameId id);
  /// Null if nothing explains why the copy is missing.
  const char* find_excuse(const FrameRecord& frame, const FrameRecord::Copy& copy) const;
  /// Fails if the frame took longer than kMaxDelay although nothing was wrong meanwhile.
  void check_delay(const FrameRecord& frame, FrameId id, int vm) const;
  /// True if `flag` was set for one of the frame's VMs on a host while it could have the frame.
  bool has_met_stale_tables(
      const FrameRecord& frame, int vm,
      Timeline<bool> PlacementHistory::*flag = &PlacementHistory::has_missed_move) const;
  /// True if `host` refused the frame because a move had stopped waiting for it, and the frame had
  /// been delayed by an outage between a host that had it and a location of `vm`.
  bool was_refused_as_late(const FrameRecord& frame, int vm, int host) const;
  /// True if the path from `host` to a location of `vm` was down or degraded in the interval.
  bool has_outage_toward(int vm, int host, Instant start, Instant end) const;
  /// True if a move kept the frame on `host` first, and it then timed out in an outage.
  bool has_timed_out_after_move(const FrameRecord& frame, int vm, int host) const;
  bool is_moving(int vm, Instant start, Instant end) const;
  bool has_timed_out(const FrameRecord& frame, int vm, int host) const;
  bool has_waited_out_outage(const FrameRecord& frame, int vm, int host, Instant start,
                             Instant end) const;

  World& world_;
  std::vector<FrameRecord> frames_;
  /// The last (frame ID, fragment offset), by (flow, receiving VM).
  std::map<std::pair<int, int>, std::pair<FrameId, size_t>> last_received_;
  /// The bit mask of lanes that each flow was seen on.
  std::map<int, uint32_t> flow_lanes_;
  /// When each host last reported that it dropped a frame that had waited too long.
  std::array<std::optional<Instant>, kMaxHostCount> last_timeouts_;
  /// By host and counter.
  std::map<std::pair<int, datapath::Counter>, std::set<Instant>> drop_times_;
};

}  // namespace overlay::simulation
