#include "controller/restore/saved_position.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "common/file.h"
#include "common/system_error.h"

namespace overlay::controller {

SavedPosition::SavedPosition(const std::filesystem::path& state_directory)
    : position_path_(state_directory.empty() ? "" : state_directory / "position") {}

std::optional<ReplacedState> SavedPosition::find_lost_position(const FleetState& state) const {
  try {
    if (std::filesystem::exists(position_path_)) {
      if (const auto saved = ReplacedState::decode_text(common::read_file(position_path_))) {
        return saved->is_lost(state) && saved->has_common_history(state) ? saved : std::nullopt;
      }
      spdlog::warn("ignoring {}: it does not hold six numbers", position_path_.string());
    }
  } catch (const std::system_error& error) {
    spdlog::warn("ignoring the saved position: {}", error.what());
  }
  return std::nullopt;
}

// One write in place, so that a power loss leaves an earlier position and not an empty file.
void SavedPosition::save_position(const FleetState& state) {
  if (position_path_.empty() ||
      (position_save_.valid() &&
       position_save_.wait_for(Clock::duration()) != std::future_status::ready)) {
    return;
  }
  const std::string position = ReplacedState(state).encode_text();
  if (std::exchange(saved_position_, position) == position) {
    return;
  }
  position_save_ = std::async(std::launch::async, [this, position] {
    try {
      const common::FileDescriptor file = common::check_descriptor(
          ::open(position_path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600),
          "open " + position_path_.string());
      common::write_all(file.get(), position, position_path_.string());
      has_save_error_ = false;
    } catch (const std::system_error& error) {
      if (!std::exchange(has_save_error_, true)) {
        spdlog::warn("cannot save the position: {}", error.what());
      }
    }
  });
}

}  // namespace overlay::controller
