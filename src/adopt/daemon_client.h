// Requests to the overlayd that serves a runtime directory.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>

#include "daemon/admin_channel.h"

namespace overlay::adopt {

struct LiveDaemon {
  /// False once this process has exited. A successor may not be live yet.
  bool is_running() const { return !channel.wait_until_readable({}); }

  daemon::AdminChannel channel;
  /// The UDP port on which it receives VXLAN.
  uint16_t receive_port;
};

/// Throws RefusalError unless overlayd is live, has `host_address` and has its tables from a
/// controller.
LiveDaemon connect_to_live_daemon(const std::filesystem::path& runtime_directory,
                                  uint32_t host_address);

/// True for a paused overlayd too.
bool is_daemon_running(const std::filesystem::path& runtime_directory);

/// True once overlayd has delivered every frame that has reached it, or if it does not run.
bool flush_daemon(const std::filesystem::path& runtime_directory,
                  std::chrono::milliseconds timeout);

}  // namespace overlay::adopt
