#include "datapath/migration/broadcast_copies.h"

#include <string_view>

#include "datapath/adopted/direct_senders.h"
#include "protocol/migration/move_timer.h"
#include "protocol/move_state.pb.h"
#include "protocol/state_fields.h"

namespace overlay::datapath {
namespace {

/// A direct copy that follows a pulled one by more than this is another frame of the guest's.
constexpr protocol::Duration kMaxDirectCopyLag = std::chrono::milliseconds(500);
/// The same for contents that the guest is known to repeat.
constexpr protocol::Duration kMaxRepeatedCopyLag = std::chrono::milliseconds(5);
/// About 20 MiB. Beyond this, a broadcast may be delivered twice.
constexpr size_t kMaxCopyCount = size_t{1} << 18;
/// Bounds the size of a record entry.
constexpr int kMaxRecordedCopyCount = 1024;

}  // namespace

size_t hash_frame(wire::Bytes frame) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(frame.data()), frame.size()});
}

void BroadcastCopies::record_copies(VmKey vm, uint64_t version, protocol::RuntimeRecord& record,
                                    protocol::Time now) {
  state::PulledCopies entry;
  {
    const std::scoped_lock lock(mutex_);
    for (auto copy = copies_.lower_bound({vm, 0});
         copy != copies_.end() && copy->first.first == vm &&
         entry.copies_size() < kMaxRecordedCopyCount;
         ++copy) {
      if (now - copy->second <= kMaxDirectCopyLag) {
        state::PulledCopies::Copy& recorded = *entry.add_copies();
        recorded.set_hash(copy->first.second);
        recorded.set_pulled_at(protocol::write_time(copy->second));
      }
    }
  }
  record.put_entry(make_direct_stream_key({vm, 0, InboundWay::kBroadcast}, version),
                   entry.SerializeAsString());
}

void BroadcastCopies::load_copies(const protocol::RuntimeRecord& record) {
  const std::scoped_lock lock(mutex_);
  copies_.clear();
  for (const auto& [key, value] : record.list_entries(protocol::RecordKind::kDirectFlood)) {
    if (state::PulledCopies entry; entry.ParseFromString(value)) {
      const VmKey vm = get_direct_stream_vm(key);
      for (const state::PulledCopies::Copy& copy : entry.copies()) {
        copies_.emplace(std::pair(vm, copy.hash()), protocol::read_time(copy.pulled_at()));
      }
    }
  }
}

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
