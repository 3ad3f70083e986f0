#pragma once

#include <algorithm>

#include "lab/fabric/clock.h"
#include "lab/fabric/record.h"

namespace overlay::fabric {

/// Orders records by due time, and by insertion where that is equal.
class DelayQueue {
 public:
  int64_t get_next_due_ns() const { return heap_.empty() ? kNever : heap_.front().due_ns; }

  void push_record(int64_t due_ns, RecordPointer record) {
    heap_.push_back({due_ns, next_sequence_++, std::move(record)});
    std::push_heap(heap_.begin(), heap_.end());
  }

  RecordPointer pop_record() {
    std::pop_heap(heap_.begin(), heap_.end());
    RecordPointer record = std::move(heap_.back().record);
    heap_.pop_back();
    return record;
  }

 private:
  struct Entry {
    int64_t due_ns;
    uint64_t sequence;
    RecordPointer record;

    /// The heap keeps its greatest entry first.
    bool operator<(const Entry& other) const {
      return std::tie(other.due_ns, other.sequence) < std::tie(due_ns, sequence);
    }
  };

  std::vector<Entry> heap_;
  uint64_t next_sequence_ = 0;
};

}  // namespace overlay::fabric
