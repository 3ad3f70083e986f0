// Holds the host's tenant traffic, in both directions and in arrival order, while its owner
// changes.
#pragma once

#include <chrono>

#include "bridge/steering.h"
#include "wire/bytes.h"

namespace overlay::bridge {

class Gate {
 public:
  /// The longest transmit queue that Linux accepts.
  static constexpr uint32_t kCapacityPackets = 32767;

  /// Creates the hold queue: a TAP device that exists until this object and its forked copies end.
  Gate(Netlink& netlink, Steering& steering);

  /// Releases the packets in `hold_queue`, a copy of get_descriptor() that has outlived its gate's
  /// processes. Does nothing once newer packets have passed the gate, or another gate has replaced
  /// it. Logs its failures.
  static void release_abandoned_queue(common::FileDescriptor hold_queue);
  int get_descriptor() const { return hold_queue_.get(); }

  void close_gate();
  /// Keeps the gate closed for `duration` and a margin. Without this it opens by itself, so the
  /// death of this process interrupts traffic only for that long.
  void extend_deadline(std::chrono::nanoseconds duration);
  /// Passes the held packets to the current owner, and opens the gate at an instant when none is
  /// left. Any process that shares the hold queue may call it, also on an open gate.
  void release_packets();
  /// Makes the uplink of `slot` receive an IPv4 packet for `destination_mac`.
  void inject_packet(uint32_t slot, uint64_t destination_mac, wire::Bytes packet);
  std::chrono::nanoseconds get_hold_duration() const;
  /// Since the gate was closed.
  uint64_t get_held_count() const;
  uint64_t get_released_count() const { return state_.released_count; }

 private:
  Gate(SteeringState& state, common::FileDescriptor hold_queue)
      : state_(state), hold_queue_(std::move(hold_queue)) {}

  bool release_packet(wire::MutableBytes buffer);
  /// Returns false if more than `max_count` released packets stay in the CPUs' backlogs.
  bool wait_for_backlog(uint64_t max_count) const;

  SteeringState& state_;
  common::FileDescriptor hold_queue_;
};

}  // namespace overlay::bridge
