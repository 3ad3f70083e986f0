#include "datapath/broadcast_copies.h"

#include <string_view>

#include "protocol/move_timer.h"

namespace overlay::datapath {
namespace {

/// A direct copy that follows a pulled one by more than this is a retransmission of the guest's.
constexpr protocol::Duration kMaxDirectCopyLag = std::chrono::milliseconds(500);
/// About 20 MiB. Beyond this, a broadcast may be delivered twice.
constexpr size_t kMaxCopyCount = size_t{1} << 18;

}  // namespace

bool BroadcastCopies::admit_copy(VmKey vm, wire::Bytes frame, bool is_pulled,
                                 protocol::Time arrived_at) {
  const size_t hash =
      std::hash<std::string_view>()({reinterpret_cast<const char*>(frame.data()), frame.size()});
  const std::scoped_lock lock(mutex_);
  if (arrived_at - protocol::kMoveTimeout > pruned_at_) {
    std::erase_if(copies_, [&](const auto& entry) { return entry.second < pruned_at_; });
    pruned_at_ = arrived_at;
  }
  const protocol::Duration max_lag = is_pulled ? protocol::kMoveTimeout : kMaxDirectCopyLag;
  for (auto [other, end] = copies_.equal_range({vm, hash, !is_pulled}); other != end;) {
    const bool is_pair = arrived_at - other->second <= max_lag;
    other = copies_.erase(other);
    if (is_pair) {
      return false;
    }
  }
  if (copies_.size() < kMaxCopyCount) {
    copies_.emplace(std::tuple(vm, hash, is_pulled), arrived_at);
  }
  return true;
}

}  // namespace overlay::datapath
