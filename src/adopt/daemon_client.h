// Requests to the overlayd that serves a runtime directory.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>

#include "daemon/admin_channel.h"

namespace overlay::adopt {

struct LiveDaemon {
  /// Makes it find the classifier and attach the ports. Returns the devices that carry no traffic.
  std::vector<std::string> bind_ports();
  /// Returns those of `peers` that answer no signed echo in VXLAN or, with `accepts_any_format`, in
  /// any format.
  std::set<uint32_t> find_silent_peers(const std::set<uint32_t>& peers, bool accepts_any_format);

  daemon::AdminChannel channel;
  /// The UDP port on which it receives VXLAN.
  uint16_t receive_port;
  uint32_t underlay_mtu;
  bool has_dscp_classes;
};

/// Throws RefusalError unless overlayd is live, has `host_address` and has its tables from a
/// controller.
LiveDaemon connect_to_live_daemon(const std::filesystem::path& runtime_directory,
                                  uint32_t host_address);

/// overlayd starts again when it learns a new `port`. Throws RefusalError after a timeout.
void wait_for_vxlan_port(const std::filesystem::path& runtime_directory, uint16_t port);

/// Returns the output of `overlayd status --json`. Throws std::runtime_error if it does not run.
nlohmann::json read_daemon_status(const std::filesystem::path& runtime_directory);

/// Returns nothing, with a warning, if it does not run.
std::optional<daemon::AdminChannel> find_daemon(const std::filesystem::path& runtime_directory);
/// True for a paused overlayd too.
bool is_daemon_running(const std::filesystem::path& runtime_directory);

/// True once overlayd has delivered every frame that has reached it, or if it does not run. The
/// frames for `skipped_peers` do not count.
bool flush_daemon(const std::filesystem::path& runtime_directory,
                  const std::set<uint32_t>& skipped_peers, std::chrono::milliseconds timeout);

}  // namespace overlay::adopt
