#pragma once

#include <map>
#include <mutex>

#include "datapath/vm_key.h"
#include "protocol/time.h"

namespace overlay::datapath {

/// An unmanaged host floods to a moved VM's old host, to its new host or to both. The new host
/// pairs the two copies of a broadcast by their contents. All workers share one instance.
class BroadcastCopies {
 public:
  /// Returns false if `vm` has got the other copy of `frame`. `is_pulled` is true for the copy from
  /// the old host.
  bool admit_copy(VmKey vm, wire::Bytes frame, bool is_pulled, protocol::Time arrived_at);

 private:
  std::mutex mutex_;
  /// The arrival times of the unpaired copies, by VM, hash and `is_pulled`.
  std::multimap<std::tuple<VmKey, size_t, bool>, protocol::Time> copies_;
  protocol::Time pruned_at_ = protocol::kDistantPast;
};

}  // namespace overlay::datapath
