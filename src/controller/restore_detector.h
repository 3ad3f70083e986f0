// Tells a replica that connects to a restored snapshot so, although no host has revealed a lost
// change. Any managed host that has not rejoined may then hold one.
#pragma once

#include <absl/synchronization/mutex.h>

#include <filesystem>
#include <future>

#include "controller/fleet_state.h"
#include "controller/host_directory.h"
#include "controller/restore.h"
#include "store/etcd_client.h"

namespace overlay::controller {

/// Only get_pending_hosts() is thread-safe.
class RestoreDetector {
 public:
  RestoreDetector(store::EtcdClient& client, const std::string& key_prefix,
                  const std::filesystem::path& state_directory);

  /// Whether etcd's store::IndexOffset is below the saved one. Throws StoreUnavailable.
  bool is_snapshot_restored() const;
  /// What an earlier process of this replica had read, if `state` lacks some of it. This also finds
  /// a copy of etcd's data directory, which keeps the offset.
  std::optional<ReplacedState> find_lost_position(const FleetState& state) const;
  /// Does not wait for the disk. Keeps the earlier position while a host is pending.
  void save_position(const FleetState& state);
  /// Makes the managed hosts of `state` pending.
  void start_wait(const FleetState& state, bool is_first_load);
  /// Removes the pending hosts that have rejoined or left `state`. Once none remains, it saves the
  /// offset, so that later replicas do not wait.
  void update_wait(const FleetState& state, const HostDirectory& directory);
  /// etcd may have been restored under this replica, which lowers the offset.
  void on_store_failure() { needs_offset_save_ = true; }

  std::vector<std::string> get_pending_hosts() const;

 private:
  void save_offset();

  store::EtcdClient& client_;
  const std::string offset_key_;
  bool needs_offset_save_ = true;
  /// Empty without a state directory.
  const std::filesystem::path position_path_;
  std::string saved_position_;
  /// Used by the thread of `position_save_`.
  bool has_save_error_ = false;
  std::future<void> position_save_;
  /// By replica ID. The snapshot includes the presence of replicas that no longer run.
  std::map<std::string, std::set<uint64_t>> heartbeat_counts_;
  /// The number of distinct heartbeats that show that a replica runs.
  size_t required_heartbeat_count_ = 0;
  mutable absl::Mutex mutex_;
  std::vector<std::string> pending_hosts_;
};

}  // namespace overlay::controller
