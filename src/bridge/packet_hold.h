// Keeps the packets that the classifier diverts while a gate of an owner change is closed, in one
// queue for each gate.
#pragma once

#include <deque>
#include <functional>

#include "bridge/destinations.h"
#include "bridge/hold_device.h"

namespace overlay::bridge {

/// A gate is kHostHoldIndex, or the index of a peer in `destinations`. If the process ends, every
/// gate passes packets.
class PacketHold {
 public:
  /// Gets the time at which a packet was held.
  using IsDue = std::function<bool(protocol::Time)>;

  /// A received packet passes softirq queues, which have no marker, on its way to the VXLAN device
  /// or through the segmenter to overlayd.
  static constexpr protocol::Duration kSoftirqDelay = std::chrono::milliseconds(4);

  /// Beyond `capacity_bytes`, the longest queue loses its oldest packets.
  PacketHold(Netlink& netlink, Steering& steering, const Destinations& destinations,
             size_t capacity_bytes);
  /// Releases every packet.
  ~PacketHold();

  int get_ifindex() const { return device_.get_ifindex(); }

  void close_gate(uint32_t gate_index);
  /// Moves the packets from the hold device to their queues.
  void collect_packets();
  /// Releases some of the gate's oldest packets, and opens it at an instant when none is left.
  /// Returns true if the gate is open.
  bool release_packets(uint32_t gate_index, const IsDue& is_due);
  /// Returns when the gate is open. If packets keep arriving faster than they are released, it
  /// drops those that the next ones would overtake.
  void open_gate(uint32_t gate_index);

  uint64_t get_held_count() const { return held_count_; }
  uint64_t get_released_count() const { return released_count_; }
  uint64_t get_dropped_count() const { return dropped_count_; }

 private:
  struct Packet {
    protocol::Time held_at;
    std::vector<uint8_t> bytes;
  };

  struct Queue {
    std::deque<Packet> packets;
    size_t byte_count = 0;
    /// A released packet was dropped before the classifier could subtract it from the gate's count.
    bool has_lost_count = false;
  };

  uint64_t& get_gate(uint32_t gate_index) const;
  void remove_oldest_packet(Queue& queue);
  /// Waits until at most `max_count` packets are on their way to or from the hold device. Returns
  /// the gate's value at that time.
  uint64_t wait_for_backlog(uint32_t gate_index, uint64_t max_count);

  SteeringState& state_;
  const Destinations& destinations_;
  size_t capacity_bytes_;
  HoldDevice device_;
  std::vector<uint8_t> buffer_ = std::vector<uint8_t>(HoldDevice::kMaxPacketSize);
  /// Of the closed gates.
  std::map<uint32_t, Queue> queues_;
  size_t byte_count_ = 0;
  uint64_t held_count_ = 0;
  uint64_t released_count_ = 0;
  uint64_t dropped_count_ = 0;
};

/// True while a process has a PacketHold for the classifier.
bool has_packet_hold(const Steering& steering);

}  // namespace overlay::bridge
