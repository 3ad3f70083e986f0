// VXLAN has no field for the VM that sent a frame, and a full-size frame cannot grow. An alias
// therefore names a VM within one of the frame's MAC addresses: it is the address XOR a hash of the
// VM's primary address. Only hosts with Capability::kAliases exchange them.
#pragma once

#include "wire/directed_copy.h"

namespace overlay::wire {

/// The values are hashed into the wire format.
enum class AliasKind : uint8_t {
  /// A further address that the VM lists.
  kListedAddress = 0,
  /// The others replace the destination of a frame from the VM, whose source has the group bit set.
  /// The destination is a listed address.
  kUnicast = 1,
  /// The destination is get_implied_group(), and the address is 0.
  kImpliedGroup = 2,
  /// The address is get_addressed_vm() of a directed copy.
  kDirectedCopy = 3,
  kDirectedCopyWithTrailer = 4,
  /// Both addresses of a directed copy that does without its trailer, masked for its receiver. The
  /// destination is the group address without its group bit.
  kCopyReceiver = 5,
  /// Both addresses of an unmanaged host's frame that a moved VM's old host relays. The source is
  /// masked with 0 as the VM, and the destination with the unmanaged host's IPv4 address.
  kRelayed = 6,
};

/// Converts the unicast `address` to its alias, which is unicast too, or an alias to its address.
constexpr MacAddress apply_alias_mask(MacAddress address, MacAddress vm, AliasKind kind) {
  return address ^ (mix_bits(vm | uint64_t{static_cast<uint8_t>(kind)} << 48) >> 16 & ~kGroupBit);
}

}  // namespace overlay::wire
