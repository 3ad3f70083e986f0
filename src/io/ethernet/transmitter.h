#pragma once

#include <absl/container/flat_hash_map.h>

#include "io/arp.h"
#include "io/ethernet/frame_queue.h"
#include "io/factory.h"
#include "io/link.h"
#include "io/state.pb.h"
#include "wire/headers.h"

namespace overlay::io::ethernet {

struct HostIdentity {
  wire::MacAddress mac;
  wire::Ipv4Address address;
};

/// The monotonic clock at the resolution of the kernel's tick, which is cheaper to read.
protocol::Time read_coarse_clock();

/// One worker's sending side: it writes the outer headers, resolves next hops with ARP, and queues
/// what must wait for a reply or for space on the link.
class Transmitter {
 public:
  /// Shorter than protocol::kMaxPacketLifetime, on which the order of frames depends.
  static constexpr protocol::Duration kMaxQueueTime = std::chrono::seconds(1);
  /// How long an OutboundPacket::is_unleased waits for ARP or the link: as long as the engine holds
  /// a frame.
  static constexpr protocol::Duration kMaxUnleasedQueueTime = std::chrono::seconds(6);
  /// Call run_timers() at this interval while has_queued_frames().
  static constexpr protocol::Duration kTimerInterval = std::chrono::milliseconds(100);

  using ClockFunction = protocol::Time (*)();

  Transmitter(const EthernetConfig& config, HostIdentity host, uint32_t worker_index, Link& link,
              ClockFunction read_clock = read_coarse_clock);

  /// Returns the number of packets dropped now. Queued packets that expire are only counted.
  size_t send_packets(std::span<const datapath::OutboundPacket> packets);
  void send_arp_reply(const ArpPacket& request);
  /// Answers the IPv4 packet `packet`, which came from `source_mac`.
  void send_port_unreachable(wire::MacAddress source_mac, wire::Ipv4Address source,
                             wire::Bytes packet);
  void learn_neighbor(const ArpPacket& packet);
  /// Continues on another interface. ARP requests tell the neighbors if `mac` is new.
  void replace_link(Link& link, wire::MacAddress mac) {
    link_ = &link;
    if (std::exchange(host_.mac, mac) != mac) {
      neighbors_.clear();
    }
  }

  /// Sends frames that wait for the link.
  void flush_backlog() {
    if (!backlog_.is_empty()) [[unlikely]] {
      send_backlog();
    }
  }
  /// A link that has taken nothing for kMaxQueueTime is down, and must not block local traffic.
  bool is_congested() const { return !backlog_.is_empty() && !is_link_down_; }
  /// As in datapath::Uplink. While the backlog is empty, only a packet can test the link.
  bool is_stalled() const {
    return !backlog_.is_empty() &&
           (is_link_down_ || backlog_.get_frame_count() > kMaxPromptFrameCount ||
            read_clock_() - std::min(blocked_since_, backlog_.get_queue_time(0)) >= kMaxPromptTime);
  }
  /// As in datapath::Uplink.
  bool is_saturated() const {
    return !is_link_down_ && (!backlog_.is_empty() || read_clock_() < saturated_until_);
  }
  protocol::Time get_expired_until() const { return expired_until_; }
  bool has_queued_frames() const { return !backlog_.is_empty() || !unresolved_.empty(); }
  void run_timers();

  void export_position(state::EthernetPosition& position) const;
  void import_position(const state::EthernetPosition& position);
  void append_counters(std::vector<DeviceCounter>& counters) const;

 private:
  /// More than the batch of a port that congested the link, with its control packets.
  static constexpr size_t kMaxPromptFrameCount = 2 * datapath::kBatchSize;
  /// More than one tick of the coarse clock, and less than P7's 10 ms.
  static constexpr protocol::Duration kMaxPromptTime = std::chrono::milliseconds(5);

  struct Neighbor {
    wire::MacAddress mac;
    protocol::Time refresh_time;
  };

  struct Batch {
    std::array<const datapath::OutboundPacket*, datapath::kBatchSize> packets;
    std::array<wire::MacAddress, datapath::kBatchSize> macs;
    std::array<uint32_t, datapath::kBatchSize> sizes;
    size_t count = 0;
    /// By index: the packets whose format has a checksum.
    uint64_t checksum_mask = 0;
    /// The same for the frames above kMaxShortFrameSize.
    uint64_t long_mask = 0;
  };

  void send_batch(const Batch& batch);
  /// The value of the UDP checksum field, for a format that has one.
  uint16_t compute_checksum(const datapath::OutboundPacket& packet) const;
  void write_frame(const datapath::OutboundPacket& packet, wire::MacAddress mac, uint16_t checksum,
                   uint8_t* output) const;
  /// The same for a frame that is queued.
  void write_single_frame(const datapath::OutboundPacket& packet, wire::MacAddress mac,
                          uint8_t* output) const;
  wire::Ipv4Address get_next_hop(wire::Ipv4Address destination) const;
  /// 0 if the packet has been queued for an ARP reply, or dropped.
  wire::MacAddress resolve_or_queue(const datapath::OutboundPacket& packet, protocol::Time now);
  void send_arp(wire::MacAddress destination, const ArpPacket& packet);
  void send_arp_request(wire::Ipv4Address address);
  /// Null if the backlog is full, which counts as a drop.
  uint8_t* append_to_backlog(size_t size, protocol::Time time, bool is_unleased = false);
  void send_backlog();
  /// The full link has taken `frame_count` frames since `blocked_since_`.
  void measure_link_rate(size_t frame_count, protocol::Time now);

  EthernetConfig config_;
  HostIdentity host_;
  uint16_t first_port_;
  wire::FormatSet checksummed_formats_;
  /// By format.
  std::array<uint16_t, wire::kFormatCount> destination_ports_;
  Link* link_;
  ClockFunction read_clock_;

  absl::flat_hash_map<wire::Ipv4Address, Neighbor> neighbors_;
  /// Frames without a destination MAC address, by next hop.
  absl::flat_hash_map<wire::Ipv4Address, FrameQueue> unresolved_;
  size_t unresolved_byte_count_ = 0;
  /// A frame expires kMaxQueueTime after its time in the queue, which may be in the future.
  FrameQueue backlog_;
  /// The link has taken no frame of `backlog_` since this time.
  protocol::Time blocked_since_ = protocol::kDistantPast;
  bool is_link_down_ = false;
  /// The full link took this many frames in this time. Both decay.
  double measured_frame_count_ = 0;
  protocol::Duration measured_duration_{};
  protocol::Time saturated_until_ = protocol::kDistantPast;
  protocol::Time expired_until_ = protocol::kDistantPast;
  protocol::Time next_icmp_time_ = protocol::kDistantPast;

  uint64_t link_drop_count_ = 0;
  uint64_t link_timeout_count_ = 0;
  uint64_t unresolved_drop_count_ = 0;
  uint64_t arp_request_count_ = 0;
};

}  // namespace overlay::io::ethernet
