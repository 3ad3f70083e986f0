// Linux discards the packets that wait for ARP when the resolution fails, which KernelSettings
// makes happen after 900 ms instead of 3 s. Nothing would send a frame for an unmanaged host again,
// so those frames wait here until their next hop is resolved.
//
// The kernel tells that itself: an empty datagram for the destination gets its transmit timestamp
// when it leaves the neighbor's queue. That needs no route lookup, and no lock that another process
// can hold. A destination is tested at its first frame, and again after any neighbor has become
// invalid.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <chrono>
#include <deque>

#include "io/poller.h"
#include "io/udp/sender.h"

namespace overlay::io::udp {

class NeighborHold {
 public:
  /// As long as Linux waits by default. The packet then goes to the kernel's queue.
  static constexpr auto kMaxUnleasedTime = std::chrono::seconds(3);
  /// Other packets for the destination wait in the same queue, but must not outlive a lease.
  static constexpr auto kMaxLeasedTime = std::chrono::seconds(1);
  static constexpr size_t kMaxQueueBytes = 256 << 10;

  NeighborHold(wire::Ipv4Address address, Sender& sender);

  void start(Poller& poller);
  void stop() { watch_ = {}; }

  /// Returns the number of packets that the sender has refused.
  size_t send(std::span<const datapath::OutboundPacket> packets);
  bool has_packets(wire::Ipv4Address destination) const { return queues_.contains(destination); }
  /// Gives all packets to the kernel, so that those of another sender on this host follow them.
  void release_queues();
  /// Those that the queues have refused or expired, and those that the sender then refused.
  uint64_t get_drop_count() const { return drop_count_; }

 private:
  using Clock = std::chrono::steady_clock;

  struct HeldPacket {
    datapath::OutboundPacket packet;
    std::vector<uint8_t> body;
    Clock::time_point held_at;
  };
  struct Queue {
    std::deque<HeldPacket> packets;
    size_t byte_count = 0;
    common::FileDescriptor probe_socket;
  };

  bool needs_test(const datapath::OutboundPacket& packet) const {
    return packet.is_unleased && !resolved_destinations_.contains(packet.destination);
  }
  /// Returns false if `packet` has to be sent now.
  bool hold_packet(const datapath::OutboundPacket& packet);
  /// Returns the socket while its datagram waits, and otherwise an invalid one.
  common::FileDescriptor send_probe(wire::Ipv4Address destination) const;
  void handle_events();
  void read_neighbor_changes();
  void repeat_probes();
  void release_packets(Queue& queue, Clock::time_point held_until);
  void finish_queue(wire::Ipv4Address destination);
  void update_timer() const;

  wire::Ipv4Address address_;
  Sender& sender_;
  common::FileDescriptor monitor_;
  common::FileDescriptor timer_;
  /// Has the two above and the probe sockets.
  common::FileDescriptor epoll_;
  Poller::Watch watch_;
  absl::flat_hash_set<wire::Ipv4Address> resolved_destinations_;
  /// The addresses of the neighbors whose last change has left them invalid.
  absl::flat_hash_set<std::string> invalid_neighbors_;
  absl::flat_hash_map<wire::Ipv4Address, Queue> queues_;
  std::vector<datapath::OutboundPacket> batch_;
  uint64_t drop_count_ = 0;
};

}  // namespace overlay::io::udp
