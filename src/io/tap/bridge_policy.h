// Decides which parts of a bridge above a TAP device are closed to the host's own stack.
#pragma once

#include <optional>
#include <vector>

#include "io/link_table.h"

namespace overlay::io::tap {

/// Received frames that one nftables chain marks or drops.
struct MarkedInput {
  enum class Kind : uint8_t {
    /// The device's frames are marked as being for another host, except those from a kLanPort.
    kDevice,
    /// A port whose frames stay open to the host although its bridge is a kDevice.
    kLanPort,
    /// IP and ARP for 01:80:c2:00:00:0X, which a bridge delivers on the port and, for some groups,
    /// without a hook. They are dropped on all devices, so that new ports are covered too.
    kLinkLocalIp,
    kLinkLocalArp,
  };

  int ifindex = 0;
  std::string name;
  Kind kind = Kind::kDevice;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
  auto operator<=>(const MarkedInput&) const = default;
};

/// Declares that a veth or TAP device is a LAN port.
inline constexpr std::string_view kLanPortAlias = "overlay-lan-port";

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
