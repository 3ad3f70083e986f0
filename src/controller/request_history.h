#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "schema/store.pb.h"

namespace overlay::controller {

/// The latest operator requests, so that a client's repeat of one changes nothing.
class RequestHistory {
 public:
  RequestHistory() = default;
  // The index holds pointers into the records, which a move preserves and a copy would not.
  RequestHistory(RequestHistory&&) = default;
  RequestHistory& operator=(RequestHistory&&) = default;

  void add_record(const schema::RequestRecord& record) {
    records_by_id_[record.request_id()] = &records_.emplace_back(record);
    if (records_.size() > kMaxCount) {
      if (find_record(records_.front().request_id()) == &records_.front()) {
        records_by_id_.erase(records_.front().request_id());
      }
      records_.pop_front();
    }
  }
  /// Null if there is none. A request with ID 0 is never a repeat.
  const schema::RequestRecord* find_record(uint64_t request_id) const {
    const auto entry = records_by_id_.find(request_id);
    return request_id != 0 && entry != records_by_id_.end() ? entry->second : nullptr;
  }
  /// True if earlier records may have been dropped.
  bool is_full() const { return records_.size() == kMaxCount; }
  /// Oldest first.
  const std::deque<schema::RequestRecord>& get_records() const { return records_; }

 private:
  /// overlayctl's default timeout of 60 s, at 500 requests a second.
  static constexpr size_t kMaxCount = 30'000;

  std::deque<schema::RequestRecord> records_;
  absl::flat_hash_map<uint64_t, const schema::RequestRecord*> records_by_id_;
};

}  // namespace overlay::controller
