// RUNTIME_DIRECTORY/record: the runtime record as a log. A change is one write to the page cache,
// and a reader ignores an incomplete last change, so SIGKILL cannot damage it.
//
//   "overlayd-record 1 BOOT_ID FLAG\n", then length-delimited RecordChange messages
//
// FLAG is 0. Release 0.3.0 sets it to 1 in a log that lacks a change.
//
// If a change cannot be written, the file is emptied, which needs no free space, and the record
// continues in memory until compact_log() can write it again. A process that finds an empty file
// knows as little as after a reboot, so it first waits until the lost fences have expired.
#pragma once

#include <filesystem>

#include "common/file_descriptor.h"
#include "protocol/runtime_record.h"

namespace overlay::daemon {

const std::string& get_boot_id();

/// The methods that this class adds belong to the control thread.
class RecordFile final : public protocol::RuntimeRecord {
 public:
  /// Only reads. Changes stay in memory until take_ownership().
  explicit RecordFile(std::filesystem::path runtime_directory);

  /// Discards the changes made so far, and reads those that the owner has made since.
  /// `unsaved_entries` is the owner's export_unsaved_entries().
  void catch_up(const std::optional<std::string>& unsaved_entries = std::nullopt);
  /// All entries, if the file lacks them.
  std::optional<std::string> export_unsaved_entries() const;
  /// Writes the changes made so far, and from now on each one as it is made. No other process may
  /// write any more.
  void take_ownership();
  /// Rewrites the log if it was lost or is mostly obsolete. Workers wait only for the rename.
  void compact_log();

  /// Empty unless the record exists only in memory.
  std::string get_error() const;
  /// True if the previous process ran before the last reboot.
  bool is_from_earlier_boot() const { return is_from_earlier_boot_; }

 private:
  using EntryMap = std::map<protocol::RecordKey, std::string>;

  void persist_change(const protocol::RecordKey& key,
                      std::optional<std::string_view> value) override;
  void load_entries();
  std::string read_log(size_t offset) const;
  void append_to_log(std::string_view changes);
  void discard_log(std::string_view cause);
  /// `entries` is the content of the log up to `offset`, or, without an offset, the record before
  /// `pending_changes_`.
  void replace_log(const EntryMap& entries, std::optional<size_t> offset);

  const std::filesystem::path directory_;
  const std::string header_prefix_;
  common::FileDescriptor file_;
  size_t log_size_ = 0;
  size_t compacted_size_ = 0;
  /// False while `file_` is no complete log of this boot and this release.
  bool has_log_ = false;
  /// The changes that are in no log.
  std::string pending_changes_;
  std::string error_;
  bool is_owner_ = false;
  bool is_from_earlier_boot_ = false;
};

}  // namespace overlay::daemon
