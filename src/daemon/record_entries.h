// The entries of the runtime record that belong to the control thread.
#pragma once

#include <xxhash.h>

#include "protocol/runtime_record.h"

namespace overlay::daemon {

/// The value is the index of the worker that owns the port. Each worker has its own lanes, so a
/// port that changed its worker in a restart would change paths without a drain.
inline protocol::RecordKey make_port_worker_key(std::string_view vm_name) {
  const XXH128_hash_t hash = XXH3_128bits(vm_name.data(), vm_name.size());
  return {protocol::RecordKind::kPortWorker, hash.high64, hash.low64};
}

}  // namespace overlay::daemon
