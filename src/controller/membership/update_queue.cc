#include "controller/membership/update_queue.h"

#include <utility>

namespace overlay::controller {

void UpdateQueue::push_change(uint32_t address, uint64_t base_revision, bool is_urgent) {
  if (!lacks_change(address)) {
    push_host(address, kBulkChange);
    hosts_.at(address).base_revision = base_revision;
  }
  if (is_urgent) {
    push_host(address, kUrgentChange);
  }
}

void UpdateQueue::push_host(uint32_t address, Reason reason) {
  const auto [entry, is_new] = hosts_.try_emplace(address);
  Host& host = entry->second;
  if (is_new) {
    host.number = ++host_count_;
  }
  if (!std::exchange(host.is_queued[reason], true)) {
    queues_[reason].push_back({address, host.number});
  }
}

std::optional<UpdateQueue::Turn> UpdateQueue::pop_turn(bool allows_bulk_change) {
  for (size_t count = 0; count < kReasonCount; ++count) {
    const auto reason = static_cast<Reason>(next_reason_++ % kReasonCount);
    if (const Host* host = find_front(reason);
        host != nullptr && (allows_bulk_change || reason != kBulkChange)) {
      const Turn turn = {queues_[reason].front().address, host->is_queued[kUrgentChange], reason};
      hosts_.erase(turn.address);
      return turn;
    }
  }
  return std::nullopt;
}

bool UpdateQueue::lacks_change(uint32_t address) const {
  const auto entry = hosts_.find(address);
  return entry != hosts_.end() && entry->second.is_queued[kBulkChange];
}

std::optional<uint64_t> UpdateQueue::get_complete_revision() {
  const Host* host = find_front(kBulkChange);
  return host != nullptr ? std::optional(host->base_revision) : std::nullopt;
}

const UpdateQueue::Host* UpdateQueue::find_front(Reason reason) {
  for (std::deque<Entry>& queue = queues_[reason]; !queue.empty(); queue.pop_front()) {
    if (const auto entry = hosts_.find(queue.front().address);
        entry != hosts_.end() && entry->second.number == queue.front().number) {
      return &entry->second;
    }
  }
  return nullptr;
}

}  // namespace overlay::controller
