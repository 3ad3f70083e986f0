#pragma once

#include <map>

#include "datapath/unicast_copies.h"
#include "protocol/state_fields.h"
#include "wire/headers.h"

namespace overlay::datapath {

/// Keeps the frames that a StaleEntryRelay receives from repeating or following the direct ones of
/// the same unmanaged host. All workers share one instance.
class RelayFilter {
 public:
  /// A moved VM and an unmanaged host.
  using Key = std::pair<VmKey, wire::Ipv4Address>;
  enum class Verdict : uint8_t {
    kDeliver,
    /// Relayed frames may still precede it.
    kHold,
    /// It is the second copy of a frame that the host has flooded.
    kDiscard,
  };

  /// `epoch` is that of the VM's arrival. False for a second copy, and once the relay has ended.
  bool admit_relayed_frame(const Key& key, uint64_t epoch, wire::Bytes frame, protocol::Time now);
  /// The first direct frame in `epoch` ends the relay: at once if it is idle, or else at a timeout.
  Verdict check_direct_frame(const Key& key, uint64_t epoch, wire::Bytes frame, protocol::Time now);
  /// Ends the relay at `time`, unless it ends earlier. Call only after a direct frame.
  void limit_end_time(const Key& key, protocol::Time time);
  protocol::Time get_end_time(const Key& key);

  void save(state::Engine& saved);
  void restore(const state::Engine& saved);

 private:
  struct Stream {
    uint64_t direct_epoch = 0;
    protocol::Time relayed_at = protocol::kDistantPast;
    /// For the relay in `direct_epoch`.
    protocol::Time ends_at = protocol::kDistantPast;
  };

  std::mutex mutex_;
  std::map<Key, Stream> streams_;
  UnicastCopies copies_;
};

}  // namespace overlay::datapath
