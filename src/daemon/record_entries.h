// The entries of the runtime record that belong to the control thread.
#pragma once

#include <xxhash.h>

#include "datapath/vm_key.h"
#include "protocol/runtime_record.h"

namespace overlay::daemon {

inline protocol::RecordKey make_name_key(protocol::RecordKind kind, std::string_view vm_name,
                                         uint64_t third = 0) {
  const XXH128_hash_t hash = XXH3_128bits(vm_name.data(), vm_name.size());
  return {kind, hash.high64, hash.low64, third};
}

/// The value is the index of the worker that owns the port. Each worker has its own lanes, so a
/// port that changed its worker in a restart would change paths without a drain.
inline protocol::RecordKey make_port_worker_key(datapath::VmKey vm) {
  return {protocol::RecordKind::kPortWorker, vm.vni, vm.mac, 1};
}

/// The key that releases 0.2.0 and 0.3.0 use for that entry.
inline protocol::RecordKey make_port_worker_key(std::string_view vm_name) {
  return make_name_key(protocol::RecordKind::kPortWorker, vm_name);
}

}  // namespace overlay::daemon
