#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "datapath/vm_key.h"

namespace overlay::datapath {

/// For each further MAC address: the primary address of the VM that last sent from it, or 0. One
/// worker sees that frame, and any of them may have a frame for the address.
class AddressOwners {
 public:
  using Owner = std::shared_ptr<std::atomic<wire::MacAddress>>;

  /// Returns the same object to every worker, for as long as one of them keeps it.
  Owner get_or_create(VmKey address) {
    const std::lock_guard lock(mutex_);
    if (Owner owner = owners_[address].lock()) {
      return owner;
    }
    Owner owner = std::make_shared<std::atomic<wire::MacAddress>>(0);
    owners_[address] = owner;
    if (owners_.size() > 2 * swept_size_) {
      std::erase_if(owners_, [](const auto& entry) { return entry.second.expired(); });
      swept_size_ = owners_.size();
    }
    return owner;
  }

  /// For a time in which no worker has seen the frames.
  void clear_owners() {
    const std::lock_guard lock(mutex_);
    for (const auto& [address, weak_owner] : owners_) {
      if (const Owner owner = weak_owner.lock()) {
        owner->store(0);
      }
    }
  }

 private:
  std::mutex mutex_;
  std::map<VmKey, Owner::weak_type> owners_;
  /// Expired entries are erased only once the map has doubled from this size.
  size_t swept_size_ = 0;
};

}  // namespace overlay::datapath
