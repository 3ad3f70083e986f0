// Carries the connections of vhost-user ports across a crash, through the device keeper.
#pragma once

#include "daemon/device_keeper.h"
#include "datapath/vm_key.h"

namespace overlay::daemon {

/// Its functions log their failures. After one, the guest reconnects.
class SessionCheckpoints {
 public:
  explicit SessionCheckpoints(const std::filesystem::path& runtime_directory)
      : keeper_(runtime_directory) {}

  /// Call it about once a second.
  void store_session(datapath::VmKey vm, const std::string& network_name, io::Port& port);
  /// For a port that has not started. It does nothing after the first finish_round().
  void restore_session(datapath::VmKey vm, const std::string& network_name, io::Port& port);
  /// Closes the inherited connections that no port has taken.
  void finish_round() { inherited_checkpoints_.emplace(); }

 private:
  DeviceKeeperClient keeper_;
  /// Empty until the keeper has been asked.
  std::optional<NamedCheckpoints> inherited_checkpoints_;
};

}  // namespace overlay::daemon
