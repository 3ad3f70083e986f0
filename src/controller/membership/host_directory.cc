#include "controller/membership/host_directory.h"

namespace overlay::controller {
namespace {

using Update = store::EphemeralStore::Update;

/// Returns whether the update's key has `key_prefix`.
template <typename Message>
bool apply_update(const Update& update, const std::string& key_prefix,
                  HostMessages<Message>& messages) {
  if (!update.key.starts_with(key_prefix)) {
    return false;
  }
  const std::string name = update.key.substr(key_prefix.size());
  if (auto message = std::make_shared<Message>();
      update.value && message->ParseFromString(*update.value)) {
    messages[name] = std::move(message);
  } else {
    messages.erase(name);
  }
  return true;
}

/// For a key of which each replica has one.
template <typename Message>
void apply_replica_update(const Update& update, const std::string& key,
                          std::map<std::string, Message>& messages) {
  if (update.key == key &&
      !(update.value && messages[update.replica_id].ParseFromString(*update.value))) {
    messages.erase(update.replica_id);
  }
}

}  // namespace

bool HostDirectory::apply_updates(const std::vector<Update>& updates, bool is_snapshot) {
  const std::scoped_lock lock(mutex_);
  if (is_snapshot) {
    replicas_.clear();
    priority_request_times_.clear();
    progress_.clear();
    members_.reset();
    heartbeats_.clear();
    path_checks_.clear();
  }
  bool is_presence_changed = is_snapshot;
  for (const Update& update : updates) {
    if (update.key == kPriorityKey && update.value) {
      priority_request_times_[update.replica_id] = std::chrono::steady_clock::now();
    } else if (update.key == kPriorityKey) {
      priority_request_times_.erase(update.replica_id);
    }
    apply_replica_update(update, kHeartbeatKey, heartbeats_);
    apply_replica_update(update, kPathCheckKey, path_checks_);
    Replica& replica = replicas_[update.replica_id];
    apply_update(update, kCountersKeyPrefix, replica.counters);
    apply_update(update, kPeersKeyPrefix, replica.peers);
    if (apply_update(update, kPresenceKeyPrefix, replica.shards)) {
      members_.reset();
      is_presence_changed = true;
    }
    if (update.key == kProgressKey) {
      progress_.erase(update.replica_id);
      if (schema::ReplicaProgress progress;
          update.value && progress.ParseFromString(*update.value)) {
        progress_[update.replica_id] = std::make_shared<ReplicaProgress>(progress);
      }
      is_presence_changed = true;
    }
  }
  std::erase_if(replicas_, [](const auto& entry) {
    const Replica& replica = entry.second;
    return replica.shards.empty() && replica.counters.empty() && replica.peers.empty();
  });
  if (is_presence_changed) {
    presence_.reset();
  }
  return is_presence_changed;
}

const std::shared_ptr<const Presence>& HostDirectory::get_or_build_presence() const {
  if (members_ == nullptr) {
    auto members = std::make_shared<Presence::Members>();
    for (const auto& [replica_id, replica] : replicas_) {
      for (const auto& [shard_name, shard] : replica.shards) {
        for (const schema::HostPresence& host : shard->hosts()) {
          Presence::Member& member = (*members)[host.name()];
          if (host.join_order() >= member.host.join_order()) {
            member = {replica_id, host};
          }
        }
      }
    }
    members_ = std::move(members);
  }
  if (presence_ == nullptr) {
    presence_ = std::make_shared<Presence>(members_, progress_);
  }
  return presence_;
}

std::shared_ptr<const Presence> HostDirectory::get_presence() const {
  const std::scoped_lock lock(mutex_);
  return get_or_build_presence();
}

std::map<std::string, schema::ReplicaHeartbeat> HostDirectory::get_heartbeats() const {
  const std::scoped_lock lock(mutex_);
  return heartbeats_;
}

schema::PathCheck HostDirectory::get_path_check() const {
  const std::scoped_lock lock(mutex_);
  return path_checks_.empty() ? schema::PathCheck() : path_checks_.begin()->second;
}

std::optional<std::chrono::steady_clock::time_point> HostDirectory::get_priority_request_time()
    const {
  const std::scoped_lock lock(mutex_);
  std::optional<std::chrono::steady_clock::time_point> latest;
  for (const auto& [replica_id, time] : priority_request_times_) {
    latest = std::max(latest.value_or(time), time);
  }
  return latest;
}

template <typename Message>
HostMessages<Message> HostDirectory::collect_messages(HostMessages<Message> Replica::*field) const {
  const std::scoped_lock lock(mutex_);
  HostMessages<Message> result;
  for (const auto& [name, member] : get_or_build_presence()->get_members()) {
    const HostMessages<Message>& messages = replicas_.at(member.replica_id).*field;
    if (const auto message = messages.find(name); message != messages.end()) {
      result.insert(*message);
    }
  }
  return result;
}

HostMessages<schema::HostCounters> HostDirectory::get_counters() const {
  return collect_messages(&Replica::counters);
}

HostMessages<schema::HostPeers> HostDirectory::get_peers() const {
  return collect_messages(&Replica::peers);
}

}  // namespace overlay::controller
