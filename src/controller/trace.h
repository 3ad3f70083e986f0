#pragma once

#include "controller/replica.h"

namespace overlay::controller {

/// Asks the source VM's host what it would do with a frame for the destination VM. Blocks until it
/// answers. Throws RequestError.
api::TraceResponse run_trace(Replica& replica, const api::TraceRequest& request);

}  // namespace overlay::controller
