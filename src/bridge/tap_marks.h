// Ties the device of a tap port to its VM, so that a reused interface name or VNI cannot give one
// VM's frames to another. The marks are two alternative names, which follow the device everywhere:
//
//   overlay-vniVNI-macMAC-IFINDEX
//   overlay-netNETWORK_HASH-HOST_ADDRESS-INTERFACE-IFINDEX   (absent under release 0.3.0)
//
// IFINDEX makes them unique, because a VM can change its device.
#pragma once

#include <span>

#include "bridge/netlink.h"

namespace overlay::bridge {

struct TapOwner {
  uint32_t vni = 0;
  uint64_t mac = 0;
  std::string network_name;
  uint32_t host_address = 0;
  std::string interface;
};

struct MarkedDevice {
  /// Empty in this network namespace.
  std::optional<int> namespace_id;
  Link link;
};

/// Marks the owner's interface, if it exists. Throws std::runtime_error if it is marked for another
/// VM, or is on the bridge of a kernel VXLAN device.
void claim_tap_device(const TapOwner& owner);

bool has_tap_mark(const Link& link);
/// Those of this network namespace, and of each one to which a device has been moved from it.
std::vector<MarkedDevice> list_marked_devices();
bool is_device_of(const MarkedDevice& device, const TapOwner& owner);

/// Deletes the devices that the host at `host_address` created for a VM other than `owners`.
void remove_abandoned_devices(uint32_t host_address, std::span<const TapOwner> owners);

}  // namespace overlay::bridge
