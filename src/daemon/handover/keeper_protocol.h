// The messages on RUNTIME_DIRECTORY/devices.sock, where the device keeper listens.
//
// Each connection has at most one request:
//
//   NAME, descriptors   keep them. The last is the write end of a pipe, whose hang-up tells each
//                       side that the other has lost its copy
//   NAME                close them
//   "!"                 answer, to show that the keeper runs
//   "*"                 hand over the vhost-user sessions of a process that has ended
//   "#", "%"            hand over the sockets, or the relays, of kept_queues.h
//   "?"                 get all TAP devices, and close those sessions
//   "+"                 close those sockets and relays, for a hand-back or a start of release 0.4.0
//
// The keeper of release 0.4.0 knows only "?" and "+", and closes the connection after the others.
#pragma once

#include <filesystem>
#include <span>

#include "io/device.h"

namespace overlay::daemon {

inline constexpr std::string_view kKeeperSocketName = "devices.sock";
inline constexpr std::string_view kHeartbeatRequest = "!";
inline constexpr std::string_view kFetchSessionsRequest = "*";
inline constexpr std::string_view kFetchSocketsRequest = "#";
inline constexpr std::string_view kFetchRelaysRequest = "%";
inline constexpr std::string_view kFetchDevicesRequest = "?";
inline constexpr std::string_view kStartRequest = "+";
inline constexpr std::string_view kSocketPrefix = "socket-";
inline constexpr std::string_view kRelayPrefix = "relay-";
/// Starts the NAME of a TAP device in overlayd's network namespace.
inline constexpr std::string_view kLocalDevicePrefix = "local-";
/// Starts the NAME of an io::vhost::Checkpoint. Its event follows the session's descriptors.
inline constexpr std::string_view kSessionPrefix = "session-";

struct KeeperMessage {
  /// Or a request without a name. Empty after an error or at the end of the connection.
  std::string name;
  io::ExportedDevice device = {};
};

/// Makes the two functions below fail after 2 s.
void set_keeper_timeouts(int connection);
bool send_keeper_message(int connection, std::string_view name, std::string_view state = {},
                         std::span<const common::FileDescriptor> descriptors = {});
KeeperMessage receive_keeper_message(int connection);

/// Whether the other end of `pipe` is open.
bool is_pipe_connected(int pipe);

/// A keeper holds the result for as long as it runs, which tells find_keeper_pid() its ID.
common::FileDescriptor register_keeper(const std::filesystem::path& runtime_directory);
/// 0 if none runs in this PID namespace.
pid_t find_keeper_pid(const std::filesystem::path& runtime_directory);

}  // namespace overlay::daemon
