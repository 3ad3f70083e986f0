// What all replicas observe of their hosts, decoded from the ephemeral store.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "controller/membership/presence.h"
#include "store/ephemeral_store.h"

namespace overlay::controller {

// Keys in the ephemeral store. The progress key sorts after the presence keys, so it is never
// written before them: a host that has left never appears to have caught up.
inline const std::string kPresenceKeyPrefix = "presence/";
inline const std::string kProgressKey = "progress";
/// Present while a replica asks the others to delay their commits.
inline const std::string kPriorityKey = "priority";
inline const std::string kCountersKeyPrefix = "counters/";
inline const std::string kPeersKeyPrefix = "peers/";
inline const std::string kHeartbeatKey = "heartbeat";
inline const std::string kPathCheckKey = "path-check";

/// In HostPeers.formats.
inline constexpr uint32_t kFallbackFlag = 128;
inline constexpr uint32_t kUnreachableFlag = 64;

template <typename Message>
using HostMessages = absl::flat_hash_map<std::string, std::shared_ptr<const Message>>;

/// Thread-safe. Each getter returns an immutable copy that lists only connected hosts.
class HostDirectory {
 public:
  /// Returns whether the presence changed.
  bool apply_updates(const std::vector<store::EphemeralStore::Update>& updates, bool is_snapshot);

  std::shared_ptr<const Presence> get_presence() const;
  HostMessages<schema::HostCounters> get_counters() const;
  HostMessages<schema::HostPeers> get_peers() const;
  /// By replica ID.
  std::map<std::string, schema::ReplicaHeartbeat> get_heartbeats() const;
  /// Empty unless a replica has published one.
  schema::PathCheck get_path_check() const;
  /// When a replica last set its priority key, if one still has it.
  std::optional<std::chrono::steady_clock::time_point> get_priority_request_time() const;

 private:
  struct Replica {
    HostMessages<schema::PresenceShard> shards;
    HostMessages<schema::HostCounters> counters;
    HostMessages<schema::HostPeers> peers;
  };

  /// Requires the lock.
  const std::shared_ptr<const Presence>& get_or_build_presence() const;
  template <typename Message>
  HostMessages<Message> collect_messages(HostMessages<Message> Replica::*field) const;

  mutable std::mutex mutex_;
  std::map<std::string, Replica> replicas_;
  Presence::Replicas progress_;
  /// By replica ID.
  std::map<std::string, std::chrono::steady_clock::time_point> priority_request_times_;
  std::map<std::string, schema::ReplicaHeartbeat> heartbeats_;
  std::map<std::string, schema::PathCheck> path_checks_;
  /// Null after an update, until the next reader needs it.
  mutable std::shared_ptr<const Presence::Members> members_;
  mutable std::shared_ptr<const Presence> presence_;
};

}  // namespace overlay::controller
