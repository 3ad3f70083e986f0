// Tells a replica that starts on a restored snapshot so, although no host has revealed a lost
// change. Any managed host that has not rejoined may then hold one.
#pragma once

#include <absl/synchronization/mutex.h>

#include "controller/fleet_state.h"
#include "controller/host_directory.h"
#include "store/etcd_client.h"

namespace overlay::controller {

/// Only get_pending_hosts() is thread-safe.
class RestoreDetector {
 public:
  RestoreDetector(store::EtcdClient& client, const std::string& key_prefix);

  /// Whether etcd's store::IndexOffset is below the saved one. Throws StoreUnavailable.
  bool is_snapshot_restored() const;
  /// Makes the managed hosts of `state` pending.
  void start_wait(const FleetState& state);
  /// Removes the pending hosts that have rejoined or left `state`. Once none remains, it saves the
  /// offset, so that later replicas do not wait.
  void update_wait(const FleetState& state, const HostDirectory& directory);
  /// etcd may have been restored under this replica, which then notices a lost change itself.
  void on_store_failure() { needs_offset_save_ = true; }

  std::vector<std::string> get_pending_hosts() const;

 private:
  void save_offset();

  store::EtcdClient& client_;
  const std::string offset_key_;
  bool needs_offset_save_ = true;
  /// By replica ID. The snapshot includes the presence of replicas that no longer run.
  std::map<std::string, uint64_t> first_heartbeat_counts_;
  mutable absl::Mutex mutex_;
  std::vector<std::string> pending_hosts_;
};

}  // namespace overlay::controller
