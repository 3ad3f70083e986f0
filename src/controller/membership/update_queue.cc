#include "controller/membership/update_queue.h"

namespace overlay::controller {

void UpdateQueue::push_changes(inventory::DirtyKeys dirty_keys, uint64_t base_revision) {
  std::vector<uint32_t> addresses;
  for (const uint32_t address : std::exchange(dirty_keys.affected_hosts, {})) {
    if (dirty_keys_.affected_hosts.insert(address).second) {
      addresses.push_back(address);
    }
  }
  batches_.push_back({base_revision, std::move(dirty_keys), std::move(addresses)});
  dirty_keys_.networks.clear();
  dirty_keys_.hosts.clear();
  for (const Batch& batch : batches_) {
    dirty_keys_.hosts.insert(batch.dirty_keys.hosts.begin(), batch.dirty_keys.hosts.end());
    for (const auto& [vni, network] : batch.dirty_keys.networks) {
      inventory::DirtyKeys::Network& merged = dirty_keys_.networks[vni];
      merged.is_record_dirty |= network.is_record_dirty;
      merged.macs.insert(network.macs.begin(), network.macs.end());
    }
  }
  drop_finished_batches();
}

void UpdateQueue::pop_front() {
  dirty_keys_.affected_hosts.erase(get_front());
  batches_.front().addresses.pop_back();
  drop_finished_batches();
}

std::optional<uint64_t> UpdateQueue::get_complete_revision() const {
  return is_empty() ? std::nullopt : std::optional(batches_.front().base_revision);
}

void UpdateQueue::drop_finished_batches() {
  while (!batches_.empty() && batches_.front().addresses.empty()) {
    batches_.pop_front();
  }
  if (batches_.empty()) {
    dirty_keys_ = {};
  }
}

}  // namespace overlay::controller
