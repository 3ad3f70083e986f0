// RUNTIME_DIRECTORY/record: the runtime record as a log. A change is one write to the page cache,
// and a reader ignores an incomplete last change, so SIGKILL cannot damage it.
//
//   "overlayd-record 1 BOOT_ID FLAG\n", then length-delimited RecordChange messages
//
// FLAG becomes 1 when a change cannot be written. That needs no free space, and tells the next
// process that the record is incomplete.
#pragma once

#include <filesystem>

#include "common/file_descriptor.h"
#include "protocol/runtime_record.h"

namespace overlay::daemon {

/// The methods that this class adds belong to the control thread.
class RecordFile final : public protocol::RuntimeRecord {
 public:
  /// Only reads. Changes stay in memory until take_ownership().
  explicit RecordFile(std::filesystem::path runtime_directory);

  /// Discards the changes made so far, and reads those that the owner has made since.
  void catch_up();
  /// Writes the changes made so far, and from now on each one as it is made. No other process may
  /// write any more.
  void take_ownership();
  /// Rewrites the log if most of it is obsolete. Workers wait only for the rename.
  void compact_log();

  /// True if the previous process ran before the last reboot.
  bool is_from_earlier_boot() const { return is_from_earlier_boot_; }

 private:
  using EntryMap = std::map<protocol::RecordKey, std::string>;

  bool persist_change(const protocol::RecordKey& key,
                      std::optional<std::string_view> value) override;
  void load_entries();
  std::string read_log(size_t offset) const;
  bool append_to_log(std::string_view changes);
  /// `entries` is the content of the log up to `offset`.
  void replace_log(const EntryMap& entries, size_t offset);

  const std::filesystem::path directory_;
  const std::string header_prefix_;
  /// Invalid while there is no log of this boot and this release.
  common::FileDescriptor file_;
  size_t log_size_ = 0;
  size_t compacted_size_ = 0;
  std::string pending_changes_;
  bool is_owner_ = false;
  bool has_failed_write_ = false;
  bool is_from_earlier_boot_ = false;
};

}  // namespace overlay::daemon
