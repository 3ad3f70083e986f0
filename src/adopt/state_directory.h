// Finds overlayd's state directory, which has the adoption record, also while overlayd is down.
#pragma once

#include <filesystem>
#include <optional>

#include "daemon/config.h"

namespace overlay::adopt {

struct DaemonPaths {
  std::filesystem::path runtime_directory = daemon::kDefaultRuntimeDirectory;
  /// Read only if overlayd has not run since the last reboot.
  std::filesystem::path config_file = daemon::kDefaultConfigFile;
};

/// Returns nothing if `paths` has the defaults and overlayd has no file at either. Throws
/// RefusalError if the configuration is invalid or belongs to another runtime directory.
std::optional<std::filesystem::path> find_state_directory(const DaemonPaths& paths);

}  // namespace overlay::adopt
