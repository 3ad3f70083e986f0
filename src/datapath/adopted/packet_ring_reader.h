#pragma once

#include <functional>
#include <span>
#include <vector>

#include "datapath/adopted/transmit_tables.h"
#include "datapath/transport/offload.h"

namespace overlay::datapath {

/// One worker's position in a PacketRing. The classifier never waits for it, so a reader that
/// falls behind by half of the ring loses the oldest records.
class PacketRingReader {
 public:
  /// Takes the peer's address and a packet, whose bytes are valid during the call.
  using Visitor = std::function<void(wire::Ipv4Address, const OffloadedPacket&)>;

  struct RecordLane {
    wire::Ipv4Address peer;
    uint8_t lane;
  };

  /// Takes the lanes of the records that will be visited next. They are only hints.
  using Prefetcher = std::function<void(std::span<const RecordLane>)>;
  static constexpr size_t kPrefetchedRecordCount = 32;

  void skip_records(const PacketRing& ring);
  /// Calls `visit` for each new record of the worker with `source_port_base`. An aggregate with a
  /// copy becomes its segments, so that each can be sent again.
  void read_records(const PacketRing& ring, uint16_t source_port_base, const Visitor& visit,
                    const Prefetcher& prefetch = nullptr);
  /// Call after a read. Returns how soon the next one is due, and makes the fastest lanes omit
  /// their copies while all together write too much.
  protocol::Duration adapt_to_rate(PacketRing& ring, protocol::Time now);

 private:
  /// Passes the next records before `end_position` to `prefetch`. Returns the position behind them.
  uint64_t prefetch_records(const PacketRing& ring, uint16_t source_port_base,
                            uint64_t end_position, const Prefetcher& prefetch) const;
  /// Waits once for the CPU that is writing the next record. Its frame and those of all later
  /// records may be in a count that the worker has read, and would otherwise have no copy.
  bool wait_for_commit(const PacketRing& ring);
  /// `buffer_` has the bytes of `record`.
  void visit_record(const PacketRecord& record, const Visitor& visit);

  uint64_t position_ = 0;
  uint64_t awaited_position_ = UINT64_MAX;
  /// PacketRing::end_position and the time at the last adapt_to_rate().
  uint64_t measured_position_ = 0;
  protocol::Time measured_at_ = protocol::kDistantPast;
  std::vector<uint8_t> buffer_;
  std::vector<uint8_t> segment_buffer_;
};

}  // namespace overlay::datapath
