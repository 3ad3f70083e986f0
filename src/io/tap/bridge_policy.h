// Decides which parts of a bridge above a TAP device are closed to the host's own stack.
#pragma once

#include <optional>
#include <vector>

#include "io/link_table.h"

namespace overlay::io::tap {

/// A device whose received frames are marked as being for another host.
struct MarkedInput {
  int ifindex = 0;
  std::string name;
  /// A bridge sets the packet type after a port's ingress hook, so this needs the bridge's hook.
  bool is_bridge_port = false;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
  auto operator<=>(const MarkedInput&) const = default;
};

struct BridgePolicy {
  /// Set unless the host has a configured address on the bridge. Only frames with this address, the
  /// bridge's own, are then dropped between the TAP device and the bridge's interface, so that a
  /// macvlan device above it works.
  std::optional<LinkTable::Mac> own_mac;
  /// Both are empty if the host uses the bridge.
  std::vector<MarkedInput> marked_inputs;
  std::set<int> untracked_ports;
};

/// A guest's port is a veth or TAP device, and a guest can send anything, such as a router
/// advertisement. So the host uses a bridge only if it has a configured address there, or an
/// autoconfigured one and a port of another kind. Such a LAN port is never closed, because the host
/// may be waiting for its address. Empty if `ifindex` is not a bridge.
std::optional<BridgePolicy> find_bridge_policy(const LinkTable& links, int ifindex);

}  // namespace overlay::io::tap
