// What was really true of the environment, over time. The checkers excuse nothing else.
#pragma once

#include <array>
#include <vector>

#include "tests/simulation/fleet.h"

namespace overlay::simulation {

template <typename Value>
class Timeline {
 public:
  explicit Timeline(Value initial = {}) : changes_{{kLongAgo, initial}} {}

  const Value& get_value() const { return changes_.back().value; }
  void set_value(Instant now, Value value) {
    if (value != get_value()) {
      changes_.push_back({now, value});
    }
  }

  /// Whether `predicate(value, duration)` holds for a value and its time within [start, end].
  template <typename Predicate>
  bool has_period(Instant start, Instant end, Predicate predicate) const {
    Instant period_end = kEndOfTime;
    for (auto change = changes_.rbegin(); change != changes_.rend() && period_end >= start;
         period_end = (change++)->time) {
      if (change->time <= end &&
          predicate(change->value, std::min(end, period_end) - std::max(start, change->time))) {
        return true;
      }
    }
    return false;
  }

  /// Calls `visitor(value, start, end)` for each period, in order.
  template <typename Visitor>
  void visit_periods(Visitor visitor) const {
    for (size_t index = 0; index < changes_.size(); ++index) {
      visitor(changes_[index].value, changes_[index].time,
              index + 1 < changes_.size() ? changes_[index + 1].time : kEndOfTime);
    }
  }

  /// Whether the value was `expected` for `min_duration` without a break, within [start, end].
  bool has_value(Instant start, Instant end, Value expected, Duration min_duration = {}) const {
    return has_period(start, end, [&](const Value& value, Duration duration) {
      return value == expected && duration >= min_duration;
    });
  }

 private:
  struct Change {
    Instant time;
    Value value;
  };
  std::vector<Change> changes_;
};

/// Above these, a pair is degraded and its frames may time out.
inline constexpr Duration kDegradedRoundTrip = 100ms;
inline constexpr double kDegradedLossShare = 0.1;

struct HostHistory {
  /// No process is live.
  Timeline<bool> is_down;
  Timeline<bool> is_paused;
  /// The controller has marked it unmanaged again.
  Timeline<bool> is_handed_back;
  /// Of its process's tables.
  Timeline<uint64_t> table_revision;
  std::vector<Instant> handover_times;
  Instant last_reboot_time = kLongAgo;
  /// Its reboots, which lose each inbound path's last frame.
  std::vector<Instant> crash_log_loss_times;
};

/// One direction between two hosts.
struct PairHistory {
  /// Both hosts serve, and the underlay passes a format that their stages allow, and the replies.
  Timeline<bool> is_connected;
  /// Both hosts serve, and the pair is not connected.
  Timeline<bool> is_cut;
  /// Both are the sum or the maximum of the two directions.
  Timeline<Duration> extra_round_trip;
  Timeline<double> control_loss_share;
  /// One of those two is above its threshold.
  Timeline<bool> is_degraded;
  std::array<Timeline<bool>, wire::kFormatCount> is_blocked;
  Timeline<bool> has_dead_route;
  /// The receiver's build lacks a format that the sender's has.
  Timeline<bool> has_unbound_port;
  /// When the receiver sent a protocol::kRetransmissionRequest.
  std::vector<Instant> gap_request_times;
};

/// What one host has to do with one VM.
struct PlacementHistory {
  /// The VM runs on the host, or the host is the old or the new one of its move.
  Timeline<bool> is_located;
};

/// A cold move, or a removal with the following addition.
struct EditHistory {
  Instant started_at;
  /// Order holds within one run of a guest. An edit begins another if it stops the guest or ends
  /// a live move.
  bool starts_run;
  /// The first whose tables have the VM's new location.
  uint64_t revision = 0;
  /// The VM's host has saved `revision`, and the guest runs.
  Instant finished_at = kEndOfTime;
};

struct History {
  explicit History(const Fleet& fleet)
      : guest_host(fleet.vms.size()),
        is_guest_stalled(fleet.vms.size()),
        has_moved(fleet.vms.size()),
        placements(fleet.vms.size()),
        edits(fleet.vms.size()) {
    for (size_t vm = 0; vm < fleet.vms.size(); ++vm) {
      placements[vm][fleet.vms[vm].initial_host].is_located = Timeline<bool>(true);
    }
  }

  /// The index of the run of `vm` at `time`.
  ptrdiff_t get_run(int vm, Instant time) const {
    return std::ranges::count_if(edits[vm], [&](const EditHistory& edit) {
      return edit.starts_run && edit.started_at < time;
    });
  }

  std::array<HostHistory, kMaxHostCount> hosts;
  std::array<std::array<PairHistory, kMaxHostCount>, kMaxHostCount> pairs;
  /// When each host was killed, and when it was live again.
  std::array<std::vector<Instant>, kMaxHostCount> crash_times;
  /// By VM. kNoHost while the guest is stopped for a move.
  std::vector<Timeline<int>> guest_host;
  std::vector<Timeline<bool>> is_guest_stalled;
  std::vector<bool> has_moved;
  /// By VM and host.
  std::vector<std::array<PlacementHistory, kMaxHostCount>> placements;
  /// By VM.
  std::vector<std::vector<EditHistory>> edits;
};

}  // namespace overlay::simulation
