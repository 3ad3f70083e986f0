#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "datapath/vm_key.h"
#include "protocol/time.h"
#include "wire/move_message.h"

namespace overlay::datapath {

/// The unicast frames of unmanaged hosts that a moved VM has recently got. A host without an entry
/// for their address floods them to both hosts of the move. All workers share one instance.
class UnicastCopies {
 public:
  /// Call if `frame` shows that its source's host floods the unicast for `vm`.
  void record_flood(VmKey vm, wire::Bytes frame, protocol::Time now);
  /// Each returns false if `vm` has got `frame` by the other way.
  bool admit_pulled_copy(VmKey vm, wire::Bytes frame, protocol::Time now);
  /// Pairs only the frames of a source that floods, because a host that changes its entry sends
  /// equal frames in this order too. `round_trip` is that to the host, and bounds a copy's lag.
  bool admit_direct_copy(VmKey vm, wire::Bytes frame, protocol::Time arrived_at,
                         protocol::Duration round_trip);
  /// True if `frame` would be the second copy of just one that `vm` has got through its old host.
  bool has_single_copy(VmKey vm, wire::Bytes frame, protocol::Time arrived_at);
  /// True if `vm` has got `frame` through its old host more than once, and no direct copy of it.
  bool is_repeated_frame(VmKey vm, wire::Bytes frame);

 private:
  /// The times of the unpaired copies, by VM and hash.
  using Copies = std::multimap<std::pair<VmKey, size_t>, protocol::Time>;

  /// Pairs `frame` with one of `others` that is at most `max_lag` older, or else adds it to `own`.
  /// The caller of these two holds `mutex_`.
  bool admit_copy(VmKey vm, wire::Bytes frame, protocol::Time time, Copies& own, Copies& others,
                  std::optional<protocol::Duration> max_lag);
  void prune_entries(protocol::Time now);

  std::mutex mutex_;
  /// When a flood was last seen, by VM and source address.
  std::map<std::pair<VmKey, wire::MacAddress>, protocol::Time> flood_times_;
  Copies pulled_copies_;
  Copies direct_copies_;
  protocol::Time pruned_at_ = protocol::kDistantPast;
};

}  // namespace overlay::datapath
