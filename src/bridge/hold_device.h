// A TAP device to which the classifier diverts frames, and from which overlayd returns them. It
// vanishes with its process, and the classifier then holds no frame.
#pragma once

#include <string_view>

#include "bridge/steering.h"

namespace overlay::bridge {

/// Every function throws std::runtime_error.
class HoldDevice {
 public:
  /// As long as the longest queue of a port.
  static constexpr uint32_t kQueuePackets = 32767;
  static constexpr size_t kMaxPacketSize = 1 << 17;

  /// With `has_offloads`, each packet has a virtio-net header and is not segmented.
  HoldDevice(Netlink& netlink, Steering& steering, std::string_view name_pattern,
             bool has_offloads);
  /// Continues with the `device` of the previous process, and with the frames in its queue.
  HoldDevice(Steering& steering, common::FileDescriptor device);
  ~HoldDevice() { steering_.forget_device(ifindex_); }

  int get_ifindex() const { return ifindex_; }
  int get_descriptor() const { return device_.get(); }
  /// Returns the part of `buffer` that has the oldest packet, which is empty if there is none.
  std::span<uint8_t> read_packet(std::span<uint8_t> buffer);
  /// Returns after the classifier has redirected `packet`.
  void write_packet(std::span<const uint8_t> packet);
  /// Deleting a device takes several RCU grace periods. No other function may follow.
  void delete_in_background();

 private:
  Steering& steering_;
  common::FileDescriptor device_;
  int ifindex_ = 0;
};

}  // namespace overlay::bridge
