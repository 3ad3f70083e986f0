#pragma once

#include <map>
#include <mutex>

#include "datapath/vm_key.h"
#include "protocol/runtime_record.h"

namespace overlay::datapath {

size_t hash_frame(wire::Bytes frame);

/// The broadcasts of unmanaged hosts that a moved VM has recently got from its old host. The first
/// direct ones may be second copies of those. All workers share one instance.
class BroadcastCopies {
 public:
  void add_pulled_copy(VmKey vm, wire::Bytes frame, protocol::Time now);
  /// Returns false if `vm` has got `frame` from its old host.
  bool admit_direct_copy(VmKey vm, wire::Bytes frame, protocol::Time arrived_at);
  /// Call before the pulled copies reach `vm`, so that the next process pairs them too.
  void record_copies(VmKey vm, uint64_t version, protocol::RuntimeRecord& record,
                     protocol::Time now);
  void load_copies(const protocol::RuntimeRecord& record);

 private:
  std::mutex mutex_;
  /// The times of the unpaired copies, by VM and hash.
  std::multimap<std::pair<VmKey, size_t>, protocol::Time> copies_;
  protocol::Time pruned_at_ = protocol::kDistantPast;
};

}  // namespace overlay::datapath
