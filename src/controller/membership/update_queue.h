// The hosts that lack a committed change, in the order in which they get their update. An update is
// encoded only at its host's turn, and includes the changes made while the host was queued. A
// change therefore reaches all its hosts within one traversal of the queue, whenever it is made.
#pragma once

#include <deque>
#include <optional>

#include "inventory/inventory.h"

namespace overlay::controller {

class UpdateQueue {
 public:
  /// Queues the affected hosts of `dirty_keys`, which has the changes after `base_revision`.
  void push_changes(inventory::DirtyKeys dirty_keys, uint64_t base_revision);
  /// The address of the next host. The queue must not be empty.
  uint32_t get_front() const { return batches_.front().addresses.back(); }
  void pop_front();

  bool is_empty() const { return batches_.empty(); }
  /// Covers every change that a queued host lacks. Its `affected_hosts` are the queued hosts.
  const inventory::DirtyKeys& get_dirty_keys() const { return dirty_keys_; }
  /// The revision up to which no host lacks a change, or nothing if the queue is empty.
  std::optional<uint64_t> get_complete_revision() const;

 private:
  struct Batch {
    uint64_t base_revision = 0;
    inventory::DirtyKeys dirty_keys;
    /// The affected hosts that were not queued already. Never empty in the first batch.
    std::vector<uint32_t> addresses;
  };

  void drop_finished_batches();

  std::deque<Batch> batches_;
  inventory::DirtyKeys dirty_keys_;
};

}  // namespace overlay::controller
