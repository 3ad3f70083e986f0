#pragma once

#include <functional>

namespace overlay::io {

/// Decides on the owning worker whether a process may connect to a vhost-user port. It also learns
/// of a connection that exists when the port starts, which stays whatever it returns.
using PeerFilter = std::function<bool(int connection)>;

}  // namespace overlay::io
