// A restored store repeats revisions and epochs. A replica therefore begins a new history, with a
// random ID, whenever the store may have been replaced. Hosts keep the IDs of their revision and
// epoch, so a host holds something that the store has lost if the store has another ID for it.
#pragma once

#include <deque>

#include "protocol/rollout.h"
#include "schema/store.pb.h"

namespace overlay::controller {

/// Far above any real epoch or revision, and far enough below 2^64 that neither can overflow.
inline constexpr uint64_t kMaxReportedCounter = uint64_t{1} << 53;

class HistoryList {
 public:
  /// A history that begins after `revision` and `epoch`.
  static schema::HistoryRecord make_record(uint64_t revision, uint64_t epoch);
  /// Drops the oldest record if the list is full.
  void add_record(const schema::HistoryRecord& record);
  const std::deque<schema::HistoryRecord>& get_records() const { return records_; }

  // Each returns 0 for a value that is older than every record.
  uint64_t find_revision_id(uint64_t revision) const;
  uint64_t find_epoch_id(uint64_t epoch) const;

  /// Whether tables of `revision` and `history_id` have changes that a store at `store_revision`
  /// lacks, and that no recovery has replaced.
  bool is_revision_lost(uint64_t revision, uint64_t history_id, uint64_t store_revision) const;
  protocol::AssignmentOrigin find_origin(const schema::Assignment& assignment) const;

 private:
  std::deque<schema::HistoryRecord> records_;
};

}  // namespace overlay::controller
