// A process that keeps the descriptors of moved TAP devices while no overlayd runs. Without
// CAP_SYS_ADMIN such a device cannot be opened again, and systemd's descriptor store is emptied
// when the service stops.
//
// It listens on RUNTIME_DIRECTORY/devices.sock. Under systemd that is overlay-devices.socket, and
// otherwise overlayd starts it. Each connection has one request: a name with a descriptor to keep,
// a name alone to close, or "?" to get all of them.
#pragma once

#include <filesystem>
#include <map>

#include "common/file_descriptor.h"

namespace overlay::daemon {

using NamedDescriptors = std::map<std::string, common::FileDescriptor>;

/// Its functions log their failures.
class DeviceKeeperClient {
 public:
  explicit DeviceKeeperClient(const std::filesystem::path& runtime_directory)
      : socket_path_(runtime_directory / "devices.sock") {}

  /// Does nothing in a process with CAP_SYS_ADMIN.
  void store_descriptor(const std::string& name, int descriptor) const;
  void remove_descriptor(const std::string& name) const;
  /// The keeper retains its copies.
  NamedDescriptors fetch_descriptors() const;

 private:
  /// Invalid if no keeper listens.
  common::FileDescriptor connect_to_keeper() const;

  std::filesystem::path socket_path_;
};

/// Serves the listening socket on standard input. It closes the descriptor of a device that is
/// deleted or back in this network namespace, and returns once it has none.
void run_device_keeper();

}  // namespace overlay::daemon
