// Loads, finds and configures the classifier in steering.bpf.c. Its attachments keep it and its
// maps in the kernel, so no process and no file is needed to keep a host adopted or to resume a
// command.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "adopt/ingress_hook.h"
#include "adopt/netlink.h"
#include "adopt/steering_maps.h"
#include "common/file_descriptor.h"

namespace overlay::adopt {

class Steering {
 public:
  /// Loads a classifier that is attached to no device. The owner is the kernel.
  static Steering load_program(IngressHook hook);
  /// Returns the classifier that is attached to one of `links`.
  static std::optional<Steering> find_attached(std::span<const Link> links);

  /// Each of these replaces the earlier role of the device.
  void attach_uplink(int ifindex);
  void attach_guest(int guest_ifindex, int relay_ifindex);
  void attach_hold_queue(int ifindex);
  /// `tag` is the VLAN ID of a held packet.
  bool is_uplink_tag(uint32_t tag) const;
  /// Frees the map entries of devices that are not in `links`.
  void remove_stale_devices(std::span<const Link> links);

  /// Memory shared with the classifier.
  SteeringState& get_state() { return *state_; }
  SteeringOwner get_owner() const;
  void set_owner(SteeringOwner owner);

 private:
  explicit Steering(common::FileDescriptor program);
  void attach_device(int ifindex, SteeringDevice device);
  uint32_t assign_tag(int ifindex);

  common::FileDescriptor program_;
  common::FileDescriptor device_map_;
  common::FileDescriptor ifindex_by_tag_;
  std::shared_ptr<SteeringState> state_;
};

}  // namespace overlay::adopt
