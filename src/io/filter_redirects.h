#pragma once

#include <set>

namespace overlay::io {

/// Returns the ifindexes of the devices to which the mirred actions of a device's tc ingress and
/// egress filters redirect packets. Throws std::runtime_error.
std::set<int> list_redirect_targets(int ifindex);

}  // namespace overlay::io
