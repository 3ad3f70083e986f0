// One worker's part in the order between the frames that the classifier delivers and those that it
// punts. See FlowGroup.
//
// The classifier admits no packet of a group that has outstanding punts, and the worker subtracts a
// punt only when its frame is with the bridge. In turn, a punted frame waits in its port's queue
// until the group's admitted packets have left the VXLAN device.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "datapath/adopted/receive_maps.h"
#include "datapath/local_ports.h"

namespace overlay::datapath {

class PuntTracker {
 public:
  /// `has_open_gaps` tells whether frames with a sequence number may be waiting.
  PuntTracker(Context& context, LocalPorts& ports, Uplink& uplink, ReceiveMaps& maps,
              std::function<bool()> has_open_gaps);
  ~PuntTracker();

  /// Call before the packets are handled. Returns true if the classifier has counted any.
  bool begin_batch(std::span<const InboundPacket> packets);
  /// Call after their frames have been flushed.
  void finish_batch();

  protocol::Time get_deadline() const;
  /// Returns true if it has confirmed ReceiveMaps::requested_drain.
  bool run_timers();

 private:
  /// Consecutive packets of one group.
  struct Punts {
    VmKey destination;
    FlowGroup* group;
    uint8_t ttl;
    bool is_numbered;
    bool is_tcp;
    uint32_t count;
  };
  /// One outstanding punt that stands for the group's frames in the engine's queues.
  struct Hold {
    std::shared_ptr<ReceiveQueue> queue;
    uint32_t period;
    bool is_numbered;
  };
  /// The progress of a group with a long backlog, in windows of followers.
  struct Backlog {
    size_t start_size = 0;
    uint32_t follower_count = 0;
    int stagnant_window_count = 0;
    /// The start of the first of those windows.
    protocol::Time stagnant_since;
  };

  void add_punt(const InboundPacket& packet);
  void subtract_punts(FlowGroup& group, uint32_t period, uint32_t count) const;
  /// Returns the period.
  uint32_t add_outstanding_punt(FlowGroup& group) const;
  bool has_waiting_frames(const ReceiveQueue& queue, bool is_numbered) const;
  void check_overload(const Punts& punts, const ReceiveQueue& queue);
  void release_groups();
  bool advance_drain();

  Context& context_;
  LocalPorts& ports_;
  Uplink& uplink_;
  ReceiveMaps& maps_;
  std::function<bool()> has_open_gaps_;
  std::vector<Punts> batch_;
  absl::flat_hash_map<FlowGroup*, Hold> holds_;
  /// The groups whose admitted packets a queue waits for.
  absl::flat_hash_map<FlowGroup*, std::shared_ptr<ReceiveQueue>> waits_;
  absl::flat_hash_map<FlowGroup*, Backlog> backlogs_;
  /// The groups that this worker has marked as overloaded, and a token for their backlog.
  absl::flat_hash_map<FlowGroup*, uint64_t> overloads_;
  /// The ReceiveMaps::requested_drain that `drain_token_` is for.
  uint64_t started_drain_ = 0;
  std::optional<uint64_t> drain_token_;
  protocol::Time polled_at_ = protocol::kDistantPast;
};

}  // namespace overlay::datapath
