// STATE_DIRECTORY/state: an 8-byte magic, a 32-bit version and the XXH3-64 of the payload, both
// big-endian, then the payload, a StateRecord.
//
// RUNTIME_DIRECTORY/state-copy is written first, in the same format. It confirms nothing, but gives
// a restart within one boot the newest state even if the disk is full or has been rolled back.
#pragma once

#include <atomic>
#include <functional>
#include <future>

#include "daemon/config.h"
#include "daemon/host_state.h"

namespace overlay::daemon {

class StateFile {
 public:
  explicit StateFile(const Config& config) : config_(config) {}

  /// Empty if the file is missing, corrupt or another host's.
  std::optional<SavedState> load_state() const;
  /// As load_state(), but prefers the copy unless it is older.
  std::optional<SavedState> load_newest_state() const;
  /// False if nothing has been saved since the boot, so that the state file may be a backup.
  bool has_copy() const { return load_file(get_copy_path()).has_value(); }
  /// True if the last save could not write the copy, and there is space for it now.
  bool can_repair_copy() const;
  /// Waits for a save in progress, which would write the copy again.
  void remove_copy();
  /// Returns once the state is durable. Throws std::system_error.
  void save_state(SavedState state) const;
  /// Saves on another thread, which then calls `on_finished` with the error or an empty string.
  void start_save(SavedState state, std::function<void(const std::string&)> on_finished);

 private:
  std::filesystem::path get_path() const { return config_.state_directory / "state"; }
  std::filesystem::path get_copy_path() const { return config_.runtime_directory / "state-copy"; }
  std::optional<SavedState> load_file(const std::filesystem::path& path) const;
  SavedState decode_state(std::string_view content) const;

  const Config& config_;
  /// 0 if the copy was written.
  mutable std::atomic<size_t> missing_copy_size_ = 0;
  /// Its destructor waits for the save.
  std::future<void> pending_save_;
};

}  // namespace overlay::daemon
