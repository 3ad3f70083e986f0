// One worker's side of the classifier's receive path, which delivers the packets of settled VMs
// without overlayd. It does nothing on a host without a classifier.
//
// Worker 0 also publishes the tables, and ends the periods in which the classifier counts packets.
// A period expires once its packets have had time to reach a socket, and every worker has read its
// socket since. What remains of its counts is then of dropped packets.
#pragma once

#include <memory>
#include <span>

#include "datapath/transport/offload.h"
#include "datapath/uplink.h"
#include "datapath/vm_key.h"

namespace overlay::schema {
class TableUpdate;
}

namespace overlay::datapath {

class EngineObserver;
class Pipeline;
class PuntTracker;
class ReceiveMaps;
class ReceivePublisher;

class KernelReceiver final : private ReceiveOffload {
 public:
  KernelReceiver(Pipeline& pipeline, Uplink& uplink, EngineObserver& observer);
  ~KernelReceiver() override;

  /// All workers must get the same object. Null leaves the classifier's maps as they are.
  void set_maps(std::shared_ptr<ReceiveMaps> maps);

  /// These three follow the change.
  void follow_update(const schema::TableUpdate& update);
  void follow_vm(VmKey key);
  void follow_assignment();
  /// See ReceivePort::neighbor_punt_end_ns.
  void punt_neighbor_messages(VmKey destination, protocol::Time end_time);

  /// These two enclose the handling and the flush of the packets from the uplink.
  void begin_batch(std::span<const InboundPacket> packets) {
    if (maps_) {
      track_punts(packets);
    }
  }
  void finish_batch() {
    if (maps_) {
      release_punts();
    }
  }

  protocol::Time get_deadline() const { return maps_ ? compute_deadline() : protocol::kNever; }
  void run_timers();
  /// Adds the classifier's new counts to the engine's and the VMs' counters.
  void collect_counters();

 private:
  void grant_paths(wire::Ipv4Address peer, uint8_t sender_worker, protocol::PathSet paths) override;
  bool is_revocation_complete(wire::Ipv4Address peer, uint8_t sender_worker) override;
  OffloadedDeliveries read_deliveries(wire::Ipv4Address peer, uint8_t sender_worker,
                                      protocol::PathId path) override;
  OffloadedReceipts read_receipts(wire::Ipv4Address peer, uint8_t sender_worker,
                                  protocol::PathId path) override;

  void track_punts(std::span<const InboundPacket> packets);
  void release_punts();
  protocol::Time compute_deadline() const;
  protocol::Time get_period_deadline() const;
  void advance_period();
  void expire_period();
  /// A host that has not joined sends to a peer without a lease only while that peer's kernel sends
  /// to it, so the worker must hear of the packets that it does not get.
  void report_kernel_traffic();

  Pipeline& pipeline_;
  Uplink& uplink_;
  EngineObserver& observer_;
  std::shared_ptr<ReceiveMaps> maps_;
  std::unique_ptr<PuntTracker> punts_;
  /// Null except in worker 0.
  std::unique_ptr<ReceivePublisher> publisher_;
  protocol::Time period_started_at_ = protocol::kDistantPast;
  bool is_draining_ = false;
  /// When the worker last read a packet.
  protocol::Time read_at_;
  /// The last interval of over a second in which it read none.
  struct {
    protocol::Time start;
    protocol::Time end;
  } last_gap_;
  protocol::Time traffic_reported_at_ = protocol::kDistantPast;
};

}  // namespace overlay::datapath
