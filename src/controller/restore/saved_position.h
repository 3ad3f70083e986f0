// How far a replica has read the store, in a file. It reveals a restore to the replica's next
// process even if no host holds a lost change.
#pragma once

#include <filesystem>
#include <future>

#include "controller/restore/restore.h"

namespace overlay::controller {

class SavedPosition {
 public:
  /// With an empty `state_directory`, nothing is saved.
  explicit SavedPosition(const std::filesystem::path& state_directory);

  /// What an earlier process of this replica had read, if `state` lacks some of it. A position from
  /// another fleet does not count.
  std::optional<ReplacedState> find_lost_position(const FleetState& state) const;
  /// Does not wait for the disk.
  void save_position(const FleetState& state);

 private:
  const std::filesystem::path position_path_;
  std::string saved_position_;
  /// Used by the thread of `position_save_`.
  bool has_save_error_ = false;
  std::future<void> position_save_;
};

}  // namespace overlay::controller
