// STATE_DIRECTORY/state: an 8-byte magic, a 32-bit version and the XXH3-64 of the payload, both
// big-endian, then the payload, a StateRecord.
//
// While saves fail, RUNTIME_DIRECTORY/unsaved-state holds the newer state in the same format. It
// survives a crash, but confirms nothing.
#pragma once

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
  /// As load_state(), but prefers a newer state whose save failed.
  std::optional<SavedState> load_newest_state() const;
  /// Returns once the state is durable. Throws std::system_error.
  void save_state(SavedState state) const;
  /// Saves on another thread, which then calls `on_finished` with the error or an empty string.
  void start_save(SavedState state, std::function<void(const std::string&)> on_finished);

 private:
  std::filesystem::path get_path() const { return config_.state_directory / "state"; }
  std::filesystem::path get_unsaved_path() const {
    return config_.runtime_directory / "unsaved-state";
  }
  std::optional<SavedState> load_file(const std::filesystem::path& path) const;
  SavedState decode_state(std::string_view content) const;

  const Config& config_;
  /// Its destructor waits for the save.
  std::future<void> pending_save_;
};

}  // namespace overlay::daemon
