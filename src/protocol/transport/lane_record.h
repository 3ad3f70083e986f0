#pragma once

#include <optional>

#include "protocol/runtime_record.h"
#include "protocol/time.h"
#include "protocol/transport/path_messages.h"
#include "wire/dscp_classes.h"

namespace overlay::protocol {

/// One worker's entries about its lanes in the runtime record. With them, the next process resumes
/// each lane on its path, which needs no proof.
///
/// That holds within a mapping. A new one begins when the record is lost, or when the flow hash,
/// the DSCP classes or the worker count change, because a flow may then take any lane of any
/// worker.
class LaneRecord {
 public:
  /// `random_value` becomes the mapping if a new one begins.
  LaneRecord(RuntimeRecord& record, uint32_t worker_index, uint32_t worker_count,
             wire::DscpClasses dscp_classes, uint64_t random_value, Time now);

  /// When this process started.
  Time get_start_time() const { return started_at_; }
  /// A classifier has sent the previous process's frames until `time`. Call before any frame.
  void advance_start_time(Time time) { advance_time(started_at_, time); }
  /// No frame of an earlier mapping was sent after this time.
  Time get_mapping_start_time() { return Time(Duration(get_layout().started_at())); }
  const paths::LayoutEntry& get_layout();
  const wire::DscpClasses& get_dscp_classes() const { return dscp_classes_; }
  /// Until this time, a marker may overtake earlier frames of its path, which had another DSCP.
  Time get_dscp_change_end();

  /// This worker's entry for `peer` in this mapping.
  std::optional<paths::LanesEntry> find_lanes(wire::Ipv4Address peer);
  /// The same, for any mapping. It is empty if there is none.
  paths::LanesEntry get_last_lanes(wire::Ipv4Address peer) const;
  /// True if a worker has recorded that no frame of an earlier mapping can reach `peer`.
  bool is_settled(wire::Ipv4Address peer);
  /// Call before a frame is sent on a path that the entry names.
  void put_lanes(wire::Ipv4Address peer, paths::LanesEntry entry);
  /// Settles the earlier mapping without a fence, for all workers, because `peer` is unmanaged.
  void put_unleased_mapping(wire::Ipv4Address peer);
  bool has_unleased_mapping(wire::Ipv4Address peer);

 private:
  std::optional<paths::LanesEntry> find_entry(const RecordKey& key);
  void put_entry(const RecordKey& key, paths::LanesEntry entry);
  void load_layout();

  RuntimeRecord& record_;
  uint32_t worker_index_;
  uint32_t worker_count_;
  wire::DscpClasses dscp_classes_;
  uint64_t random_value_;
  Time started_at_;
  std::optional<paths::LayoutEntry> layout_;
};

}  // namespace overlay::protocol
