#pragma once

#include <string>
#include <vector>

namespace overlay::adopt {

struct ProcessResult {
  bool is_success = false;
  /// Its standard output and standard error.
  std::string output;
};

/// Runs a program from the path, and waits for it. Throws std::system_error if it cannot start.
ProcessResult run_process(const std::vector<std::string>& arguments);

}  // namespace overlay::adopt
