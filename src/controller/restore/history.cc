#include "controller/restore/history.h"

#include <absl/random/random.h>

#include <algorithm>
#include <limits>

namespace overlay::controller {
namespace {

/// The revisions and epochs of dropped records are compared by value only.
constexpr size_t kMaxRecordCount = 1000;

uint64_t find_id(const std::deque<schema::HistoryRecord>& records, uint64_t value,
                 uint64_t (schema::HistoryRecord::*get_base)() const) {
  const auto next = std::ranges::lower_bound(records, value, {}, get_base);
  return next == records.begin() ? 0 : std::prev(next)->id();
}

}  // namespace

schema::HistoryRecord HistoryList::make_record(uint64_t revision, uint64_t epoch) {
  schema::HistoryRecord record;
  record.set_id(absl::Uniform<uint64_t>(absl::BitGen(), 1, std::numeric_limits<uint64_t>::max()));
  record.set_base_revision(revision);
  record.set_base_epoch(epoch);
  return record;
}

void HistoryList::add_record(const schema::HistoryRecord& record) {
  records_.push_back(record);
  if (records_.size() > kMaxRecordCount) {
    records_.pop_front();
  }
}

uint64_t HistoryList::find_revision_id(uint64_t revision) const {
  return find_id(records_, revision, &schema::HistoryRecord::base_revision);
}

uint64_t HistoryList::find_epoch_id(uint64_t epoch) const {
  return find_id(records_, epoch, &schema::HistoryRecord::base_epoch);
}

bool HistoryList::is_revision_lost(uint64_t revision, uint64_t history_id,
                                   uint64_t store_revision) const {
  const uint64_t store_id = find_revision_id(revision);
  return revision > store_revision || (history_id != 0 && store_id != 0 && history_id != store_id &&
                                       protocol::skip_recovery_gap(revision) > store_revision);
}

protocol::AssignmentOrigin HistoryList::find_origin(const schema::Assignment& assignment) const {
  const uint64_t store_id = find_epoch_id(assignment.epoch());
  if (assignment.epoch_history_id() == 0 || store_id == 0) {
    return protocol::AssignmentOrigin::kUnknown;
  }
  return assignment.epoch_history_id() == store_id ? protocol::AssignmentOrigin::kKnownHistory
                                                   : protocol::AssignmentOrigin::kLostHistory;
}

}  // namespace overlay::controller
