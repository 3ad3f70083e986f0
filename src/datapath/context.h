#pragma once

#include <numeric>
#include <vector>

#include "datapath/broadcast_signals.h"
#include "datapath/engine_time.h"
#include "datapath/fragment_cache.h"
#include "datapath/hold_pool.h"
#include "datapath/option_usage.h"
#include "datapath/too_big_signal.h"
#include "datapath/transport/sent_packets.h"
#include "protocol/leases/control_budget.h"
#include "protocol/leases/send_policy.h"
#include "protocol/transport/lane_record.h"
#include "protocol/transport/round_trip.h"

namespace overlay::datapath {

class ReceiveOffload;
class SendOffload;

/// What all parts of one engine share. A class that needs only a few members takes those instead.
struct Context : EngineTime {
  static constexpr protocol::RecordKey kUnleasedSenderKey = {protocol::RecordKind::kUnleasedSender};

  Context(EngineConfig config, Clock& clock)
      : EngineTime{clock},
        config(std::move(config)),
        hold_pool(this->config.hold_capacity_bytes, counters, clock.now()),
        sent_packets(counters, this->config.crash_log.get()),
        fragments(this->config.crash_log.get()),
        budget(this->config.worker_count),
        lane_record(*this->config.runtime_record, this->config.worker_index,
                    this->config.worker_count, this->config.dscp_classes, this->config.incarnation,
                    clock.now()) {
    update_time();
    // The previous process, or the previous boot, may have sent unleased frames until its end.
    last_unleased =
        this->config.runtime_record->find_entry(kUnleasedSenderKey) ? now : protocol::Time{};
  }

  /// Call before a frame is sent without a lease.
  void record_unleased_sending() {
    if (!is_unleased_recorded) {
      config.runtime_record->put_entry(kUnleasedSenderKey, "");
      is_unleased_recorded = true;
    }
  }

  uint16_t get_link_mtu() const { return config.underlay_mtu; }
  /// 0 if the route to `peer` has none.
  uint32_t get_route_mtu(wire::Ipv4Address peer) const {
    const auto entry = route_mtus.find(peer);
    return entry != route_mtus.end() ? entry->second : 0;
  }
  /// The sum over the formats of the counters that begin with `first`.
  uint64_t sum_format_counters(Counter first) const {
    return std::accumulate(&counters[first], &counters[first] + wire::kFormatCount, uint64_t{0});
  }

  EngineConfig config;
  /// See Engine::set_route_mtus().
  std::map<wire::Ipv4Address, uint32_t> route_mtus;
  /// The frames being received were held behind a gap, while a later one of their path was
  /// delivered.
  bool is_overtaken = false;
  protocol::SendPolicy policy;
  /// The new format may be used soon, so TCP connections must already leave room for its header.
  bool clamps_mss = false;
  /// This host's own entry in the tables. It waits for a take-over or has been handed back.
  bool is_unmanaged = false;
  /// From this time the kernel may receive this host's VXLAN, which leaves no receipts.
  protocol::Time kernel_may_receive_at = protocol::kNever;
  /// When a finished take-over ended that, if the tables still call this host unmanaged.
  protocol::Time taken_over_at = protocol::kNever;
  /// When that last ended, if EngineConfig::shares_kernel_port.
  protocol::Time kernel_received_until = protocol::kDistantPast;
  /// Every packet that arrived before this time has been processed. Fences expire by it and not by
  /// `now`, because a packet can wait in the uplink for any time. FencedFrames advances it.
  protocol::Time uplink_read_until = protocol::kDistantPast;
  /// Null except during a take-over.
  std::shared_ptr<const ReleaseSchedule> release_schedule;
  /// Null unless a classifier forwards frames for this worker. Each must outlive the peers.
  SendOffload* send_offload = nullptr;
  ReceiveOffload* receive_offload = nullptr;
  protocol::HostRoundTrip round_trip;
  Counters counters = {};
  OptionUsage option_usage;
  HoldPool hold_pool;
  SentPacketStore sent_packets;
  FragmentCache fragments;
  protocol::ControlBudget budget;
  protocol::LaneRecord lane_record;
  /// How many more held frames all peers may release before the worker polls again.
  uint32_t release_quota = 0;
  /// Released frames have congested the uplink. Backlogs wait until the ports have forwarded this
  /// many frames, or have left space.
  size_t pacing_deficit = 0;
  /// Uplink::is_stalled(), as of the last send or Pipeline::check_stalled_uplink().
  bool is_uplink_stalled = false;
  /// Signals are raised deep inside a peer and routed once the pipeline is between batches.
  std::vector<TooBigSignal> too_big_signals;
  BroadcastSignals broadcast_signals;
  /// When a tenant frame was last sent in each format, and without a lease.
  std::array<protocol::Time, wire::kFormatCount> last_sent = {protocol::kDistantPast,
                                                              protocol::kDistantPast};
  protocol::Time last_unleased;
  bool is_unleased_recorded = false;
};

}  // namespace overlay::datapath
