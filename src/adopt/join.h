// `overlay-adopt join`: exchanges a token for this host's credentials and configuration.
#pragma once

#include <filesystem>
#include <string>

#include "adopt/import.h"

namespace overlay::adopt {

struct JoinOptions {
  /// "-" reads it from standard input.
  std::string token;
  /// Without a name, the host has that of the machine, up to its first dot.
  ImportOptions host;
  std::string rack;
  std::filesystem::path config_file;
  bool starts_services = true;
};

/// Can be repeated. Keeps an existing configuration file.
void join_fleet(const JoinOptions& options);

}  // namespace overlay::adopt
