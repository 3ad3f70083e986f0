// A replica that has been without etcd cannot tell a restored store from an intact one. Any managed
// host may then hold a change that the store has lost, and its Hello would reveal that. So the
// store is unconfirmed until all have rejoined, or a replica that has kept etcd vouches for it.
#pragma once

#include <absl/synchronization/mutex.h>

#include "controller/fleet_state.h"
#include "controller/membership/host_directory.h"

namespace overlay::controller {

/// For a refusal: why the controllers wait for `awaited_hosts`, and what ends that.
std::string describe_rejoin_wait(const std::vector<std::string>& awaited_hosts);

/// Throws inventory::RequestError if `change` adds a network during a wait. A host that has not
/// rejoined may have any VNI that a restored store lacks.
void check_new_networks(const Decision& decision, const schema::InventoryChange& change);

/// What the heartbeats that a replica has seen since some point in time show of the replicas.
class HeartbeatHistory {
 public:
  /// A backup includes the keys of replicas that no longer run, so only changes show that one does.
  struct Counts {
    std::optional<uint64_t> last_count;
    size_t seen_count = 0;
    /// Of the latest ones, how many in a row have not reported an unconfirmed store.
    size_t confirming_count = 0;
  };

  /// Counts `heartbeat` unless it is the last one of `replica_id` again.
  const Counts& add_heartbeat(const std::string& replica_id,
                              const schema::ReplicaHeartbeat& heartbeat);
  size_t get_seen_count(std::string_view replica_id) const;
  /// Adds the heartbeats of `directory`. Returns the IDs of its replicas that have not reported a
  /// confirmed store in a heartbeat that is certainly newer than this object.
  std::vector<std::string> find_unconfirmed_replicas(const HostDirectory& directory);

 private:
  /// By replica ID.
  std::map<std::string, Counts, std::less<>> counts_;
};

/// Only get_awaited_hosts() is thread-safe.
class RejoinWait {
 public:
  /// Awaits every managed host of `state`.
  void start_wait(const FleetState& state, bool is_first_load);
  /// Removes the hosts that have rejoined or left `state`.
  void update_wait(const FleetState& state, const HostDirectory& directory);
  void end_wait(std::string_view cause);

  bool is_waiting() const { return !awaited_hosts_.empty(); }
  /// Sorted.
  std::vector<std::string> get_awaited_hosts() const;

 private:
  HeartbeatHistory heartbeats_;
  /// How many of a replica's heartbeats this one may see that were stored before a restore.
  size_t outdated_heartbeat_count_ = 0;
  mutable absl::Mutex mutex_;
  std::vector<std::string> awaited_hosts_;
};

}  // namespace overlay::controller
