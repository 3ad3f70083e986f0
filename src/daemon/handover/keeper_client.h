// overlayd's side of the device keeper (device_keeper.h), which it also supervises.
#pragma once

#include <map>

#include "daemon/handover/keeper_protocol.h"

namespace overlay::daemon {

using NamedDevices = std::map<std::string, io::ExportedDevice>;

/// Its functions log their failures.
class DescriptorStoreClient {
 public:
  explicit DescriptorStoreClient(std::filesystem::path runtime_directory)
      : runtime_directory_(std::move(runtime_directory)) {}

  /// True while the keeper has `name` from this object.
  bool has_device(const std::string& name) const;
  /// Starts the keeper if necessary, and replaces what it has as `name`.
  void store_device(const std::string& name, io::ExportedDevice device);
  void remove_device(const std::string& name);
  /// Returns once the keeper has closed the descriptors, or after a timeout.
  void close_device(const std::string& name);
  /// `request` is a fetch request of keeper_protocol.h. The keeper retains its copies of
  /// moved TAP devices. It hands over the rest of what a process that has ended had stored.
  NamedDevices fetch_devices(std::string_view request) const;
  /// Call it before locking the runtime directory. Otherwise the keeper of release 0.4.0 closes
  /// the local TAP devices.
  void announce_start() const;
  /// The keeper of release 0.4.0 would hold a stored socket, and return it to no later process.
  void replace_earlier_keeper() const;

  /// Kills a keeper that is silent or of release 0.4.0. Call it about once a second, after a fetch,
  /// and then store again whatever has_device() denies.
  void supervise_keeper();

  /// Starts the keeper unless it runs. It finds the guests' bridges itself.
  void request_isolation();

 private:
  struct Heartbeat {
    pid_t pid = 0;
    common::FileDescriptor connection;
    int silent_check_count = 0;
  };

  /// Invalid if no keeper listens.
  common::FileDescriptor connect_to_keeper() const;
  bool has_earlier_keeper() const;
  /// Sends a request without descriptors to a keeper that listens.
  common::FileDescriptor send_request(std::string_view request) const;
  /// Starts the keeper if necessary. `consequence` is for the warning after a failure.
  void start_and_send(const KeeperMessage& request, std::string_view consequence);
  /// False after a timeout. A keeper that is silent meanwhile is killed.
  bool wait_for_reply(int connection, int max_check_count) const;

  std::filesystem::path runtime_directory_;
  /// The read ends of the stored devices' pipes.
  std::map<std::string, common::FileDescriptor> guard_pipes_;
  Heartbeat heartbeat_;
  bool has_failed_ = false;
};

}  // namespace overlay::daemon
