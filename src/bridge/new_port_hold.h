// A guest can send before overlayd has attached and identified its port. The classifier diverts
// those frames to a TAP device, from which they return to the port's ingress and all its checks.
#pragma once

#include <chrono>
#include <deque>

#include "bridge/hold_device.h"
#include "bridge/link_index.h"

namespace overlay::bridge {

/// Every function throws std::runtime_error.
class NewPortHold {
 public:
  using Clock = std::chrono::steady_clock;

  struct Frame {
    /// The network on whose bridge the guest has sent it.
    uint32_t vni;
    std::vector<uint8_t> bytes;
    Clock::time_point read_time = Clock::now();
  };

  /// What passes to the next process in a handover. The device's queue has the later frames.
  struct State {
    common::FileDescriptor device;
    /// By the port's ifindex.
    std::map<int, std::deque<Frame>> frames;
  };

  NewPortHold(Netlink& netlink, Steering& steering);
  NewPortHold(Steering& steering, State state);

  /// The result is outdated by the next call of any other function.
  State export_state() const;

  /// Call before slots are assigned to ports.
  void prepare_slots(const LinkIndex& links);
  /// Restores the programs of its device. prepare_slots() does that only for a new device.
  void attach_device();
  int get_ifindex() const { return device_.get_ifindex(); }
  bool has_frames(int ifindex);
  /// Call after the ports are bound. A port whose VM has a placeholder address counts as
  /// unidentified. Drops the frames that have waited too long, and stops holding those of a port
  /// that would keep the device's queue from the other ports.
  void release_frames(const LinkIndex& links);

 private:
  void read_frames();
  void release_port(uint32_t slot_index, int ifindex);
  void drop_backlog(int ifindex);
  void drop_expired_frames();
  void count_drops(size_t frame_count);

  Steering& steering_;
  std::shared_ptr<NewPortHolds> gates_;
  HoldDevice device_;
  std::vector<uint8_t> buffer_;
  /// By the port's ifindex.
  std::map<int, std::deque<Frame>> backlogs_;
  size_t stored_byte_count_ = 0;
};

}  // namespace overlay::bridge
