// The instances that Incus is migrating from or to this host. No file shows a migration, and with
// shared storage the destination writes backup.yaml only after the guest has arrived. So a thread
// follows the server's operations.
#pragma once

#include <mutex>
#include <set>
#include <thread>

#include "adopt/libvirt_domains.h"

namespace overlay::adopt {

class IncusMigrations {
 public:
  /// On another platform, `directory` does not exist.
  explicit IncusMigrations(const std::filesystem::path& directory);

  /// Readable after a change.
  int get_descriptor() const { return event_descriptor_.get(); }
  /// True if there was a change since the last call.
  bool consume_changes();

  struct Snapshot {
    /// Adds the devices of the migrating instances to those of IncusInstances, and sets
    /// the role of those that leave.
    void update_interfaces(DomainInterfaces& known_interfaces) const;

    std::set<std::string> leaving_instances;
    DomainInterfaces interfaces;
  };
  Snapshot get_snapshot() const;

 private:
  /// Returns only by an exception.
  void follow_operations(const std::stop_token& stop);
  void publish_snapshot(Snapshot snapshot);
  void run_thread(const std::stop_token& stop);

  const std::filesystem::path socket_path_;
  common::FileDescriptor event_descriptor_;
  mutable std::mutex mutex_;
  Snapshot snapshot_;
  std::jthread thread_;
};

}  // namespace overlay::adopt
