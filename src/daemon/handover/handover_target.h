// The new process's side of a handover. The protocol is described in handover.h.
#pragma once

#include "daemon/host_resources.h"

namespace overlay::daemon {

/// Returns the resources of the running process, already forwarding. It repeats attempts that the
/// old process aborts, and otherwise throws ExitError with kExitHandoverFailed.
/// `report_ready` runs just before the commit.
HostResources take_over_host(const DataPlane::Dependencies& dependencies, EventLoop& loop,
                             const Task& report_ready);

/// Lets the old process exit. Call once nothing in the start can fail any more.
void complete_handover(HostResources& host);

}  // namespace overlay::daemon
