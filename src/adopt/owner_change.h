// Moves the host's tenant traffic between the kernel and overlayd without loss or reordering:
//
//   1. Close the gate. Packets from guests and from the underlay wait in the hold queue.
//   2. Flush the old owner. The kernel forwards synchronously; overlayd has queues.
//   3. Drain the old paths. The two owners use different outer source ports, and an unmanaged peer
//      acknowledges no marker. So wait for an ICMP echo from each peer, then for the largest
//      difference between the delays of two paths to one peer. From its uplink on, the peer keeps
//      the order itself: see io/udp/arrival_order.h.
//   4. Change the owner, release the held packets to it and open the gate.
//
// The owner changes in one store, after the drain. So releasing the packets is correct at any
// point.
#pragma once

#include <chrono>
#include <functional>
#include <set>

#include "adopt/bridge_types.h"

namespace overlay::adopt {

struct OwnerChange {
  bridge::SteeringOwner new_owner = bridge::kOwnerKernel;
  uint32_t host_address = 0;
  std::set<uint32_t> peers;
  std::chrono::microseconds path_delay_spread{};
  /// See PathDelaySpread.
  bool has_unmeasured_path = false;
  /// Lets the last attempt proceed without the echo of a peer that has answered before the hold.
  bool is_forced = false;
  /// Called before and during each hold. Returns within `timeout`. False cancels the attempt.
  std::function<bool(std::chrono::milliseconds timeout)> flush_old_owner;
  /// Called last, and must not wait. False cancels the change.
  std::function<bool()> is_new_owner_running = [] { return true; };
  /// Called with the hold queue's descriptor before the first hold.
  std::function<void(int hold_queue)> on_hold_queue_created = [](int) {};
  /// Called before the held packets are released.
  std::function<void()> on_owner_changed = [] {};
};

struct OwnerChangeResult {
  /// From closing the gate to opening it. No packet was held for longer.
  std::chrono::microseconds hold_duration{};
  uint64_t held_packet_count = 0;
};

/// Runs the steps in a child process. If either process dies, the other releases the held packets.
/// Throws std::runtime_error if the owner has not changed; traffic then stays with the old owner.
OwnerChangeResult change_owner(Netlink& netlink, Steering& steering, const OwnerChange& change);

}  // namespace overlay::adopt
