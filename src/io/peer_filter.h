#pragma once

#include <functional>

namespace overlay::io {

/// Decides on the owning worker whether a process may connect to a vhost-user port. It also learns
/// of a connection that exists when the port starts, which stays whatever it returns.
/// `memory_file` is -1 in these calls. A further one has a file of the first memory table.
using PeerFilter = std::function<bool(int connection, int memory_file)>;

}  // namespace overlay::io
