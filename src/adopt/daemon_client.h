// Requests to the overlayd that serves a runtime directory.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>

namespace overlay::adopt {

/// Returns the UDP port on which overlayd receives VXLAN. Throws RefusalError unless overlayd is
/// live, has `host_address` and has its tables from a controller.
uint16_t query_receive_port(const std::filesystem::path& runtime_directory, uint32_t host_address);

/// True for a paused overlayd too.
bool is_daemon_running(const std::filesystem::path& runtime_directory);

/// True once overlayd has forwarded every frame that has reached it, or if it does not run.
bool flush_daemon(const std::filesystem::path& runtime_directory,
                  std::chrono::milliseconds timeout);

}  // namespace overlay::adopt
