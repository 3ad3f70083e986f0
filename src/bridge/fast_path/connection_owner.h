// A reported VM's entry outlives its guest if the agent misses the deletion, and the next guest can
// have the same addresses. The host itself sees that the guest's device is another one.
#pragma once

#include <span>

#include "bridge/netlink.h"

namespace overlay::policy {
struct ConnectionTable;
}

namespace overlay::bridge {

/// Empties `table` if another guest than that of `port` has used it. Call it before `port` gets the
/// identity of the table's VM.
void assign_connections(policy::ConnectionTable& table, std::span<const Link> links,
                        const Link& port);

}  // namespace overlay::bridge
