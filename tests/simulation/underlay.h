// The network between the hosts. Each direction of a pair has several routes, an outer 5-tuple
// hashes to one of them, and each 5-tuple is FIFO.
#pragma once

#include <deque>

#include "datapath/uplink.h"
#include "tests/simulation/history.h"
#include "tests/simulation/packet.h"

namespace overlay::simulation {

struct World;

inline constexpr Duration kTriggerTimeout = 2s;
inline constexpr int kRouteCount = 3;
inline constexpr const char* kBlackHoleCause = "excused: black hole";
inline constexpr const char* kBlockedPathCause = "excused: blocked path";

struct Route {
  Duration delay;
  Duration extra_delay{};
  Timeline<uint32_t> mtu;
  bool sends_icmp;
};

/// One direction between two hosts.
struct Link {
  struct Path {
    uint8_t route;
    Instant last_sent = kLongAgo;
    Instant last_arrival = kLongAgo;
  };

  wire::FormatSet get_blocked_formats() const;
  /// With the jitter, and without a fault.
  Duration get_max_base_delay() const;
  Duration get_max_extra_delay() const;

  std::array<Route, kRouteCount> routes;
  /// By format and source port.
  std::array<std::array<Path, kSourcePortCount>, wire::kFormatCount> paths;
  /// The number of active faults that block each format.
  std::array<int, wire::kFormatCount> block_counts = {};
  /// Added to the packets of each format.
  std::array<Duration, wire::kFormatCount> format_delays = {};
  /// This route discards every packet.
  std::optional<int> dead_route;
  /// The latest send time of any packet that has arrived.
  Instant latest_delivered_send_time = kLongAgo;
  double control_loss_share = 0;
  double control_duplication_share = 0;
};

class Underlay {
 public:
  explicit Underlay(World& world);

  Link& get_link(int source, int destination) { return links_[source][destination]; }
  void send_packet(Packet packet);
  /// Sends a copy of an earlier control message, which may be of any age.
  void replay_control_packet();
  /// Gives a host an ICMP error that quotes an earlier control message or garbage.
  void forge_icmp_error();
  /// Takes the message's source and destination hosts.
  using MessageAction = std::function<void(int, int)>;
  /// Runs `action` just after the next control message of `type` is sent. After kTriggerTimeout it
  /// runs anyway, with hosts 0 and 1.
  void run_after_message(wire::MessageType type, MessageAction action);
  uint64_t get_control_packet_count() const { return control_packet_count_; }

 private:
  void forward_packet(Packet packet);
  void deliver_packet(Packet packet);
  void send_icmp_error(datapath::UplinkError::Kind kind, Packet packet, Duration delay);

  World& world_;
  std::array<std::array<Link, kMaxHostCount>, kMaxHostCount> links_;
  /// Actions that wait for a message type. Each does nothing after its first call.
  std::multimap<wire::MessageType, MessageAction> triggers_;
  std::vector<Packet> recorded_packets_;
  uint64_t control_packet_count_ = 0;
};

}  // namespace overlay::simulation
