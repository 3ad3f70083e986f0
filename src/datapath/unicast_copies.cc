#include "datapath/unicast_copies.h"

#include "datapath/broadcast_copies.h"
#include "protocol/move_timer.h"

namespace overlay::datapath {
namespace {

/// Short, because a host that changes its entry sends equal frames in this order too.
constexpr protocol::Duration kMaxDirectCopyLag = std::chrono::milliseconds(5);
/// About 20 MiB for each way. Beyond this, a flooded frame may be delivered twice.
constexpr size_t kMaxCopyCount = size_t{1} << 18;

}  // namespace

bool UnicastCopies::admit_pulled_copy(VmKey vm, wire::Bytes frame, protocol::Time now) {
  // Without a flood, no frame through the old host follows a direct one.
  return admit_copy(vm, frame, now, pulled_copies_, direct_copies_, protocol::kMoveTimeout);
}

bool UnicastCopies::admit_direct_copy(VmKey vm, wire::Bytes frame, protocol::Time arrived_at) {
  return admit_copy(vm, frame, arrived_at, direct_copies_, pulled_copies_, kMaxDirectCopyLag);
}

bool UnicastCopies::admit_copy(VmKey vm, wire::Bytes frame, protocol::Time time, Copies& own,
                               Copies& others, protocol::Duration max_lag) {
  const std::pair key(vm, hash_frame(frame));
  const std::scoped_lock lock(mutex_);
  for (auto [copy, end] = others.equal_range(key); copy != end;) {
    const bool is_pair = time - copy->second <= max_lag;
    copy = others.erase(copy);
    if (is_pair) {
      return false;
    }
  }
  if (time - protocol::kMoveTimeout > pruned_at_) {
    for (Copies* copies : {&own, &others}) {
      std::erase_if(
          *copies, [&](const auto& entry) { return entry.second < time - protocol::kMoveTimeout; });
    }
    pruned_at_ = time;
  }
  if (own.size() < kMaxCopyCount) {
    own.emplace(key, time);
  }
  return true;
}

}  // namespace overlay::datapath
