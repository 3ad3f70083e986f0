#include "adopt/state_directory.h"

#include <fmt/format.h>

#include "adopt/refusal_error.h"
#include "bridge/adoption_record.h"
#include "common/toml_reader.h"

namespace overlay::adopt {
namespace {

namespace fs = std::filesystem;

fs::path read_state_directory(const DaemonPaths& paths) {
  const toml::table document = common::parse_toml_file(paths.config_file);
  common::TomlReader root(document);
  const fs::path runtime_directory =
      root.get_path("runtime_directory", daemon::kDefaultRuntimeDirectory);
  if (weakly_canonical(runtime_directory / "") != weakly_canonical(paths.runtime_directory / "")) {
    throw common::InputError(fmt::format("{} has the runtime_directory {}",
                                         paths.config_file.string(), runtime_directory.string()));
  }
  return root.get_path("state_directory", daemon::kDefaultStateDirectory);
}

}  // namespace

std::optional<fs::path> find_state_directory(const DaemonPaths& paths) {
  if (auto directory = bridge::find_linked_state_directory(paths.runtime_directory)) {
    return directory;
  }
  try {
    return read_state_directory(paths);
  } catch (const common::InputError& error) {
    // An invalid or missing configuration is a likely reason why overlayd has not started.
    if (paths.runtime_directory == daemon::kDefaultRuntimeDirectory) {
      if (bridge::load_adoption_record(daemon::kDefaultStateDirectory)) {
        return daemon::kDefaultStateDirectory;
      }
      if (paths.config_file == daemon::kDefaultConfigFile && !exists(paths.config_file)) {
        return std::nullopt;
      }
    }
    throw RefusalError(fmt::format(
        "overlayd has not run in {}, and its state directory is unknown; pass a valid --config: {}",
        paths.runtime_directory.string(), error.what()));
  }
}

}  // namespace overlay::adopt
