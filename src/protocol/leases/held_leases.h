#pragma once

#include <map>

#include "protocol/runtime_record.h"
#include "wire/format.h"

namespace overlay::protocol {

/// The leases that one worker has obtained, in the runtime record. They tell a later process to
/// which peers frames may still be on their way, so that a peer that is long dead delays nothing.
class HeldLeases {
 public:
  HeldLeases(RuntimeRecord& record, uint32_t worker_index)
      : record_(record), worker_index_(worker_index) {}

  void on_lease_obtained(wire::Ipv4Address peer, wire::Format format, Time now);
  /// Covers every worker and every process of this host.
  bool may_have_frames_in_flight(wire::Ipv4Address peer, wire::Format format, Time now) const;

 private:
  RuntimeRecord& record_;
  uint32_t worker_index_;
  std::map<std::pair<wire::Ipv4Address, wire::Format>, Time> recorded_until_;
};

}  // namespace overlay::protocol
