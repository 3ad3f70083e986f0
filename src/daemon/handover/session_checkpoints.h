// Passes the sessions of vhost-user ports to the device keeper, and takes those of the previous
// process back. See io/vhost/port.h.
#pragma once

#include "daemon/handover/keeper_client.h"
#include "schema/tables.pb.h"

namespace overlay::daemon {

/// Each `port` is a vhost-user port.
class SessionCheckpoints {
 public:
  explicit SessionCheckpoints(DescriptorStoreClient& keeper) : keeper_(keeper) {}

  /// Call it before the keeper is asked for TAP devices. Only the first call has an effect.
  void fetch_sessions();
  /// Continues the fetched session of a VM with the same name, network and address.
  void resume_session(const schema::Vm& vm, const std::string& network_name, io::Port& port);
  /// Closes the other fetched sessions, whose front ends then reconnect.
  void close_fetched_sessions() { fetched_sessions_.clear(); }

  /// Call it about once a second.
  void update_checkpoint(const schema::Vm& vm, const std::string& network_name, io::Port& port);

 private:
  DescriptorStoreClient& keeper_;
  bool has_fetched_sessions_ = false;
  NamedDevices fetched_sessions_;
};

}  // namespace overlay::daemon
