#pragma once

#include "datapath/adopted/transmit_tables.h"
#include "datapath/counters.h"
#include "datapath/transport/offload.h"

namespace overlay::datapath {

/// One worker's grants for the lanes to one peer. The classifier sees them only while they are
/// published, which costs an entry of TransmitTables::peers.
class KernelLanes {
 public:
  /// The classifier's frames are added to `counters`.
  KernelLanes(wire::Ipv4Address address, Counters& counters)
      : address_(address), counters_(counters) {}

  /// Returns false if `tables` has no free entry.
  bool publish_lanes(TransmitTables& tables);
  void withdraw_lanes();
  bool is_published() const { return entry_ != nullptr; }
  uint64_t get_index(const TransmitTables& tables) const { return entry_ - tables.peers; }

  /// The default `grant` revokes the lane.
  void set_grant(uint8_t lane, const LaneGrant& grant);
  uint32_t get_sent_count(uint8_t lane);
  void collect_counts();
  /// Fails every admission that has begun, so that the counts include all that use older fields.
  void restart_admissions();

  uint32_t route_count = 0;

 private:
  struct Lane {
    LaneGrant grant;
    uint32_t sent_count = 0;
  };

  /// Writes the terms of `grant`. The frames up to then count for the lane's earlier format.
  void write_terms(uint8_t lane, const LaneGrant& grant, bool changes_version);
  void add_counts(uint8_t lane, uint64_t word);

  wire::Ipv4Address address_;
  Counters& counters_;
  TransmitPeer* entry_ = nullptr;
  std::array<Lane, wire::kLaneCount> lanes_;
};

}  // namespace overlay::datapath
