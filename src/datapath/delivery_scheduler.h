// Shares the time that a worker spends on delivery among networks.
//
// Reading a packet costs a fraction of writing it to a TAP device, or to every member of a network.
// A worker that delivered each packet as it read it would leave a flood in the uplink's queue,
// which all tenants and the control messages share. So once deliveries have taken kDirectBudget
// without the uplink running empty, frames are deferred: they join their port's queue, and the
// worker reads on. Between reads, the network that has used the least time gets a turn (start-time
// fair queueing).
//
// A network may queue a large burst without loss, such as the backlog that follows a pause or a
// partition. Only if that overflows is it shed: its queue is kept short by dropping the frames of
// its heaviest sources before they are copied.
//
// Fan-out cannot be deferred: finding a frame's receivers, applying the rules, and making room in
// the queues of stalled guests. While the uplink has a backlog, that time becomes the network's
// debt, which a quarter of the worker's time repays. A network with too much debt is shed too.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "datapath/engine_time.h"

namespace overlay::datapath {

struct LocalPort;
struct NetworkLoad;
class ReceiveQueue;

/// The scheduler's state of one port.
struct PortLoad {
  NetworkLoad* network = nullptr;
  ReceiveQueue* queue = nullptr;
  /// A send costs a system call for each frame.
  bool has_costly_send = false;
  /// The port waits for a turn.
  bool is_scheduled = false;
  size_t deferred_count = 0;
  size_t deferred_bytes = 0;
};

struct NetworkLoad {
  protocol::Duration get_deferred_work() const {
    return frame_cost * static_cast<int64_t>(deferred_count);
  }

  size_t port_count = 0;
  /// Ports that wait for a turn, in round-robin order.
  std::deque<std::pair<LocalPort*, PortLoad*>> scheduled_ports;
  /// Delivery time used, on the scheduler's virtual clock.
  protocol::Duration virtual_time{};
  /// A moving average of the time that one delivery takes.
  protocol::Duration frame_cost = std::chrono::microseconds(2);
  size_t deferred_count = 0;
  size_t deferred_bytes = 0;

  /// The network's local ports are not read until this many more deferred frames have left.
  size_t blocking_count = 0;
  /// Fan-out time that has not been repaid.
  protocol::Duration debt{};

  bool is_shed = false;
  protocol::Time last_drop_time;
  /// While it is shed: the copies that each source has offered, halved at intervals.
  absl::flat_hash_map<wire::MacAddress, uint64_t> offered_counts;
  uint64_t total_offered_count = 0;
  protocol::Time last_decay_time;
};

class DeliveryScheduler {
 public:
  /// The most time for direct deliveries between two turns, unless the uplink runs empty.
  static constexpr protocol::Duration kDirectBudget = std::chrono::microseconds(200);
  static constexpr protocol::Duration kTurnDuration = std::chrono::microseconds(100);
  /// The burst that all networks together may queue: as delivery time, and as twice the memory of
  /// a full UDP socket.
  static constexpr protocol::Duration kMaxBurstWork = std::chrono::milliseconds(500);
  static constexpr size_t kMaxBurstBytes = size_t{128} << 20;
  /// The queue of a network that is shed.
  static constexpr protocol::Duration kShedQueueWork = std::chrono::milliseconds(10);
  /// The debt that all networks together may have.
  static constexpr protocol::Duration kMaxDebt = std::chrono::milliseconds(5);

  DeliveryScheduler(const EngineTime& time, Uplink& uplink) : time_(time), uplink_(uplink) {}

  void add_port(uint32_t vni, PortLoad& port);
  void remove_port(uint32_t vni, PortLoad& port);

  /// Brackets the handling of `packet_count` packets from the uplink. Frames from local guests are
  /// deferred only by a send's timeout: their port is charged, and read no faster than they are
  /// delivered.
  void begin_uplink_batch(size_t packet_count);
  void end_uplink_batch() { may_defer_ = false; }
  bool is_in_uplink_batch() const { return may_defer_; }

  /// False if the caller must deliver now as many frames as it has for `port`.
  bool should_defer(const PortLoad& port) const {
    return may_defer_ &&
           (direct_budget_ <= protocol::Duration{} || !port.network->scheduled_ports.empty());
  }
  /// How many frames one send to `port` may have, so that it takes about `duration`.
  static size_t get_send_limit(const PortLoad& port, protocol::Duration duration);
  void on_frames_deferred(LocalPort& owner, PortLoad& port, size_t frame_count, size_t byte_count);
  /// Unless they came from the uplink, `frame_count` deferred frames become backpressure.
  void block_local_senders(PortLoad& port, size_t frame_count) const;
  void on_frames_sent(PortLoad& port, size_t frame_count, protocol::Duration duration);
  void on_frames_dequeued(PortLoad& port, size_t frame_count, size_t byte_count);
  /// The port's queue is empty, or its guest accepts no more.
  void unschedule_port(PortLoad& port);

  /// True if other packets wait for the current batch, so that its fan-out is charged.
  bool is_metering_fan_out() const { return may_defer_ && is_uplink_backlogged_; }
  void charge_fan_out(NetworkLoad& network, protocol::Duration duration);

  bool has_scheduled_ports() const { return !scheduled_networks_.empty(); }
  /// Returns how long the turn may take.
  protocol::Duration begin_turn();
  /// The port to send to next. There must be a scheduled one.
  LocalPort& select_port();

  bool is_shedding() const { return shed_network_count_ != 0; }
  /// True if a frame from `source` that needs `copy_count` deliveries must be dropped.
  bool should_shed(NetworkLoad& network, wire::MacAddress source, size_t copy_count);

 private:
  protocol::Duration get_deferred_work() const;
  void update_burst_factor();
  void repay_debts();
  /// True if the total debt is over `limit`, and `network` has at least the mean.
  bool exceeds_debt(const NetworkLoad& network, protocol::Duration limit) const;
  void set_shed(NetworkLoad& network, bool is_shed);

  const EngineTime& time_;
  Uplink& uplink_;
  std::map<uint32_t, NetworkLoad> networks_;
  std::vector<NetworkLoad*> scheduled_networks_;
  std::vector<NetworkLoad*> indebted_networks_;
  protocol::Duration total_debt_{};
  protocol::Time last_repayment_time_;
  size_t shed_network_count_ = 0;
  size_t deferred_bytes_ = 0;
  protocol::Duration virtual_time_{};
  protocol::Duration direct_budget_ = kDirectBudget;
  /// Multiplies both burst limits.
  int burst_factor_ = 1;
  bool may_defer_ = false;
  bool is_uplink_backlogged_ = false;
  /// Covers the packets that were in the uplink when the deferred work began to grow.
  std::optional<uint64_t> backlog_token_;
};

}  // namespace overlay::datapath
