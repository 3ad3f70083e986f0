// A process that keeps what must outlast overlayd:
//
// - The descriptors of moved TAP devices. Without CAP_SYS_ADMIN such a device cannot be opened
//   again, and systemd's descriptor store is emptied when the service stops.
// - The descriptors of local TAP devices, for 6 s after overlayd has ended. Linux discards a
//   device's frames while it has no descriptor.
// - nftables tables that close guests' bridges, and that `nft flush ruleset` leaves.
// - A backup of an adopted host's table `bridge overlayd`, which it restores after that command.
//
// It listens on RUNTIME_DIRECTORY/devices.sock. Under systemd that is overlay-devices.socket, and
// otherwise overlayd starts it. Each connection has at most one request:
//
//   NAME, descriptors                 keep a TAP device, and the write end of a pipe with it
//   NAME                              close it
//   "?"                               get all TAP devices
//   "+"                               the next process to open RUNTIME_DIRECTORY/lock will send "?"
//
// The NAME of a local device starts with kLocalDevicePrefix. A device has only one open file, and
// releases 0.2.0 and 0.3.0 fetch none, so the local ones are closed if a process starts without
// "+".
#pragma once

#include <filesystem>
#include <map>

#include "io/device.h"

namespace overlay::daemon {

inline constexpr std::string_view kLocalDevicePrefix = "local-";

using NamedDescriptors = std::map<std::string, common::FileDescriptor>;

/// Its functions log their failures.
class DeviceKeeperClient {
 public:
  explicit DeviceKeeperClient(const std::filesystem::path& runtime_directory)
      : socket_path_(runtime_directory / "devices.sock") {}

  /// Does nothing if the keeper still has `name` from this object, or for a moved device in a
  /// process that may enter other network namespaces.
  void store_descriptor(const std::string& name, int descriptor);
  void remove_descriptor(const std::string& name);
  /// Returns once the keeper has closed the descriptor, or after a timeout.
  void close_descriptor(const std::string& name);
  /// The keeper retains its copies of moved devices. It hands over the local devices of a process
  /// that has ended.
  NamedDescriptors fetch_descriptors() const;
  /// Call it before locking the runtime directory.
  void announce_start() const;

  /// Starts the keeper unless it runs. It finds the guests' bridges itself.
  void request_isolation();

 private:
  /// Invalid if no keeper listens.
  common::FileDescriptor connect_to_keeper() const;
  /// A stopped keeper would keep this process from attaching to the local devices.
  void resume_keeper() const;
  /// Starts the keeper if necessary. `consequence` is for the warning after a failure.
  void send_request(const io::ExportedDevice& request, std::string_view consequence);

  std::filesystem::path socket_path_;
  /// The read ends of the stored descriptors' pipes. One hangs up when the keeper loses its copy.
  NamedDescriptors guard_pipes_;
  bool has_failed_ = false;
};

/// Serves the listening socket on standard input. It closes the descriptor of a device that is
/// deleted or back in this network namespace, and returns once it has nothing to keep or
/// another socket has replaced its own.
void run_device_keeper();

}  // namespace overlay::daemon
