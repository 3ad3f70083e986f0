#include "controller/restore/rejoin_wait.h"

#include <spdlog/spdlog.h>

#include "inventory/edit.h"
#include "inventory/validation.h"

namespace overlay::controller {
namespace {

/// The one in a lagging directory, the one in etcd, and the one that the replica is still writing.
constexpr size_t kMaxEarlierHeartbeatCount = 3;

}  // namespace

const HeartbeatHistory::Counts& HeartbeatHistory::add_heartbeat(
    const std::string& replica_id, const schema::ReplicaHeartbeat& heartbeat) {
  Counts& counts = counts_[replica_id];
  if (std::exchange(counts.last_count, heartbeat.count()) != heartbeat.count()) {
    ++counts.seen_count;
    counts.confirming_count = heartbeat.is_store_unconfirmed() ? 0 : counts.confirming_count + 1;
  }
  return counts;
}

size_t HeartbeatHistory::get_seen_count(std::string_view replica_id) const {
  const auto entry = counts_.find(replica_id);
  return entry == counts_.end() ? 0 : entry->second.seen_count;
}

std::vector<std::string> HeartbeatHistory::find_unconfirmed_replicas(
    const HostDirectory& directory) {
  std::vector<std::string> replica_ids;
  for (const auto& [replica_id, heartbeat] : directory.get_heartbeats()) {
    if (add_heartbeat(replica_id, heartbeat).seen_count <= kMaxEarlierHeartbeatCount ||
        heartbeat.is_store_unconfirmed()) {
      replica_ids.push_back(replica_id);
    }
  }
  return replica_ids;
}

void check_new_networks(const Decision& decision, const schema::InventoryChange& change) {
  for (const schema::Network& network : change.networks()) {
    if (decision.stage_limits != nullptr &&
        decision.state.inventory.find_network(network.vni()) == nullptr) {
      inventory::reject_entry(
          "network", network.name(),
          fmt::format("an absent host may have another network with VNI {}: {}", network.vni(),
                      describe_rejoin_wait(decision.rejoin_wait->get_awaited_hosts())),
          inventory::RequestError::kRetryLater);
    }
  }
}

std::string describe_rejoin_wait(const std::vector<std::string>& awaited_hosts) {
  return fmt::format(
      "the controllers have been without etcd, and {} may hold changes that a restore has lost; "
      "let them rejoin, evict them, or run overlayctl confirm-store if etcd was not restored",
      inventory::describe_names("host", awaited_hosts));
}

void RejoinWait::start_wait(const FleetState& state, bool is_first_load) {
  heartbeats_ = {};
  // That of the backup and, in a running replica's directory, the last one from before the restore.
  outdated_heartbeat_count_ = is_first_load ? 1 : 2;
  const absl::MutexLock lock(&mutex_);
  awaited_hosts_.clear();
  for (const auto& [name, host] : state.rollout.hosts) {
    if (host.is_managed) {
      awaited_hosts_.push_back(name);
    }
  }
  if (is_waiting()) {
    spdlog::info("waiting for {} hosts to rejoin, in case the store was restored from a backup",
                 awaited_hosts_.size());
  }
}

void RejoinWait::update_wait(const FleetState& state, const HostDirectory& directory) {
  if (!is_waiting()) {
    return;
  }
  if (state.lost_revision != 0) {
    return end_wait("a recovery has begun");
  }
  for (const auto& [replica_id, heartbeat] : directory.get_heartbeats()) {
    const HeartbeatHistory::Counts& seen = heartbeats_.add_heartbeat(replica_id, heartbeat);
    // A replica writes one more to a restored store before it has read that store.
    if (seen.confirming_count > outdated_heartbeat_count_ + 1) {
      return end_wait(fmt::format("replica {} vouches for it", replica_id));
    }
  }
  const std::shared_ptr<const Presence> presence = directory.get_presence();
  std::vector<std::string> names = awaited_hosts_;
  std::erase_if(names, [&](const std::string& name) {
    const auto host = state.rollout.hosts.find(name);
    const auto member = presence->get_members().find(name);
    return host == state.rollout.hosts.end() || !host->second.is_managed ||
           (member != presence->get_members().end() &&
            heartbeats_.get_seen_count(member->second.replica_id) > outdated_heartbeat_count_);
  });
  if (names.empty()) {
    return end_wait("every host has rejoined or left");
  }
  const absl::MutexLock lock(&mutex_);
  awaited_hosts_ = std::move(names);
}

void RejoinWait::end_wait(std::string_view cause) {
  if (is_waiting()) {
    spdlog::info("the store is no longer in doubt: {}", cause);
    const absl::MutexLock lock(&mutex_);
    awaited_hosts_.clear();
  }
}

std::vector<std::string> RejoinWait::get_awaited_hosts() const {
  const absl::MutexLock lock(&mutex_);
  return awaited_hosts_;
}

}  // namespace overlay::controller
