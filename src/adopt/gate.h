// Holds the host's tenant traffic, in both directions and in arrival order, while its owner
// changes.
#pragma once

#include <chrono>
#include <functional>
#include <map>

#include "adopt/bridge_types.h"
#include "wire/bytes.h"

namespace overlay::adopt {

class Gate {
 public:
  /// The longest transmit queue that Linux accepts.
  static constexpr uint32_t kCapacityPackets = 32767;

  /// Returns once overlayd has read every packet that has reached it, or after `timeout`.
  using BacklogWaiter = std::function<void(std::chrono::milliseconds timeout)>;

  /// Creates the hold queue: a TAP device that exists until this object and its forked copies end.
  Gate(
      Netlink& netlink, Steering& steering, BacklogWaiter backlog_waiter = [](auto) {});

  void close_gate();
  /// Keeps the gate closed for `duration` and a margin. Without this it opens by itself, so the
  /// death of this process interrupts traffic only for that long.
  void extend_deadline(std::chrono::nanoseconds duration);
  /// Passes the held packets to the current owner, and opens the gate at an instant when none is
  /// left. Any process that shares the hold queue may call it, also on an open gate.
  void release_packets();
  std::chrono::nanoseconds get_hold_duration() const;
  uint64_t get_released_count() const { return state_.released_count; }

 private:
  bool release_packet(wire::MutableBytes buffer);
  /// A peer that changes its owner changes its source ports, which can lead to different workers.
  /// Its read barrier has not covered the packets that were held here.
  void wait_at_source_port_change(wire::Bytes frame);
  void wait_for_released_packets();

  BacklogWaiter backlog_waiter_;
  /// The peers whose released packets overlayd may not have read, and whether those came from a
  /// lane's port.
  std::map<uint32_t, bool> unread_sources_;
  bridge::SteeringState& state_;
  common::FileDescriptor hold_queue_;
};

}  // namespace overlay::adopt
