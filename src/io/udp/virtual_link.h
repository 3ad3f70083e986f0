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

/// Covers the interfaces of `address` and the devices below them. Any device that is not known to
/// be a wire counts as virtual, such as veth, macvlan and virtio-net.
LinkType find_link_type(wire::Ipv4Address address);

}  // namespace overlay::io::udp
