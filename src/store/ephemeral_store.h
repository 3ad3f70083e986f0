// Keys that one replica publishes to all replicas and that vanish when it dies. They hold
// observations, such as which hosts are connected, and never decisions.
#pragma once

#include <condition_variable>
#include <map>
#include <optional>

#include "store/etcd_watcher.h"

namespace overlay::store {

class EphemeralStore {
 public:
  struct Update {
    std::string replica_id;
    std::string key;
    /// Absent if the key was deleted.
    std::optional<std::string> value;
  };
  /// Called from the watch thread with the updates of all replicas, this one included. A snapshot
  /// replaces all earlier updates.
  using Listener = std::function<void(const std::vector<Update>& updates, bool is_snapshot)>;

  enum Priority : uint8_t {
    /// Written at once. Keys set in one call become visible together if they fit one transaction.
    kUrgent,
    /// Written in turn, at a bounded byte rate.
    kBackground,
  };
  /// An absent value deletes the key.
  using Values = std::map<std::string, std::optional<std::string>>;

  EphemeralStore(EtcdClient& client, const std::string& prefix, Listener listener);
  /// Withdraws all keys.
  ~EphemeralStore();

  /// Does not block. Only the latest value of a key is written, and only if it differs.
  void set_values(const Values& values, Priority priority);
  const std::string& get_replica_id() const { return replica_id_; }
  /// Empty if the last write succeeded. A full etcd still answers reads.
  std::string get_write_error() const;
  /// The ID of a replica of release 0.2.0 or 0.3.0, which wrote no sequence key. Throws
  /// StoreUnavailable.
  std::optional<std::string> find_unsupported_replica() const;

 private:
  void on_events(const EtcdWatcher::Events& events, bool is_snapshot);
  void write_until_stopped(const std::stop_token& stop_token);
  void maintain_lease();
  void write_dirty_keys(Priority priority);

  EtcdClient& client_;
  const std::string prefix_;
  const std::string replica_id_;
  const std::string own_prefix_;
  const Listener listener_;

  mutable std::mutex mutex_;
  std::string write_error_;
  std::condition_variable_any has_urgent_keys_;
  std::map<std::string, std::string> values_;
  std::array<std::set<std::string>, 2> dirty_keys_;

  // Used by the writer thread only.
  int64_t lease_id_ = 0;
  uint64_t write_count_ = 0;
  std::chrono::steady_clock::time_point next_renewal_time_;
  std::string background_cursor_;

  std::jthread writer_;
  EtcdWatcher watcher_;
};

}  // namespace overlay::store
