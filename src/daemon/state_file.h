// STATE_DIRECTORY/state: an 8-byte magic, a 32-bit version and the XXH3-64 of the payload, both
// big-endian, then the payload, a StateRecord.
#pragma once

#include <functional>
#include <future>

#include "daemon/config.h"
#include "daemon/host_state.h"

namespace overlay::daemon {

class StateFile {
 public:
  explicit StateFile(const Config& config) : config_(config) {}

  /// Empty, after logging why, if the file is missing, corrupt or another host's.
  std::optional<SavedState> load_state() const;
  /// Returns once the state is durable. Throws std::system_error.
  void save_state(SavedState state) const;
  /// Saves on another thread, which then calls `on_finished` with the error or an empty string.
  void start_save(SavedState state, std::function<void(const std::string&)> on_finished);

 private:
  std::filesystem::path get_path() const { return config_.state_directory / "state"; }
  SavedState decode_state(std::string_view content) const;

  const Config& config_;
  /// Its destructor waits for the save.
  std::future<void> pending_save_;
};

}  // namespace overlay::daemon
