// Records what guests and the underlay see of every tenant frame. It checks P2 (isolation), P3
// (order) and the frame's contents at once, and leaves loss and delay to check_frame_fates().
#pragma once

#include <limits>
#include <map>
#include <set>

#include "datapath/counters.h"
#include "tests/simulation/frame_record.h"
#include "tests/simulation/history.h"
#include "tests/simulation/packet.h"

namespace overlay::simulation {

struct World;

class DeliveryChecker {
 public:
  explicit DeliveryChecker(World& world) : world_(world) {}

  bool has_free_id() const { return frames_.size() < std::numeric_limits<FrameId>::max(); }
  FrameId add_frame(int flow, size_t packet_size);
  void on_frame_taken(int host, FrameId id);
  void on_packet_sent(const Packet& packet, const wire::TunnelHeader& header);
  void on_packet_too_big(const Packet& packet);
  void on_packet_read(const Packet& packet);
  /// A fault destroyed the packet. `cause` is a string literal.
  void excuse_packet(const Packet& packet, const char* cause);
  void on_host_killed(int host);
  /// Keeps statistics, and fails on a drop that the product must never make. It excuses nothing.
  void on_counter_raised(int host, datapath::Counter counter, uint64_t increase);
  void on_guest_received(int vm, wire::Bytes bytes);
  void on_too_big_signal(int vm, TooBigSignal signal);
  void on_suspected_too_big(int vm, FrameId id);

  /// True if the receiver has read a tenant frame that followed the dropped one on its path within
  /// `interval`.
  bool is_overtaken(const FrameRecord::Drop& drop, Duration interval) const;
  /// By frame ID.
  const std::vector<FrameRecord>& get_frames() const { return frames_; }

 private:
  /// True if the frame has outlived kMaxPacketLifetime, and `vm` got every newer one of its flow
  /// before its host lost power. A real guest would not have survived that.
  bool is_older_than_guest(FrameId id, int vm) const;
  FrameRecord& get_frame(FrameId id);

  World& world_;
  std::vector<FrameRecord> frames_;
  /// The last (frame ID, fragment offset), by (flow, receiving VM, source's run, receiver's run).
  std::map<std::tuple<int, int, ptrdiff_t, ptrdiff_t>, std::pair<FrameId, size_t>> last_received_;
  /// By (source, destination, source port, format): when the frames that were read had been sent.
  std::map<std::tuple<int, int, uint16_t, wire::Format>, std::set<Instant>> read_send_times_;
  /// When each host last read a frame that had outlived protocol::kMaxPacketLifetime in transit.
  std::array<std::optional<Instant>, kMaxHostCount> expired_frame_times_;
};

}  // namespace overlay::simulation
