// What must outlive a crash but not a reboot. All workers of a host share one record.
//
// Record first, act second: once put_entry() has returned, the host's next process on this boot
// finds the entry, however this one ends, or else finds no entry at all. Each call is atomic, and
// calls take effect in order. After a reboot, or a process of release 0.2.0, entries of the engine
// are absent.
//
// In a handover, the new engine's constructor and apply_tables() may see an outdated record, and
// their changes are discarded. import_state() sees the final one, and its changes are kept.
//
// This class keeps the entries in memory, as the simulation needs. daemon::RecordFile adds a file.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/time.h"

namespace overlay::protocol {

/// The numbers are stored: never reuse one.
enum class RecordKind : uint8_t {
  kOpenFormats = 1,
  kFencedUntil = 2,
  kPortWorker = 3,
  kDirectSender = 4,
  kLeaseHolder = 5,
  kFence = 6,
  kLane = 7,
  kMove = 8,
  kMoveRoute = 9,
  kCompleteSince = 10,
  kHeldLease = 11,
  kBootRevision = 12,
  kProvisionalTables = 17,
  kFenceRequest = 20,
  kUnleasedSender = 21,
  kHandBack = 27,
  kDirectFlood = 28,
  kInboundAliases = 40,
  kInboundSnapshots = 50,
  /// Only release 0.4.0 writes it.
  kNumberedVxlanUntil = 51,
  kSocketGuest = 60,
  kDeviceNamespace = 61,
};

struct RecordKey {
  RecordKind kind;
  /// Each kind defines the fields, such as a peer's address and worker, or a VNI and a MAC.
  uint64_t first = 0;
  uint64_t second = 0;
  uint64_t third = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
  auto operator<=>(const RecordKey&) const = default;
};

/// For entries whose value is one number. Decoding yields nothing for any other value.
inline std::string encode_number(int64_t number) { return std::to_string(number); }
std::optional<int64_t> decode_number(const std::optional<std::string>& value);

class RuntimeRecord {
 public:
  using Entry = std::pair<RecordKey, std::string>;

  virtual ~RuntimeRecord() = default;

  /// These two take a few microseconds. A value is usually a serialized Protocol Buffers message,
  /// and may be empty.
  void put_entry(const RecordKey& key, std::string_view value);
  void erase_entry(const RecordKey& key);

  std::optional<std::string> find_entry(const RecordKey& key) const;
  /// In key order.
  std::vector<Entry> list_entries(RecordKind kind) const;
  std::vector<Entry> list_entries(RecordKind kind, uint64_t first) const;

  /// Every process since this time has kept the record. Of what was done before it, the record says
  /// nothing. kNever before start_recording().
  Time get_complete_since() const;
  /// Each process calls it once, when it becomes the only writer.
  void start_recording(Time now);

 protected:
  /// Called under `mutex_` before each change. An empty `value` erases.
  virtual void persist_change(const RecordKey& /*key*/, std::optional<std::string_view> /*value*/) {
  }

  mutable std::mutex mutex_;
  std::map<RecordKey, std::string> entries_;

 private:
  std::vector<Entry> list_range(const RecordKey& first_key, const RecordKey& last_key) const;
};

/// For entries whose value is a time. Any other value is kDistantPast.
Time decode_time(const std::optional<std::string>& value);
/// Makes the entry at least `time`, with at most one write a second. `recorded_time` is the
/// caller's copy of it.
void extend_recorded_time(RuntimeRecord& record, const RecordKey& key, Time time,
                          Time& recorded_time);

}  // namespace overlay::protocol
