// The new process's side of a handover. The protocol is described in handover.h.
#pragma once

#include "daemon/host_resources.h"

namespace overlay::daemon {

/// Returns the resources of the running process, already forwarding. It repeats attempts that the
/// old process aborts, and otherwise throws ExitError with kExitHandoverFailed.
HostResources take_over_host(const DataPlane::Dependencies& dependencies, EventLoop& loop);

/// Lets the old process exit. Call once this one has reported ready.
void complete_handover(HostResources& host);

}  // namespace overlay::daemon
