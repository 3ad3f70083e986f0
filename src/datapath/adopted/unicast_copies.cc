#include "datapath/adopted/unicast_copies.h"

#include "datapath/migration/broadcast_copies.h"
#include "protocol/migration/move_timer.h"

namespace overlay::datapath {
namespace {

/// Short, because a host that changes its entry sends equal frames in this order too.
constexpr protocol::Duration kMaxDirectCopyLag = std::chrono::milliseconds(5);
/// About 20 MiB for each way. Beyond this, a flooded frame may be delivered twice.
constexpr size_t kMaxCopyCount = size_t{1} << 18;

std::pair<VmKey, wire::MacAddress> make_flood_key(VmKey vm, wire::Bytes frame) {
  return {vm, wire::load_mac(&frame[6])};
}

}  // namespace

void UnicastCopies::record_flood(VmKey vm, wire::Bytes frame, protocol::Time now) {
  const std::scoped_lock lock(mutex_);
  prune_entries(now);
  if (flood_times_.size() < kMaxCopyCount) {
    flood_times_[make_flood_key(vm, frame)] = now;
  }
}

bool UnicastCopies::admit_pulled_copy(VmKey vm, wire::Bytes frame, protocol::Time now) {
  std::unique_lock lock(mutex_);
  // Without a flood, no frame through the old host follows a direct one.
  if (admit_copy(vm, frame, now, pulled_copies_, direct_copies_, protocol::kMoveTimeout)) {
    return true;
  }
  lock.unlock();
  record_flood(vm, frame, now);
  return false;
}

bool UnicastCopies::admit_direct_copy(VmKey vm, wire::Bytes frame, protocol::Time arrived_at,
                                      protocol::Duration round_trip) {
  const protocol::Duration max_lag =
      kMaxDirectCopyLag + (is_repeated_frame(vm, frame) ? protocol::Duration() : round_trip);
  const std::scoped_lock lock(mutex_);
  const auto flood = flood_times_.find(make_flood_key(vm, frame));
  const bool is_flooded =
      flood != flood_times_.end() && arrived_at - flood->second <= protocol::kMoveTimeout;
  if (admit_copy(vm, frame, arrived_at, direct_copies_, pulled_copies_,
                 is_flooded ? std::optional(max_lag) : std::nullopt)) {
    return true;
  }
  flood->second = std::max(flood->second, arrived_at);
  return false;
}

bool UnicastCopies::has_single_copy(VmKey vm, wire::Bytes frame, protocol::Time arrived_at) {
  const std::scoped_lock lock(mutex_);
  const auto [copy, end] = pulled_copies_.equal_range({vm, hash_frame(frame)});
  return copy != end && std::next(copy) == end && arrived_at - copy->second <= kMaxDirectCopyLag;
}

bool UnicastCopies::is_repeated_frame(VmKey vm, wire::Bytes frame) {
  const std::scoped_lock lock(mutex_);
  const auto [copy, end] = pulled_copies_.equal_range({vm, hash_frame(frame)});
  return copy != end && std::next(copy) != end;
}

void UnicastCopies::prune_entries(protocol::Time now) {
  if (now - protocol::kMoveTimeout > pruned_at_) {
    const auto has_expired = [&](const auto& entry) {
      return entry.second < now - protocol::kMoveTimeout;
    };
    std::erase_if(pulled_copies_, has_expired);
    std::erase_if(direct_copies_, has_expired);
    std::erase_if(flood_times_, has_expired);
    pruned_at_ = now;
  }
}

bool UnicastCopies::admit_copy(VmKey vm, wire::Bytes frame, protocol::Time time, Copies& own,
                               Copies& others, std::optional<protocol::Duration> max_lag) {
  const std::pair key(vm, hash_frame(frame));
  for (auto [copy, end] = others.equal_range(key); copy != end;) {
    const bool is_pair = max_lag && time - copy->second <= *max_lag;
    copy = others.erase(copy);
    if (is_pair) {
      return false;
    }
  }
  prune_entries(time);
  if (own.size() < kMaxCopyCount) {
    own.emplace(key, time);
  }
  return true;
}

}  // namespace overlay::datapath
