// When the frames that an owner change delays may leave for each peer.
#pragma once

#include <atomic>
#include <map>
#include <set>

#include "protocol/time.h"
#include "wire/format.h"

namespace overlay::datapath {

/// A peer's frames wait from the owner change until the old owner's paths to that peer are drained.
/// They then leave at 1.5 times the rate at which they arrived, until none is delayed any more. An
/// unmanaged receiver reports no overflow, so its own traffic is the only measure of what it takes.
///
/// One thread writes the schedule, and any may read it.
class ReleaseSchedule {
 public:
  /// The interval at which a holder of frames reads the schedule.
  static constexpr protocol::Duration kPollInterval = std::chrono::microseconds(250);

  explicit ReleaseSchedule(const std::set<wire::Ipv4Address>& peers) {
    for (const wire::Ipv4Address peer : peers) {
      drain_times_[peer] = protocol::kNever;
    }
  }

  /// Call before set_drain_time().
  void set_change_time(protocol::Time time) { change_time_ = time; }
  /// protocol::kNever until the owner changes.
  protocol::Time get_change_time() const { return change_time_; }
  void set_drain_time(wire::Ipv4Address peer, protocol::Time time) { drain_times_.at(peer) = time; }

  /// protocol::kNever until the paths to `peer` are drained. Not after `arrival_time` if the frame
  /// needs no delay.
  protocol::Time get_release_time(wire::Ipv4Address peer, protocol::Time arrival_time) const {
    const auto entry = drain_times_.find(peer);
    if (entry == drain_times_.end()) {
      return arrival_time;
    }
    const protocol::Time drain_time = entry->second;
    return drain_time == protocol::kNever
               ? drain_time
               : drain_time + (arrival_time - change_time_.load()) * 2 / 3;
  }

 private:
  std::atomic<protocol::Time> change_time_ = protocol::kNever;
  std::map<wire::Ipv4Address, std::atomic<protocol::Time>> drain_times_;
};

}  // namespace overlay::datapath
