// The hosts that need a message, in the order in which they get it. A message is encoded only at
// its host's turn, and has everything that the host lacks by then. Each reason for a message has
// its own queue and the queues take turns, so a change for three hosts does not wait behind a
// change or an assignment for thousands.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <optional>

namespace overlay::controller {

class UpdateQueue {
 public:
  enum Reason : uint8_t {
    /// A change to one of the host's ports, or to a network with few hosts.
    kUrgentChange,
    /// Any other change to its tables.
    kBulkChange,
    /// It has joined, has a new assignment or awaits an answer.
    kControl,
    /// It is a witness of a host whose tables have changed.
    kWitness,
    kReasonCount,
  };

  struct Turn {
    uint32_t address;
    /// The host had an urgent change, whichever queue gave it the turn.
    bool is_urgent;
    Reason reason;
  };

  /// The host lacks the changes after `base_revision`, which must not fall from call to call.
  void push_change(uint32_t address, uint64_t base_revision, bool is_urgent);
  /// `reason` is kControl or kWitness.
  void push_host(uint32_t address, Reason reason);
  /// Removes a host from all queues.
  std::optional<Turn> pop_turn(bool allows_bulk_change);

  bool is_empty() const { return hosts_.empty(); }
  bool has_host(Reason reason) { return find_front(reason) != nullptr; }
  bool lacks_change(uint32_t address) const;
  /// The revision up to which no host lacks a change, or nothing if none lacks any.
  std::optional<uint64_t> get_complete_revision();

 private:
  struct Host {
    /// Tells the host's current entries from those that an earlier turn has made obsolete.
    uint64_t number = 0;
    uint64_t base_revision = 0;
    std::array<bool, kReasonCount> is_queued = {};
  };
  struct Entry {
    uint32_t address;
    uint64_t number;
  };

  /// Returns the host of the first entry that is not obsolete, or null.
  const Host* find_front(Reason reason);

  absl::flat_hash_map<uint32_t, Host> hosts_;
  /// That of kBulkChange has every host that lacks a change, in the order of their base revisions.
  std::array<std::deque<Entry>, kReasonCount> queues_;
  uint64_t host_count_ = 0;
  size_t next_reason_ = 0;
};

}  // namespace overlay::controller
