#include "controller/restore_detector.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "common/file.h"
#include "common/system_error.h"

namespace overlay::controller {

RestoreDetector::RestoreDetector(store::EtcdClient& client, const std::string& key_prefix,
                                 const std::filesystem::path& state_directory)
    : client_(client),
      offset_key_(key_prefix + "index-offset"),
      position_path_(state_directory.empty() ? "" : state_directory / "position") {}

std::optional<ReplacedState> RestoreDetector::find_lost_position(const FleetState& state) const {
  try {
    if (std::filesystem::exists(position_path_)) {
      if (const auto saved = ReplacedState::decode_text(common::read_file(position_path_))) {
        return saved->is_lost(state) ? saved : std::nullopt;
      }
      spdlog::warn("ignoring {}: it does not hold six numbers", position_path_.string());
    }
  } catch (const std::system_error& error) {
    spdlog::warn("ignoring the saved position: {}", error.what());
  }
  return std::nullopt;
}

// One write in place, so that a power loss leaves an earlier position and not an empty file.
void RestoreDetector::save_position(const FleetState& state) {
  if (position_path_.empty() || !pending_hosts_.empty() ||
      (position_save_.valid() &&
       position_save_.wait_for(Clock::duration()) != std::future_status::ready)) {
    return;
  }
  const std::string position = ReplacedState(state).encode_text();
  if (std::exchange(saved_position_, position) == position) {
    return;
  }
  position_save_ = std::async(std::launch::async, [this, position] {
    try {
      const common::FileDescriptor file = common::check_descriptor(
          ::open(position_path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600),
          "open " + position_path_.string());
      common::write_all(file.get(), position, position_path_.string());
      has_save_error_ = false;
    } catch (const std::system_error& error) {
      if (!std::exchange(has_save_error_, true)) {
        spdlog::warn("cannot save the position: {}", error.what());
      }
    }
  });
}

bool RestoreDetector::is_snapshot_restored() const {
  store::etcd::TxnRequest request;
  *request.add_success() = store::make_range(offset_key_);
  const store::etcd::TxnResponse response = client_.run_transaction(request);
  const auto& entries = response.responses(0).range().kvs();
  // Earlier releases saved no offset, but only a restore makes it negative.
  int64_t saved_offset = 0;
  if (!entries.empty() && !absl::SimpleAtoi(entries[0].value(), &saved_offset)) {
    return false;
  }
  const auto offset = client_.measure_index_offset(offset_key_);
  return offset && offset->upper_bound < saved_offset;
}

void RestoreDetector::start_wait(const FleetState& state, bool is_first_load) {
  spdlog::warn("the store was restored from a backup; any absent host may hold a later change");
  heartbeat_counts_.clear();
  // The directory of a running replica may still have a heartbeat from before the restore.
  required_heartbeat_count_ = is_first_load ? 2 : 3;
  const absl::MutexLock lock(&mutex_);
  for (const auto& [name, host] : state.rollout.hosts) {
    if (host.is_managed) {
      pending_hosts_.push_back(name);
    }
  }
}

void RestoreDetector::update_wait(const FleetState& state, const HostDirectory& directory) {
  if (!pending_hosts_.empty()) {
    std::set<std::string, std::less<>> running_replicas;
    for (const auto& [id, heartbeat] : directory.get_heartbeats()) {
      std::set<uint64_t>& counts = heartbeat_counts_[id];
      if (counts.size() < required_heartbeat_count_) {
        counts.insert(heartbeat.count());
      }
      if (counts.size() == required_heartbeat_count_) {
        running_replicas.insert(id);
      }
    }
    const std::shared_ptr<const Presence> presence = directory.get_presence();
    const absl::MutexLock lock(&mutex_);
    std::erase_if(pending_hosts_, [&](const std::string& name) {
      const auto host = state.rollout.hosts.find(name);
      const auto entry = presence->find(name);
      // With a lost revision, the recovery takes over.
      return state.lost_revision != 0 || host == state.rollout.hosts.end() ||
             !host->second.is_managed ||
             (entry && running_replicas.contains(entry->second.replica_id));
    });
    if (pending_hosts_.empty()) {
      spdlog::info("every host of the snapshot has rejoined or left, or a recovery has begun");
    }
  }
  if (pending_hosts_.empty() && std::exchange(needs_offset_save_, false)) {
    save_offset();
  }
}

void RestoreDetector::save_offset() {
  try {
    if (const auto offset = client_.measure_index_offset(offset_key_)) {
      store::etcd::TxnRequest request;
      *request.add_success() = store::make_put(offset_key_, std::to_string(offset->lower_bound));
      client_.run_transaction(request);
    }
  } catch (const store::StoreUnavailable& error) {
    // A full etcd must still serve reads.
    spdlog::warn("cannot write {}: {}", offset_key_, error.what());
  }
}

std::vector<std::string> RestoreDetector::get_pending_hosts() const {
  const absl::MutexLock lock(&mutex_);
  return pending_hosts_;
}

}  // namespace overlay::controller
