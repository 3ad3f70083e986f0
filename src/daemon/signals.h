#pragma once

#include "common/file_descriptor.h"

namespace overlay::daemon {

/// Blocks SIGTERM, SIGINT and SIGHUP, and returns a signalfd for them. Call before starting
/// threads.
common::FileDescriptor open_signal_descriptor();
/// Returns the next signal's number, or 0.
int read_signal(int descriptor);
/// True if SIGTERM or SIGINT has arrived and has not been read.
bool is_termination_pending();

}  // namespace overlay::daemon
