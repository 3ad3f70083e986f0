// The vhost-user socket names whose VM has left them without a known guest process. Such a guest
// may still run: it has connected only to an earlier release or not at all, or the kernel cannot
// identify it. It is recognized by its memory, which is older than the release of the name.
//
// Each name and network is a kSocketGuest entry of a foreign process that never ends.
#pragma once

#include <set>
#include <vector>

#include "daemon/membership/table_set.h"
#include "daemon/state.pb.h"
#include "protocol/runtime_record.h"

namespace overlay::daemon {

/// A socket's VM name and network name.
using SocketName = std::pair<std::string, std::string>;

/// It takes effect with the next update_released_names().
void release_name(protocol::RuntimeRecord& record, const SocketName& name);
/// For saved `tables`, whose names may have passed to other networks while no process ran.
void release_local_names(protocol::RuntimeRecord& record, const TableSet& tables,
                         uint32_t host_address);
/// Dates the new releases. Forgets those in `current_names`, those whose guest process is known,
/// and the oldest beyond 1,024.
void update_released_names(protocol::RuntimeRecord& record,
                           const std::set<SocketName>& current_names);

/// The releases of the VM name of `name` by other networks.
std::vector<SocketGuest> find_releases(const protocol::RuntimeRecord& record,
                                       const SocketName& name);
bool is_file_older_than_release(int file, const SocketGuest& release);

}  // namespace overlay::daemon
