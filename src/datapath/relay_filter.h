#pragma once

#include <map>

#include "datapath/unicast_copies.h"
#include "wire/headers.h"

namespace overlay::datapath {

/// Keeps the frames that a StaleEntryRelay receives from repeating or following the direct ones of
/// the same unmanaged host. All workers share one instance.
class RelayFilter {
 public:
  /// A moved VM and an unmanaged host.
  using Key = std::pair<VmKey, wire::Ipv4Address>;

  /// False once a direct frame has arrived in `epoch`, that of the VM's arrival.
  bool admit_relayed_frame(const Key& key, uint64_t epoch, wire::Bytes frame, protocol::Time now);
  /// False for the second copy of a frame that the host has flooded.
  bool admit_direct_frame(const Key& key, uint64_t epoch, wire::Bytes frame, protocol::Time now);

 private:
  struct Stream {
    uint64_t direct_epoch = 0;
    protocol::Time relayed_at = protocol::kDistantPast;
  };

  std::mutex mutex_;
  std::map<Key, Stream> streams_;
  UnicastCopies copies_;
};

}  // namespace overlay::datapath
