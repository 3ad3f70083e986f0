// P1: a sender leaves a filtered port within a few round trips, and its frames do not wait long.
#pragma once

#include <map>

#include "tests/simulation/packet.h"

namespace overlay::simulation {

struct World;

class FilterChecker {
 public:
  explicit FilterChecker(World& world) : world_(world) {}

  /// Call after the history of the pair has been updated.
  void on_connectivity_changed(int source, int destination);
  void on_packet_forwarded(const Packet& packet, Instant arrival);
  void on_frame_taken(int vm, FrameId id);
  /// Fails if the frame enters a filtered port too late, or has waited too long for the other one.
  void on_frame_sent(const Packet& packet);

 private:
  struct TakenFrame {
    int network;
    Instant time;
  };

  /// What one worker of the sender has sent into the filter.
  struct Loss {
    int counted_frame_count = 0;
    /// When it sent the frame that must be followed by a lease request.
    Instant request_due_at = kEndOfTime;
  };

  /// A period in which one format is filtered, and requests in the other one are answered.
  struct Episode {
    wire::Format format;
    wire::FormatSet blocked_reply_formats;
    Instant started_at;
    /// Requests were lost just before, so their retransmissions have backed off. Or the receiver
    /// has restarted within a lease, and its first reply starts the detection again.
    bool follows_outage;
    std::map<size_t, Loss> losses_by_worker = {};
  };

  struct Pair {
    std::optional<Episode> episode;
    bool is_impaired = false;
    Instant impaired_until = kLongAgo;
    bool is_receiver_down = false;
    Instant receiver_down_until = kLongAgo;
    /// Transit times by arrival. Each is longer than all that follow it.
    std::map<Instant, Duration> transit_times;
  };

  /// The longest round trip that packets in flight at or after `start` add up to.
  Duration get_round_trip(int sender, int receiver, Instant start) const;
  /// The two retransmissions after an outage, on a host whose peers have been slow.
  Duration get_host_backoff(int host, Instant start) const;
  void check_loss(const Packet& packet, Episode& episode);
  void check_wait(const Packet& packet, const Episode& episode);

  World& world_;
  /// By frame ID.
  std::vector<TakenFrame> frames_;
  std::array<std::array<Pair, kMaxHostCount>, kMaxHostCount> pairs_;
};

}  // namespace overlay::simulation
