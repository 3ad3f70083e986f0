#include "datapath/adopted/kernel_receiver.h"

#include "datapath/adopted/punt_tracker.h"
#include "datapath/adopted/receive_publisher.h"
#include "datapath/pipeline.h"
#include "wire/sequence_number.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;

/// A packet takes microseconds from the classifier to a socket or through a VXLAN device. A group
/// that has lost a packet on that way stays on the slow path for one to two of these.
constexpr protocol::Duration kPeriodDuration = 50ms;
/// A sender asks for a path's report much sooner after its frame.
constexpr protocol::Duration kMaxRecordAge = 2s;
/// The device keeper holds a socket's packets for less than this.
constexpr protocol::Duration kMaxRestartDuration = 10s;
constexpr protocol::Duration kTrafficReportInterval = 10ms;

static_assert(protocol::kPathCount <= 32 &&
              sizeof(PathDeliveries::last_headers) == kRecordedHeadersSize);

protocol::Time to_time(uint64_t time_ns) { return protocol::Time(protocol::Duration(time_ns)); }

/// Returns nothing unless `current` has packets that are still on their way to the VXLAN device.
std::optional<OffloadedDeliveries> read_settled_deliveries(const ReceiveMaps& maps, DeliveryKey key,
                                                           const PathDeliveries& current,
                                                           protocol::Time now) {
  key.path |= kSettledPathFlag;
  const std::optional<PathDeliveries> entry = maps.deliveries->find_entry(key);
  if (!entry) {
    return std::nullopt;
  }
  const auto settled = std::bit_cast<SettledDeliveries>(*entry);
  // The copy can be newer than `now`.
  const int32_t age_us = wire::get_sequence_distance(
      settled.copied_at_us, now.time_since_epoch() / std::chrono::microseconds(1));
  if (settled.first_version != settled.second_version ||
      static_cast<uint32_t>(std::abs(int64_t{age_us})) >= SettledDeliveries::kLifetimeUs ||
      current.second_version - current.frame_count == settled.dropped_count) {
    return std::nullopt;
  }
  return OffloadedDeliveries{.frame_count = settled.frame_count,
                             .last_delivered_at = settled.last_frame_size != 0
                                                      ? to_time(settled.last_time_ns)
                                                      : protocol::kDistantPast,
                             .last_frame_size = settled.last_frame_size,
                             .last_segment_count = settled.last_segment_count,
                             .last_headers = settled.last_headers};
}

}  // namespace

KernelReceiver::KernelReceiver(Pipeline& pipeline, Uplink& uplink, EngineObserver& observer)
    : pipeline_(pipeline), uplink_(uplink), observer_(observer) {}

KernelReceiver::~KernelReceiver() = default;

void KernelReceiver::set_maps(std::shared_ptr<ReceiveMaps> maps) {
  Context& context = pipeline_.context;
  collect_counters();
  publisher_.reset();
  punts_.reset();
  // The classifier knows only VXLAN and Geneve.
  maps_ = wire::kGeneration == 0 ? std::move(maps) : nullptr;
  context.receive_offload = maps_ ? static_cast<ReceiveOffload*>(this) : nullptr;
  if (!maps_) {
    return;
  }
  punts_ = std::make_unique<PuntTracker>(context, pipeline_.ports, uplink_, *maps_, [this] {
    return pipeline_.repair_receiver.has_open_gaps();
  });
  period_started_at_ = traffic_reported_at_ = context.now;
  read_at_ = context.now - kMaxRestartDuration;
  is_draining_ = false;
  if (context.config.worker_index == 0) {
    publisher_ =
        std::make_unique<ReceivePublisher>(context, pipeline_.tables, pipeline_.responder, *maps_);
    publisher_->visit_ports([](ReceivePort& port) {
      for (FlowGroup& group : port.groups) {
        std::atomic_ref(group.overload).store(Overload::kNone);
      }
    });
    // An earlier process may have left counts.
    std::atomic_ref(maps_->tables->has_traffic).store(1);
  }
}

void KernelReceiver::follow_update(const schema::TableUpdate& update) {
  if (publisher_) {
    publisher_->follow_update(update);
  }
}

void KernelReceiver::follow_vm(VmKey key) {
  if (publisher_) {
    publisher_->follow_vm(key);
  }
}

void KernelReceiver::punt_neighbor_messages(VmKey destination, protocol::Time end_time) {
  if (ReceivePort* port = maps_ ? maps_->find_port(destination) : nullptr) {
    std::atomic_ref(port->neighbor_punt_end_ns).store(end_time.time_since_epoch().count());
  }
}

void KernelReceiver::follow_assignment() {
  if (publisher_) {
    publisher_->follow_assignment();
  }
}

void KernelReceiver::collect_counters() {
  if (publisher_) {
    publisher_->collect_counters();
  }
}

void KernelReceiver::track_punts(std::span<const InboundPacket> packets) {
  if (const protocol::Time now = pipeline_.context.now; !packets.empty()) {
    if (now - read_at_ > kMaxRecordAge / 2) {
      last_gap_ = {read_at_, now};
    }
    read_at_ = now;
  }
  if (punts_->begin_batch(packets) && maps_->is_idle.load() && maps_->is_idle.exchange(false)) {
    observer_.wake_worker(0);
  }
}

void KernelReceiver::release_punts() { punts_->finish_batch(); }

protocol::Time KernelReceiver::compute_deadline() const {
  protocol::Time deadline = punts_->get_deadline();
  if (!pipeline_.context.policy.is_joined) {
    deadline = std::min(deadline, traffic_reported_at_ + kTrafficReportInterval);
  }
  return publisher_ ? std::min({deadline, publisher_->get_deadline(), get_period_deadline()})
                    : deadline;
}

void KernelReceiver::run_timers() {
  const Context& context = pipeline_.context;
  if (context.now < get_deadline()) {
    return;
  }
  if (punts_->run_timers()) {
    observer_.wake_worker(0);
  }
  if (!context.policy.is_joined && context.now >= traffic_reported_at_ + kTrafficReportInterval) {
    report_kernel_traffic();
  }
  if (publisher_) {
    publisher_->run_timers();
    if (context.now >= get_period_deadline()) {
      advance_period();
    }
  }
}

protocol::Time KernelReceiver::get_period_deadline() const {
  if (is_draining_) {
    const auto drains =
        std::span(maps_->confirmed_drains).first(pipeline_.context.config.worker_count);
    const bool is_drained = std::ranges::all_of(
        drains, [&](const auto& drain) { return drain.load() == maps_->requested_drain.load(); });
    return is_drained ? protocol::kDistantPast : protocol::kNever;
  }
  return maps_->is_idle && !publisher_->has_waiting_destinations()
             ? protocol::kNever
             : period_started_at_ + kPeriodDuration;
}

void KernelReceiver::advance_period() {
  const Context& context = pipeline_.context;
  ReceiveTables& tables = *maps_->tables;
  if (std::exchange(is_draining_, false)) {
    expire_period();
  } else if (tables.oldest_period != tables.period) {
    is_draining_ = true;
    ++maps_->requested_drain;
    for (uint32_t worker = 0; worker < context.config.worker_count; ++worker) {
      observer_.wake_worker(worker);
    }
    return;
  }
  period_started_at_ = context.now;
  maps_->is_idle = std::atomic_ref(tables.has_traffic).exchange(0) == 0 &&
                   !publisher_->has_waiting_destinations();
  if (!maps_->is_idle) {
    ++std::atomic_ref(tables.period);
  }
}

void KernelReceiver::expire_period() {
  ReceiveTables& tables = *maps_->tables;
  const uint32_t parity = std::atomic_ref(tables.oldest_period).exchange(tables.period) % 2;
  const protocol::Time stack_end_time = pipeline_.context.now + protocol::kMaxPacketLifetime;
  publisher_->visit_ports([&](ReceivePort& port) {
    for (FlowGroup& group : port.groups) {
      std::atomic_ref(group.punted_counts[parity]).store(0, std::memory_order_release);
      if (std::atomic_ref(group.admitted_counts[parity]).load() > 0) {
        std::atomic_ref(group.stack_until_ns).store(stack_end_time.time_since_epoch().count());
      }
      std::atomic_ref(group.admitted_counts[parity]).store(0, std::memory_order_release);
    }
  });
  publisher_->on_period_expired();
}

void KernelReceiver::report_kernel_traffic() {
  const protocol::Time start_time =
      std::exchange(traffic_reported_at_, pipeline_.context.now) - kTrafficReportInterval / 2;
  for (const auto& [address, peer] : pipeline_.tables.get_peers()) {
    if (ReceivePeer* entry = peer->is_unmanaged() ? maps_->find_peer(address) : nullptr;
        entry != nullptr &&
        to_time(std::atomic_ref(entry->kernel_packet_time_ns).load()) > start_time) {
      peer->on_frame_received({.source = address, .format = wire::kVxlan}, {});
    }
  }
}

void KernelReceiver::grant_paths(wire::Ipv4Address peer, uint8_t sender_worker,
                                 protocol::PathSet paths) {
  if (ReceivePeer* entry = paths != 0 ? maps_->get_or_add_peer(peer) : maps_->find_peer(peer)) {
    std::atomic_ref(entry->granted_paths.at(sender_worker)).store(paths);
  }
}

bool KernelReceiver::is_revocation_complete(wire::Ipv4Address peer, uint8_t sender_worker) {
  ReceivePeer* entry = maps_->find_peer(peer);
  if (entry == nullptr) {
    return true;
  }
  bool is_complete = true;
  protocol::visit_paths(std::atomic_ref(entry->recorded_paths.at(sender_worker)).load() &
                            ~std::atomic_ref(entry->granted_paths[sender_worker]).load(),
                        [&](protocol::PathId path) {
                          const std::optional<PathDeliveries> deliveries =
                              maps_->deliveries->find_entry({peer, sender_worker, path});
                          is_complete &=
                              !deliveries || deliveries->started_count == deliveries->packet_count;
                        });
  return is_complete;
}

OffloadedDeliveries KernelReceiver::read_deliveries(wire::Ipv4Address peer, uint8_t sender_worker,
                                                    protocol::PathId path) {
  ReceivePeer* entry = maps_->find_peer(peer);
  const std::optional<PathDeliveries> deliveries =
      entry != nullptr && protocol::has_path(
                              std::atomic_ref(entry->recorded_paths.at(sender_worker)).load(), path)
          ? maps_->deliveries->find_entry({peer, sender_worker, path})
          : std::nullopt;
  if (!deliveries || deliveries->second_version == 0) {
    return {};
  }
  // A revoked path drops the packets that are on their way, so its state is final.
  if (deliveries->second_version != deliveries->frame_count &&
      protocol::has_path(std::atomic_ref(entry->granted_paths.at(sender_worker)).load(), path)) {
    if (const std::optional<OffloadedDeliveries> settled = read_settled_deliveries(
            *maps_, {peer, sender_worker, path}, *deliveries, pipeline_.context.now)) {
      return *settled;
    }
  }
  const bool is_consistent = deliveries->first_version == deliveries->second_version;
  // A later packet can miss the classifier, as behind IPsec. But after a pause or a restart, the
  // worker's packets can be as old as the start of that gap.
  const protocol::Time now = pipeline_.context.now;
  const protocol::Time arrival_time = now - last_gap_.end < kMaxRecordAge ? last_gap_.start : now;
  const bool is_recent = to_time(deliveries->last_time_ns) + kMaxRecordAge > arrival_time;
  return {.frame_count = deliveries->frame_count,
          .packet_count = deliveries->packet_count,
          .last_delivered_at = is_consistent ? to_time(deliveries->last_time_ns) : now,
          .last_frame_size = is_consistent ? deliveries->last_frame_size : 0,
          .last_segment_count = deliveries->last_segment_count,
          .last_headers = deliveries->last_headers,
          .is_last_on_path = is_consistent && is_recent
                                 ? std::optional(deliveries->has_later_punt == 0)
                                 : std::nullopt};
}

OffloadedReceipts KernelReceiver::read_receipts(wire::Ipv4Address peer, uint8_t sender_worker,
                                                protocol::PathId path) {
  const std::shared_ptr<const KernelReceipts> receipts = maps_->receipts.load();
  return receipts ? receipts->read_receipts(peer, sender_worker, path) : OffloadedReceipts();
}

}  // namespace overlay::datapath
