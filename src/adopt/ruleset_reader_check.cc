#include "adopt/ruleset_reader_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <system_error>

#include "adopt/refusal_error.h"
#include "adopt/subprocess.h"

namespace overlay::adopt {
namespace {

/// LXD's snap is not listed, because it has its own nft.
constexpr std::array kReaderSockets = {"/var/lib/incus/unix.socket", "/var/lib/lxd/unix.socket"};

/// With --check, nft lists the table from its cache and changes nothing.
bool truncates_owned_tables() {
  try {
    const ProcessResult result =
        run_process({"nft", "--check", "--json",
                     "add table ip overlay_adopt { flags owner; }; list table ip overlay_adopt"});
    return result.is_success && !nlohmann::json::accept(result.output);
  } catch (const std::system_error& error) {
    // Without nft, those programs use iptables.
    if (error.code() != std::errc::no_such_file_or_directory) {
      throw;
    }
    return false;
  }
}

}  // namespace

void check_ruleset_readers() {
  const auto socket = std::ranges::find_if(
      kReaderSockets, [](const char* path) { return std::filesystem::exists(path); });
  if (socket != kReaderSockets.end() && truncates_owned_tables()) {
    throw RefusalError(fmt::format(
        "this host's nft truncates its JSON at a table with the flag `owner`, which overlayd "
        "needs. The daemon of {} reads that JSON, and would delete its tunnels at its next "
        "restart. Upgrade nftables first; version 1.1.3 works",
        *socket));
  }
}

}  // namespace overlay::adopt
