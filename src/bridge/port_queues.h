// Linux drops the frames that are sent to a device while its queue length changes. So the
// classifier diverts those of a guest's port to a TAP device meanwhile, from which they return.
#pragma once

#include "bridge/hold_device.h"

namespace overlay::bridge {

/// Every function throws std::runtime_error.
class PortQueues {
 public:
  /// Creates the TAP device, which exists for as long as this object does. Its deletion holds the
  /// RTNL lock for an RCU grace period, so keep the object for the next port.
  PortQueues(Netlink& netlink, Steering& steering);
  /// A new port's first frames may be waiting for this thread.
  ~PortQueues() { device_.delete_in_background(); }

  /// Changes the TAP device `ifindex`, which is the port `port_ifindex` or lies behind it. Returns
  /// false and changes nothing if its shaper still has frames after a short wait, because Linux
  /// would discard them.
  bool set_queue_length(int port_ifindex, int ifindex, uint32_t packet_count);

 private:
  bool wait_for_shaper(int ifindex);
  void release_frames();

  Netlink& netlink_;
  Steering& steering_;
  std::shared_ptr<PortHold> hold_;
  HoldDevice device_;
};

}  // namespace overlay::bridge
