#pragma once

#include <absl/container/btree_map.h>

#include "datapath/context.h"
#include "datapath/delivery_scheduler.h"
#include "datapath/guest_input.h"
#include "datapath/policy/rule_enforcer.h"
#include "datapath/remote_host.h"

namespace overlay::datapath {

class KernelSource;
struct Vm;

/// A broadcast whose copies for other hosts leave over several polls of its port.
struct PartialBroadcast {
  std::vector<uint8_t> frame;
  uint32_t broadcast_id = 0;
  /// Those that have no copy yet. Empty if there is no such broadcast.
  std::vector<PeerPointer> peers;
};

/// A local VM's side of the pipeline. It exists while the VM is in the tables or has a device.
struct LocalPort {
  LocalPort(Context& context, VmKey key)
      : key(key), input(context, context.counters, key, counters) {}

  bool has_bridge() const { return device != nullptr && device->bridge; }
  /// False while frames that a local sender had no time to deliver wait in its network.
  bool can_poll() const { return load.network->blocking_count == 0; }
  bool can_send() const {
    return device != nullptr && !is_departed &&
           (!device->bridge || (queue->kernel_wait_count == 0 && device->bridge->is_ready() &&
                                (!is_leaving || device->bridge->has_port())));
  }

  VmKey key;
  /// Null until the daemon attaches a device.
  Port* device = nullptr;
  /// Null unless the VM is local in the tables.
  Vm* vm = nullptr;
  /// This worker is the one that reads from the device.
  bool is_polled = false;
  /// The guest runs on another host, which pulls the queue.
  bool is_departed = false;
  /// The guest is armed to move to another host, which may pull the queue once its port has gone.
  bool is_leaving = false;
  /// The guest has run here since this process started, or the device cannot tell.
  bool has_had_guest = false;
  /// The guest is on a Linux bridge, which it shares with its network's other adopted guests.
  bool is_adopted = false;
  uint8_t staged_count = 0;
  /// A staged frame is one of several copies, so its network is charged for the send.
  bool has_staged_broadcast = false;
  PortLoad load;
  VmCounters counters = {};
  PortRules rules = {};
  /// Null unless a classifier may send some of the guest's frames.
  KernelSource* kernel_source = nullptr;
  /// Null unless the port is captured.
  std::shared_ptr<FrameObserver> observer;
  /// Frames that wait for the guest or for the worker's time. They precede the staged ones.
  std::shared_ptr<ReceiveQueue> queue;
  /// Until this time the queue counts as full, because it has just lost frames for lack of memory.
  protocol::Time overflow_end_time = protocol::kDistantPast;
  std::array<wire::Bytes, kBatchSize> staged;
  GuestInput input;
  /// It precedes the frames of `input`.
  PartialBroadcast broadcast;
};

/// Delivers frames to guests in batches. A frame that a guest cannot take yet, or that the
/// DeliveryScheduler defers, joins its port's queue. Delivery therefore never blocks, and neither
/// a stalled guest nor a flooded one delays another.
class LocalPorts {
 public:
  LocalPorts(Context& context, Uplink& uplink, EngineObserver& observer);
  ~LocalPorts();

  LocalPort& get_or_create(VmKey key);
  LocalPort* find(VmKey key) const;
  /// Applies the VM's entry in the tables.
  void configure_port(LocalPort& port, const schema::Vm& entry);
  /// Destroys the port if it has neither a VM nor a device. Nothing may be staged.
  void release(LocalPort& port);
  const auto& get_all() const { return ports_; }
  DeliveryScheduler& get_scheduler() { return scheduler_; }
  RuleEnforcer& get_enforcer() { return enforcer_; }
  /// How often flush() has had staged frames.
  uint64_t get_flush_count() const { return flush_count_; }

  /// `frame` must stay unchanged until flush().
  [[gnu::always_inline]] void deliver(LocalPort& port, wire::Bytes frame) {
    if (port.staged_count == 0) {
      staged_ports_.push_back(&port);
    }
    port.staged[port.staged_count++] = frame;
    if (port.staged_count == kBatchSize) {
      flush();
    }
  }

  /// For a port whose guest has left: queues a frame that the VM `sender` sent from a further
  /// address.
  void queue_for_transfer(LocalPort& port, wire::Bytes frame, wire::MacAddress sender);

  /// Delivers the ICMP reply for `event`.
  void deliver_too_big_reply(LocalPort& port, const ValidatedFrame& reply, TooBigEvent event);

  /// Copies a frame to memory that no guest can write. The copy lasts until reset_copies(), or
  /// until the next call if the memory is full, in which case the staged frames are flushed first.
  wire::MutableBytes copy_frame(const ValidatedFrame& frame);
  /// Flushes, and ends the life of all copies.
  void reset_copies();

  /// Afterward, every staged frame is with its guest or in its port's queue.
  void flush();

  /// Empties the port's queue, and raises the events of its too-big replies.
  ReceiveQueue::Frames take_queued_frames(LocalPort& port);
  void clear_queue(LocalPort& port, Counter reason);
  bool has_queued_frames() const;

  /// Offers the queues again at once.
  void schedule_retry();
  /// When send_waiting_frames() has work.
  protocol::Time get_deadline() const {
    return std::min(idle_check_at_, scheduler_.has_scheduled_ports()
                                        ? std::max(context_.now, next_turn_at_)
                                        : retry_at_);
  }
  /// Gives the deferred frames one turn, and offers guests their queues again if that is due.
  void send_waiting_frames();

 private:
  /// The slow part of flush().
  void send_or_enqueue(LocalPort& port, std::span<const wire::Bytes> frames, bool is_metered);
  /// Returns how many of `frames` the guest accepted.
  size_t send_frames(LocalPort& port, std::span<const wire::Bytes> frames);
  /// The same with a timeout, and charges the time to the port's network.
  ReceiveQueue::SendResult send_metered_frames(LocalPort& port,
                                               std::span<const wire::Bytes> frames);
  /// These two are send_frames() for a port with a bridge. They add the frames that they have sent
  /// from the queues of other ports to `other_count`.
  size_t send_bridged_frames(LocalPort& port, std::span<const wire::Bytes> frames,
                             size_t& other_count);
  size_t send_group_frame(LocalPort& port, wire::Bytes frame, size_t& other_count);
  void count_deliveries(LocalPort& port, std::span<const wire::Bytes> frames);
  /// Appends at most kBatchSize frames to the port's queue.
  void enqueue_frames(LocalPort& port, std::span<const wire::Bytes> frames,
                      const std::shared_ptr<const TooBigEvent>& too_big_event = nullptr,
                      wire::MacAddress sender = 0);
  void defer_frames(LocalPort& port, std::span<const wire::Bytes> frames);
  /// For frames that the guest has not accepted. The next flush() evicts what does not fit.
  void hold_frames(LocalPort& port, std::span<const wire::Bytes> frames,
                   wire::MacAddress sender = 0);
  /// Sends up to `max_count` frames and returns their count. Afterward the port is scheduled if it
  /// has further frames that its guest may accept.
  /// Only a local sender `may_wait` for another worker, which is its backpressure. Otherwise the
  /// result is empty while another worker sends.
  std::optional<size_t> send_backlog(LocalPort& port, size_t max_count, bool may_wait = false);
  void retry_backlogs();
  /// Calls GuestInput::confirm_idle() if the worker was free to read since the previous check.
  void check_idle_ports();
  /// Until the stalled queues fit the hold capacity, drops the oldest frames of the largest ones in
  /// the network that has the most.
  void evict_frames();
  /// A stalled queue does not count against the hold capacity if its guest has accepted a frame
  /// that was queued after the returned time.
  protocol::Time get_exemption_time() const;
  /// Drops about `byte_count` bytes from the largest stalled queues of one network.
  void evict_network_frames(uint32_t vni, size_t byte_count, protocol::Time exemption_time);
  ReceiveQueue::Frames take_frames(
      LocalPort& port, const std::function<bool(const ReceiveQueue::Frame&)>& predicate);
  void count_drops(LocalPort& port, Counter reason, size_t frame_count);

  Context& context_;
  Uplink& uplink_;
  EngineObserver& observer_;
  DeliveryScheduler scheduler_;
  RuleEnforcer enforcer_{context_};
  absl::btree_map<VmKey, std::unique_ptr<LocalPort>> ports_;
  std::vector<LocalPort*> staged_ports_;
  uint64_t flush_count_ = 0;
  /// Set during flush() while the port's frames may be staged for other ports too.
  bool is_sharing_frames_ = false;
  /// Those frames that are in a queue by now, by their staged address and size.
  absl::flat_hash_map<std::pair<const uint8_t*, size_t>, SharedBytes> shared_frames_;
  /// The stalled queues may exceed the hold capacity.
  bool needs_eviction_ = false;
  /// What hold_frames() has added since the last evict_frames().
  size_t added_size_ = 0;
  /// The last evict_frames() found far more than the normal hold capacity in use.
  bool is_holding_charged_ = false;
  std::unique_ptr<uint8_t[]> copies_;
  size_t copies_size_ = 0;
  protocol::Time retry_at_ = protocol::kNever;
  protocol::Duration retry_interval_{};
  protocol::Time next_turn_at_ = protocol::kDistantPast;
  /// Pending while a port has limits.
  protocol::Time idle_check_at_ = protocol::kNever;
  /// The previous check, unless the uplink was congested then.
  protocol::Time last_idle_check_time_ = protocol::kDistantPast;
};

}  // namespace overlay::datapath
