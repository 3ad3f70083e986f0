// A totally ordered log of decisions in etcd, with checkpoints.
//
// An append is one transaction that compares the head key with the position that the writer has
// read. So a writer that is paused, partitioned or behind cannot commit a decision that was
// computed from an old state, and the replicas need no leader. A payload over etcd's request limit
// is first written as chunks, which nothing refers to until that transaction commits.
#pragma once

#include <atomic>
#include <optional>

#include "schema/store.pb.h"
#include "store/etcd_client.h"

namespace overlay::store {

/// Entries of version 1 have the same content. A replica of release 0.2.0 or 0.3.0 exits at an
/// entry of this version, before it can decide anything.
inline constexpr uint32_t kSchemaVersion = 2;
/// For an entry with tag names. A replica of release 0.4.0 would omit them from its checkpoints.
inline constexpr uint32_t kTagNameSchemaVersion = 3;

/// The store holds data that this program cannot read. Continuing could overwrite it.
class IncompatibleStore : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct LogPosition {
  /// 0: before the first entry.
  uint64_t sequence = 0;
  uint64_t token = 0;
};

struct LogUpdate {
  /// The given position is not in the log, which was truncated or restored. `changes` then start
  /// from the empty state.
  bool is_reset = false;
  std::vector<schema::StateChange> changes;
  LogPosition position;
  int64_t etcd_revision = 0;
};

/// Holds no position, and is thread-safe. Every call may throw StoreUnavailable.
class ChangeLog {
 public:
  ChangeLog(EtcdClient& client, std::string prefix) : client_(client), prefix_(std::move(prefix)) {}

  /// Returns everything after `position` that had committed when the call began.
  LogUpdate read_after(LogPosition position);

  /// Returns the new position, or nothing if another entry follows `position`.
  std::optional<LogPosition> append(LogPosition position, const schema::StateChange& change,
                                    schema::v1::AuditLog audit_log);

  /// Stores `snapshot`, the state at `position`, and deletes the entries that it replaces.
  void write_checkpoint(LogPosition position, const schema::StateChange& snapshot);

  /// The events of the latest `limit` audited transactions, oldest first.
  schema::v1::AuditLog read_audit_log(uint32_t limit);

  /// True if `head_value` is that of `position` or of an entry with a lower sequence number.
  static bool is_head_known(const std::string& head_value, LogPosition position);
  std::string get_head_key() const { return prefix_ + "head"; }

 private:
  std::string get_log_key(uint64_t sequence) const;
  std::string get_chunk_prefix(uint64_t sequence) const;
  std::string get_chunk_prefix(const schema::LogEntry& entry) const;
  std::string get_chunk_key(const schema::LogEntry& entry, uint32_t index) const;
  std::string get_audit_key(uint64_t sequence) const;
  etcd::Compare compare_head(LogPosition position) const;
  /// Writes chunks if the payload needs them.
  schema::LogEntry prepare_entry(LogPosition position, const schema::StateChange& change);
  /// Adds to `request` the deletion of what `checkpoint` replaces. `entries` end with its sequence.
  void add_deletions(const schema::LogEntry& checkpoint,
                     const std::vector<schema::LogEntry>& entries, etcd::TxnRequest& request) const;
  etcd::RequestOp make_chunk_deletion(const schema::LogEntry& entry) const;
  void read_entry(const schema::LogEntry& entry, LogUpdate& update);
  /// A `page_size` of 0 reads all entries in one request.
  LogUpdate read_pages_after(LogPosition position, int page_size);
  LogUpdate read_from_checkpoint(int page_size);
  /// Returns the log keys of `first_page`, the response to `operation`, and those past its limit.
  std::vector<etcd::KeyValue> read_remaining_pages(etcd::RequestOp operation,
                                                   const etcd::ResponseOp& first_page);

  EtcdClient& client_;
  const std::string prefix_;
  std::atomic<bool> has_read_failed_ = false;
};

}  // namespace overlay::store
