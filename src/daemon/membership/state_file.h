// STATE_DIRECTORY/state holds a StateRecord, in the format of state_log.h: a snapshot, to which
// each later save appends a StateDelta. Once those are as large as the snapshot, a new one replaces
// all.
//
// RUNTIME_DIRECTORY/state-copy is written first, in the same format. It confirms nothing, but gives
// a restart within one boot the newest state even if the disk is full or has been rolled back.
#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <mutex>

#include "daemon/config.h"
#include "daemon/membership/host_state.h"

namespace overlay::daemon {

class StateRecord;

/// The subcommand `write-state`, which a save on an AF_XDP host runs. Throws std::system_error.
void write_state_from_standard_input(const std::filesystem::path& path);

class StateFile {
 public:
  /// Without a copy, nothing has been saved since the boot, so the state file may be a backup.
  enum class CopyStatus : uint8_t { kMissing, kProvisional, kTrusted };

  explicit StateFile(const Config& config) : config_(config) {}

  /// Empty if the file is missing, corrupt or another host's.
  std::optional<SavedState> load_state() const;
  /// As load_state(), but prefers the copy unless it is older.
  std::optional<SavedState> load_newest_state() const;
  CopyStatus read_copy_status() const;
  /// True if the last save could not write the copy, and there is space for it now.
  bool can_repair_copy() const;
  /// A save in progress does not write it again.
  void remove_copy();
  /// True if the next save may be a delta.
  bool can_append() const { return can_append_; }
  /// Writes only the copy, for as long as a save waits for the disk. `state` must be a snapshot.
  void save_copy(SavedState state, bool is_provisional);
  /// Returns once the state is durable. Throws std::system_error.
  void save_state(SavedState state);
  /// Saves on another thread, which then calls `on_finished` with the error or an empty string.
  void start_save(SavedState state, bool is_provisional,
                  std::function<void(const std::string&)> on_finished);

 private:
  std::filesystem::path get_path() const { return config_.state_directory / "state"; }
  std::filesystem::path get_copy_path() const { return config_.runtime_directory / "state-copy"; }
  std::optional<StateRecord> load_record(const std::filesystem::path& path) const;
  std::optional<SavedState> load_file(const std::filesystem::path& path) const;
  StateRecord decode_record(std::string_view content) const;
  StateRecord make_record(SavedState state) const;
  /// Does nothing if a state with a higher `sequence` has been written.
  void write_copy(std::string payload, bool is_provisional, uint64_t sequence);
  void write_files(const StateRecord& record, bool is_provisional, uint64_t sequence);

  const Config& config_;
  /// Of the last save, and the size of its snapshot. Both belong to the save in progress.
  std::string payload_;
  size_t snapshot_size_ = 0;
  std::atomic<bool> can_append_ = false;
  /// 0 if the copy was written.
  std::atomic<size_t> missing_copy_size_ = 0;
  /// Counts the states that were passed in.
  uint64_t sequence_ = 0;
  std::mutex copy_mutex_;
  uint64_t copy_sequence_ = 0;
  /// Its destructor waits for the save.
  std::future<void> pending_save_;
};

}  // namespace overlay::daemon
