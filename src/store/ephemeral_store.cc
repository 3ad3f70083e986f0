#include "store/ephemeral_store.h"

#include <absl/random/random.h>
#include <spdlog/spdlog.h>

namespace overlay::store {
namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr auto kLeaseTimeToLive = 5s;
constexpr auto kRenewalInterval = 1s;
/// Lets the reports of many hosts share a transaction.
constexpr auto kUrgentWriteInterval = 5ms;
constexpr auto kBackgroundWriteInterval = 200ms;
/// By Priority. A transaction ends with the value that exceeds its limit.
constexpr std::array<size_t, 2> kMaxTransactionSizes = {kMaxValueSize / 2, kMaxValueSize / 8};

/// Holds the number of the replica's latest transaction.
constexpr std::string_view kSequenceKey = "sequence";

std::string format_sequence(uint64_t sequence) { return fmt::format("{:016x}", sequence); }

}  // namespace

EphemeralStore::EphemeralStore(EtcdClient& client, const std::string& prefix, Listener listener)
    : client_(client),
      prefix_(prefix + "replica/"),
      replica_id_(fmt::format("{:016x}", absl::Uniform<uint64_t>(absl::BitGen()))),
      own_prefix_(prefix_ + replica_id_ + "/"),
      listener_(std::move(listener)),
      writer_(std::bind_front(&EphemeralStore::write_until_stopped, this)),
      watcher_(client, prefix_, std::bind_front(&EphemeralStore::on_events, this)) {}

EphemeralStore::~EphemeralStore() {
  writer_.request_stop();
  writer_.join();
  try {
    if (lease_id_ != 0) {
      client_.revoke_lease(lease_id_);
    }
  } catch (const StoreUnavailable& error) {
    spdlog::debug("the replica's lease is left to expire: {}", error.what());
  }
}

void EphemeralStore::set_values(const Values& values, Priority priority) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [key, value] : values) {
    const auto current = values_.find(key);
    if (current == values_.end() ? !value : value == current->second) {
      continue;
    }
    if (value) {
      values_[key] = *value;
    } else {
      values_.erase(current);
    }
    dirty_keys_[priority].insert(key);
  }
  if (!dirty_keys_[kUrgent].empty()) {
    has_urgent_keys_.notify_one();
  }
}

std::string EphemeralStore::get_write_error() const {
  const std::scoped_lock lock(mutex_);
  return write_error_;
}

std::optional<std::string> EphemeralStore::find_unsupported_replica() const {
  etcd::TxnRequest request;
  *request.add_success() = make_range(prefix_, get_prefix_end(prefix_));
  request.mutable_success(0)->mutable_range()->set_keys_only(true);
  const etcd::TxnResponse response = client_.run_transaction(request);
  std::map<std::string, bool> has_sequence;
  for (const etcd::KeyValue& entry : response.responses(0).range().kvs()) {
    const std::string path = entry.key().substr(prefix_.size());
    const size_t separator = path.find('/');
    has_sequence[path.substr(0, separator)] |= path.substr(separator + 1) == kSequenceKey;
  }
  for (const auto& [replica_id, is_supported] : has_sequence) {
    if (!is_supported) {
      return replica_id;
    }
  }
  return std::nullopt;
}

void EphemeralStore::on_events(const EtcdWatcher::Events& events, bool is_snapshot) {
  std::vector<Update> updates;
  for (const etcd::Event& event : events) {
    const std::string path = event.kv().key().substr(prefix_.size());
    const size_t separator = path.find('/');
    updates.push_back({path.substr(0, separator), path.substr(separator + 1)});
    if (event.type() == etcd::Event::PUT) {
      updates.back().value = event.kv().value();
    }
  }
  if (is_snapshot) {
    // A restored store holds old values under the same lease, so repair every difference.
    const std::scoped_lock lock(mutex_);
    std::map<std::string, std::string> missing_values = values_;
    for (const etcd::Event& event : events) {
      if (event.kv().key().starts_with(own_prefix_)) {
        const std::string key = event.kv().key().substr(own_prefix_.size());
        const auto expected = missing_values.try_emplace(key).first;
        if (values_.contains(key) && expected->second == event.kv().value()) {
          missing_values.erase(expected);
        }
      }
    }
    missing_values.erase(std::string(kSequenceKey));
    for (const auto& [key, value] : missing_values) {
      dirty_keys_[kUrgent].insert(key);
    }
  }
  listener_(updates, is_snapshot);
}

void EphemeralStore::write_until_stopped(const std::stop_token& stop_token) {
  Clock::time_point next_background_time;
  while (!stop_token.stop_requested()) {
    try {
      maintain_lease();
      write_dirty_keys(kUrgent);
      if (Clock::now() >= next_background_time) {
        write_dirty_keys(kBackground);
        next_background_time = Clock::now() + kBackgroundWriteInterval;
      }
      std::this_thread::sleep_for(kUrgentWriteInterval);
    } catch (const StoreUnavailable& error) {
      spdlog::debug("cannot write {}: {}", own_prefix_, error.what());
      next_renewal_time_ = {};
      std::unique_lock lock(mutex_);
      write_error_ = error.what();
      lock.unlock();
      std::this_thread::sleep_for(100ms);
    }
    std::unique_lock lock(mutex_);
    has_urgent_keys_.wait_until(lock, stop_token, next_background_time,
                                [&] { return !dirty_keys_[kUrgent].empty(); });
  }
}

void EphemeralStore::maintain_lease() {
  if (Clock::now() < next_renewal_time_) {
    return;
  }
  if (lease_id_ == 0 || !client_.renew_lease(lease_id_)) {
    lease_id_ = client_.grant_lease(kLeaseTimeToLive);
    const std::scoped_lock lock(mutex_);
    for (const auto& [key, value] : values_) {
      dirty_keys_[kUrgent].insert(key);
    }
  }
  next_renewal_time_ = Clock::now() + kRenewalInterval;
}

void EphemeralStore::write_dirty_keys(Priority priority) {
  // A request that timed out can still commit, after a later one. So the writes are the branch in
  // which no transaction with this number or a higher one has committed. A comparison with the
  // value of a missing key fails too.
  etcd::TxnRequest request;
  etcd::Compare& is_superseded = *request.add_compare();
  is_superseded.set_key(own_prefix_ + std::string(kSequenceKey));
  is_superseded.set_target(etcd::Compare::VALUE);
  is_superseded.set_result(etcd::Compare::GREATER);
  is_superseded.set_value(format_sequence(write_count_));
  *request.add_failure() =
      make_put(is_superseded.key(), format_sequence(++write_count_), lease_id_);
  std::set<std::string> written_keys;
  std::unique_lock lock(mutex_);
  std::set<std::string>& dirty_keys = dirty_keys_[priority];
  auto key = priority == kUrgent ? dirty_keys.begin() : dirty_keys.upper_bound(background_cursor_);
  for (size_t size = 0; !dirty_keys.empty() && request.failure_size() < kMaxOperationCount &&
                        size < kMaxTransactionSizes[priority];) {
    key = key == dirty_keys.end() ? dirty_keys.begin() : key;
    if (const auto value = values_.find(*key); value != values_.end()) {
      *request.add_failure() = make_put(own_prefix_ + *key, value->second, lease_id_);
      size += value->second.size();
    } else {
      *request.add_failure() = make_delete(own_prefix_ + *key);
    }
    if (priority == kBackground) {
      background_cursor_ = *key;
    }
    written_keys.insert(dirty_keys.extract(key++));
  }
  lock.unlock();
  if (written_keys.empty()) {
    return;
  }
  try {
    client_.run_transaction(request);
  } catch (const StoreUnavailable&) {
    lock.lock();
    dirty_keys.merge(written_keys);
    throw;
  }
  lock.lock();
  write_error_.clear();
}

}  // namespace overlay::store
