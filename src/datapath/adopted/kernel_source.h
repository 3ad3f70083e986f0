#pragma once

#include <memory>
#include <vector>

#include "datapath/adopted/transmit_tables.h"
#include "datapath/counters.h"
#include "protocol/time.h"

namespace overlay::datapath {

struct Encapsulation;
struct LocalPort;

/// A local VM's entry of TransmitTables::sources: its headers, rate limit and counters.
///
/// A guest that keeps its relay from running empty would never return to the classifier. So if it
/// sends TCP aggregates, or if its followers arrive as fast as the worker sends them, the
/// classifier first slows the guest. If that has no effect it drops TCP aggregates, and only after
/// twice the relay's capacity everything.
class KernelSource {
 public:
  /// A route that has had a frame since the relay was last empty.
  struct BlockedRoute {
    wire::MacAddress destination;
    /// Its state before the current read of the relay, or 0 if a punt was under way.
    uint64_t state = 0;
  };

  /// Returns null if `tables` has no free entry. `port` has a VM.
  static std::unique_ptr<KernelSource> create_source(TransmitTables& tables, LocalPort& port,
                                                     uint16_t first_source_port,
                                                     Counters& counters);
  KernelSource(TransmitSource& entry, LocalPort& port, Counters& counters);
  /// Call once no route leads to it. Otherwise the classifier keeps it after this process.
  void free_entry(protocol::Time now);

  LocalPort& get_port() const { return port_; }
  uint64_t get_index(const TransmitTables& tables) const { return &entry_ - tables.sources; }
  /// False if the VM has other headers now.
  bool has_current_headers() const;
  void write_limit();

  /// Also charges the bytes that either side has sent to the other side's rate limit.
  void collect_counts(protocol::Time now);
  void on_frame_sent() { ++window_frame_count_; }
  /// Call after each read of the relay that has returned frames.
  void limit_followers(protocol::Time now);
  void on_relay_empty();
  /// Offers the classifier the relay's next `aggregate`. Returns true if it has sent the packet.
  bool return_aggregate(wire::Bytes aggregate, protocol::Time now);

  uint32_t route_count = 0;
  std::vector<BlockedRoute> blocked_routes;
  /// The last read has returned less than a batch, so the next one may find the relay empty.
  bool may_be_empty = false;

 private:
  enum class Pressure : uint8_t { kNone, kWait, kDropTcp, kDropAll };

  void set_pressure(Pressure pressure, protocol::Time end_time);

  TransmitSource& entry_;
  LocalPort& port_;
  Counters& counters_;
  std::shared_ptr<const Encapsulation> encapsulation_;
  /// The values that have been collected.
  uint64_t totals_;
  uint64_t limit_drop_totals_;
  uint32_t overload_drop_count_;
  uint64_t admitted_byte_count_;
  /// The frames that the worker has sent since `follower_count_` was read.
  uint32_t window_frame_count_ = 0;
  uint32_t follower_count_;
  /// The frames of the consecutive windows in which the relay's backlog has not shrunk.
  uint32_t lagging_frame_count_ = 0;
  /// Since the relay was last empty.
  uint32_t returned_packet_count_ = 0;
  Pressure pressure_ = Pressure::kNone;
  protocol::Time pressure_start_ = protocol::kDistantPast;
  protocol::Time next_pressure_time_ = protocol::kDistantPast;
};

}  // namespace overlay::datapath
