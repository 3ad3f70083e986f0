#pragma once

#include <map>
#include <mutex>

#include "datapath/vm_key.h"
#include "protocol/time.h"
#include "wire/move_message.h"

namespace overlay::datapath {

/// The unicast frames of unmanaged hosts that a moved VM has recently got. A host without an entry
/// for their address floods them to both hosts of the move. All workers share one instance.
class UnicastCopies {
 public:
  /// Each returns false if `vm` has got `frame` by the other way.
  bool admit_pulled_copy(VmKey vm, wire::Bytes frame, protocol::Time now);
  bool admit_direct_copy(VmKey vm, wire::Bytes frame, protocol::Time arrived_at);

 private:
  /// The times of the unpaired copies, by VM and hash.
  using Copies = std::multimap<std::pair<VmKey, size_t>, protocol::Time>;

  /// Pairs `frame` with one of `others` that is at most `max_lag` older, or else adds it to `own`.
  bool admit_copy(VmKey vm, wire::Bytes frame, protocol::Time time, Copies& own, Copies& others,
                  protocol::Duration max_lag);

  std::mutex mutex_;
  Copies pulled_copies_;
  Copies direct_copies_;
  protocol::Time pruned_at_ = protocol::kDistantPast;
};

}  // namespace overlay::datapath
