#pragma once

#include "wire/bytes.h"

namespace overlay::io::udp {

enum class LinkType : uint8_t {
  /// It delivers packets as a wire does, so only GRO merges any.
  kPhysical,
  /// It passes on the aggregates of a peer's kernel, and has no GRO.
  kVirtual,
  /// It passes on aggregates, and GRO also merges packets.
  kVirtualWithGro,
};

/// Covers the interfaces of `address` and the devices below them. Those of veth, netkit and
/// virtio-net are virtual.
LinkType find_link_type(wire::Ipv4Address address);

}  // namespace overlay::io::udp
