// What every main() shares.
//
//   int main(int argc, char** argv) {
//     CLI::App app("Description", "name");
//     ...add options...
//     return common::run_program(app, argc, argv, [&] { ...; return 0; });
//   }
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

namespace overlay::common {

inline constexpr int kExitFailure = 1;
/// An invalid command line or an InputError.
inline constexpr int kExitInvalidInput = 2;

/// Adds --version, --log-level and --completion (prints a bash completion script generated from
/// `app`), sends spdlog's output to stderr, ignores SIGPIPE, parses the command line and returns
/// the result of `body`. An exception is printed as "NAME: error: TEXT" and becomes an exit status.
int run_program(CLI::App& app, int argc, char** argv, const std::function<int()>& body);

/// Raises the soft limit on open descriptors to the hard limit, and preallocates the descriptor
/// table. Call it before starting threads: with several, each growth of the table stalls the caller
/// for an RCU grace period, which is tens of milliseconds.
void raise_descriptor_limit();

}  // namespace overlay::common
