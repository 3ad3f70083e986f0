#include "datapath/broadcast_copies.h"

#include <string_view>

#include "protocol/move_timer.h"

namespace overlay::datapath {
namespace {

/// A direct copy that follows a pulled one by more than this is another frame of the guest's.
constexpr protocol::Duration kMaxDirectCopyLag = std::chrono::milliseconds(500);
/// The same for contents that the guest is known to repeat.
constexpr protocol::Duration kMaxRepeatedCopyLag = std::chrono::milliseconds(5);
/// About 20 MiB. Beyond this, a broadcast may be delivered twice.
constexpr size_t kMaxCopyCount = size_t{1} << 18;

size_t hash_frame(wire::Bytes frame) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(frame.data()), frame.size()});
}

}  // namespace

void BroadcastCopies::add_pulled_copy(VmKey vm, wire::Bytes frame, protocol::Time now) {
  const std::scoped_lock lock(mutex_);
  if (now - protocol::kMoveTimeout > pruned_at_) {
    std::erase_if(copies_, [&](const auto& entry) { return entry.second < pruned_at_; });
    pruned_at_ = now;
  }
  if (copies_.size() < kMaxCopyCount) {
    copies_.emplace(std::pair(vm, hash_frame(frame)), now);
  }
}

bool BroadcastCopies::admit_direct_copy(VmKey vm, wire::Bytes frame, protocol::Time arrived_at) {
  const std::scoped_lock lock(mutex_);
  auto [copy, end] = copies_.equal_range({vm, hash_frame(frame)});
  const bool is_repeated = copy != end && std::next(copy) != end;
  while (copy != end) {
    const bool is_pair =
        arrived_at - copy->second <= (is_repeated ? kMaxRepeatedCopyLag : kMaxDirectCopyLag);
    copy = copies_.erase(copy);
    if (is_pair) {
      return false;
    }
  }
  return true;
}

}  // namespace overlay::datapath
